"""Devices take no MV bus across its limit, even while every LV bus is inside the band."""

import numpy as np
import pytest

from cellvpp.grid.equipment import VoltageMargins
from cellvpp.numerics.arrays import EXPORT
from tests.audit.network.support import (
    NetworkHarness,
    build_regulated_street,
    build_street,
    build_three_phase_cell,
    compute_export_w,
)
from tests.audit.network.test_steps import start_steady


def move_impedance_to_mv(grid, lv_ratio):
    """Return `grid` with its cell's only branch in the feeder, and a cell at `lv_ratio` of it."""
    lv = grid.lv._replace(
        resistance_pu=0 * grid.lv.resistance_pu, voltage_ratio=np.float32([lv_ratio])
    )
    return grid._replace(mv=grid.mv._replace(resistance_pu=grid.lv.resistance_pu), lv=lv)


def build_mv_street(lv_ratio=0.95, **options):
    return move_impedance_to_mv(build_street(**options), lv_ratio)


@pytest.mark.parametrize(
    ("source_pu", "lv_ratio", "voltage_pu", "is_safe"),
    [
        (1.05, 0.95, 1.1, True),
        (1.05, 0.95, 1.1003, False),
        (1.0, 1.05, 0.94, True),
        (1.0, 1.05, 0.9397, False),
        (1.0997, 0.95, 1.1003, False),  # load alone is inside, so there is no allowance
        (1.11, 0.95, 1.1119, True),
        (1.11, 0.95, 1.1123, False),
        (0.93, 1.05, 0.9281, True),
        (0.93, 1.05, 0.9277, False),
    ],
)
@pytest.mark.parametrize("rule", ["step", "lease"])
def test_devices_neither_cross_nor_worsen_an_mv_limit(
    source_pu, lv_ratio, voltage_pu, is_safe, rule
):
    harness = NetworkHarness(build_mv_street(lv_ratio, source_pu=source_pu))
    power_w = compute_export_w(voltage_pu, source_pu)
    assert harness.run_for(50) == []

    if rule == "step":
        harness.device_w[:] = power_w
        details = harness.run_for(60)
    else:
        details = harness.issue_limits(max(power_w, 0), max(-power_w, 0))
        details = [detail for detail in details if detail.endswith("held envelopes")]

    expected = f"MV bus feeder-0/bus-0 of feeder 0 is at {voltage_pu:.4f} pu"
    assert [detail.startswith(expected) for detail in details] == [True] * (not is_safe)


@pytest.mark.parametrize(("voltage_pu", "failure_count"), [(1.1, 0), (1.1003, 1)])
def test_stored_defaults_take_no_mv_bus_across_its_limit(voltage_pu, failure_count):
    harness = start_steady(build_mv_street())
    source_pu = float(harness.network.limits.source_band_pu.max())
    harness.state.default_w[EXPORT] = compute_export_w(voltage_pu, source_pu)

    assert [detail[:6] for detail in harness.issue_limits(0)] == ["MV bus"] * failure_count


@pytest.mark.parametrize(("voltage_pu", "failure_count"), [(1.078, 0), (1.0783, 1)])
def test_mv_bus_has_the_limit_of_its_own_margin(voltage_pu, failure_count):
    margins = VoltageMargins(upper_voltage_margin=np.float32([0.02]))
    harness = start_steady(build_mv_street()._replace(voltage_margins=margins))
    harness.device_w[:] = compute_export_w(voltage_pu)

    assert len(harness.run_for(1)) == failure_count


@pytest.mark.parametrize(("ratio", "failure_count"), [(1, 0), (1.04, 1)])
def test_mv_voltage_includes_the_ratio_of_a_regulator(ratio, failure_count):
    grid = move_impedance_to_mv(build_regulated_street(1.2), 0.95)
    regulators = grid.regulators._replace(
        neutral_ratio=np.float32([ratio]), min_voltage_pu=np.float32([1])
    )
    harness = start_steady(grid._replace(regulators=regulators))
    harness.device_w[:] = compute_export_w(1.065)

    assert len(harness.run_for(1)) == failure_count


@pytest.mark.parametrize(("export_w", "failure_count"), [([5000] * 3, 0), ([15_000, 0, 0], 1)])
def test_mv_voltage_includes_the_imbalance_of_its_cells(export_w, failure_count):
    grid = move_impedance_to_mv(build_three_phase_cell(1.085), 0.95)
    resistance_pu = np.float32(2e-6 * np.eye(3))[None]
    harness = start_steady(grid._replace(mv=grid.mv._replace(resistance_pu=resistance_pu)))
    harness.device_w[:] = export_w

    assert len(harness.run_for(1)) == failure_count


@pytest.mark.parametrize(("polled_homes", "allowed_s"), [([], 30), ([0], 100)])
def test_mv_excursion_after_a_source_step_must_end_in_time(polled_homes, allowed_s):
    harness = start_steady(build_mv_street(polled_homes=polled_homes), compute_export_w(1.10))
    harness.run_for(60)
    harness.source_pu = 1.053
    assert harness.run_for(allowed_s - 1) == []

    assert len(harness.run_for(60)) == 1


def test_mv_bus_must_hold_the_emergency_band_through_the_change_bound():
    harness = start_steady(build_mv_street(1.05), -24_000, load_w=10_000)
    harness.load_w += 12_000

    (detail,) = harness.run_for(1)
    assert detail.startswith("MV bus") and "emergency band" in detail
