"""How long headroom takes to follow a cloud edge or a new EV, on the running hierarchy.

Run: python -m checks.envelopes.quality_response

The reference is the allocation that the same optimiser would give with no delay: it is computed
from the homes' true demand and load at every step.
"""

import argparse
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.envelopes.measured.offline import MeasuredHierarchy
from cellvpp.envelopes.measured.readings import Readings
from cellvpp.model.build.assembly import build_models
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.reference.released_capacity import compute_true_demand
from checks.workloads.quality_runs import create_scenario, require_no_violation

STEP_S = 0.5
EVENT_START_S = 40
CELL_THRESHOLD = 0.95  # of a cell's reference export
VEHICLE_THRESHOLD = 0.9  # of a home's reference import limit


class Case(NamedTuple):
    start_time: str
    event: dict
    window_s: tuple[float, float]  # from the start of the event


CLOUD = {"kind": "cloud_edge", "solar_systems": 12_000, "ramp_s": 30, "duration_s": 70}
SURGE = {"kind": "ev_surge", "ev_chargers": 3000}
CASES = {
    "cloud-arrives": Case("12:00", CLOUD, (0, 70)),
    "cloud-clears": Case("12:00", CLOUD, (70, 140)),
    "ev-noon": Case("12:00", SURGE | {"ramp_s": 1200}, (0, 120)),
    "ev-evening": Case("19:00", SURGE | {"ramp_s": 1200}, (0, 120)),
    "surge-noon": Case("12:00", SURGE | {"ramp_s": 90}, (0, 140)),
    "surge-evening": Case("19:00", SURGE | {"ramp_s": 90}, (0, 140)),
}


class Sample(NamedTuple):
    """Arrays of shape (2, homes), or (steps, 2, homes). Limits count only up to the request."""

    held_w: np.ndarray
    reference_w: np.ndarray
    need_w: np.ndarray


class TrueState:
    """The homes of a virtual run with one shard."""

    def __init__(self, scenario):
        cluster = VirtualCluster(scenario, shard_count=1)
        grid = cluster.fleet.machine.simulations[0].grid
        self.run = VirtualRun(cluster)
        self.first_homes = grid.lv.connection_start[:-1]
        self._homes = cluster.fleet.machine.simulations[0].homes
        self._hierarchy = MeasuredHierarchy(
            build_models(grid, scenario.planning), scenario.planning
        )

    def sample_at(self, time_s):
        """Run until scenario time `time_s`, and return the `Sample` of that instant."""
        self.run.cluster.loop.run_until(self.run.cluster.origin_s + time_s)
        demand = compute_true_demand(self._homes.equipment.powers)
        readings = Readings(self._homes.equipment.powers.load_w)
        reference_w, _ = self._hierarchy.allocate_limits(readings, demand)
        limits_w = [self._homes.leases.state.held_w, reference_w]
        return Sample(*np.minimum(limits_w, demand.request_w), demand.need_w)


def trace_case(case, seed, policy):
    """Return the samples of the case's window, and the first home of each cell."""
    start_s = EVENT_START_S + np.random.default_rng(seed).uniform(0, 4)
    events = [case.event | {"at_s": start_s}]
    duration_s = start_s + case.window_s[1]
    state = TrueState(
        create_scenario(seed, case.start_time, duration_s, policy=policy, events=events)
    )
    times_s = start_s + np.arange(*case.window_s, STEP_S)
    samples = [state.sample_at(time_s) for time_s in times_s.tolist()]
    require_no_violation(state.run.play_to_end())
    return Sample(*np.swapaxes(samples, 0, 1)), state.first_homes


def measure_cell_delays(trace, first_homes):
    """Return the total time below the threshold, for each cell whose reference export rose."""
    held_w, reference_w = (np.add.reduceat(each[:, EXPORT], first_homes, 1) for each in trace[:2])
    has_risen = CELL_THRESHOLD * reference_w.max(axis=0) > reference_w[0]
    return STEP_S * (held_w < CELL_THRESHOLD * reference_w).sum(axis=0)[has_risen]


def measure_vehicle_delays(trace):
    """Return each new vehicle's time to the threshold, or to the end of the trace.

    Vehicles that connect in the last 45 s are left out, since the trace may end before their wait.
    """
    held_w, reference_w, need_w = (each[:, IMPORT] for each in trace)
    is_new = (need_w[0] == 0) & (need_w[-int(45 / STEP_S)] > 0)
    is_connected = need_w[:, is_new] > 0
    is_served = is_connected & (held_w[:, is_new] >= VEHICLE_THRESHOLD * reference_w[:, is_new])
    return STEP_S * (is_connected & ~np.logical_or.accumulate(is_served)).sum(axis=0)


def measure_case(case, seeds, policy):
    """Return the columns of the case's row."""
    delays_s, totals_w = [], 0
    for seed in seeds:
        trace, first_homes = trace_case(case, seed, policy)
        is_cloud = case.event["kind"] == "cloud_edge"
        delays_s.extend(
            measure_cell_delays(trace, first_homes) if is_cloud else measure_vehicle_delays(trace)
        )
        totals_w += np.array([each.sum(axis=2) for each in trace[:2]])
    shares = totals_w[0] / totals_w[1]
    return [
        str(len(delays_s)),
        *(f"{value:.1f}" for value in (np.mean(delays_s), *np.quantile(delays_s, [0.99, 1]))),
        *(f"{share.mean():.1%} ({share.min():.1%})" for share in shares.T),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[901, 902, 903])
    parser.add_argument("--policy", default="proportional")
    arguments = parser.parse_args()
    print("| case | count | mean s | p99 s | worst s | export held, mean (lowest) | import held |")
    print("| --- " * 7 + "|")
    for name in arguments.cases:
        columns = measure_case(CASES[name], arguments.seeds, arguments.policy)
        print(f"| {name} | {' | '.join(columns)} |", flush=True)


if __name__ == "__main__":
    main()
