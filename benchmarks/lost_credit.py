"""Voltage excursions on real three-phase feeders when the homes of whole phases stop exporting.

Run: python -m benchmarks.lost_credit [--planning JSON] [NETWORK ...]

An operator limit of zero covers each set of one or two phases in turn, at noon in virtual time.
The last step under each limit is also solved with the whole change bound: the source step, the
drift on each phase, and the load step at each home of that phase.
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


def solve_lowest_pu(network, planning, step):
    change, network = planning.direct_change, copy(network)
    network.no_load_pu *= 1 - change.source_step_pu
    spare_kw = (step.solar_available_w - step.load_w - step.export_limit_w).clip(0) / 1000
    export_kva, voltages_pu = (step.net_export_w + 1j * step.net_export_var) / 1000, []
    for home, phase in enumerate(network.phase):
        added_kw = change.load_drift_kw * (network.phase == phase)
        supplied_kw = np.minimum(added_kw, spare_kw)  # an inverter lags behind the step
        added_kw[home] += change.load_step_kw
        added_kva = added_kw * complex(1, planning.reactive_ratio) - supplied_kw
        voltages_pu.append(network.solve_voltages_pu(export_kva - added_kva).min())
    return min(voltages_pu)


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
    lowest_pu = min(
        solve_lowest_pu(network, planning, step)
        for step in steps
        if LIMIT_DURATION_S - STEP_S <= step.row_time_s % PERIOD_S < LIMIT_DURATION_S
    )
    duration_s = STEP_S * np.bincount(periods, is_high).max()
    return f"| `{name}` | {highest_pu.max():.4f} | {duration_s:g} | {lowest_pu:.4f} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=list(FEEDER_PATHS))
    parser.add_argument("--case", choices=("ideal", "realistic"), default="ideal")
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--planning", type=json.loads, default={}, help="[planning], in JSON")
    parser.add_argument("--grid", type=json.loads, default={}, help="[grid], in JSON")
    parser.set_defaults(minutes=7)
    arguments = parser.parse_args()
    print("| network | highest pu | longest overvoltage s | lowest pu under the change bound |")
    with ProcessPoolExecutor(len(arguments.networks)) as pool:
        for row in pool.map(partial(measure_excursions, arguments), arguments.networks):
            print(row, flush=True)


if __name__ == "__main__":
    main()
