import numpy as np
import pytest

from cellvpp.audit.network.conditions import ConditionHistory, Conditions
from cellvpp.audit.network.load_bounds import BranchTree, ExitCounter
from cellvpp.audit.power_flow import Injections
from cellvpp.audit.voltage import ChangeBound
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec

BOUND = ChangeBound(step_w=12_000.0, drift_w=300.0, source_step_pu=0.0)


def find_exited_buses(tree, change_w):
    phase_count = tree.home_counts.shape[1]
    sums_w = np.zeros((len(tree.parent) + 1, phase_count))  # the last row is the source
    np.add.at(sums_w, (tree.home_bus, (tree.home_phases >> 1) % phase_count), change_w)
    for bus in reversed(range(len(tree.parent))):
        sums_w[tree.parent[bus]] += sums_w[bus]
    excess_w = np.stack([sums_w[:-1], -sums_w[:-1]]) - BOUND.drift_w * tree.home_counts
    return (excess_w.clip(min=0).sum(axis=2) > BOUND.step_w).any(axis=0)


@pytest.mark.parametrize("phase_count", [1, 3])
def test_exit_count_equals_that_of_direct_sums_below_every_branch(phase_count):
    spec = GridSpec(homes=6000, cells=30, feeders=1, phases=phase_count, size_skew=0.0)
    grid, generator = open_grid(spec).build(range(1)), np.random.default_rng(1)
    loads_w = np.float32(7500) * (generator.random((5, grid.home_count)) < 0.008)
    history = ConditionHistory(retention_s=60.0)
    for time_s, load_w in enumerate(loads_w):
        load_alone = Injections(-load_w, 0 * load_w, grid.source_voltage_pu, (0.0, 0.0))
        history.append_conditions(Conditions(load_w, load_alone), float(time_s))

    tree = BranchTree.from_grid(grid)
    has_exited = np.any([find_exited_buses(tree, loads_w[-1] - past_w) for past_w in loads_w], 0)
    mv_exits, lv_exits = np.split(has_exited, [len(grid.mv.parent)])
    expected_count = np.logical_or.reduceat(lv_exits, grid.lv.bus_start[:-1]).sum()

    assert not mv_exits.any()
    assert 0 < expected_count < grid.cell_count
    assert ExitCounter(grid, BOUND).count_new_exits(history) == expected_count
