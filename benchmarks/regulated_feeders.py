"""The main job on a whole OpenDSS feeder, through a failover and a step of its source voltage.

Run: python -m benchmarks.regulated_feeders SCRIPT [--start-time 18:30] [--live]

Steps outside a tap's delay are replayed in OpenDSS, with and without device power. A band admits
several taps, so the controls of OpenDSS start from those of the run.

The optimum is a linear program with perfect information, in which solar takes
no node beyond both its limit and its voltage under load alone.
"""

import argparse
import contextlib
import io
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np

from cellvpp.audit.power_flow import Injections
from cellvpp.audit.records import TraceStep
from cellvpp.audit.run import audit_run
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import run_virtual
from checks.importers.agreement import SHUNT_SHARES, import_grid
from checks.reference.perfect_information import compute_optimal_output_kw
from checks.replay.circuit import Circuit
from checks.workloads.quality_runs import run_live

DURATION_S, SOURCE_STEP_AT_S = 80, 28
TAP_SETTLING_S = 30  # a delay of 15 s, then up to 7 steps of 2 s
REPLAY_STRIDE = 8


def run_scenario(arguments):
    targets = [(0, 0), (8, -0.3), (20, 0)]
    table = {
        "start_time": arguments.start_time,
        "duration_s": DURATION_S,
        "trace": True,
        "grid": {"network": str(arguments.script.resolve())},
        "cluster": {"nodes": 3, "fleets": 1},
        "desk": {"targets": [{"at_s": at_s, "export_change_mw": mw} for at_s, mw in targets]},
        "events": [
            {"at_s": 13, "kind": "kill_node", "node": "cell_head", "duration_s": 10},
            {
                "at_s": SOURCE_STEP_AT_S,
                "kind": "source_voltage",
                "feeders": 1,
                "step_pu": arguments.step_pu,
            },
        ],
    }
    with TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        (path := Path(directory) / "input.toml").write_bytes(msgspec.toml.encode(table))
        scenario = load_scenario(str(path))
        if arguments.live:
            return scenario.planning, run_live(scenario, Path(directory))
        return scenario.planning, run_virtual(scenario, None, lambda _: None)


def name_taps(grid, taps):
    branches = grid.names.mv_branches[np.flatnonzero(grid.regulators.tap_step)]
    return {
        unit: taps[phase, index]
        for index, branch in enumerate(branches)
        for phase, unit in enumerate(branch.decode().split(" + "))
    }


def replay_step(circuit, grid, names, step, source_pu, planning):
    """Return how far devices take a node beyond both its limit and its voltage under load alone."""
    voltages_pu = []
    for export_w in (step.net_export_w, -step.load_w):
        for name, power_kva in zip(
            names, (export_w + 1j * step.net_export_var) / 1000, strict=True
        ):
            circuit.set_net_export(name, complex(power_kva))
        circuit.set_source_voltage(source_pu)
        circuit.set_taps(name_taps(grid, step.taps))
        circuit.settle_taps()
        voltages_pu.append(circuit.solve_power_flow().voltage_v / planning.nominal_voltage_v)
    voltage_pu, load_only_pu = voltages_pu
    floor_pu = np.minimum(load_only_pu, planning.voltage_min_pu)
    ceiling_pu = np.maximum(load_only_pu, planning.voltage_max_pu)
    excess_pu = np.maximum(floor_pu - voltage_pu, voltage_pu - ceiling_pu).max()
    return excess_pu, voltage_pu.max(), load_only_pu.max()


def compute_best_output_kw(grid, step, source_pu, planning):
    powers = np.float32([-step.load_w, step.net_export_var])
    load_alone = Injections(*powers, np.float32([source_pu]), SHUNT_SHARES, taps=step.taps)
    return compute_optimal_output_kw(grid, step.solar_available_w / 1000, load_alone, planning)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script", type=Path)
    parser.add_argument("--start-time", default="12:00")
    parser.add_argument("--step-pu", type=float, default=0.03)
    parser.add_argument("--live", action="store_true")
    arguments = parser.parse_args()
    planning, records = run_scenario(arguments)
    findings = audit_run(records).findings
    print(Counter(finding.counter for finding in findings), *findings[:4], sep="\n", flush=True)

    grid = import_grid(arguments.script)
    names = np.strings.decode(grid.list_names("homes")).tolist()
    circuit = Circuit(arguments.script, names, None)
    steps = sorted(records.list_field_records(TraceStep), key=lambda step: step.row_time_s)
    print("| time s | excess pu | highest pu | load alone | solar kW | curtailed | optimum |")
    best_fractions = {}  # by source voltage, because the optimum takes up to a minute
    for step in steps[::REPLAY_STRIDE]:
        since_step_s = step.row_time_s - SOURCE_STEP_AT_S
        if 0 <= since_step_s < TAP_SETTLING_S:
            continue
        source_pu = float(grid.source_voltage_pu[0]) + arguments.step_pu * (since_step_s > 0)
        excess_pu, highest_pu, load_only_pu = replay_step(
            circuit, grid, names, step, source_pu, planning
        )
        solar_kw = max(step.solar_available_w.sum() / 1000, 1e-9)
        usable_w = (step.load_w + step.export_limit_w).clip(0)
        curtailed_kw = (step.solar_available_w - usable_w).clip(0).sum() / 1000
        if solar_kw > 1 and source_pu not in best_fractions:
            best_fractions[source_pu] = (
                compute_best_output_kw(grid, step, source_pu, planning) / solar_kw
            )
        print(
            f"| {step.row_time_s:g} | {excess_pu:.4f} | {highest_pu:.4f} | {load_only_pu:.4f} "
            f"| {solar_kw:,.0f} | {curtailed_kw / solar_kw:.0%} "
            f"| {1 - best_fractions.get(source_pu, 1):.0%} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
