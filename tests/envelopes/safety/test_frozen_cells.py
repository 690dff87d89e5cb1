"""One of three cells repeats its readings, while no load or device power changes."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT
from tests.grid.support import build_whole_grid


def play_rise(rising_cells, step_count):
    """Raise those cells' readings by 0.03 pu. Return the estimator, and cell 0's loss of room."""
    tiers = Tiers(build_whole_grid(seed=1, homes=60, cells=3, feeders=1), Planning())
    trees, readings = tiers.cells.trees, Readings.from_load(tiers, np.full(60, 500, np.int32))
    model_pu = gather_voltages(trees, solve_tiers(tiers, readings.uncontrolled_va, 0.0).voltage_pu)
    is_rising = trees.expand_to_connections(np.isin(range(3), rising_cells))
    estimator, rooms_pu = StateEstimator(tiers), []
    for rise_pu in *np.linspace(0, 0.03, step_count + 1), 0.03:
        sample = readings._replace(voltage_pu=model_pu + rise_pu * is_rising)
        state = run_steps(estimator.estimate_state(sample))
        rooms_pu.append(state.cells.voltage_room_pu[: trees.bus_start[1], :, EXPORT].min())
    return estimator, rooms_pu[0] - rooms_pu[-1]


@pytest.mark.parametrize("step_count", [1, 30], ids=["step", "drift"])
def test_frozen_cell_follows_a_rise_of_the_source(step_count):
    assert play_rise([1, 2], step_count)[1] >= 0.029


def test_rise_in_one_other_cell_freezes_no_reading():
    estimator, _ = play_rise([1], step_count=1)

    assert not np.isnan(estimator.residual_pu).any()
