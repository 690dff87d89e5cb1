"""The zero sequence between cells, against OpenDSS and between the power flow and the rows."""

import numpy as np
import opendssdirect
import polars as pl
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow, compute_mv_voltages_pu
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.trees import accumulate_paths, build_feeder_tier
from cellvpp.errors import InputError
from cellvpp.grid.equipment import Grounding, Primaries
from cellvpp.grid.importers.network import NEGATIVE_SEQUENCE, SEQUENCE_PROJECTORS
from cellvpp.grid.port_phases import assign_port_phases
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT, PHASORS
from checks.importers.agreement import import_grid, list_engine_taps
from checks.importers.coupling import list_feeder_phase_masks, measure_coupling_error_pu
from checks.replay.circuit import Circuit
from checks.workloads.public_networks import MV_FEEDER_PATHS, NOMINAL_VOLTAGES_V

HOME_EXPORT_W = 100_000  # each load stands for a street


def format_line(parent, bus):
    impedance = "r1=0.3 x1=0.4 r0=0.8 x0=1.6 c1=0 c0=0"
    return f"new line.{bus} bus1={parent} bus2={bus} {impedance} length=5 normamps=400\n"


def format_split_phase_cell(bus, nodes, primary_kv=7.2):
    name = f"{bus}_{nodes.replace('.', '')}"
    return f"""new transformer.{name} phases=1 windings=3 kvas=[500 500 500] xhl=2 xht=2 xlt=1.4
~ kvs=[{primary_kv} 0.12 0.12] buses=[{bus}.{nodes} {name}.1.0 {name}.0.2] %rs=[0.5 1 1]
new load.{name} phases=2 bus1={name}.1.2 kv=0.208 kw=1
"""


def format_three_phase_cell(bus, primary):
    name = f"{bus}_{primary}"
    transformer = f"buses=[{bus} {name}] conns=[{primary} wye] kvs=[12.47 0.4] kvas=[900 900] xhl=4"
    return f"new transformer.{name} {transformer}\n" + "".join(
        f"new load.{name}{phase} phases=1 bus1={name}.{phase} kv=0.23 kw=1\n" for phase in "123"
    )


def format_cells(bus):
    return "".join(format_split_phase_cell(bus, phase) for phase in "123")


FEEDER = (
    """new circuit.feeder basekv=115 pu=1.02 mvasc3=2000 mvasc1=2100
new transformer.sub buses=[sourcebus n0] conns=[delta wye] kvs=[115 12.47] kvas=[9e3 9e3] xhl=7
"""
    + format_line("n0", "n1")
    + format_line("n1", "n2")
    + format_cells("n1")
    + format_cells("n2")
)
ADDITIONS = {
    "centre-tapped": "",
    "wye-wye": format_three_phase_cell("n2", "wye"),
    "delta-wye": format_three_phase_cell("n2", "delta"),
    "line-to-line": format_split_phase_cell("n2", "1.2", primary_kv=12.47),
    "second-ground": "new transformer.step buses=[n1 m0] conns=[delta wye] kvs=[12.47 12.47] "
    "kvas=[3e3 3e3] xhl=4\n" + format_line("m0", "m1") + format_cells("m1"),
    "mv-load": "new load.mill bus1=n2.2 phases=1 kv=7.2 kw=200 kvar=60 vminpu=0.5 vmaxpu=1.5\n",
    "regulators": "".join(
        f"new transformer.r{phase} phases=1 buses=[n2.{phase} n3.{phase}] kvs=[7.2 7.2] "
        f"kvas=[5e3 5e3] xhl=0.01 %loadloss=0.001 ppm=0\n"
        f"new regcontrol.r{phase} transformer=r{phase} winding=2 vreg=122 band=2 ptratio=60\n"
        for phase in "123"
    )
    + format_cells("n3"),
}


def write_script(directory, addition):
    path = directory / "feeder.dss"
    path.write_text(f"{FEEDER}{ADDITIONS[addition]}set voltagebases=[115 12.47 0.4 0.208]\ncalcv\n")
    return path


def solve_flow(grid, export_w, taps=None):
    flow, export_w = PowerFlow(grid, 1e-6), np.float32(export_w)
    injections = Injections(export_w, 0 * export_w, grid.source_voltage_pu, (1.0, 1.0), None, taps)
    return flow, flow.solve_feeders(injections, range(1))


def read_engine_bus_pu(engine: opendssdirect.OpenDSSDirect, name):
    engine.Circuit.SetActiveBus(name)
    return engine.Bus.puVmagAngle()[::2]


@pytest.mark.parametrize("addition", ADDITIONS)
def test_voltages_and_currents_with_one_phase_exporting_match_opendss(tmp_path, addition):
    grid = import_grid(path := write_script(tmp_path, addition))
    names = np.strings.decode(grid.list_names("homes")).tolist()
    export_w = HOME_EXPORT_W * (list_feeder_phase_masks(grid) == 1)
    circuit = Circuit(path, names, None)
    for name, power_w in zip(names, export_w.tolist(), strict=True):
        circuit.set_net_export(name, power_w / 1000)
    taps = list_engine_taps(grid, circuit.settle_taps())
    expected, engine = circuit.solve_power_flow(), circuit._engine

    flow, solution = solve_flow(grid, export_w, taps)

    # The current of fixed MV power is taken at the positive-sequence voltage, not at its phase's.
    tolerance_pu = 3e-3 if addition == "mv-load" else 1e-3
    cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))
    expected_pu = expected.home_voltage_v / grid.supplies.nominal_voltage_v[cells]
    assert flow.measure_home_voltages_pu() == pytest.approx(expected_pu, abs=tolerance_pu)
    bus = grid.names.mv_buses.tolist().index(b"n2")
    mv_pu = compute_mv_voltages_pu(grid, solution, range(1))[bus]
    assert np.ptp(mv_pu) > 0.015
    assert mv_pu == pytest.approx(read_engine_bus_pu(engine, "n2"), abs=tolerance_pu)
    engine.Circuit.SetActiveElement("line.n2")
    current_a = abs(solution.mv.current_pu.reshape(-1, 3)[bus]) / 7200
    assert current_a == pytest.approx(
        engine.CktElement.CurrentsMagAng()[:6:2], abs=500 * tolerance_pu
    )


def test_charging_of_a_single_phase_cable_unbalances_the_cells_as_in_opendss(tmp_path):
    cable = "new line.cable phases=1 bus1=n2.1 bus2=c.1 rmatrix=[0.3] xmatrix=[0.1] cmatrix=[9e3]\n"
    (path := tmp_path / "feeder.dss").write_text(FEEDER + cable)
    grid = import_grid(path)
    circuit = Circuit(path, np.strings.decode(grid.list_names("homes")).tolist(), None)
    expected_pu = circuit.solve_power_flow().home_voltage_v / 120
    flow, _ = solve_flow(grid, np.zeros(grid.home_count))
    assert np.ptp(expected_pu) > 0.03
    assert flow.measure_home_voltages_pu() == pytest.approx(expected_pu, abs=3e-3)


def compute_row_effects_pu(grid):
    """Return the rise and the drop of each MV row per watt of export at each port."""
    trees = build_feeder_tier(grid, Planning()).trees
    slots, parents = trees.slots, trees.branches["parent"]
    effects_pu = np.zeros((len(trees.connection_slot), len(parents), 3, 2))
    for effect_pu, slot in zip(effects_pu, trees.connection_slot, strict=True):
        effect_pu[slots["bus"][slot]] = slots["effect"][slot, EXPORT]
        while slot != (slot := slots["parent"][slot]):
            effect_pu[slots["bus"][slot]] = slots["effect"][slot, EXPORT]
        for bus in range(1, len(parents)):
            effect_pu[bus] += effect_pu[parents[bus]]
    effects_pu[..., IMPORT] *= Planning().voltage_min_pu
    return effects_pu


def compare_rows(grid, true_grid):
    """Return the rows' and the true effect of the first home on the homes of the other cells."""
    cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))
    phases = np.bitwise_count(grid.lv.connection_phases ^ grid.lv.connection_phases - 1) - 1
    port_phases = assign_port_phases(grid)[0][cells, phases]
    rows_pu = compute_row_effects_pu(grid)[phases[0], len(grid.mv.parent) + cells, port_phases]
    before_pu, after_pu = (
        solve_flow(true_grid, power_w * (np.arange(grid.home_count) == 0))[0]
        .measure_home_voltages_pu()
        .astype(np.float64)
        for power_w in (0, HOME_EXPORT_W)
    )
    true_pu = np.outer(after_pu - before_pu, [1, -1]).clip(0)
    return HOME_EXPORT_W * rows_pu[cells > 0], true_pu[cells > 0]


@pytest.mark.parametrize("addition", ["centre-tapped", "wye-wye"])
def test_rows_are_exact_if_all_cells_share_one_ground(tmp_path, addition):
    grid = import_grid(write_script(tmp_path, addition))
    rows_pu, true_pu = compare_rows(grid, grid)
    assert true_pu.max(axis=0).min() > 0.003
    assert rows_pu == pytest.approx(true_pu, rel=0.06, abs=3e-4)  # the rows are linear, at 1 pu


@pytest.mark.parametrize("addition", ["delta-wye", "line-to-line", "second-ground"])
def test_rows_bound_the_coupling_beside_a_delta_winding(tmp_path, addition):
    grid = import_grid(write_script(tmp_path, addition))
    rows_pu, true_pu = compare_rows(grid, grid)
    assert (rows_pu > true_pu - 1e-4).all()


def fold_zero_sequence(grid):
    """Releases up to 0.5.0 added |Z0| to the negative sequence, and stored no grounding."""
    matrix_pu = grid.mv.resistance_pu + 1j * grid.mv.reactance_pu
    added_pu = abs(grid.grounding.get_impedance_pu(len(matrix_pu))) * np.exp(
        1j * np.angle(PHASORS @ matrix_pu @ PHASORS.conj())
    )
    matrix_pu += np.multiply.outer(added_pu, SEQUENCE_PROJECTORS[NEGATIVE_SEQUENCE])
    mv = grid.mv._replace(resistance_pu=matrix_pu.real.copy(), reactance_pu=matrix_pu.imag.copy())
    return grid._replace(mv=mv, grounding=Grounding(), primaries=Primaries())


def test_rows_bound_the_coupling_of_a_grid_from_an_earlier_release(tmp_path):
    grid = import_grid(write_script(tmp_path, "centre-tapped"))
    rows_pu, true_pu = compare_rows(fold_zero_sequence(grid), grid)
    assert (rows_pu > true_pu - 1e-4).all()


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_unmetered_bound_covers_a_single_phase_mv_load(tmp_path, is_earlier_release):
    grid = import_grid(write_script(tmp_path, "mv-load"))
    unloaded_grid = grid._replace(mv=grid.mv._replace(fixed_power=0 * grid.mv.fixed_power))
    loaded_pu, unloaded_pu = (
        compute_mv_voltages_pu(grid, solve_flow(each, np.zeros(grid.home_count))[1], range(1))
        for each in (grid, unloaded_grid)
    )
    tier = build_feeder_tier(fold_zero_sequence(grid) if is_earlier_release else grid, Planning())
    bound_pu = accumulate_paths(tier.forest, tier.unmetered_pu)[: len(grid.mv.parent)]
    assert (np.multiply.outer(loaded_pu - unloaded_pu, [1, -1]) < 1.05 * bound_pu + 1e-3).all()


def test_tables_keep_the_grounding(tmp_path):
    grid = import_grid(write_script(tmp_path, "delta-wye"))
    restored = assemble_grid(tabulate_grid(grid))
    assert sorted(grid.primaries.has_grounded_primary) == [0] + [1] * 6
    np.testing.assert_array_equal(restored.primaries, grid.primaries)
    np.testing.assert_array_equal(restored.grounding, grid.grounding)


@pytest.mark.parametrize(
    ("blank_columns", "message"),
    [
        (["is_grounded"], "has a zero-sequence impedance, which needs is_grounded = 1"),
        (["has_delta_winding"], "which needs has_delta_winding = 1"),
        (Grounding._fields, "has_grounded_primary = 1, which needs is_grounded = 1 at bus n"),
    ],
)
def test_tables_with_inconsistent_grounding_are_refused(tmp_path, blank_columns, message):
    tables = tabulate_grid(import_grid(write_script(tmp_path, "centre-tapped")))
    buses = tables.feeder_buses.with_columns(pl.lit(None).alias(name) for name in blank_columns)
    with pytest.raises(InputError, match=message):
        assemble_grid(tables._replace(feeder_buses=buses))


@pytest.mark.parametrize("name", ["m1", "ckt5", "p7udt173"])
def test_coupling_on_public_feeder_matches_opendss(name):
    if not (path := MV_FEEDER_PATHS[name]).exists():
        pytest.skip(f"{path} is absent")
    assert measure_coupling_error_pu(path, NOMINAL_VOLTAGES_V.get(name, 230.0)) < 0.003
