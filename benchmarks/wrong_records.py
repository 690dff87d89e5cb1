"""The backstop and the anomaly list, against what the simulator has falsified.

Run: python -m benchmarks.wrong_records SCENARIO [--seed 101] [--phases 1]
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.arrays import EXPORT
from cellvpp.audit.records import CellSummary
from cellvpp.audit.run import audit_run
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.protocol.anomalies import AnomalyList
from cellvpp.protocol.requests import ListAnomalies
from cellvpp.simulator.scenario import Scenario, load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

# A home should be listed once it has been this far above its limit for this long.
MIN_EXCESS_W = 500
MIN_DURATION_S = 180


def measure_scenario(scenario: Scenario) -> None:
    cluster = VirtualCluster(scenario)
    run, home_count = VirtualRun(cluster), int(cluster.topology.layout.home_start[-1])
    streak_s, longest_s = np.zeros((2, home_count))

    def record_excess(_: object) -> None:
        for shard in cluster.fleet.machine.simulations.values():
            powers, ids = shard.homes.equipment.powers, np.asarray(shard.grid.ids.homes)
            limit_w = shard.homes.leases.state.applied_w[EXPORT]
            is_above = powers.actual_w.sum(axis=0) - powers.load_w > limit_w + MIN_EXCESS_W
            streak_s[ids] = (streak_s[ids] + scenario.desk.interval_s) * is_above
        np.maximum(longest_s, streak_s, out=longest_s)

    run.desk.observers.append(record_excess)
    records = run.play_to_end()
    summaries = records.list_field_records(CellSummary)
    print(
        f"{min(summary.voltage_min_pu.min() for summary in summaries):.4f} to "
        f"{max(summary.voltage_max_pu.max() for summary in summaries):.4f} pu, longest excursion "
        f"{max(summary.longest_voltage_excursion_s for summary in summaries):.1f} s, "
        f"voltage violations {audit_run(records).count_violations()['voltage']}"
    )
    is_listed, is_noncompliant = np.zeros((2, home_count), np.bool_)
    cell_count = 0
    for shard_id, shard in cluster.fleet.machine.simulations.items():
        anomalies = cluster.send_request(ListAnomalies(home_count, shard_id), AnomalyList)
        assert isinstance(anomalies, AnomalyList)
        cell_count += anomalies.cell_count
        is_listed[[home.id for home in anomalies.homes]] = True
        noncompliant_ids = shard.grid.ids.homes.select_ids(shard.homes.inverters.noncompliant_homes)
        is_noncompliant[noncompliant_ids] = True
    is_expected = longest_s >= MIN_DURATION_S
    print(
        f"cells listed {cell_count}; homes: precision {(is_listed & is_noncompliant).sum()} of "
        f"{is_listed.sum()}, recall {(is_listed & is_expected).sum()} of {is_expected.sum()}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--phases", type=int)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    seed = scenario.seed if arguments.seed is None else arguments.seed
    grid = replace(scenario.grid, seed=seed, phases=arguments.phases or scenario.grid.phases)
    if arguments.phases == 1:
        scenario = replace(scenario, field=replace(scenario.field, phase_error_fraction=0.0))
    with tempfile.TemporaryDirectory() as directory:
        grid, planning = prepare_grid(grid, scenario.planning, Path(directory))
        measure_scenario(replace(scenario, seed=seed, grid=grid, planning=planning))


if __name__ == "__main__":
    main()
