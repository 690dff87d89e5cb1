"""Dispatch a public network on the live cluster through a failover, and check it in AC.

Run: python -m benchmarks.quality_networks [NETWORK]

The fleet records every home at the end of every interval. Each of those states is solved in
pandapower or OpenDSS from the original file, and compared with the simulator's own power flow.
"""

import argparse
import sys
from itertools import groupby
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.records import FeederSample, IntervalSample
from cellvpp.grid.source import open_grid
from cellvpp.grid.substations import join_feeders
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.simulator.fleet.shard import derive_network_limits, derive_source_setpoint_pu
from cellvpp.simulator.fleet.true_network import separate_metered_power
from cellvpp.simulator.targets import DeskTable, Target
from checks.reference.ac_solvers import open_solver
from checks.workloads.public_networks import SIMBENCH_CODE, export_network
from checks.workloads.quality_runs import create_scenario, require_no_violation, run_live

# The simulated fleet runs fixed loads and generators at this share of their size.
FIXED_SHARE = 0.5
PENETRATIONS = {"solar_penetration": 0.8, "battery_penetration": 0.3, "ev_penetration": 0.3}
# The two infeasible targets hold every home at the edge of its envelope during a failover.
TARGET_KW_PER_HOME = {0: -0.27, 12: 30.0, 32: -30.0, 52: -0.27}
FAILOVERS = [
    {"kind": "kill_node", "node": "cell_head", "at_s": at_s, "duration_s": 6}
    for at_s in (16.003, 44.003)
]


def create_network_scenario(path, seed, directory):
    """Return the scenario, the imported grid's source, and the planning limits that apply."""
    grid = {"seed": seed, "network": str(path), **PENETRATIONS}
    scenario = create_scenario(seed, "12:00", 60, grid=grid, events=FAILOVERS)
    # Feeder samples hold no reactive power.
    scenario = replace(scenario, planning=replace(scenario.planning, reactive_power=False))
    spec, planning = prepare_grid(scenario.grid, scenario.planning, directory)
    source = open_grid(spec)
    home_count = len(source.names.homes)
    targets = [Target(at_s, kw * home_count / 1000) for at_s, kw in TARGET_KW_PER_HOME.items()]
    feeders = tuple(range(len(source.layout.cell_start) - 1))
    scenario = replace(scenario, desk=DeskTable(targets=tuple(targets)), sampled_feeders=feeders)
    return scenario, source, planning


def list_net_exports(records):
    """Yield each interval's net export and uncontrolled load, both of shape (homes,)."""
    samples = sorted(records.list_field_records(FeederSample), key=lambda sample: sample.feeder)
    by_feeder = [list(group) for _, group in groupby(samples, lambda sample: sample.feeder)]
    for feeders in zip(*by_feeder, strict=True):
        load_w = np.concatenate([sample.load_w for sample in feeders], dtype=np.float32)
        power_w = np.hstack([sample.power_w for sample in feeders]).sum(axis=0, dtype=np.float32)
        yield power_w - load_w, load_w


def replay_intervals(records, path, source, planning):
    """Return the voltage ranges, of shape (intervals, simulator or reference, low or high)."""
    feeders = range(len(source.layout.cell_start) - 1)
    grid, solver = source.build(feeders), open_solver(path, source.names.homes.tolist())
    # A sample's load includes the fixed power that its home's meter measures.
    lv, metered = separate_metered_power(grid)
    grid, ranges_pu = join_feeders(grid._replace(lv=lv)), []
    source_pu = derive_source_setpoint_pu(grid, derive_network_limits(grid, planning))
    reference_source_pu = None  # the file's
    if (source_pu != grid.source_voltage_pu).any():
        (reference_source_pu,) = set(source_pu.tolist())  # a solver takes one value for all sources
    for active_w, load_w in list_net_exports(records):
        reactive_var = metered.export_var - planning.reactive_ratio * (load_w - metered.load_w)
        injections = Injections(active_w, reactive_var, source_pu, (FIXED_SHARE,) * 2)
        simulated_pu = (
            PowerFlow(grid).solve_feeders(injections, range(grid.feeder_count)).extremes_pu
        )
        load_va = -active_w - 1j * reactive_var
        solution = solver.solve(load_va, reference_source_pu, FIXED_SHARE)
        reference_pu = solution.voltage_v / planning.nominal_voltage_v
        ranges_pu.append([(np.nanmin(pu), np.nanmax(pu)) for pu in (simulated_pu, reference_pu)])
    return np.array(ranges_pu)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", nargs="?", default=SIMBENCH_CODE)
    parser.add_argument("--seed", type=int, default=901)
    arguments = parser.parse_args()
    path = export_network(arguments.network, "build/networks").resolve()
    with TemporaryDirectory() as directory:
        scenario, source, planning = create_network_scenario(path, arguments.seed, Path(directory))
        records = run_live(scenario, Path(directory))
        require_no_violation(records)
        ranges_pu = replay_intervals(records, path, source, planning)
    samples = records.list_field_records(IntervalSample)
    for label, values_pu in {
        "simulator, every step": [(each.voltage_min_pu, each.voltage_max_pu) for each in samples],
        "simulator, interval ends": ranges_pu[:, 0],
        "AC reference, interval ends": ranges_pu[:, 1],
    }.items():
        print(f"{label}: {np.min(values_pu):.4f} to {np.max(values_pu):.4f} pu")
    print(f"largest difference: {np.ptp(ranges_pu, axis=1).max():.4f} pu")
    is_safe = planning.voltage_min_pu <= ranges_pu.min() <= ranges_pu.max()
    sys.exit(not (is_safe and ranges_pu.max() <= planning.voltage_max_pu))


if __name__ == "__main__":
    main()
