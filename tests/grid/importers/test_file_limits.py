"""The limits of an imported file hold when its own engine solves it."""

import math

import numpy as np
import pandapower as pp
import pytest

from cellvpp.envelopes.study import forecast_network, study_network
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.opendss.script import create_engine
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.files import read_tables, write_tables
from cellvpp.model.tables.tabulation import tabulate_grid
from tests.grid.support import LIGHT_LOAD, import_file

REACTIVE_RATIO = math.tan(math.acos(0.95))
SOURCE = "new circuit.example basekv=11 pu=1 bus1=source mvasc3=200 mvasc1=200\n"
TRANSFORMER = "new transformer.{0} buses=[{1} {0}] conns=[delta wye] kvs=[11 {2}] kvas=[{3} {3}]\n"
STREET = (
    TRANSFORMER.format("busbar", "source", 0.415, 315)
    + "new line.main bus1=busbar bus2=street r1=0.1 x1=0.1 r0=0.3 x0=0.3 c1=0 c0=0 length=1\n"
)
HOMES = "".join(f"new load.home{index} bus1=street kv=0.415 kw=1\n" for index in range(12))


def study_script(directory, script, **options):
    (path := directory / "master.dss").write_text(script)
    return study_network(path, planning=LIGHT_LOAD, **options).envelopes


def solve_script(script, commands):
    engine = create_engine()
    engine.Text.Commands(script)
    engine.Text.Commands(["batchedit load..* vminpu=0.5 vmaxpu=2", *commands, "solve"])
    assert engine.Solution.Converged()
    return engine


def list_export_commands(envelopes):
    return [f"edit load.{e.connection_point} kw={-e.export_limit_kw} kvar=0" for e in envelopes]


def measure_voltages_v(engine, bus):
    engine.Circuit.SetActiveBus(bus)
    return engine.Bus.VMagAngle()[::2]


def measure_current_a(engine, name):
    engine.Circuit.SetActiveElement(name)
    return max(engine.CktElement.CurrentsMagAng()[::2])


@pytest.mark.parametrize("control", ["", "new invcontrol.curve mode=voltwatt\n"])
@pytest.mark.parametrize(
    ("element", "edit"),
    [
        ("pvsystem.{} pmpp=10 kva=12 pf=0.9", "pvsystem.{} pmpp={}"),
        ("pvsystem.{} pmpp=10 kva=12 kvar=3", "pvsystem.{} pmpp={} %cutin=0 %cutout=0"),
        ("generator.{} kw=10 pf=0.9", "generator.{} kw={} pf=0.9"),
    ],
)
def test_fixed_reactive_power_at_a_home_is_reserved(tmp_path, element, edit, control):
    devices = "".join(
        f"new {element.format(f'home{index}')} bus1=street kv=0.415 vmaxpu=1.3\n"
        for index in range(12)
    )
    script = SOURCE + STREET.replace("0.415", "0.4") + HOMES + devices

    envelopes = study_script(tmp_path, script + control, export_kw=15)

    commands = [f"edit {edit.format(e.connection_point, e.export_limit_kw)}" for e in envelopes]
    engine = solve_script(script, ["batchedit load..* kw=0 kvar=0", *commands])
    assert 1.03 < max(measure_voltages_v(engine, "street")) / 230 <= 1.1


@pytest.mark.parametrize(
    ("definitions", "line", "rating_a"),
    [
        (
            "new wiredata.w rac=0.3 runits=km gmrac=0.4 gmrunits=cm diam=1.1 radunits=cm "
            "emergamps=150\nnew linegeometry.g nconds=3 nphases=3\n"
            + "".join(f"~ cond={i} wire=w x={i} h=8 units=m\n" for i in (1, 2, 3)),
            "geometry=g length=0.02 units=km",
            100,
        ),
        ("new linecode.c r1=0.01 x1=0.01 r0=0.03 x0=0.03 emergamps=90\n", "linecode=c", 90),
    ],
    ids=["wire", "linecode"],
)
def test_emergency_rating_limits_a_line_with_no_normal_one(tmp_path, definitions, line, rating_a):
    script = SOURCE + TRANSFORMER.format("busbar", "source", 0.415, 315) + definitions
    script += f"new line.main bus1=busbar bus2=street {line}\n{HOMES}"

    engine = solve_script(script, list_export_commands(study_script(tmp_path, script)))

    assert 0.85 * rating_a < measure_current_a(engine, "line.main") <= rating_a


@pytest.mark.parametrize("element", ["load.home3", "vsource.source"])
def test_fuse_that_rates_no_branch_is_refused(tmp_path, element):
    fuse = f"new fuse.service monitoredobj={element} ratedcurrent=10\n"

    with pytest.raises(InputError, match=r"RatedCurrent of a fuse .*: Fuse\.service"):
        study_script(tmp_path, SOURCE + STREET + HOMES + fuse)


@pytest.mark.parametrize(
    ("device", "size"), [("pvsystem", "pmpp"), ("storage", "kwrated"), ("generator", "kw")]
)
def test_fuse_on_a_device_is_refused_only_if_the_device_can_overload_it(tmp_path, device, size):
    script = f"{SOURCE}{STREET}{HOMES}new {device}.roof bus1=street kv=0.415 {size}=10 kva=12\n"
    fuse = f"new fuse.roof monitoredobj={device}.roof ratedcurrent="

    assert study_script(tmp_path, f"{script}{fuse}25") == study_script(tmp_path, script)
    with pytest.raises(InputError, match=r"RatedCurrent of a fuse .*: Fuse\.roof"):
        study_script(tmp_path, f"{script}{fuse}10")


REGULATED = f"""{SOURCE}
new line.trunk bus1=source bus2=input r1=0.3 x1=0.35 r0=0.5 x0=1.4 c1=0 c0=0 length=5
new transformer.regulator buses=[input output] kvs=[11 11] kvas=[5000 5000] xhl=0.1
new regcontrol.regulator transformer=regulator winding=2 vreg=98 band=1.5 ptratio=63.5
new loadshape.day npts=4 interval=6 mult=[0.5 1 2.5 1]
new load.factory bus1=output kv=11 kw=800 pf=0.9 daily=day
{STREET.replace("source", "output")}{HOMES}set maxcontroliter=100
"""
EVENING = "set mode=daily number=1 hour=17\nsolve\n"


@pytest.mark.parametrize(
    ("commands", "cause"),
    [
        (f"{EVENING}set controlmode=off", "mode=daily"),
        (f"{EVENING}disable regcontrol.regulator", "mode=daily"),
        (f"{EVENING}regcontrol.regulator.maxtapchange=0", "mode=daily"),
        (f"{EVENING}set controlmode=off\nedit transformer.regulator wdg=1 tap=1", "mode=daily"),
        *(
            (f"{EVENING}set controlmode=off\nedit transformer.regulator {edit}", "mode=daily")
            for edit in ("wdg=1 tap=1 wdg=2", "taps=[1]", "wdg=1\n~ tap=1 kvas=[5000 5000]")
        ),
        (
            "new storage.s bus1=output kv=11 kwrated=900 kwhrated=2000 state=charging\nsolve\n"
            "set controlmode=off",
            "storage.s.state",
        ),
        (
            "new generator.g bus1=output kv=11 kw=900 status=fixed\nset genmult=0\nsolve\n"
            "set controlmode=off",
            "generator.g.status",
        ),
        (
            "new capacitor.c bus1=output kv=11\nnew capcontrol.c element=line.trunk capacitor=c\n"
            "solve\nset controlmode=off",
            "capcontrol.c",
        ),
    ],
)
def test_tap_frozen_after_a_withheld_setting_is_refused(tmp_path, commands, cause):
    with pytest.raises(InputError, match=f"fixed tap .* {cause}, .*: Transformer.regulator"):
        study_script(tmp_path, REGULATED + commands, skip_invalid_cells=True)


@pytest.mark.parametrize(
    "commands",
    [
        "set loadmult=2.5 mode=snap\nsolve\nset controlmode=off",
        f"set controlmode=off\n{EVENING}",
        f"{EVENING}set controlmode=off\nedit transformer.regulator wdg=2 tap=1.0125",
        f"{EVENING}set controlmode=off\nedit transformer.regulator wdg=2 tap=1.0125 wdg=1",
        f"{EVENING}set controlmode=off\nedit transformer.regulator wdg=2\n~ tap=1.0125",
        f"{EVENING}set controlmode=off\nbatchedit transformer.reg.* taps=[1 1.0125]",
        f"{EVENING}regcontrol.regulator.tapnum=3\nset controlmode=off",
    ],
)
def test_fixed_tap_equals_that_of_the_engine(tmp_path, commands):
    (path := tmp_path / "master.dss").write_text(REGULATED + commands)
    engine = create_engine()
    engine.Text.Commands(REGULATED + commands)
    engine.Transformers.Name("regulator")
    engine.Transformers.Wdg(2)

    (branch,) = (each for each in read_network(path).branches if each.name.endswith("regulator"))

    ratio = branch.turns_ratio ** (1 if branch.to_bus == "output" else -1)
    assert ratio == pytest.approx(engine.Transformers.Tap())


RURAL = f"""{SOURCE}
new line.trunk bus1=source bus2=end r1=6 x1=3.5 r0=6 x0=3.5 c1=0 c0=0 length=1
{TRANSFORMER.format("village", "end", 0.4, 2000)}
{"".join(f"new load.home{index} bus1=village kv=0.4 kw=1{chr(10)}" for index in range(90))}
"""
HIGH_SCHOOL = RURAL + TRANSFORMER.format("school", "end", 0.433, 100)
HIGH_SCHOOL += "new generator.roof bus1=school kv=0.433 kw=10 pf=1 vmaxpu=1.3\n"


@pytest.mark.parametrize("is_measured", [False, True])
def test_transformer_area_without_homes_stays_below_the_upper_limit(tmp_path, is_measured):
    envelopes = study_script(tmp_path, HIGH_SCHOOL)
    if is_measured:
        (tmp_path / "loads.csv").write_text("time_s,load_kw\n0,0")
        paths = tmp_path / "master.dss", tmp_path / "loads.csv"
        ((_, envelopes),) = forecast_network(*paths, planning=LIGHT_LOAD).rows

    engine = solve_script(HIGH_SCHOOL, list_export_commands(envelopes))

    assert 1.09 < max(measure_voltages_v(engine, "school")) / 230 <= 1.1


def test_transformer_area_without_homes_stays_above_the_lower_limit(tmp_path):
    script = RURAL + TRANSFORMER.format("school", "end", 0.39, 100)
    script += "new load.welder phases=1 bus1=school.1.2 kv=0.39 kw=8 pf=0.95 vmaxpu=1.3\n"

    envelopes = study_script(tmp_path, script)

    commands = [
        f"edit load.{e.connection_point} kw={e.import_limit_kw + 1} kvar={REACTIVE_RATIO}"
        for e in envelopes
    ]
    assert 0.94 <= min(measure_voltages_v(solve_script(script, commands), "school")) / 230 < 0.955


def test_voltage_margins_survive_a_models_tables(tmp_path):
    (path := tmp_path / "master.dss").write_text(HIGH_SCHOOL)
    grid = import_file(path).source.grid

    write_tables(tabulate_grid(grid), tmp_path)

    assert grid.voltage_margins.upper_voltage_margin.max() > 0.07
    actual = assemble_grid(read_tables(tmp_path)).voltage_margins
    np.testing.assert_array_equal(actual, grid.voltage_margins)


@pytest.mark.parametrize(
    "substation",
    [
        "kvs=[66 11] taps=[1 1.05]",
        "kvs=[66 11.55]\nset voltagebases=[66 11 0.4]\ncalcvoltagebases",
        "kvs=[66 11]\nnew regcontrol.r transformer=zone winding=2 vreg=105 band=2 ptratio=63.5",
    ],
    ids=["tap", "winding", "regulator"],
)
def test_opendss_mv_limit_is_of_the_nominal_voltage(tmp_path, substation):
    script = RURAL.replace("basekv=11", "basekv=66").replace("trunk bus1=source", "trunk bus1=zone")
    script = script.replace("[11 0.4]", "[11.55 0.39]")
    script += f"new transformer.zone buses=[source zone] kvas=[20000 20000] xhl=8 {substation}\n"

    envelopes = study_script(tmp_path, script, export_kw=20)

    engine = solve_script(script, ["set maxcontroliter=100", *list_export_commands(envelopes)])
    assert 1.07 < max(measure_voltages_v(engine, "end")) * math.sqrt(3) / 11_000 <= 1.1


def test_opendss_level_with_no_base_has_the_voltage_of_its_distribution_transformers(tmp_path):
    script = RURAL.replace("basekv=11", "basekv=66").replace("trunk bus1=source", "trunk bus1=zone")
    script = script.replace("[11 0.4]", "[11 0.38]")
    script += "new transformer.zone buses=[source zone] kvas=[20000 20000] kvs=[66 11.55]\n"

    envelopes = study_script(tmp_path, script, export_kw=20)

    engine = solve_script(script, list_export_commands(envelopes))
    assert 1.09 < max(measure_voltages_v(engine, "end")) * math.sqrt(3) / 11_000 <= 1.1


def test_forecast_reserves_a_net_meters_import_above_its_share(tmp_path):
    script = SOURCE + STREET.replace("315", "100") + HOMES
    (tmp_path / "master.dss").write_text(script.replace("length=1", "length=0.1"))
    (tmp_path / "loads.csv").write_text("time_s,Import (kW),Export (kW)\n0,6,0\n3600,0,2")

    (_, envelopes), _ = forecast_network(tmp_path / "master.dss", tmp_path / "loads.csv").rows

    assert 0 < sum(each.import_limit_kw for each in envelopes) <= 100 - 12 * 6


def study_net(directory, net, **options):
    pp.to_json(net, str(path := directory / "net.json"))
    return study_network(path, planning=LIGHT_LOAD, **options).envelopes


def test_pandapower_mv_limit_is_of_the_nominal_voltage(tmp_path):
    tap = {"tap_side": "hv", "tap_neutral": 0, "tap_changer_type": "Ratio", "tap_step_percent": 1}
    net = pp.create_empty_network()
    source, busbar, end, cell = pp.create_buses(net, 4, [110, 20, 20, 0.4])
    pp.create_ext_grid(net, source)
    create_transformer = pp.create_transformer_from_parameters
    create_transformer(net, source, busbar, 25, 110, 20, 0.3, 12, 0, 0, tap_pos=-5, **tap)
    pp.create_line_from_parameters(net, busbar, end, 25, 0.59, 0.37, 0, 0.21)
    create_transformer(net, end, cell, 5, 20, 0.4, 1, 4, 0, 0, tap_pos=5, **tap)
    pp.create_loads(net, [cell] * 40, 0.0005)

    net.load["p_mw"] = [-e.export_limit_kw / 1000 for e in study_net(tmp_path, net, export_kw=80)]

    pp.runpp(net, numba=False)
    assert 1.09 < net.res_bus.vm_pu[end] <= 1.1


SKIPPED_ELEMENTS = {
    "motor": lambda net, bus: pp.create_motor(net, bus, 0.25, 0.9, efficiency_percent=90),
    "gen": lambda net, bus: pp.create_gen(net, bus, 0.3, 1.06, min_q_mvar=-0.01, max_q_mvar=0.01),
    "ward": lambda net, bus: pp.create_ward(net, bus, 0.15, 0.05, 0, 0),
    "negative load": lambda net, bus: (
        pp.create_load(net, bus, -0.4),
        pp.create_motor(net, bus, 0.001, 0.9),
    ),
}


@pytest.mark.parametrize("element", SKIPPED_ELEMENTS)
@pytest.mark.parametrize("is_import", [False, True])
def test_skipped_cell_keeps_its_power_on_the_feeder(tmp_path, element, is_import):
    net = pp.create_empty_network()
    source, end, farm, busbar, street = pp.create_buses(net, 5, [10, 10, 0.4, 0.4, 0.4])
    pp.create_ext_grid(net, source, vm_pu=1.02)
    pp.create_line(net, source, end, 12, "48-AL1/8-ST1A 10.0")
    pp.create_transformer(net, end, farm, "0.25 MVA 10/0.4 kV")
    pp.create_transformer(net, end, busbar, "0.4 MVA 10/0.4 kV")
    pp.create_line(net, busbar, street, 0.3, "NAYY 4x150 SE")
    homes = pp.create_loads(net, [street] * 20, 0.001)
    SKIPPED_ELEMENTS[element](net, farm)

    envelopes = study_net(tmp_path, net, skip_invalid_cells=True)

    powers_kw = [e.import_limit_kw + 1 if is_import else -e.export_limit_kw for e in envelopes]
    net.load.loc[homes, "p_mw"] = np.divide(powers_kw, 1000)
    net.load.loc[homes, "q_mvar"] = is_import * REACTIVE_RATIO / 1000
    pp.runpp(net, numba=False, enforce_q_lims=True)
    assert 0.94 <= net.res_bus.vm_pu[street] * 400 / math.sqrt(3) / 230 <= 1.1
    assert sum(e.import_limit_kw + e.export_limit_kw for e in envelopes) > 40


def test_unknown_power_below_an_unrated_transformer_cannot_be_skipped(tmp_path):
    script = SOURCE + STREET + HOMES + "new isource.unknown bus1=a amps=10\n"
    script += "new transformer.t windings=3 buses=[source a b] kvs=[11 0.4 0.4]"

    with pytest.raises(InputError, match=r"Transformer\.t has no rating .*: Isource\.unknown"):
        study_script(tmp_path, script, skip_invalid_cells=True)


@pytest.mark.parametrize("element", ["generator", "load"])
@pytest.mark.parametrize("connection", ["wye", "delta"])
def test_two_windings_on_three_phases_cannot_be_skipped(tmp_path, element, connection):
    script = SOURCE + STREET + HOMES + TRANSFORMER.format("farm", "source", 0.415, 500)
    script += f"new {element}.open bus1=farm.1.2.3 phases=2 conn={connection} kv=0.415 kw=300\n"

    with pytest.raises(InputError, match=r"unequal power on three phases .*\.open"):
        study_script(tmp_path, script, skip_invalid_cells=True)
