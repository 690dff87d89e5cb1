"""Solar curtailment on real three-phase feeders, against a perfect-information optimum.

Run: python -m benchmarks.curtailment [--case ideal|realistic|own-shapes] [NETWORK ...]

Each hour is one traced and audited run at the full physics rate. In each minute, the steps with the
highest and the lowest voltage are replayed in OpenDSS from the original file.
"""

import argparse
import contextlib
import io
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np

from cellvpp.audit.records import CellSummary, TraceStep
from cellvpp.audit.run import audit_run
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import run_virtual
from checks.reference.ac_solvers import open_solver
from checks.reference.perfect_information import DenseNetwork
from checks.workloads.public_networks import DATA_DIRECTORY, FEEDER_PATHS, OPENDSS_PATHS
from checks.workloads.quality_runs import run_live

PATHS = OPENDSS_PATHS | FEEDER_PATHS
STEPS_PER_MINUTE = 120
REGULATION_KW_PER_HOME = 0.27  # 800 MW on 3 million homes


def create_scenario_table(name, hour, arguments):
    path, duration_s = str(PATHS[name]), 60 * arguments.minutes
    table = {
        "seed": arguments.seed,
        "start_time": f"{hour:02}:00",
        "duration_s": duration_s,
        "trace": True,
        "grid": {"seed": arguments.seed, "network": path, **arguments.grid},
        "planning": {"thermal_limits": not name.startswith("enwl"), **arguments.planning},
        "field": {"load_profiles": path, "solar_profiles": path},
        "cluster": {"nodes": 3, "fleets": 1},
    }
    if arguments.case != "own-shapes":
        table["grid"].setdefault("solar_penetration", 0.8)
        table["field"] = {"load_profiles": str(DATA_DIRECTORY / "load-profiles/one-minute.csv")}
    return table


def add_disturbances(table, home_count):
    """Add the realistic field, regulation, a cloud every 10 minutes and a failover every 15."""
    duration_s = table["duration_s"]
    signal = np.loadtxt(DATA_DIRECTORY / "regulation-signal.csv", delimiter=",", skiprows=1)
    change_mw = signal[: duration_s // 4, -1] / 800 * REGULATION_KW_PER_HOME * home_count / 1000
    targets = [{"at_s": 4 * i, "export_change_mw": mw} for i, mw in enumerate(change_mw.tolist())]
    cloud = {"kind": "cloud_edge", "solar_systems": 1, "duration_s": 90}  # covers the whole cell
    failover = {"kind": "kill_node", "node": "cell_head", "duration_s": 20}
    table["field"]["model"], table["desk"] = "realistic", {"targets": targets}
    table["events"] = [cloud | {"at_s": at_s} for at_s in range(200, duration_s, 600)]
    table["events"] += [failover | {"at_s": at_s} for at_s in range(118, duration_s, 900)]


def run_hour(arguments, name, hour):
    """Return the sums and the extremes of one run."""
    table = create_scenario_table(name, hour, arguments)
    with TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):

        def load_table():
            (path := Path(directory) / "input.toml").write_bytes(msgspec.toml.encode(table))
            return load_scenario(str(path))

        scenario = load_table()
        imported = import_cluster_grid(PATHS[name], scenario.grid, scenario.planning)
        grid = imported.source.grid
        if arguments.case == "realistic":
            add_disturbances(table, grid.home_count)
            scenario = load_table()
        if arguments.live:
            records = run_live(scenario, Path(directory))
        else:
            records = run_virtual(scenario, None, lambda _: None)
    # The accuracy of reports is the subject of `benchmarks.tracking`.
    findings = [each for each in audit_run(records).findings if not each.is_statistical]
    for finding in findings[:3]:
        print(f"{name} from {hour}:00: {finding}", flush=True)
    steps = sorted(records.list_field_records(TraceStep), key=lambda step: step.row_time_s)
    load_kw, available_kw, limit_kw, net_kw, net_kvar = (
        np.array([getattr(step, field) for step in steps]) / 1000
        for field in (
            "load_w",
            "solar_available_w",
            "export_limit_w",
            "net_export_w",
            "net_export_var",
        )
    )
    network, sampled = DenseNetwork(grid), slice(STEPS_PER_MINUTE // 2, None, STEPS_PER_MINUTE)
    best_kw = sum(
        network.compute_best_output_kw(solar_kw, load_kva, imported.planning)
        for solar_kw, load_kva in zip(
            available_kw[sampled],
            load_kw[sampled] * complex(1, imported.planning.reactive_ratio),
            strict=True,
        )
    )
    voltage_pu = np.array([step.voltage_pu for step in steps])
    replayed_pu = replay_extremes(name, grid, voltage_pu, net_kw + 1j * net_kvar)
    summary = records.list_field_records(CellSummary)[-1]
    sums = (
        available_kw.sum(),
        available_kw.sum() * (1 - best_kw / max(available_kw[sampled].sum(), 1e-9)),
        (available_kw - load_kw - limit_kw).clip(0).sum(),
        (available_kw - load_kw - net_kw).sum(),
        sum(finding.count for finding in findings),
        summary.change_bound_exit_count,
        summary.load_window_count,
    )
    return sums, (summary.voltage_min_pu[0], summary.voltage_max_pu[0]), replayed_pu


def replay_extremes(name, grid, voltage_pu, export_kva):
    solver = open_solver(PATHS[name], np.strings.decode(grid.list_names("homes")).tolist())
    replayed_v = []
    for start in range(0, len(voltage_pu), STEPS_PER_MINUTE):
        minute_pu = voltage_pu[start : start + STEPS_PER_MINUTE]
        for step in (minute_pu.max(axis=1).argmax(), minute_pu.min(axis=1).argmin()):
            replayed_v.append(solver.solve(-1000 * export_kva[start + step], None, 0).voltage_v)
    return np.min(replayed_v) / 230, np.max(replayed_v) / 230


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=list(FEEDER_PATHS))
    parser.add_argument("--case", choices=("ideal", "realistic", "own-shapes"), default="ideal")
    parser.add_argument("--hours", type=int, nargs="+", default=range(9, 15))
    parser.add_argument("--minutes", type=int, default=60, help="of each hour")
    parser.add_argument("--seed", type=int, default=901)
    parser.add_argument(
        "--planning", type=json.loads, default={}, help="keys of [planning], in JSON"
    )
    parser.add_argument("--grid", type=json.loads, default={}, help="keys of [grid], in JSON")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    print(
        "| network | optimum | by limits | in all | gap | simulator | OpenDSS | findings | exits |"
    )
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = {
            name: pool.map(partial(run_hour, arguments, name), arguments.hours)
            for name in arguments.networks
        }
        for name, results in runs.items():
            sums, simulated_pu, replayed_pu = map(np.array, zip(*results, strict=True))
            available, *curtailed, finding_count, exit_count, window_count = sums.sum(axis=0)
            optimum, limited, total = 100 * np.array(curtailed) / available
            print(
                f"| `{name}` | {optimum:.1f}% | {limited:.1f}% | {total:.1f}% "
                f"| {total - optimum:.1f} "
                f"| {simulated_pu.min():.4f} to {simulated_pu.max():.4f} "
                f"| {replayed_pu.min():.4f} to {replayed_pu.max():.4f} "
                f"| {finding_count:.0f} | {exit_count:.0f} of {window_count:.0f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
