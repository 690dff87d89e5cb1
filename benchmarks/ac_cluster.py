"""Dispatch a SimBench grid through a failover, and replay its worst moments in pandapower.

Run: python -m benchmarks.ac_cluster [SIMBENCH_CODE]

The cluster runs in virtual time, so that every home's power at every physics step can be recorded.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.ac_solvers import open_solver
from benchmarks.public_networks import SIMBENCH_CODE, export_network
from cellvpp.audit.power_flow import PowerFlow
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.preparation import prepare_grid
from cellvpp.grid.source import open_grid
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.run import run_virtual

# The simulated fleet runs fixed loads and generators at this share of their size.
FIXED_SHARE = 0.5

SCENARIO = """
seed = 7
duration_s = 60

[grid]
network = '{network}'
solar_penetration = 0.8
battery_penetration = 0.17
ev_penetration = 0.1

[cluster]
nodes = 3

[desk]
targets = [{{ at_s = 0, export_change_mw = 3 }}, {{ at_s = 32, export_change_mw = -30 }}]

[[events]]
at_s = 16.003
duration_s = 14
kind = "kill_node"
node = "cell_head"
"""


def run_and_record(scenario):
    """Return the run's records, and each step's home loads with its lowest and highest voltage."""
    steps, solve_feeders = [], PowerFlow.solve_feeders

    def solve_and_record(power_flow, injections, feeders):
        solution = solve_feeders(power_flow, injections, feeders)
        if injections.fixed_shares == (FIXED_SHARE, FIXED_SHARE):
            load_va = -(injections.active_w + 1j * injections.reactive_var).astype(complex)
            steps.append((load_va, solution.extremes_pu.min(), solution.extremes_pu.max()))
        return solution

    with patch.object(PowerFlow, "solve_feeders", solve_and_record):
        return run_virtual(scenario, None, lambda _: None), steps


def main(name=SIMBENCH_CODE):
    path = export_network(name, "build/networks")
    scenario = msgspec.toml.decode(SCENARIO.format(network=path), type=Scenario)
    with TemporaryDirectory() as directory:
        spec, planning = prepare_grid(scenario.grid, scenario.planning, Path(directory))
        solver = open_solver(path, open_grid(spec).names.homes.tolist())
        records, steps = run_and_record(
            msgspec.structs.replace(scenario, grid=spec, planning=planning)
        )
    result = audit_run(records)
    print(
        f"violations: {result.count_violations()}; unforced lapses: {result.unforced_lapse_count}"
    )
    is_safe = not result.findings
    for label, (load_va, low_pu, high_pu) in (
        ("lowest", min(steps, key=lambda step: step[1])),
        ("highest", max(steps, key=lambda step: step[2])),
    ):
        voltage_pu = solver.solve(load_va, None, FIXED_SHARE).voltage_v / planning.nominal_voltage_v
        ac_low_pu, ac_high_pu = np.nanmin(voltage_pu), np.nanmax(voltage_pu)
        print(
            f"{label} of {len(steps)} steps: simulator {low_pu:.4f} to {high_pu:.4f} pu, "
            f"pandapower {ac_low_pu:.4f} to {ac_high_pu:.4f} pu"
        )
        is_safe &= planning.voltage_min_pu <= ac_low_pu and ac_high_pu <= planning.voltage_max_pu
    sys.exit(not is_safe)


if __name__ == "__main__":
    main(*sys.argv[1:])
