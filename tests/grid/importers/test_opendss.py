import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.importers.network import ImportOptions
from cellvpp.grid.importers.opendss import read_network
from cellvpp.grid.model import FIXED_GENERATION_VAR, FIXED_LOAD_W
from cellvpp.model.build.network_import import import_network
from checks.reference.ac_corners import check_study, get_limits_w
from checks.reference.ac_solvers import open_solver
from tests.grid.support import LIGHT_LOAD, assert_matches_power_flow, import_file

FEEDER = """
set defaultbasefrequency=50
new circuit.test bus1=source basekv=11 pu=1.01 mvasc3=60 mvasc1=40
new line.mv bus1=source bus2=mv r1=0.5 x1=0.4 r0=0.8 x0=1.5 length=8 units=km
new linecode.lv r1=0.3 x1=0.08 r0=1.1 x0=0.2 units=km
"""
CELL = """
new transformer.{0}tx buses=[mv {0}bar] conns=[delta wye] kvs=[11 0.415] kvas=[200 200] xhl=4
new line.{0}main bus1={0}bar bus2={0}pole linecode=lv length=200 units=m
new line.{0}drop bus1={0}pole.3.1 bus2={0}house.3.1 phases=2 r1=1 x1=0.1 r0=3 x0=0.3 length=0.03
new load.{0}one bus1={0}house.3 phases=1 kv=0.24 kw=1
new load.{0}two bus1={0}pole.2 phases=1 kv=0.24 kw=1
new load.{0}three bus1={0}pole phases=3 kv=0.415 kw=1
"""
FOUR_WIRE = """
new linecode.four nphases=4 units=km rmatrix=[.35 | .05 .35 | .05 .05 .35 | .05 .05 .05 .5]
~ xmatrix=[.75 | .6 .75 | .55 .6 .75 | .5 .55 .6 .75]
disable line.main
disable line.drop
new line.four bus1=bar.1.2.3.4 bus2=pole.1.2.3.4 linecode=four length=200 units=m
edit transformer.tx buses=[mv bar.1.2.3.4]
new reactor.earth phases=1 bus1=bar.4 bus2=bar.0 r=1 x=0
edit load.one bus1=pole.3.4
edit load.two bus1=pole.2.4
edit load.three bus1=pole.1.2.3.4
"""


def write_circuit(directory, commands=""):
    path = directory / "my circuit.dss"
    path.write_text(FEEDER + CELL.format("") + commands)
    return path


@pytest.mark.parametrize(
    "commands",
    [
        "",
        "edit transformer.tx wdg=1 tap=1.025 wdg=2 tap=1.05",
        "edit transformer.tx conns=[wye wye]",
        "edit transformer.tx buses=[bar mv] conns=[wye delta] kvs=[0.415 11]",
        "new line.twin bus1=pole bus2=bar r1=0.6 x1=0.3 r0=1 x0=0.9 length=0.2",
        "new line.tie bus1=house.1 bus2=bar.1 phases=1\nopen line.tie 1",
        FOUR_WIRE,
        "edit line.mv c1=600 c0=600",
        "new line.tie bus1=pole bus2=bar\nnew swtcontrol.tie switchedobj=line.tie action=o\nsolve",
    ],
    ids=[
        "plain",
        "taps",
        "wye-wye",
        "reversed",
        "parallel",
        "open tie",
        "four-wire",
        "cable",
        "switch control",
    ],
)
def test_model_matches_opendss(tmp_path, commands):
    assert_matches_power_flow(write_circuit(tmp_path, commands))


def test_imbalance_of_neighbouring_cells_stays_within_limits(tmp_path):
    path = write_circuit(tmp_path, "".join(map(CELL.format, "abcdefgh")) + "line.mv.length=40")
    study = study_network(path, export_kw=30, import_kw=30, planning=LIGHT_LOAD)

    low_pu, high_pu, _ = check_study(open_solver(path, study.source.names.homes.tolist()), study)

    assert 0.94 <= low_pu < 1.01
    assert 1.07 < high_pu <= 1.10
    assert (get_limits_w(study).sum(axis=1) > [54_000, 100_000]).all()


@pytest.mark.parametrize("primary", ["delta", "wye"])
def test_balanced_cell_is_safe_beside_a_cell_on_one_phase(tmp_path, primary):
    commands = f"""
        edit line.mv r1=0.9 length=15
        edit transformer.tx conns=[{primary} wye] kvs=[11 0.43]
        disable load.one
        disable load.two
        new transformer.big buses=[mv big] conns=[{primary} wye] kvs=[11 0.41] xhl=4
    """
    commands += "".join(f"new load.{i} bus1=big.1 phases=1 kv=0.24 kw=0.1\n" for i in range(10))
    path = write_circuit(tmp_path, commands)
    study = study_network(path, export_kw=30, import_kw=30, planning=LIGHT_LOAD)

    low_pu, high_pu, _ = check_study(open_solver(path, study.source.names.homes.tolist()), study)

    assert 0.94 <= low_pu < 1.09 < high_pu <= 1.10


@pytest.mark.parametrize(
    "element",
    [
        "generator.farm kw=400 pf=0.8",
        "pvsystem.farm pmpp=400 pf=0.8",
        "pvsystem.farm pmpp=400 kvar=300",
    ],
)
def test_reactive_power_and_load_multiplier_count_as_uncontrolled_power(tmp_path, element):
    commands = f"new {element} bus1=mv kv=11\nnew load.mill bus1=mv kv=11 kw=50\nset loadmult=2"

    fixed_power = import_file(write_circuit(tmp_path, commands)).source.grid.mv.fixed_power

    totals = fixed_power[[FIXED_GENERATION_VAR, FIXED_LOAD_W]].sum(axis=(1, 2))
    assert totals == pytest.approx([300e3, 100e3], rel=1e-3)


def test_source_grounding_has_no_effect_behind_a_delta_winding(tmp_path):
    grounded, ungrounded = (
        import_file(write_circuit(tmp_path, f"vsource.source.mvasc1={mva}")).source.grid
        for mva in (40, 0.1)
    )
    for level in ("mv", "lv"):
        expected_pu = getattr(grounded, level).reactance_pu
        assert getattr(ungrounded, level).reactance_pu == pytest.approx(expected_pu)


def test_devices_and_library_defaults_are_reported(tmp_path):
    commands = """
        new pvsystem.roof bus1=house.3 phases=1 kv=0.24 kva=5 pmpp=6.6
        new storage.wall bus1=pole.2 phases=1 kv=0.24 kwrated=5 kwhrated=13.5
        new generator.mill bus1=pole kv=0.415 kw=12
        new load.gone bus1=pole enabled=no
    """
    imported = import_file(write_circuit(tmp_path, commands))

    homes = imported.source.grid.homes
    assert imported.source.names.homes.tolist() == ["two", "three", "one"]
    assert (homes.solar_w.tolist(), homes.battery_wh.tolist()) == (
        [0, 12_000, 5000],
        [13_500, 0, 0],
    )
    assert (
        "assumed: rating 400 A, the OpenDSS default: Line.mv, Line.main, Line.drop"
        in imported.notes
    )
    assert "assumed: disabled, so left out: Load.gone" in imported.notes


@pytest.mark.parametrize(
    ("second_shape", "excess_w"),
    [
        ("interval=12 mult=[0 8]", 0),
        ("interval=12 mult=[8 0]", 2418),
        ("interval=5 mult=[0 8]", 2418),
    ],
    ids=["apart", "together", "another time axis"],
)
def test_load_shapes_are_reserved_where_they_exceed_the_bound(tmp_path, second_shape, excess_w):
    commands = f"""
        new loadshape.first npts=2 interval=12 mult=[8 0]
        new loadshape.second npts=2 {second_shape}
        edit load.one pf=1 daily=first
        edit load.two pf=1 daily=second
        disable load.three
    """
    fixed_power = import_file(
        write_circuit(tmp_path, commands), Planning()
    ).source.grid.lv.fixed_power

    assert fixed_power[FIXED_LOAD_W].sum() == pytest.approx(excess_w, abs=1)
    missing_lag_var = 16_000 * Planning().reactive_ratio
    assert fixed_power[FIXED_GENERATION_VAR].sum() == pytest.approx(missing_lag_var, abs=1)


@pytest.mark.parametrize(
    ("commands", "expected_kw"),
    [
        ("new load.mill bus1=mv kv=11 kw=100 pf=1 model=2", [144, 0, 0, 0]),
        ("new load.mill bus1=mv kv=5.5 kw=10 pf=1 vmaxpu=1.2", [40, 0, 0, 0]),
        ("new capacitor.bank bus1=mv kv=11 kvar=100 numsteps=2 states=[1 0]", [0, 0, 0, 144]),
        ("new capacitor.bank bus1=mv kv=11 kvar=100 conn=delta", [0, 0, 0, 144]),
        ("new storage.bank bus1=mv kv=11 kwrated=80 kva=100 pf=0.8", [80, 60, 80, 60]),
        ("new storage.bank bus1=mv kv=11 kwrated=80 kva=100 kvar=50", [80, 50, 80, 50]),
        ("new pvsystem.farm bus1=mv kv=11 pmpp=80 kva=90\nnew invcontrol.c", [0, 90, 80, 90]),
        (
            "new loadshape.s npts=2 mult=[70 -20] qmult=[-10 30] useactual=yes\n"
            "new load.mill bus1=mv kv=11 yearly=s",
            [70, 30, 20, 10],
        ),
    ],
)
def test_whole_range_of_an_uncontrolled_element_is_reserved(tmp_path, commands, expected_kw):
    fixed_power = import_file(write_circuit(tmp_path, commands)).source.grid.mv.fixed_power

    assert fixed_power.sum(axis=(1, 2)) / 1000 == pytest.approx(expected_kw, abs=0.01)


@pytest.mark.parametrize("field", ["impedance_ohm", "turns_ratio"])
def test_misread_branch_is_refused_or_costs_only_its_cell(tmp_path, field):
    network = read_network(write_circuit(tmp_path, CELL.format("a")))
    name, factor = ("Line.amain", 0.95) if field == "impedance_ohm" else ("Transformer.atx", 1.001)
    network.branches = [
        each._replace(**{field: factor * getattr(each, field)}) if each.name == name else each
        for each in network.branches
    ]

    with pytest.raises(InputError, match=r"different voltages: bus a\w+ below Transformer.atx"):
        import_network(network, LIGHT_LOAD, ImportOptions())
    imported = import_network(network, LIGHT_LOAD, ImportOptions(skip_invalid_cells=True))

    assert sorted(imported.source.names.homes) == ["one", "three", "two"]


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("new regcontrol.avr transformer=tx", "regulator .* is not modelled: RegControl.avr"),
        ("new isource.extra bus1=pole amps=5", "not modelled: Isource.extra"),
        ("new load.far bus1=nowhere", r"no supply: far \(bus nowhere\)"),
        ("edit load.one bus1=house.2", "no supply on a connected phase: one"),
        ("edit load.two bus1=pole.1.1", "not phase to neutral is not modelled: Load.two"),
        ("edit line.drop bus2=house.4", "joins a phase to a neutral.*Line.drop"),
        ("edit transformer.tx conns=[delta delta]", "other than delta-wye.*Transformer.tx"),
        ("open line.main 1 2", "some phases open is not modelled: Line.main"),
        (
            "new transformer.swer phases=1 buses=[mv.1 hut.1.2] kvs=[6.35 0.24]",
            "single-phase secondary.*Transformer.swer",
        ),
        (
            FOUR_WIRE + "new load.fence phases=1 bus1=pole.1.0 kv=0.24",
            "ground return.*Load.fence",
        ),
    ],
)
def test_unsupported_element_is_named(tmp_path, commands, message):
    with pytest.raises(InputError, match=message):
        import_file(write_circuit(tmp_path, commands))
