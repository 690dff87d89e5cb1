"""Compare the simulator's power flow and taps on an imported script with those of OpenDSS.

Usage: python -m checks.importers.agreement SCRIPT...
"""

import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.tap_changers import TapChangers
from cellvpp.grid.importers.assembly import assemble_grid
from cellvpp.grid.importers.connections import Connections
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import MAX_VOLTAGE_PU, ImportOptions
from cellvpp.grid.importers.validation import validate_network
from checks.replay.circuit import Circuit

NOMINAL_VOLTAGE_V = 230.0
SHUNT_SHARES = (MAX_VOLTAGE_PU**-2,) * 2  # of the reserved power, for every shunt on at 1 pu
SHUNT_ITERATION_COUNT = 4
# The range of each home's net export in kW, and the factor on the source voltage.
CASES = {
    "1 kW of load": (-1, -1, 1.0),
    "0 to 2 kW of load, source -3%": (-2, 0, 0.97),
    "0 to 2 kW of export, source +3%": (0, 2, 1.03),
}


class Agreement(NamedTuple):
    error_pu: float  # the largest at any connection point, with the taps of OpenDSS
    taps: list[int]  # each list is sorted
    engine_taps: list[int]


def import_grid(path, nominal_voltage_v=NOMINAL_VOLTAGE_V):
    network = read_network(path)
    radial, _ = validate_network(network, nominal_voltage_v, skip_invalid_cells=False)
    connections = Connections(network, radial, (), complex, ImportOptions())
    return assemble_grid(network, radial, connections, nominal_voltage_v).grid


def list_regulator_units(grid):
    branches = grid.names.mv_branches[np.flatnonzero(grid.regulators.tap_step)]
    return [branch.decode().split(" + ") for branch in branches]


def list_engine_taps(grid, taps_by_unit):
    """Return the result of `Circuit.settle_taps` in the shape (3, regulators)."""
    taps = [np.resize([taps_by_unit[u] for u in units], 3) for units in list_regulator_units(grid)]
    return np.reshape(taps, (-1, 3)).T.copy()


def solve_with_shunts(grid, injections):
    """A feeder's shunts are inputs of the power flow, so give each its power at its voltage."""
    mv = grid.mv
    for _ in range(SHUNT_ITERATION_COUNT):
        flow = PowerFlow(grid._replace(mv=mv), change_pu=1e-5)
        solution = flow.solve_feeders(injections, range(grid.feeder_count))
        if mv.fixed_power.size:
            voltage_pu = abs(solution.mv.voltage_pu).reshape(-1, 3) * flow.tapped.gain[:, None]
            mv = mv._replace(fixed_power=np.float32(grid.mv.fixed_power * voltage_pu**2))
    return flow


def compare_case(path, grid, case):
    min_kw, max_kw, source_factor = case
    export_kw = np.random.default_rng(0).uniform(min_kw, max_kw, grid.home_count)
    export_kva = export_kw + 0.33j * export_kw.clip(max=0)
    names = np.strings.decode(grid.list_names("homes")).tolist()
    source_pu = grid.source_voltage_pu * np.float32(source_factor)
    circuit = Circuit(path, names, float(source_pu[0]))
    for name, power_kva in zip(names, export_kva, strict=True):
        circuit.set_net_export(name, power_kva)
    engine_taps = circuit.settle_taps()

    flow = PowerFlow(grid, change_pu=1e-5)
    active_w, reactive_var = np.float32([1000 * export_kva.real, 1000 * export_kva.imag])
    injections = Injections(active_w, reactive_var, source_pu, SHUNT_SHARES)
    TapChangers(flow).advance_to(0, injections)
    own_taps = [
        round(tap)
        for units, taps in zip(list_regulator_units(grid), flow.tapped.taps.T, strict=True)
        for tap in taps[: len(units)]
    ]
    flow = solve_with_shunts(grid, injections._replace(taps=list_engine_taps(grid, engine_taps)))
    cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))
    nominal_v = [grid.supplies.get_nominal_voltage_v(cell, NOMINAL_VOLTAGE_V) for cell in cells]
    engine_pu = circuit.solve_power_flow().home_voltage_v / nominal_v
    error_pu = abs(flow.measure_home_voltages_pu() - engine_pu).max()
    return Agreement(error_pu, sorted(own_taps), sorted(map(round, engine_taps.values())))


if __name__ == "__main__":
    for path in map(Path, sys.argv[1:]):
        grid = import_grid(path)
        for name, case in CASES.items():
            error_pu, taps, engine_taps = compare_case(path, grid, case)
            print(f"{path.name}, {name}: {error_pu:.5f} pu; taps {taps}, in OpenDSS {engine_taps}")
