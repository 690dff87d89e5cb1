from pathlib import Path

import numpy as np
import pandapower
import pytest
from pandapower.control import DiscreteTapControl

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.ratings import compute_loadings
from cellvpp.audit.tap_changers import TapChangers
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.envelopes.plans.offline import converge_limits, estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.errors import InputError
from cellvpp.grid.equipment import EQUIPMENT_RECORDS
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.compiler import compile_in_memory, load_whole_grid
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.files import read_tables, write_tables
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.timing import Timing
from checks.importers.agreement import CASES, compare_case, import_grid
from checks.importers.trial import STATED_BOUND, study_file
from checks.reference.ac_corners import get_limits_w

RURAL_FEEDER = Path(__file__).parent / "cases" / "opendss" / "rural-feeder.dss"
AUTOTRANSFORMER = """
disable transformer.{name}
disable regcontrol.{name}
new reactor.in{name} phases=1 bus1=input.{node} bus2=unit{name}.2 r=0.0001 x=0.0001
new reactor.out{name} phases=1 bus1=unit{name}.1 bus2=output.{node} r=0.0001 x=0.0001
new transformer.auto{name} phases=1 buses=[unit{name}.1.0 unit{name}.1.2] kvs=[6.35 0.635]
~ kvas=[2 2] xhl=1 wdg=2 maxtap=1 mintap=-1 tap=0 numtaps=16
new regcontrol.auto{name} transformer=auto{name} winding=2 bus=unit{name}.1 vreg=103 band=3
~ ptratio=63.5 maxtapchange=1 delay=45
"""
VARIANTS = {
    "bank": "",
    "120 V": "edit transformer.farm kvs=[12.7 0.12 0.12]",
    "autotransformers": "".join(
        AUTOTRANSFORMER.format(name=name, node=node) for node, name in enumerate("abc", start=1)
    ),
}


def allocate_limits(tiers, readings, request_w):
    state, demand = estimate_state(tiers, readings), Demand(request_w, request_w)
    return converge_limits(tiers, state, demand, 0 * request_w, 2 * request_w).limits_w


def write_variant(directory, commands):
    (path := directory / "master.dss").write_text(RURAL_FEEDER.read_text() + commands)
    return path


def write_substation(directory, source_pu=1.0, **columns):
    """Two feeders of one cell each, below a transformer that has `columns`."""
    tables = {
        "buses": f"name,voltage_kv,source_voltage_pu\ngrid,66,{source_pu}\nbar,11,\nnorth,11,\n"
        "south,11,\nhill,0.415,\nbay,0.415,",
        "branches": "name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva,"
        f"{','.join(columns)}\n"
        f"zone,grid,bar,0.01,0.3,500,{','.join(map(str, columns.values()))}\n"
        + "".join(
            f"{row}{',' * len(columns)}\n"
            for row in (
                "f1,bar,north,1,1,900",
                "f2,bar,south,1,1,900",
                "t1,north,hill,0.4,0.1,100",
                "t2,south,bay,0.4,0.1,100",
            )
        ),
        "homes": "name,bus\nfirst,hill\nsecond,bay",
    }
    for name, text in tables.items():
        (directory / f"{name}.csv").write_text(text)
    return directory


def create_injections(grid, source_pu, export_w=0):
    active_w = np.full(grid.home_count, export_w, np.float32)
    return Injections(active_w, 0 * active_w, np.float32([source_pu]), (0.0, 0.0))


@pytest.mark.parametrize("variant", VARIANTS)
def test_power_flow_agrees_with_opendss(tmp_path, variant):
    path = write_variant(tmp_path, VARIANTS[variant])
    grid = import_grid(path)

    results = [compare_case(path, grid, case) for case in [(-6, 6, 1.0), *CASES.values()]]

    assert max(result.error_pu for result in results) < 0.002
    assert results[0].taps == results[0].engine_taps != [0] * 4


def test_renumbered_service_keeps_its_true_phase():
    grid = import_grid(RURAL_FEEDER)

    assert grid.lv.connection_phases[grid.names.homes == b"house"] == 0b100


def test_equipment_survives_a_bundle_and_its_tables(tmp_path):
    commands = VARIANTS["120 V"] + VARIANTS["autotransformers"] + "regcontrol.zone.r=2 x=1"
    grid = import_grid(write_variant(tmp_path, commands))
    bundled = load_whole_grid(*compile_in_memory(StoredGrid(grid), STATED_BOUND, Timing()))

    write_tables(tabulate_grid(bundled), tmp_path)
    restored = assemble_grid(read_tables(tmp_path))

    assert restored.supplies.nominal_voltage_v.tolist() == [230, 120]
    for field in EQUIPMENT_RECORDS:
        np.testing.assert_equal(getattr(restored, field), getattr(grid, field))


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("edit regcontrol.zone r=3 ctprim=-1", "compensation without a positive CTPrim"),
        ("edit regcontrol.zone vlimit=103", "'vlimit' is not modelled"),
        ("edit regcontrol.zone reversible=yes", "'reversible' is not modelled"),
        ("edit regcontrol.zone bus=input", "remote bus"),
        ("edit regcontrol.zone band=0.1", "a band from one tap step"),
        ("edit regcontrol.b vreg=99", "parallel regulators with different settings"),
        ("edit transformer.farm phases=3", "cannot add phases"),
        (
            "new line.two phases=2 bus1=output bus2=tee\nedit transformer.village wdg=1 bus=tee",
            "supplied on only two phases: Transformer.village",
        ),
    ],
)
def test_unsupported_setting_is_refused(tmp_path, commands, message):
    with pytest.raises(InputError, match=message):
        import_grid(write_variant(tmp_path, commands))


def test_earth_electrodes_are_in_series_with_their_windings(tmp_path):
    script = RURAL_FEEDER.with_name("earth-electrodes.dss").read_text()
    (path := tmp_path / "master.dss").write_text(f"{script}\nbatchedit reactor..* r=50")

    # Each electrode drops 0.006 pu.
    assert compare_case(path, import_grid(path), (-6, -6, 1.0)).error_pu < 5e-4


def test_series_reactor_has_only_a_stated_rating(tmp_path):
    commands = "vsource.source.bus1=far_grid\nnew reactor.r bus1=far_grid bus2=grid x=3"

    for rating, expected_a in (("", np.inf), (" normamps=50", 50)):
        network = read_network(write_variant(tmp_path, commands + rating))
        assert network.branches[-1].rating_a == expected_a


def test_fuse_limits_the_rating_of_its_line(tmp_path):
    grid = import_grid(
        write_variant(tmp_path, "new fuse.f monitoredobj=line.street ratedcurrent=40")
    )

    assert grid.lv.rating_va[grid.names.lv_buses == b"pole"] == 40 * 230


def test_tap_moves_after_its_delay_and_runs_out(tmp_path):
    settings = {"regulator_min_pu": 0.99, "regulator_max_pu": 1.01, "tap_range_percent": 2.5}
    grid = import_grid(write_substation(tmp_path, **settings))
    flow, states = PowerFlow(grid), {}
    changers = TapChangers(flow)

    for time_s in range(40):
        injections = changers.advance_to(
            time_s, create_injections(grid, 1.06 if time_s >= 5 else 1)
        )
        solution = flow.solve_feeders(injections, range(1))
        states.setdefault((injections.taps[0, 0], solution.is_tap_pending.all()), time_s)

    assert states == {(0, False): 0, (0, True): 5, (-1, True): 20, (-2, False): 22}
    assert flow.measure_home_voltages_pu() == pytest.approx(1.06 * 0.975 * 415 / 398.4, abs=1e-3)


def test_envelopes_follow_the_band_until_the_last_tap(tmp_path):
    def compute_export_w(source_pu):
        settings = {"regulator_min_pu": 0.99, "regulator_max_pu": 1.01, "tap_range_percent": 5}
        planning = Planning(load_kw=1.0, load_diversity_kw=0.0, source_voltage_pu=(1.0, source_pu))
        return get_limits_w(study_file(write_substation(tmp_path, **settings), planning))[
            EXPORT
        ].sum()

    in_band_w = compute_export_w(1.01)

    assert compute_export_w(1.06) == pytest.approx(in_band_w, rel=0.02)
    # The last tap leaves 1.09 * 0.95 pu in place of 1.01 + 0.005 pu, at a ratio of 1.0417.
    headroom_ratio = (1.1**2 - (1.09 * 0.95 * 1.0417) ** 2) / (1.1**2 - (1.015 * 1.0417) ** 2)
    assert 0.95 < compute_export_w(1.09) / (headroom_ratio * in_band_w) < 1.01


@pytest.mark.parametrize("load_w", [0, 8000])
@pytest.mark.parametrize("direction", [EXPORT, IMPORT])
def test_leases_hold_while_a_tap_waits(tmp_path, direction, load_w):
    settings = {"regulator_min_pu": 0.99, "regulator_max_pu": 1.01}
    branches = write_substation(tmp_path, **settings) / "branches.csv"
    branches.write_text(branches.read_text().replace("0.01,0.3", "40,1"))
    planning = Planning(
        load_kw=load_w / 1000, load_diversity_kw=0.0, direct_change=ChangeBound(0, 0, 0)
    )
    grid, request_w = import_grid(tmp_path), np.full((2, 2), 30_000, np.int32)
    tiers = Tiers(grid, planning)
    readings = Readings.from_load(tiers, np.int32([load_w] * 2))
    limits_w = allocate_limits(tiers, readings, request_w)
    ends_w, sign = np.float32([limits_w[EXPORT], -limits_w[IMPORT] - load_w]), 1 - 2 * direction
    flow = PowerFlow(grid, change_pu=1e-6)
    before = create_injections(grid, 1)._replace(active_w=ends_w[1 - direction])
    for _ in range(10):
        flow.solve_feeders(before._replace(taps=flow.tapped.taps), range(1))
        flow.tapped.try_approach_target(sign, range(1))
    device_va = np.complex64(ends_w[1 - direction] + load_w)
    readings = readings._replace(device_va=device_va, voltage_pu=flow.measure_home_voltages_pu())
    limits_w = allocate_limits(tiers, readings, request_w)
    ends_w = np.float32([limits_w[EXPORT], -limits_w[IMPORT] - load_w])

    flow.solve_feeders(before._replace(active_w=ends_w[direction], taps=flow.tapped.taps), range(1))

    assert flow.tapped.find_pending_cells().all()
    headroom_pu = sign * ((1.10, 0.94)[direction] - flow.measure_home_voltages_pu())
    assert 0 < headroom_pu.min() < 0.02


def test_feeders_share_the_reverse_rating_of_their_substation(tmp_path):
    study = study_file(write_substation(tmp_path, reverse_rating_kva=20), STATED_BOUND)
    grid, limits_w = study.source.grid, get_limits_w(study).sum(axis=1)

    assert 19_000 < limits_w[EXPORT] <= 20_000
    assert limits_w[IMPORT] > 50_000
    assert "export: rating of the branch to bar (zone)" in study.envelopes[0].binding_constraint
    for export_w, expected_loading in ((15_000, 1.45), (-15_000, 0.06)):
        solution = PowerFlow(grid).solve_feeders(create_injections(grid, 1, export_w), range(1))
        _, mv_loading = compute_loadings(grid, solution, range(1))
        assert mv_loading.max() == pytest.approx(expected_loading, abs=0.01)


@pytest.mark.parametrize(("side", "transformers"), [("hv", 0), ("lv", 0), ("hv", [0])])
def test_tap_agrees_with_pandapower(tmp_path, side, transformers):
    net = pandapower.create_empty_network()
    high, medium, low = (pandapower.create_bus(net, voltage_kv) for voltage_kv in (110, 20, 0.4))
    pandapower.create_ext_grid(net, high, vm_pu=1.05)
    pandapower.create_transformer(net, high, medium, "25 MVA 110/20 kV", tap_pos=1)
    pandapower.create_transformer(net, medium, low, "0.4 MVA 20/0.4 kV")
    pandapower.create_load(net, low, p_mw=0)
    net.trafo.loc[0, "tap_side"] = side
    DiscreteTapControl(net, transformers, 0.99, 1.01)
    pandapower.to_json(net, str(path := tmp_path / "net.json"))
    pandapower.runpp(net, run_control=True, numba=False)
    flow = PowerFlow(grid := import_grid(path))

    injections = TapChangers(flow).advance_to(0, create_injections(grid, 1.05))

    assert injections.taps[0, 0] == net.trafo.tap_pos[0] != 1
    expected_pu = net.res_bus.vm_pu[low] * 400 / 3**0.5 / 230
    assert flow.measure_home_voltages_pu() == pytest.approx(expected_pu, abs=3e-4)


def test_overloaded_cell_leaves_the_limits_of_another(tmp_path):
    branches = write_substation(tmp_path, reverse_rating_kva=500) / "branches.csv"
    branches.write_text(branches.read_text().replace("hill,0.4,0.1,100", "hill,0.4,0.1,5"))

    limits_w = get_limits_w(study_file(tmp_path, Planning()))

    assert limits_w[IMPORT, 0] == 0
    assert limits_w[:, 1].min() > 15_000


def test_measured_undervoltage_takes_import_but_not_export_behind_a_reactance(tmp_path):
    branches = write_substation(tmp_path, reverse_rating_kva=500) / "branches.csv"
    branches.write_text(
        branches.read_text().replace("0.01,0.3", "0,60").replace("bay,0.4", "bay,0.05")
    )
    planning = Planning(load_kw=50.0, load_diversity_kw=0.0)
    tiers, request_w = Tiers(import_grid(tmp_path), planning), np.int32([[0, 80_000], [0, 80_000]])

    limits_w = allocate_limits(tiers, Readings.from_load(tiers, np.int32([48_000, 0])), request_w)

    assert limits_w[EXPORT, 1] > 79_000
    assert limits_w[IMPORT, 1] < 30_000  # for 0.002 pu
