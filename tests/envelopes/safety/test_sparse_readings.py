"""Estimates from few readings: a cell with one or two, and an MV phase with none."""

from itertools import product

import numpy as np
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow, compute_mv_voltages_pu
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.regulation import Regulation
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT
from checks.workloads.american_feeders import format_script
from tests.envelopes.safety.test_voltage_band import (
    LIGHT_LOAD_W,
    REACTIVE_RATIO,
    build_coupled_feeder,
    plan_from_residuals,
    scale_first_cell,
    solve_lv_voltages_pu,
)


def create_residuals(grid, first_cell_pu):
    """Return exact readings in the other cells, and only `first_cell_pu` in the first."""
    residual_pu = np.zeros(90)
    residual_pu[: grid.lv.connection_start[1]] = np.nan
    residual_pu[: len(first_cell_pu)] = first_cell_pu
    return residual_pu


@pytest.mark.parametrize("first_cell_pu", [[-0.08, 0], [0.12], [0, 0.12], [-0.08, -0.08]])
def test_disputed_reading_leaves_import_in_other_cells(first_cell_pu):
    grid = build_coupled_feeder()

    power_w = plan_from_residuals(grid, create_residuals(grid, first_cell_pu))

    homes = slice(grid.lv.connection_start[1], None)
    for phases in (1, 2, 4):
        assert power_w[IMPORT, homes][grid.lv.connection_phases[homes] == phases].mean() > 25


@pytest.mark.parametrize("is_true", [False, True])
@pytest.mark.parametrize("recorded_pu", [0.9405, 1.0])
def test_devices_take_no_bus_across_whether_a_disputed_reading_is_true_or_false(
    recorded_pu, is_true
):
    records = build_coupled_feeder(recorded_pu)
    recorded_voltage_pu = solve_lv_voltages_pu(records, LIGHT_LOAD_W)
    phase = int(records.lv.connection_phases[0]).bit_length() - 1
    for read_pu in np.arange(0.89, 0.95, 0.003):
        wrong_tap = scale_first_cell(records, read_pu / recorded_pu)
        error_pu = solve_lv_voltages_pu(wrong_tap, LIGHT_LOAD_W) - recorded_voltage_pu
        if abs(residual_pu := error_pu[records.lv.connection_bus[0], phase]) < 0.03:
            continue
        export_w, import_w = plan_from_residuals(records, create_residuals(records, [residual_pu]))
        grid = wrong_tap if is_true else records
        load_alone_pu = solve_lv_voltages_pu(grid, LIGHT_LOAD_W)
        allowed_pu = np.where(load_alone_pu < 0.94, load_alone_pu - 0.002, 0.94 - 1e-5)
        for phases in (0, 1, 2, 4):
            device_w = np.where(grid.lv.connection_phases == phases, export_w, -import_w)
            assert (solve_lv_voltages_pu(grid, LIGHT_LOAD_W, device_w) >= allowed_pu).all()


@pytest.mark.parametrize("phases", [1, 2, 4])
def test_no_import_is_safe_beside_a_cell_whose_voltages_span_the_upper_limit(phases):
    """A ratio that the meters cannot tell from the recorded one puts a bus exactly at the limit.

    Both networks can send the same readings, so one set of limits must be safe in both.
    """
    records = build_coupled_feeder(1.095)
    buses, is_other_cell = (
        slice(records.lv.bus_start[1]),
        np.arange(90) >= records.lv.connection_start[1],
    )
    device_w = -50 * (is_other_cell & (records.lv.connection_phases == phases))
    voltage_pu = solve_lv_voltages_pu(records, LIGHT_LOAD_W)[buses]
    is_raised = solve_lv_voltages_pu(records, LIGHT_LOAD_W, device_w)[buses] > voltage_pu
    node = np.where(is_raised, abs(voltage_pu - 1.1), np.inf).argmin()
    grid = records
    for _ in range(3):
        grid = scale_first_cell(grid, 1.09999 / solve_lv_voltages_pu(grid, LIGHT_LOAD_W).flat[node])
    true_pu = solve_lv_voltages_pu(grid, LIGHT_LOAD_W)[buses]

    assert abs(true_pu - voltage_pu).max() < 0.002
    assert true_pu.flat[node] < 1.1 < solve_lv_voltages_pu(grid, LIGHT_LOAD_W, device_w).flat[node]
    export_w, import_w = plan_from_residuals(records)
    planned_w = np.where(records.lv.connection_phases == phases, -import_w, export_w)
    for truth in records, grid:
        load_alone_pu = solve_lv_voltages_pu(truth, LIGHT_LOAD_W)
        allowed_pu = np.where(load_alone_pu > 1.1, load_alone_pu + 0.002, 1.1 + 1e-5)
        assert (solve_lv_voltages_pu(truth, LIGHT_LOAD_W, planned_w) <= allowed_pu).all()


def test_estimate_of_unread_mv_phases_encloses_their_ac_voltages(tmp_path, monkeypatch):
    # The rooms would also have the taps' possible moves, which only widen the estimate.
    monkeypatch.setattr(Regulation, "compute_room_loss", lambda *_: 0 * tiers.feeder_prior_pu)
    (path := tmp_path / "feeder.dss").write_text(format_script("ieee-34"))
    spec, planning = prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)
    grid = open_grid(spec).grid
    tiers, flow = Tiers(grid, planning), PowerFlow(grid, 1e-5)
    load_w, bus = np.full(grid.home_count, 500, np.float32), grid.mv.connection_bus[1]
    assert tiers.port_nodes[1][1].tolist() == [2, 2, 2]  # that cell reads only phase C
    widths_pu = []
    for shares in product((0.0, 0.5, 1.0), (0.0, 1.0)):
        injections = Injections(-load_w, -REACTIVE_RATIO * load_w, grid.source_voltage_pu, shares)
        solution = flow.solve_feeders(injections, range(1))
        true_pu = compute_mv_voltages_pu(grid, solution, range(1))[bus, :2]
        readings = Readings.from_load(tiers, np.int32(load_w))
        state = estimate_state(tiers, readings._replace(voltage_pu=flow.measure_home_voltages_pu()))
        room_pu = (state.feeders.voltage_room_pu + tiers.feeder_margin_pu)[tiers.mv_buses[bus], :2]
        lowest_pu, highest_pu = 0.94 + room_pu[:, IMPORT], 1.1 - room_pu[:, EXPORT]
        widths_pu.append((highest_pu - lowest_pu).max())
        assert (lowest_pu <= true_pu).all() and (true_pu <= highest_pu).all()
    assert max(widths_pu) < 0.1  # the bound on unmetered power alone spans 0.124
