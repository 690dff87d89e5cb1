"""The limits that a cluster converges to in one state, without running one."""

from collections.abc import Generator
from typing import Final, NamedTuple, TypeVar, cast

import numpy as np

from cellvpp.envelopes.plans.grants import create_grant
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety.estimation import Readings, State, StateEstimator
from cellvpp.envelopes.safety.grants import Demand, Grant
from cellvpp.envelopes.safety.rows import NO_POWER_W, CellRows, FeederRows, Gains
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import Float32Array, Int32Array

_ROUND_COUNT: Final = 4
_Result = TypeVar("_Result")


class Allocation(NamedTuple):
    limits_w: Int32Array
    grant: Grant
    rows: CellRows
    feeder_rows: FeederRows
    planner: CellPlanner


def estimate_state(tiers: Tiers, readings: Readings) -> State:
    return run_steps(StateEstimator(tiers).estimate_state(readings))


def converge_limits(
    tiers: Tiers,
    state: State,
    demand: Demand,
    defaults_w: Int32Array,
    capacity_w: Int32Array,
    max_room_pu: Float32Array | None = None,
) -> Allocation:
    """Plan and calibrate in turn, and return limits that have passed the check of a round.

    `demand.need_w` is device power, and `demand.request_w` the largest limit to give.
    `max_room_pu` replaces the ceiling that full branches put on the cells' voltage rows. The
    feeders' rows in `state` must then have their own.
    """
    rows = CellRows(tiers, state, capacity_w.astype(np.float32), Gains(tiers))
    if max_room_pu is not None:
        rows.limit_voltage_room(max_room_pu)
    lowest_w, weights = np.minimum(defaults_w, NO_POWER_W), np.ones(defaults_w.shape, np.float32)
    requests = Requests(lowest_w, defaults_w, *demand, np.zeros_like(defaults_w), weights)
    cells, rating_factor = CellPlanner(tiers, defaults_w), np.ones(tiers.feeder_count, np.float32)
    for _ in range(_ROUND_COUNT):
        cells.discard_plans(rows.trees.list_trees())
        list(cells.plan_cells(rows, requests, cells.limits_w))
        cell_demand = cells.describe_demand(rows, requests)
        floor = cell_demand.get_floor()
        feeder_rows = FeederRows(
            tiers, state.feeders, rating_factor, floor, floor.total_w, bounds=rows.feeders
        )
        grant = feeder_rows.reduce_grant(create_grant(feeder_rows, cell_demand))
        rows.calibrate_gains(grant.allowance_pu, cells.limits_w)
    limits_w = rows.reduce_limits(grant, [defaults_w, lowest_w], cells.limits_w)
    return Allocation(limits_w, grant, rows, feeder_rows, cells)


def run_steps(steps: Generator[None, None, _Result]) -> _Result:
    """Run a computation that yields between its steps, and return its result."""
    try:
        while True:
            next(steps)
    except StopIteration as end:
        return cast(_Result, end.value)
