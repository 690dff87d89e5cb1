"""Compare the coupling between a feeder's phases in the simulator with that in OpenDSS.

Usage: python -m checks.importers.coupling [NAME_OR_SCRIPT...]

The homes on one MV phase export 1 kW each, with the taps fixed and the capacitors off. The figure
is the largest error of any home's voltage change. The default is every public MV feeder.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.grid.port_phases import assign_port_phases
from checks.importers.agreement import import_grid, list_engine_taps
from checks.replay.circuit import Circuit
from checks.workloads.public_networks import MV_FEEDER_PATHS, NOMINAL_VOLTAGES_V

EXPORT_W = 1000


def list_feeder_phase_masks(grid):
    """Return each home's MV phases as a bit mask."""
    port_phases = assign_port_phases(grid)[0].repeat(np.diff(grid.lv.connection_start), axis=0)
    is_connected = grid.lv.connection_phases[:, None] >> np.arange(3) & 1
    return np.bitwise_or.reduce(is_connected << port_phases, axis=1)


def measure_coupling_error_pu(path, nominal_voltage_v=230.0):
    grid = import_grid(path, nominal_voltage_v)
    names, flow = np.strings.decode(grid.list_names("homes")).tolist(), PowerFlow(grid, 5e-6)
    with tempfile.TemporaryDirectory() as directory:
        script_path = Path(directory) / "unloaded.dss"
        commands = "batchedit capacitor..* enabled=no", "batchedit load..* kw=0 kvar=0"
        script_path.write_text("\n".join([f'redirect "{path.resolve()}"', *commands]))
        circuit = Circuit(script_path, names, None)
    zero_w = np.zeros(grid.home_count, np.float32)
    no_load = Injections(zero_w, zero_w, grid.source_voltage_pu, (0.0, 0.0))
    if engine_taps := circuit.settle_taps():
        no_load = no_load._replace(taps=list_engine_taps(grid, engine_taps))

    def solve_both(export_w):
        flow.solve_feeders(no_load._replace(active_w=export_w), range(grid.feeder_count))
        for name, power_w in zip(names, export_w.tolist(), strict=True):
            circuit.set_net_export(name, power_w / 1000)
        return np.array(
            [flow.measure_home_voltages_pu(), circuit.solve_power_flow().home_voltage_v]
        )

    masks, no_load_voltages = list_feeder_phase_masks(grid), solve_both(zero_w)
    ratios = [solve_both(np.float32(EXPORT_W * (masks == mask))) for mask in (1, 2, 4)]
    return float(abs(np.diff(ratios / no_load_voltages, axis=1)).max())


if __name__ == "__main__":
    for name in sys.argv[1:] or MV_FEEDER_PATHS:
        path, voltage_v = MV_FEEDER_PATHS.get(name, Path(name)), NOMINAL_VOLTAGES_V.get(name, 230.0)
        print(f"{name}: {measure_coupling_error_pu(path, voltage_v):.4f} pu", flush=True)
