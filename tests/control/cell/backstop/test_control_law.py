import numpy as np
import pytest

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.control.cell.backstop.control_law import BASELINE, DISPATCHED, Reduction, reduce_power
from cellvpp.control.cell.backstop.response import TreeSelection
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import build_network
from cellvpp.grid.source import open_grid
from tests.audit.three_phase import convert_to_three_phase
from tests.control.cell.backstop.support import GRID


@pytest.fixture(scope="module")
def grid():
    phases = (1 << np.arange(GRID.homes) % 3).astype(np.uint8)
    return convert_to_three_phase(open_grid(GRID).build(range(1)), phases)


def select_cells(grid, *cells):
    network = build_network(grid.lv, None, np.ones(grid.cell_count), Planning())
    return TreeSelection(network, np.array(cells))


def create_reduction(cells, headroom_pu):
    shape = (2, len(cells.connections))
    reducible_w = np.stack([np.full(shape, 10.0), np.full(shape, 3000.0)])
    return Reduction(np.full(shape, headroom_pu), reducible_w, *np.zeros((2, *shape), bool))


def test_linear_response_agrees_with_the_power_flow(grid):
    cells = select_cells(grid, 0, 2)
    export_w = np.float32(1000) * (grid.lv.connection_phases == 1)
    flow = PowerFlow(grid, change_pu=1e-5)
    flow.solve_feeders(
        Injections(export_w, 0 * export_w, np.ones(1, np.float32), (0.0, 0.0)), range(1)
    )
    expected_pu = flow.measure_home_voltages_mpu()[cells.connections] / 1000 - 1
    power_w = np.outer([1.0, 0.0], export_w[cells.connections])
    rise_pu = cells.compute_rise_pu(power_w, cells.phase_share)
    assert expected_pu.min() < -0.005
    np.testing.assert_allclose(rise_pu, expected_pu, atol=0.1 * expected_pu.max())

    readings = cells.find_minimum(rise_pu)
    effects_pu = cells.compute_sensitivities(readings, cells.phase_share) * power_w[EXPORT]
    np.testing.assert_allclose(cells.reduce(np.add, effects_pu), rise_pu[readings])


def test_overvoltage_reduces_export_on_its_phase_and_import_on_another(grid):
    cells = select_cells(grid, 0)
    is_on_phase = cells.phase_share[0] == 1
    state = create_reduction(cells, np.where(is_on_phase, 0.01, 0.5))
    state.headroom_pu[EXPORT, 9] = -0.004
    reduce_power(cells, state, cells.phase_share)
    is_reduced = state.reducible_w[BASELINE] < 3000
    assert is_reduced[EXPORT, is_on_phase].all()
    assert is_reduced[IMPORT].any()
    assert not (is_reduced[EXPORT] & is_reduced[IMPORT]).any()
    np.testing.assert_array_equal(state.reducible_w[DISPATCHED] == 0, is_reduced)
    assert state.headroom_pu[EXPORT, 9] == pytest.approx(0, abs=5e-4)


def test_overvoltage_on_every_phase_leaves_import_alone(grid):
    cells = select_cells(grid, 0)
    state = create_reduction(cells, [[-0.01], [0.5]])
    reduce_power(cells, state, cells.phase_share)
    assert not state.is_cause[IMPORT].any()
    assert state.headroom_pu.min() > -0.0025


@pytest.mark.parametrize(("reading_count", "is_trusted"), [(1, False), (2, True)])
def test_single_reading_cannot_push_others_past_the_opposite_limit(grid, reading_count, is_trusted):
    cells = select_cells(grid, 0)
    state = create_reduction(cells, [[0.1], [0.001]])
    state.reducible_w[:, IMPORT] = state.reducible_w[..., cells.phase_share[0] == 0] = 0
    state.headroom_pu[EXPORT, [9, 12][:reading_count]] = -0.03
    reduce_power(cells, state, cells.phase_share)
    assert (state.headroom_pu[IMPORT].min() < -0.005) == is_trusted
