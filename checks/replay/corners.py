"""Solve every corner of a running cluster's envelopes in the feeder's own OpenDSS file.

Usage: python -m checks.replay.corners [NAME...]

Each public MV feeder runs for 240 s at noon in the realistic field. OpenDSS then has the simulated
loads and taps, its capacitors on, and half of any load that is no home. The exit code is 1 if a
home is outside the band, or if a branch is above both its rating and what its load can draw.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import opendssdirect

from cellvpp.audit.network.live_box import LeaseRound, create_live_box
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from checks.importers.agreement import list_regulator_units
from checks.replay.circuit import Circuit
from checks.workloads.public_networks import MV_FEEDER_PATHS, NOMINAL_VOLTAGES_V

DEFAULT_NAMES = ("m1", "ckt5", "p1rdt12732", "p7udt173")
DURATION_S = 240


def play_feeder(path, planning, directory):
    """Return the simulated homes at the end of the run."""
    spec = GridSpec(network=str(path), solar_penetration=0.8)
    spec, planning = prepare_grid(spec, planning, directory)
    field = FieldSettings(model="realistic")
    cluster = VirtualCluster(Scenario(grid=spec, planning=planning, field=field), shard_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(DURATION_S)
    [simulation] = cluster.fleet.machine.simulations.values()
    return simulation.homes


def open_circuit(path, grid, taps, directory):
    """Return the circuit, and the names of each home's loads. A joined home has two."""
    engine = opendssdirect.NewContext()
    engine.Basic.AllowChangeDir(False)
    engine.Text.Command(f'redirect "{path}"')
    load_kva = {load.Name(): (load.kW(), load.kvar()) for load in engine.Loads}
    names = [name.lower() for name in np.strings.decode(grid.list_names("homes")).tolist()]
    home_loads = [[name] if name in load_kva else [f"{name}_1", f"{name}_2"] for name in names]
    home_names = [name for loads in home_loads for name in loads]
    commands = [f'redirect "{path}"', "batchedit capacitor..* states=[1]"]
    commands += [
        f"edit load.{name} kw={load_kva[name][0] / 2} kvar={load_kva[name][1] / 2}"
        for name in load_kva.keys() - home_names
    ]
    (script_path := directory / "corners.dss").write_text("\n".join(commands))
    circuit = Circuit(script_path, home_names, None)
    units = enumerate(list_regulator_units(grid))
    circuit.set_taps(
        {unit: taps[phase, index] for index, each in units for phase, unit in enumerate(each)}
    )
    return circuit, home_loads


def check_corners(name, directory):
    """Print the extremes over all corners, and return whether they are safe."""
    path = MV_FEEDER_PATHS[name]
    planning = Planning(nominal_voltage_v=NOMINAL_VOLTAGES_V.get(name, 230.0))
    homes = play_feeder(path, planning, directory)
    network, leases = homes.audit.network, homes.leases
    grid, present = network.records, network.history.present
    circuit, home_loads = open_circuit(path, grid, present.taps, directory)
    cell_v = [
        grid.supplies.get_nominal_voltage_v(cell, planning.nominal_voltage_v)
        for cell in range(grid.cell_count)
    ]
    nominal_v = np.repeat(cell_v, np.diff(grid.lv.connection_start)).repeat(
        list(map(len, home_loads))
    )

    def solve_case(injections):
        export_kva = (injections.active_w + 1j * injections.reactive_var) / 1000
        for loads, power_kva in zip(home_loads, export_kva.tolist(), strict=True):
            for load in loads:
                circuit.set_net_export(load, power_kva / len(loads))
        solution = circuit.solve_power_flow()
        return solution.home_voltage_v / nominal_v, solution.loading

    held_w = leases.state.held_w
    box = create_live_box(network, LeaseRound(held_w, held_w, 0, network.world.absorbed_var_per_kw))
    idle_pu, idle_loading = solve_case(present.load_alone)
    cases = [solve_case(box.build_corner(corner, present)) for corner in box.list_corners()]
    voltage_pu, loading = (np.array(values) for values in zip(*cases, strict=True))
    allowed_loading = (idle_loading * (idle_pu / voltage_pu).max()).clip(1)
    print(
        f"{name}: {voltage_pu.min():.4f} to {voltage_pu.max():.4f} pu, peak loading "
        f"{loading.max():.1%} (load alone: {idle_pu.min():.4f} to {idle_pu.max():.4f} pu, "
        f"{idle_loading.max():.1%}), {(loading > allowed_loading).any(axis=0).sum()} overloaded",
        flush=True,
    )
    is_in_band = voltage_pu == voltage_pu.clip(planning.voltage_min_pu, planning.voltage_max_pu)
    return is_in_band.all() and (loading <= allowed_loading).all()


if __name__ == "__main__":
    results = []
    for name in sys.argv[1:] or DEFAULT_NAMES:
        with tempfile.TemporaryDirectory() as directory:
            results.append(check_corners(name, Path(directory)))
    sys.exit(not all(results))
