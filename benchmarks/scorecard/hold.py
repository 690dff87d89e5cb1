"""Prints the stated one-hour capacity at the end of a scenario, and the largest real hold.

Each hold runs in a forked copy of the virtual cluster. It lasts while the true power of every
minute after the first is within 5% of the target.
"""

import argparse
import json
from multiprocessing import get_context
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.records import StepSample
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

HORIZON_S, POST_PERIOD_S, STEP_S = 3600, 6, 1.0
BISECTION_COUNT = 6

cluster: VirtualCluster


def hold_target(target_mw: float, duration_s: float) -> None:
    end_s = cluster.loop.now_s + duration_s
    cluster.post_target(target_mw)
    cluster.loop.run_until(end_s)


def can_hold(target_mw: float) -> bool:
    records = cluster.environment.field_records
    for minute in range(HORIZON_S // 60):
        records.clear()
        for _ in range(60 // POST_PERIOD_S):
            hold_target(target_mw, POST_PERIOD_S)
        true_w = np.mean([each.change_w for _, each in records if isinstance(each, StepSample)])
        if minute and true_w / 1e6 / target_mw < 0.95:
            return False
    return True


def main() -> None:
    global cluster
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("direction", choices=("up", "down"))
    options = parser.parse_args()
    scenario = load_scenario(options.scenario)
    cluster = VirtualCluster(
        replace(scenario, duration_s=scenario.duration_s + HORIZON_S),
        consensus_timing=ConsensusTiming(heartbeat_s=STEP_S),
        physics_step_s=STEP_S,
        shard_count=1,
    )
    cluster.wait_until_ready()
    cluster.start_scenario()
    for target in scenario.list_dispatch_targets():
        hold_target(target.power_mw, scenario.desk.interval_s)
    stated_mw, present_mw = (
        getattr(cluster.send_request(request, Capacity), f"{options.direction}_mw")
        for request in (GetCapacity(HORIZON_S), GetCapacity())
    )
    held_mw, failed_mw = 0.0, 1.1 * present_mw
    for _ in range(BISECTION_COUNT):
        middle_mw = (held_mw + failed_mw) / 2
        with get_context("fork").Pool(1) as pool:
            has_held = pool.apply(
                can_hold, [middle_mw if options.direction == "up" else -middle_mw]
            )
        held_mw, failed_mw = (middle_mw, failed_mw) if has_held else (held_mw, middle_mw)
    print(json.dumps([stated_mw, (held_mw + failed_mw) / 2]))


if __name__ == "__main__":
    main()
