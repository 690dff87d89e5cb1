"""The intervals that each fault costs in three lossy sites, in the realistic field.

Run `python -m benchmarks.site_faults [--seeds N ...] [--faults NAME ...] [--phases 3]`.
Each seed plays every fault once, in virtual time, and then the same targets without faults.
"""

import argparse
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import Final

from benchmarks.workloads.sites import SITE_COUNT, SiteCluster
from cellvpp.audit.scoring import IntervalScore, count_unforced_lapses, score_intervals
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import KillNode, PauseNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable
from cellvpp.simulator.virtual.run import VirtualRun

HOME_COUNT: Final = 30_000
WARM_UP_S: Final = 60.0
PROCESS_START_S: Final = 3.0
# The time from each fault's start to the next fault.
FAULT_PERIODS_S: Final = {
    "kill": 32,
    "power-loss": 32,
    "pause": 40,
    "node-partition": 40,
    "site-partition": 44,
    "site-loss": 44,
    "site-loss+restart": 56,
    "site-loss+long-power-loss": 64,
    "site-loss+early-restart": 52,
    "site-loss+early-power-loss": 52,
}


def start_fault(run: VirtualRun, cluster: SiteCluster, name: str, random: Random) -> None:
    node_id = random.randrange(len(cluster.nodes))

    def kill_nodes(node_ids: list[int], downtime_s: float, loses_power: bool) -> None:
        duration_s = downtime_s + PROCESS_START_S
        run.faults.start_fault(
            KillNode(at_s=0, duration_s=duration_s, node=node_ids, discard_unsynced=loses_power)
        )

    def kill_dispatcher_head(downtime_s: float, loses_power: bool) -> None:
        heads = cluster.list_heads(DISPATCHER_GROUP)
        head_id = heads[-1].context.settings.node_id if heads else len(cluster.nodes) - 1
        kill_nodes([head_id], downtime_s, loses_power)

    if name.startswith("site-loss"):
        site_ids = [index for kind, index in cluster.list_site(0) if kind == "node"]
        kill_nodes(site_ids, FAULT_PERIODS_S[name] - 28, loses_power=True)
    match name:
        case "kill" | "power-loss":
            kill_nodes([node_id], 5, loses_power=name == "power-loss")
        case "pause":
            run.faults.start_fault(PauseNode(at_s=0, duration_s=14, node=node_id))
        case "node-partition":
            cluster.cut_links([("node", node_id)], cluster.endpoints, 15)
        case "site-partition":
            cluster.cut_links(cluster.list_site(0), cluster.list_site(random.choice([1, 2])), 15)
        case "site-loss+restart":
            cluster.loop.call_later(random.uniform(12, 16), kill_dispatcher_head, 1, False)
        case "site-loss+long-power-loss":
            cluster.loop.call_later(random.uniform(12, 16), kill_dispatcher_head, 12, True)
        case "site-loss+early-restart" | "site-loss+early-power-loss":
            cluster.loop.call_later(random.uniform(0, 3), kill_dispatcher_head, 1, "power" in name)


def create_run(options: argparse.Namespace, seed: int, has_faults: bool) -> VirtualRun:
    field, node_count = FieldSettings("realistic", battery_state_of_charge=0.6), options.nodes
    *starts_s, duration_s = list_start_times_s(options.faults)
    scenario = Scenario(
        seed=seed,
        duration_s=duration_s,
        grid=GridSpec(
            homes=HOME_COUNT, cells=HOME_COUNT // 200, feeders=node_count, phases=options.phases
        ),
        cluster=ClusterTable(nodes=node_count, sites=SITE_COUNT, replicas=options.replicas),
        field=field,
        desk=DeskTable(regulation_mw=options.regulation_mw),
    )
    cluster, random = SiteCluster(scenario, node_count), Random(seed)
    run = VirtualRun(cluster)
    for name, start_s in zip(options.faults, starts_s, strict=True) if has_faults else ():
        time_s = cluster.origin_s + start_s + random.uniform(0, scenario.desk.interval_s)
        cluster.loop.call_at(time_s, start_fault, run, cluster, name, Random(random.random()))
    return run


def list_start_times_s(names: list[str]) -> list[float]:
    """Return the start of each fault's period, and the end of the last."""
    return list(itertools.accumulate(map(FAULT_PERIODS_S.__getitem__, names), initial=WARM_UP_S))


def score_run(
    options: argparse.Namespace, seed: int, has_faults: bool
) -> tuple[list[IntervalScore], int]:
    records = create_run(options, seed, has_faults).play_to_end()
    return score_intervals(records), count_unforced_lapses(records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--faults", nargs="+", choices=FAULT_PERIODS_S, default=[*FAULT_PERIODS_S])
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--phases", type=int, choices=[1, 3], default=1)
    parser.add_argument("--regulation-mw", type=float, default=8.0)
    options = parser.parse_args()
    cases = list(itertools.product(options.seeds, (True, False)))
    periods_s = list(itertools.pairwise(list_start_times_s(options.faults)))
    miss_counts: Counter[tuple[str, bool]] = Counter()
    print("One character per interval: . on target, x tracking error, R no timely report")
    with ProcessPoolExecutor(4) as pool:
        results = pool.map(partial(score_run, options), *zip(*cases, strict=True))
        for (seed, has_faults), (scores, lapse_count) in zip(cases, results, strict=True):
            on_target_count = sum(score.on_target for score in scores)
            late_count = sum(score.missed_deadline for score in scores)
            print(f"{seed=} {has_faults=}: {on_target_count} of {len(scores)} on target")
            print(f"  {lapse_count} unforced lapses, {late_count} missed deadlines")
            for name, (start_s, end_s) in zip(options.faults, periods_s, strict=True):
                marks = [
                    "." if score.on_target else "R" if score.error else "x"
                    for score in scores
                    if start_s <= score.at_s < end_s
                ]
                miss_counts[name, has_faults] += len(marks) - marks.count(".")
                print(f"  {name:26} {''.join(marks)}")
    print("Intervals off target in all seeds, with and without the fault")
    for name in dict.fromkeys(options.faults):
        print(f"  {name:26} {miss_counts[name, True]:3} {miss_counts[name, False]:3}")


if __name__ == "__main__":
    main()
