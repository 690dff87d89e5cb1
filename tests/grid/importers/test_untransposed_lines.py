"""Untransposed MV lines in the power flow, the rows and the defaults, against OpenDSS."""

import numpy as np
import pytest

from cellvpp.audit.power_flow import compute_mv_voltages_pu
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.grid.equipment import Grounding, Primaries, Supplies
from cellvpp.numerics.arrays import EXPORT
from checks.importers.agreement import import_grid
from checks.replay.circuit import Circuit
from tests.grid.importers.test_grounding import (
    format_cells,
    format_three_phase_cell,
    read_engine_bus_pu,
    solve_flow,
)

# The conductors are side by side, with phase 2 in the middle.
FEEDER = """new circuit.feeder basekv=115 pu=1.0 mvasc3=2000 mvasc1=2100
new transformer.sub buses=[sourcebus n0] conns=[delta wye] kvs=[115 12.47] kvas=[9e3 9e3] xhl=7
new linecode.flat nphases=3 units=km normamps=400 cmatrix=[0 | 0 0 | 0 0 0]
~ rmatrix=[0.2 | 0.1 0.2 | 0.1 0.1 0.2] xmatrix=[0.65 | 0.35 0.65 | 0.22 0.35 0.65]
new line.n1 bus1=n0 bus2=n1 linecode=flat length=15 units=km
new line.n2 bus1=n1 bus2=n2 linecode=flat length=15 units=km
"""
CELLS = {
    "grounded": format_cells("n1") + format_three_phase_cell("n2", "wye"),
    "delta": format_three_phase_cell("n1", "delta") + format_three_phase_cell("n2", "delta"),
    "mixed": format_cells("n1") + format_three_phase_cell("n2", "delta"),
}
HOME_EXPORT_W = 150_000  # each load stands for a street


def write_script(directory, cells):
    path = directory / "feeder.dss"
    path.write_text(f"{FEEDER}{CELLS[cells]}set voltagebases=[115 12.47 0.4 0.208]\ncalcv\n")
    return path


def solve_opendss_pu(path, grid, export_w):
    """Return the homes' voltages, and those of the last MV bus."""
    names = np.strings.decode(grid.list_names("homes")).tolist()
    circuit = Circuit(path, names, None)
    for name, power_w in zip(names, export_w.tolist(), strict=True):
        circuit.set_net_export(name, power_w / 1000)
    cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))
    nominal_v = np.array([grid.supplies.get_nominal_voltage_v(cell, 230.0) for cell in cells])
    home_pu = circuit.solve_power_flow().home_voltage_v / nominal_v
    return home_pu, read_engine_bus_pu(circuit._engine, "n2")


@pytest.mark.parametrize("cells", CELLS)
@pytest.mark.parametrize("shares", [[1, 1, 1], [-1, -1, -1], [0.5, 0, -0.3]], ids=str)
def test_power_flow_matches_opendss(tmp_path, cells, shares):
    grid = import_grid(path := write_script(tmp_path, cells))
    export_w = HOME_EXPORT_W * np.resize(shares, grid.home_count)
    home_pu, bus_pu = solve_opendss_pu(path, grid, export_w)

    flow, solution = solve_flow(grid, export_w)

    assert np.ptp(home_pu[-3:]) > 0.008
    assert flow.measure_home_voltages_pu() == pytest.approx(home_pu, abs=1e-3)
    if cells != "delta":  # where the zero sequence reaches no cell, the model omits it
        bus = grid.names.mv_buses.tolist().index(b"n2")
        mv_pu = compute_mv_voltages_pu(grid, solution, range(1))[bus]
        assert mv_pu == pytest.approx(bus_pu, abs=1e-3)


def compare_rows(path, grid, model_grid):
    """Return the rows' and OpenDSS's effect of each home on each home, (homes, homes, sides)."""
    tiers, power_w = Tiers(model_grid, Planning()), 20_000 * np.eye(grid.home_count)
    idle_pu, _ = solve_opendss_pu(path, grid, 0 * power_w[0])
    rows_pu, true_pu = [], []
    for export_w in power_w:
        usage_pu = tiers.compute_usage(np.float32([export_w, 0 * export_w]))[0][VOLTAGE]
        sides_pu = [gather_voltages(tiers.cells.trees, side_pu) for side_pu in usage_pu.T.mT.copy()]
        rows_pu.append(np.transpose(sides_pu))
        true_pu.append(np.outer(solve_opendss_pu(path, grid, export_w)[0] - idle_pu, SIDE_SIGNS))
    return np.array(rows_pu), np.clip(true_pu, 0, None)


@pytest.mark.parametrize("cells", CELLS)
def test_rows_cover_the_effect_of_each_home(tmp_path, cells):
    grid = import_grid(path := write_script(tmp_path, cells))

    rows_pu, true_pu = compare_rows(path, grid, grid)

    assert (rows_pu > true_pu - 1e-4).all()
    if cells != "mixed":
        is_other_cell = np.not_equal.outer(*[np.arange(grid.home_count) // 3] * 2)
        excess_pu = (rows_pu - true_pu)[is_other_cell, EXPORT]
        assert excess_pu.max() < 1e-4


def test_rows_bound_the_coupling_of_a_grid_that_was_stored_without_angles(tmp_path):
    grid = import_grid(path := write_script(tmp_path, "delta"))
    stored = grid._replace(grounding=Grounding(), primaries=Primaries(), supplies=Supplies())

    rows_pu, true_pu = compare_rows(path, grid, stored)

    assert (rows_pu > true_pu - 1e-4).all()
