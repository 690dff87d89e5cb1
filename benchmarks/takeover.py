"""The timeline of takeovers, in virtual time that charges each step its measured CPU time.

python -m benchmarks.takeover [--fault kill|stop|site] [--nodes 3] [--shards 1] [--homes 250000]

The grid is that of `benchmarks.stages --real`. Gateways, sockets and encoding cost nothing.
`--cpu-factor 5` makes each shard stand for one with five times the homes, and overstates the
costs that do not depend on the homes. A site's nodes are cut off, and return after `--outage-s`.
"""

import argparse
import gc
import time
from collections import defaultdict
from functools import wraps
from random import Random

import msgspec

from benchmarks.live_faults import create_real_table
from benchmarks.workloads import sites
from cellvpp.control import node
from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.leasing.issuer import EnvelopeIssuer
from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.head import DispatcherHead
from cellvpp.control.feeder import dispatch_loop as feeder_loop
from cellvpp.control.feeder.head import FeederHead
from cellvpp.control.host import model_catalog
from cellvpp.control.warm_up import compile_kernels
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.node import NodeProcess
from cellvpp.simulator.virtual.run import VirtualRun

INTERVAL_S, WARM_UP_S, RECOVERY_S = 4, 16, 32
MIN_STALL_S = 0.3  # of a step that is listed
POLL_INTERVAL_S = 16  # the start lasts until every home has polled
# The first call of each of these by a new head ends a phase of its takeover.
PHASES = {
    "built": (CellHead, "__init__", "context"),
    "telemetry": (CellHead, "_handle_telemetry", "context"),
    "offers": (EnvelopeLoop, "_send_summary", "_context"),
    "setpoints": (DispatchLoop, "_send_commands", "_context"),
    "shares": (DispatchLoop, "handle_shares", "_context"),
    "sample": (EnvelopeLoop, "_start_renewal", "_context"),
    "leases": (EnvelopeIssuer, "_record_expiry", "_context"),
    "feeder built": (FeederHead, "__init__", "context"),
    "outcome": (feeder_loop.DispatchLoop, "handle_outcome", "_context"),
    "shares sent": (Execution, "start", "_context"),
    "report": (Execution, "finish", "_context"),
    "dispatcher built": (DispatcherHead, "__init__", "context"),
}


class Timeline:
    """Makes each node busy for the CPU time of its steps, and records the phases of new heads."""

    def __init__(self, cluster, cpu_factor):
        self.heads = defaultdict(dict)  # by node, group and epoch: the time of each phase
        self.notes = []  # on stalls and incomplete reports, each with its time
        self.cpu_s = 0.0
        self._loop, self._cpu_factor, self._step_start_s = cluster.loop, cpu_factor, 0.0
        self._first_epochs = {
            group: cluster.list_heads(group)[-1].context.epoch
            for group in range(cluster.topology.group_count)
        }
        run_step, charge_passes = NodeProcess.run_step, NodeProcess._charge_passes
        load_shard_model, finish = model_catalog.load_shard_model, Execution.finish

        def run_timed_step(*arguments, **options):
            self._step_start_s = time.thread_time()
            run_step(*arguments, **options)

        def charge_cpu_time(process, _):
            process.pass_duration_s = self._measure_step_s()
            self.cpu_s += process.pass_duration_s
            if process.pass_duration_s > MIN_STALL_S:
                node_id = process.machine.settings.node_id
                text = f"node {node_id} stalls for {1000 * process.pass_duration_s:.0f} ms"
                self.notes.append((self._loop.now_s, text))
            charge_passes(process, 1)

        def load_shard(*arguments):
            """A real node loads in a thread."""
            start_s, model = time.thread_time(), load_shard_model(*arguments)
            self._step_start_s += time.thread_time() - start_s
            return model

        def finish_execution(execution):
            if execution._context._replicas.has_quorum(DISPATCHER_GROUP):
                self._record_missing_shards(execution)
            finish(execution)

        model_catalog.load_shard_model, Execution.finish = load_shard, finish_execution
        NodeProcess.run_step, NodeProcess._charge_passes = run_timed_step, charge_cpu_time
        for phase, point in PHASES.items():
            self._trace_phase(phase, *point)

    def _measure_step_s(self):
        return self._cpu_factor * (time.thread_time() - self._step_start_s)

    def _record_missing_shards(self, execution):
        market, now_s = execution._market, execution._context.now_s
        causes = {
            "no valid offers": ~market.offers.find_reachable(now_s),
            "no leased home": market.offers.get_offers(now_s).unavailable_cell_count > 0,
            "no outcome": ~execution.has_answered,
            "no answer from the gateway": execution.delivery.failed_cell_count > 0,
        }
        for shard, feeders in zip(market.shards, market.feeders, strict=True):
            if cause := next((name for name, rows in causes.items() if rows[feeders].any()), None):
                self.notes.append((self._loop.now_s, f"group {shard.cell_group} has {cause}"))

    def _trace_phase(self, phase, owner_type, name, context_name):
        method = getattr(owner_type, name)

        @wraps(method)
        def call_method(owner, *arguments, **options):
            start_s = self._loop.now_s + self._measure_step_s()
            result = method(owner, *arguments, **options)
            context = getattr(owner, context_name)
            if context.epoch > self._first_epochs[context.group]:
                phases = self.heads[context.settings.node_id, context.group, context.epoch]
                phases.setdefault("elected", start_s)
                phases.setdefault(phase, self._loop.now_s + self._measure_step_s())
            return result

        setattr(owner_type, name, call_method)


def start_run(options, home_count, duration_s):
    table = create_real_table(home_count * options.shards) | {
        "seed": options.seed,
        "start_time": "12:00",
        "duration_s": duration_s,
        "cluster": {"nodes": options.nodes, "sites": 3 if options.fault == "site" else 1},
    }
    table["grid"] |= {"feeders": max(home_count // 6000, 2) * options.shards}
    table["field"] |= {"poll_interval_s": POLL_INTERVAL_S}
    scenario = msgspec.convert(table, Scenario)
    if options.fault == "site":
        sites.LOSS_FRACTION = 0.0
        return VirtualRun(sites.SiteCluster(scenario, options.nodes, options.shards))
    return VirtualRun(VirtualCluster(scenario, shard_count=options.shards))


def start_fault(cluster, options):
    node_id = cluster.find_head_node(cluster.topology.shards[-1].cell_group)
    if options.fault == "site":
        lost = [each for each in cluster.list_site(0) if each[0] == "node"]
        cluster.cut_links(lost, set(cluster.endpoints) - set(lost), options.outage_s)
    elif options.fault == "kill":
        cluster.kill_node(node_id, discard_unsynced=False)
        cluster.loop.call_later(options.outage_s, cluster.nodes[node_id].start)
    else:
        process = cluster.nodes[node_id].process
        process.run_step(process.machine.begin_shutdown)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["kill", "stop", "site"], default="kill")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--homes", type=int, default=250_000, help="of each shard")
    parser.add_argument("--cpu-factor", type=float, default=1.0)
    parser.add_argument("--outage-s", type=int, default=12)
    parser.add_argument("--offset-s", type=float, help="of the fault, after a dispatch; or random")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--verbose", action="store_true", help="list each new head")
    options = parser.parse_args()
    compile_kernels(phase_count=3)
    run = start_run(options, 600, 24)  # loads the remaining kernels
    run.cluster.loop.call_later(12, start_fault, run.cluster, options)
    run.cluster.run_for(24)
    node._TAKEOVER_S_PER_HOME *= options.cpu_factor
    duration_s = WARM_UP_S + options.outage_s + RECOVERY_S
    run = start_run(options, options.homes, duration_s)
    cluster = run.cluster
    cluster.run_for(WARM_UP_S - 2 * INTERVAL_S)
    gc.collect()
    gc.freeze()  # as in a node; a collection would otherwise traverse the whole simulation
    timeline = Timeline(cluster, options.cpu_factor)
    offset_s = options.offset_s or Random(options.seed).uniform(0, INTERVAL_S)
    cluster.run_for(2 * INTERVAL_S + offset_s)
    fault_s, load = cluster.loop.now_s, timeline.cpu_s / (2 * INTERVAL_S + offset_s) / options.nodes
    start_fault(cluster, options)
    cluster.loop.run_until(cluster.origin_s + duration_s)
    print(f"load {load:.0%}, fault {offset_s:.3f} s after a dispatch; ms since the fault:")
    for (node_id, group, _), phases in timeline.heads.items() if options.verbose else ():
        times = (f"{phase} {1000 * (time_s - fault_s):.0f}" for phase, time_s in phases.items())
        print(f"  node {node_id}, group {group}:", ", ".join(times))
    for time_s, text in timeline.notes if options.verbose else ():
        print(f"  {1000 * (time_s - fault_s):.0f}: {text}")
    print("reports from two intervals before the fault, as ms/unavailable cells:")
    for record in sorted(run.desk.records, key=lambda each: each.index)[WARM_UP_S // 4 - 2 :]:
        report = record.report
        print(
            f"{1000 * record.latency_s:.0f}/{report.unavailable_cell_count}" if report else "-",
            end=" ",
        )
    print()


if __name__ == "__main__":
    main()
