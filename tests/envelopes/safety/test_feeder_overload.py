"""Export below a feeder branch that load alone overloads, behind delta windings."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from cellvpp.audit.records import HeldEnvelopes
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits, estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.grants import Demand, Grant
from cellvpp.envelopes.safety.rows import FeederRows
from cellvpp.envelopes.safety.sweeps import FLOW
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.run import run_virtual
from tests.grid.support import build_whole_grid


@pytest.mark.parametrize(
    ("loadings", "expected"),
    [
        pytest.param([1.0, 1.2, 0.3], [True, True, False], id="one-conductor"),
        pytest.param([0.9, 1.45, 0.7], [False, True, False], id="two-conductors"),
        pytest.param([0.5, 1.2, 0.3], [True, True, True], id="no-conductor"),
        pytest.param([1.1, 1.1, 1.1], [True, True, True], id="every-conductor"),
        pytest.param([1.8, 1.2, 1.3], [True, False, True], id="worst-of-three-conductors"),
    ],
)
def test_export_has_no_room_on_a_phase_that_relieves_no_overload(loadings, expected):
    tiers = Tiers(build_whole_grid(seed=1, homes=90, cells=3, feeders=1, phases=3), Planning())
    state = estimate_state(tiers, Readings.from_load(tiers, np.zeros(90, np.int32))).feeders
    rating_factor = np.ones(1, np.float32)
    load_w = tiers.derate_feeders(rating_factor)[0, :, 1] * loadings
    state.flow_w[0] = np.column_stack([-load_w, load_w])
    total_w, budget_w = np.zeros((2, 3), np.int32), np.zeros((2, 9), np.float32)
    floor = Grant(total_w, budget_w, np.zeros((3, 3, 2), np.float32))

    room = FeederRows(tiers, state, rating_factor, floor, total_w).compute_room(1.0)

    assert (room[FLOW, 0, :, EXPORT] > 0).tolist() == expected


def test_overloaded_trunk_leaves_the_export_that_relieves_it():
    grid = build_whole_grid(seed=1, homes=2000, cells=20, feeders=1, phases=3)
    tiers, load_w = Tiers(grid, Planning()), np.full(2000, 1200, np.int32)
    state = estimate_state(tiers, Readings.from_load(tiers, load_w)).feeders
    load_va = np.hypot(state.flow_w, state.flow_var)[tiers.mv_buses, :, IMPORT].max(axis=1)
    is_trunk = load_va > load_va[0] / 2
    mv = grid.mv._replace(rating_va=np.where(is_trunk, load_va[0] / 1.08, grid.mv.rating_va))
    tiers, request_w = Tiers(grid._replace(mv=mv), Planning()), np.full((2, 2000), 5000, np.int32)
    state = estimate_state(tiers, Readings.from_load(tiers, load_w))
    demand = Demand(request_w // 2, request_w)

    allocation = converge_limits(tiers, state, demand, 0 * request_w, request_w)

    export_w, import_w = allocation.rows.reach.compute_power_w(allocation.limits_w).sum(axis=1)
    assert export_w > load_w.sum()
    assert import_w == 0


@pytest.mark.parametrize("rating_kva", [126, 127, 128])
def test_spur_at_its_rating_leaves_the_export_of_its_feeder(tmp_path, rating_kva):
    """The spur supplies a fixed load of 126.5 kVA, and no home."""
    network = shutil.copytree(Path(__file__).parents[3] / "examples/network", tmp_path / "network")
    branches = network / "branches.csv"
    branches.write_text(branches.read_text().replace("0.9,0.4,2100", f"0.9,0.4,{rating_kva}"))
    scenario = Scenario(
        seed=3, start_time="12:00", duration_s=24, grid=GridSpec(network=str(network))
    )

    records = run_virtual(scenario, None, lambda _: None)

    held = [each for _, each in records.field if isinstance(each, HeldEnvelopes)]
    assert held[-1].held_w[EXPORT].sum() > 60_000
    assert audit_run(records).findings == []
