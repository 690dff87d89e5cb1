"""Stops every node at noon in virtual time, and measures how fast the plant's export falls.

    python -m benchmarks.cluster_stop [--preset town] [--target-mw -800] [--extension-s 0]

Powers are at the scale of 3,000,000 homes. Curtailment and exits from the change bound are those of
the time before the stop.
"""

import argparse
import json
import time
from typing import Any

import numpy as np

from cellvpp.audit.records import CellSummary, StepSample, Violation
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import VirtualRun, create_cluster

REFERENCE_HOME_COUNT = 3_000_000
WINDOW_S, SAMPLE_PERIOD_S = 4.0, 0.1


def measure_fall(options: argparse.Namespace) -> dict[str, Any]:
    grid = GridSpec(
        preset=options.preset,
        homes=options.homes,
        phases=options.phases,
        seed=options.seed,
        size_skew=options.size_skew,
    )
    scale = grid.resolve_counts().homes / REFERENCE_HOME_COUNT
    scenario = Scenario(
        seed=options.seed,
        start_time="12:00",
        duration_s=options.stop_at_s + WINDOW_S,
        grid=grid,
        planning=Planning(direct_change=ChangeBound(load_step_kw=options.load_step_kw)),
        timing=Timing(lease_extension_s=options.extension_s),
        field=FieldSettings(model=options.field, battery_state_of_charge=0.6),
        desk=DeskTable(targets=(Target(at_s=0, export_change_mw=scale * options.target_mw),)),
    )
    cluster = VirtualRun(create_cluster(scenario)).cluster

    def list_records(record_type: type) -> list[Any]:
        records = cluster.environment.field_records
        return [record for _, record in records if isinstance(record, record_type)]

    started_s = time.process_time()
    cluster.run_for(options.stop_at_s)
    cpu_s = time.process_time() - started_s
    cluster.fleet.run_step(cluster.fleet.machine.record_summaries)
    summaries = {record.shard: record for record in list_records(CellSummary)}.values()
    for node in cluster.nodes:
        node.kill()
    cluster.run_for(scenario.timing.lease_expiry_s)
    times_s = options.stop_at_s + np.arange(0, scenario.timing.lease_expiry_s, SAMPLE_PERIOD_S)
    export_mw = np.zeros_like(times_s)
    for shard in cluster.topology.shards:
        steps = [step for step in list_records(StepSample) if step.shard == shard.id]
        export_w = np.interp(
            times_s, [step.time_s for step in steps], [step.net_export_w for step in steps]
        )
        export_mw += export_w / 1e6 / scale
    lag = round(WINDOW_S / SAMPLE_PERIOD_S)
    fall_mw, steepest_mw = export_mw[0] - export_mw[-1], (export_mw[:-lag] - export_mw[lag:]).max()

    def compute_percentage(part: str, whole: str) -> float:
        sums = [
            sum(np.sum(getattr(record, name)) for record in summaries) for name in (part, whole)
        ]
        return round(float(100 * sums[0] / max(sums[1], 1)), 2)

    return {
        "fall_mw": round(fall_mw),
        "steepest_fall_mw": round(steepest_mw),
        "steepest_fall_percent": round(100 * steepest_mw / fall_mw, 1),
        "curtailed_percent": compute_percentage("curtailed_wh", "solar_available_wh"),
        "bound_exit_percent": compute_percentage("change_bound_exit_count", "load_window_count"),
        "violation_count": len(list_records(Violation)),
        "cpu_s": round(cpu_s, 1),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="town")
    parser.add_argument("--homes", type=int)
    parser.add_argument("--phases", type=int, default=1)
    parser.add_argument("--size-skew", type=float, default=0.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--field", default="ideal")
    parser.add_argument("--target-mw", type=float, default=0.0)
    parser.add_argument("--stop-at-s", type=float, default=41.0)
    parser.add_argument("--extension-s", type=float, default=Timing().lease_extension_s)
    parser.add_argument("--load-step-kw", type=float, default=ChangeBound().load_step_kw)
    print(json.dumps(measure_fall(parser.parse_args())))
