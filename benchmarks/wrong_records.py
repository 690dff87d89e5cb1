"""The backstop and the anomaly list, against what the simulator has falsified.

Run: python -m benchmarks.wrong_records SCENARIO [--seed 101] [--phases 1]
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.power_flow import MAXIMUM, Injections, PowerFlow
from cellvpp.audit.records import CellSummary
from cellvpp.audit.run import audit_run
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT, SOLAR
from cellvpp.protocol.anomalies import AnomalyList
from cellvpp.protocol.requests import ListAnomalies
from cellvpp.simulator.field_events import SourceVoltage
from cellvpp.simulator.scenario import Scenario, load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

# A home should be listed once it has been this far above its limit for this long.
MIN_EXCESS_W = 500
MIN_DURATION_S = 180


def solve_highest_pu(shard, scenario: Scenario, time_s: float) -> np.ndarray:
    """Return each cell's highest voltage, and the same if every obedient device stopped."""
    equipment, homes = shard.homes.equipment, shard.homes.inverters.noncompliant_homes
    powers, grid = equipment.powers, equipment.grid
    steps = [event for event in scenario.events if isinstance(event, SourceVoltage)]
    step_pu = sum(event.step_pu * event.is_active(time_s) for event in steps)  # of every feeder
    uncontrolled_w = -powers.load_w
    uncontrolled_w[homes] += powers.actual_w[SOLAR, homes]
    states = (
        (powers.actual_w.sum(axis=0) - powers.load_w, equipment.export_var),
        (uncontrolled_w, -scenario.planning.reactive_ratio * powers.load_w),
    )
    source = np.float32(grid.source_voltage_pu + step_pu), (0.0, 0.0)
    solutions = (
        PowerFlow(grid).try_solve_feeders(
            Injections(*np.float32(state), *source), range(grid.feeder_count)
        )
        for state in states
    )
    return np.array([solution.extremes_pu[MAXIMUM] for solution in solutions])


def measure_scenario(scenario: Scenario) -> None:
    cluster = VirtualCluster(scenario)
    run, home_count = VirtualRun(cluster), int(cluster.topology.layout.home_start[-1])
    streak_s, longest_s = np.zeros((2, home_count))

    highest_pu = []

    def record_excess(_: object) -> None:
        for shard in cluster.fleet.machine.simulations.values():
            highest_pu.append(
                solve_highest_pu(shard, scenario, cluster.loop.now_s - cluster.origin_s)
            )
            powers, ids = shard.homes.equipment.powers, np.asarray(shard.grid.ids.homes)
            limit_w = shard.homes.leases.state.applied_w[EXPORT].clip(0)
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
    true_pu, uncontrolled_pu = np.hstack(highest_pu)
    is_high, stays_high = np.hstack(highest_pu) > scenario.planning.voltage_max_pu
    curtailed_wh, available_wh = np.sum(
        [(part.curtailed_wh.sum(), part.solar_available_wh.sum()) for part in summaries], axis=0
    )
    print(
        f"curtailed {curtailed_wh / max(available_wh, 1):.1%}; cell-intervals above the limit "
        f"{is_high.sum()}, of which {(is_high & stays_high).sum()} with no obedient power too "
        f"({uncontrolled_pu.max():.4f} pu); the rest reach {true_pu[~stays_high].max():.4f} pu"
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
