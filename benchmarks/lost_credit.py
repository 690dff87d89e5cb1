"""Voltage excursions on real three-phase feeders when the homes of whole phases stop exporting.

Run: python -m benchmarks.lost_credit [--planning JSON] [NETWORK ...]

An operator limit of zero covers each set of one or two phases in turn, at noon in virtual time.
Steps before and under each limit are also solved with each sudden change that credit must cover.
"""

import argparse
import contextlib
import io
import json
from concurrent.futures import ProcessPoolExecutor
from copy import copy
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np

from benchmarks.curtailment import PATHS, create_scenario_table
from cellvpp.audit.records import TraceStep
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import run_virtual
from checks.reference.perfect_information import DenseNetwork
from checks.workloads.public_networks import FEEDER_PATHS

PERIOD_S, LIMIT_DURATION_S, STEP_S = 60, 20, 0.5
TOLERANCE_PU = 0.0005
COLUMNS = (
    "highest if any homes stop",
    "after both steps",
    "lowest under the change bound with the stop fraction",
    "with a whole phase stopped",
    "with no device power",
)


def solve_sudden_changes_pu(network, planning, step):
    """Return the voltages of `COLUMNS`, before any home responds."""
    change, ratio = planning.direct_change, planning.reactive_ratio
    export_kva = (step.net_export_w + 1j * step.net_export_var) / 1000
    load_kw, available_kw = step.load_w / 1000, step.solar_available_w / 1000
    stopped_kva = export_kva.real.clip(max=0) - 1j * ratio * load_kw
    spare_kw = (available_kw - load_kw - export_kva.real).clip(0)

    def solve_changed_pu(kva, is_changed, source_sign):
        stepped = copy(network)
        stepped.no_load_pu *= 1 + source_sign * change.source_step_pu
        drift_kw = change.load_drift_kw * is_changed * (source_sign < 0)
        supplied_kw = np.minimum(drift_kw, spare_kw + (export_kva - kva).real)
        step_kw = planning.compute_load_bound_w(1) / 1000 - load_kw - drift_kw
        for home in np.flatnonzero(is_changed):
            # The planning bound leaves the rest of the step to the home's nearest neighbour.
            shared_pu = network.impedance_pu[network.home_nodes[home]].real * is_changed
            added_kw, first_kw = drift_kw.copy(), step_kw[home].clip(0, change.load_step_kw)
            added_kw[[home, shared_pu.argsort()[-2]]] += (
                first_kw,
                min(change.load_step_kw - first_kw, 4),
            )
            added_kva = added_kw * complex(1, ratio) - supplied_kw
            yield stepped.solve_voltages_pu(kva - added_kva)

    stopped_pu, changed_pu, partly_pu, wholly_pu = [], [], [], []
    for phase in range(3):
        is_on_phase, nodes = network.phase == phase, slice(phase, None, 3)
        effect_pu = (network.impedance_pu[nodes] * np.conj(stopped_kva - export_kva)).real
        linear_pu = network.solve_voltages_pu(export_kva)[nodes] + effect_pu.clip(0).sum(axis=1)
        for is_stopped in (~is_on_phase, is_on_phase, effect_pu[linear_pu.argmax()] > 0):
            kva = np.where(is_stopped, stopped_kva, export_kva)
            stopped_pu.append(network.solve_voltages_pu(kva))
        changed_pu += solve_changed_pu(export_kva, ~is_on_phase, 1)
        for fraction, results_pu in ((planning.export_stop_fraction, partly_pu), (1, wholly_pu)):
            kva = export_kva + fraction * is_on_phase * (stopped_kva - export_kva)
            results_pu += solve_changed_pu(kva, is_on_phase, -1)
    load_only_pu = [
        np.min(list(solve_changed_pu(-load_kw * complex(1, ratio), network.phase == phase, -1)))
        for phase in range(3)
    ]
    return (
        np.max(stopped_pu),
        np.max(changed_pu),
        *map(np.min, (partly_pu, wholly_pu, load_only_pu)),
    )


def measure_excursions(arguments, name):
    table = create_scenario_table(name, 12, arguments)
    table["field"]["model"] = arguments.case
    with TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        (path := Path(directory) / "input.toml").write_bytes(msgspec.toml.encode(table))
        scenario = load_scenario(str(path))
        planning = scenario.planning
        network = DenseNetwork(
            import_cluster_grid(PATHS[name], scenario.grid, planning).source.grid
        )
        limit = {"kind": "operator_limit", "export_limit_mw": 0, "duration_s": LIMIT_DURATION_S}
        table["events"] = [
            limit
            | {"name": f"phases-{bits}", "at_s": PERIOD_S * bits}
            | {"homes": np.flatnonzero(bits >> network.phase & 1).tolist()}
            for bits in range(1, 7)
        ]
        path.write_bytes(msgspec.toml.encode(table))
        records = run_virtual(load_scenario(str(path)), None, lambda _: None)
    steps = sorted(records.list_field_records(TraceStep), key=lambda step: step.row_time_s)
    highest_pu = np.array([step.voltage_pu.max() for step in steps])
    periods = np.int32([max(step.row_time_s, 0) // PERIOD_S for step in steps])
    is_high = highest_pu > planning.voltage_max_pu + TOLERANCE_PU
    sudden_pu = np.array(
        [
            solve_sudden_changes_pu(network, planning, step)
            for step in steps
            if step.row_time_s % PERIOD_S in (LIMIT_DURATION_S - STEP_S, PERIOD_S - STEP_S)
        ]
    )
    extremes_pu = *sudden_pu[:, :2].max(axis=0), *sudden_pu[:, 2:].min(axis=0)
    extremes = " | ".join(f"{voltage_pu:.4f}" for voltage_pu in extremes_pu)
    duration_s = STEP_S * np.bincount(periods, is_high).max()
    return f"| `{name}` | {highest_pu.max():.4f} | {duration_s:g} | {extremes} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=list(FEEDER_PATHS))
    parser.add_argument("--case", choices=("ideal", "realistic"), default="ideal")
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--planning", type=json.loads, default={}, help="[planning], in JSON")
    parser.add_argument("--grid", type=json.loads, default={}, help="[grid], in JSON")
    parser.set_defaults(minutes=7)
    arguments = parser.parse_args()
    print("| network | highest pu | longest overvoltage s |", " | ".join(COLUMNS), "|")
    with ProcessPoolExecutor(len(arguments.networks)) as pool:
        for row in pool.map(partial(measure_excursions, arguments), arguments.networks):
            print(row, flush=True)


if __name__ == "__main__":
    main()
