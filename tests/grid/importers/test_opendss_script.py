from pathlib import Path

import pytest

from cellvpp.errors import InputError
from cellvpp.grid.importers.opendss import allowlist, read_network
from cellvpp.grid.importers.opendss.script import (
    ScriptRunner,
    create_engine,
    list_engine_names,
    list_properties,
)
from tests.grid.support import import_file

CIRCUIT = """new circuit.test bus1=source basekv=0.4
new line.main bus1=source bus2=house length=0.1
new load.home bus1=house.1 phases=1 kv=0.23 kw=1
"""


def write_script(directory, commands):
    path = directory / "Master.dss"
    path.write_text(CIRCUIT + commands + "\n")
    return path


def read_files(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


@pytest.mark.parametrize(
    "commands",
    [
        "compile part.dss\nsave circuit",
        "sav circuit dir={directory}",
        "solve\nshow voltages\nexport currents {directory}/part.dss\nplot profile\ndump",
        "set datapath={directory}/output",
        "set recorder=yes log=yes querylog=yes tracecontrol=yes\n? load.home.kw",
        "new energymeter.meter line.main\nsolve mode=daily demand=yes\nenergymeter.meter.act=save",
        "new loadshape.shape npts=1 mult=[1] action=dblsave",
        "var @action=sngsave\nnew loadshape.shape npts=1 mult=[1]\n~ act=@action",
        "new pvsystem.roof bus1=house kv=0.4 pmpp=1 debug=yes",
        "alignfile part.dss\ncvrtloadshapes",
    ],
)
def test_import_writes_no_file_and_keeps_the_working_directory(tmp_path, monkeypatch, commands):
    path = write_script(tmp_path, commands.format(directory=tmp_path))
    (tmp_path / "part.dss").write_text("! empty\n")
    (working_directory := tmp_path / "work").mkdir()
    monkeypatch.chdir(working_directory)
    expected = read_files(tmp_path)

    import_file(path)

    assert read_files(tmp_path) == expected
    assert Path.cwd() == working_directory


@pytest.mark.parametrize(
    "commands",
    ["~ usermodel=library", "~ userm=library", "~ d=1 library", "generator.g.USERMODEL=library"],
)
def test_library_name_never_reaches_the_engine(tmp_path, commands):
    path = write_script(tmp_path, f"new generator.g bus1=house kv=0.4 kw=1\n{commands}")
    script = ScriptRunner()
    script.run_file(path)

    script.engine.Text.Command("? generator.g.usermodel")

    assert script.engine.Text.Result() == ""
    with pytest.raises(InputError, match=r"property 'usermodel' is not modelled: Generator\.g"):
        import_file(path)


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("doscmd dir", "line 4: the command 'doscmd' is not supported"),
        ("disable", "'' is not the class and name"),
        ("line.main.seasons=2 ratings=[50 80]", "'seasons=2' is not modelled: Line.main"),
        ("new swtcontrol.s line.main switchedterm=-1", "'switchedterm=-1'.*SwtControl.s"),
        ("makeposseq", "the command 'makeposseq' is not supported"),
        ("solve year=3", "the option 'year' is not supported"),
        ("new cable.main", "'cable.main' is not the class and name"),
        ("clear\nredirect Master.dss", "limit of 20 levels"),
        ("redirect absent.dss", "line 4: the file 'absent.dss' does not exist"),
        ("line.main.linecode=absent", "(?s)line 4: .*absent"),
        ("edit vsource.source daily=default", "property 'daily' is not modelled: Vsource.source"),
        ("batchedit load..* rneut=0", "property 'rneut' is not modelled: Load"),
        ("load.home.model=4 cvrwatts=-1", "CVRwatts outside 0 to 10 is not modelled: Load.home"),
        ("new load.a rneut=1 enabled=no\nnew load.b like=a enabled=yes", "'rneut'.*Load.b"),
        ("new gendispatcher.peak element=line.main", "not modelled: GenDispatcher.peak"),
        ("new reactor.r bus1=house rmatrix=[1|0 1|0 0 1]", "'rmatrix'.*Reactor.r"),
        ("new swtcontrol.s line.main state=open\n~ state=closed", "yet to open.*SwtControl.s"),
    ],
)
def test_statement_that_is_not_understood_is_named(tmp_path, commands, message):
    with pytest.raises(InputError, match=message):
        import_file(write_script(tmp_path, commands))


@pytest.mark.parametrize(
    "commands",
    [
        "NEW object=Load.Shop 1, house.2, 0.23\t7 .9 ! positional",
        "new 'load.shop' bus = \"house.2\" ph=1,kw=(2 3 *) // kw=9\nmore pf={0.8}\nkv=.24",
        "/* disable load.home\nedit load.home kw=9\n*/\nLoad.home.kW=4 pf=.7!comment",
        "var @power=5\nselect load.home\n~ kw=@power\nbatchedit line.m.* length=2",
        "edit load.home kw=2 daily='' kw=3",
        "redirect 'my parts/shape.dss'\nredirect last.dss",
        "compile (my parts/shape.dss)\nredirect ../last.dss",
    ],
)
def test_script_builds_the_same_circuit_as_the_engine(tmp_path, commands):
    (tmp_path / "my parts").mkdir()
    (tmp_path / "my parts" / "shape.dss").write_text("new loadshape.s npts=2 mult=(file=s.csv)")
    (tmp_path / "my parts" / "s.csv").write_text("2\n3\n")
    (tmp_path / "last.dss").write_text("load.home.daily=s")
    path, engine, script = write_script(tmp_path, commands), create_engine(), ScriptRunner()

    engine.Text.Command(f'redirect "{path}"')
    script.run_file(path)

    for element_class in ("line", "load", "loadshape"):
        for each in (engine, script.engine):
            each.Circuit.SetActiveClass(element_class)
        assert script.engine.ActiveClass.ToJSON() == engine.ActiveClass.ToJSON()


def test_script_saved_on_windows_is_read(tmp_path):
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts" / "load.dss").write_bytes(b"load.home.kw=2 ! 20 \xb0C\r\n")
    path = tmp_path / "Master.dss"
    path.write_text(CIRCUIT + "redirect Parts\\LOAD.dss", "utf-8-sig", newline="\r\n")

    assert read_network(path).loads[0].power_va.real == 2000


@pytest.mark.parametrize(
    "commands",
    [
        "set year=0 loadmodel=powerflow allowduplicates=false",
        "load.home.rneut=5\nload.home.rneut=-1 xneut=3 %mean=40",
        "load.home.cvrwatts=-1 cvrvars=9",
        "vsource.source.bus2=source.0.0.0",
    ],
)
def test_setting_with_no_effect_gives_the_same_grid(tmp_path, commands):
    expected = import_file(write_script(tmp_path, "")).source.fingerprint

    assert import_file(write_script(tmp_path, commands)).source.fingerprint == expected


def test_exponent_above_two_enlarges_only_its_own_power(tmp_path):
    path = write_script(tmp_path, "load.home.model=4 kvar=1 cvrwatts=0.8 cvrvars=4 vmaxpu=1.1")

    assert read_network(path).loads[0].power_va == pytest.approx(1000 + 1210j)


def test_allowlist_has_only_names_that_the_engine_defines():
    names = list_engine_names()

    assert set(names.commands) >= allowlist.ACCEPTED_COMMANDS | allowlist.IGNORED_COMMANDS
    assert set(names.options) >= allowlist.ACCEPTED_OPTIONS | allowlist.IGNORED_OPTIONS
    for element_class, properties in allowlist.ACCEPTED_PROPERTIES.items():
        assert properties - set(list_properties(element_class)) == set(), element_class


@pytest.mark.parametrize("state", ["closed", "open"])
@pytest.mark.parametrize(
    "device",
    [
        "recloser.p monitoredobj=line.spur phasetrip=200 groundtrip=100",
        "fuse.p monitoredobj=line.spur fusecurve=amperes",
        "relay.p monitoredobj=line.spur phasecurve=amperes",
    ],
)
def test_solve_leaves_protection_in_its_position(tmp_path, device, state):
    states = f"[{state} {state} {state}]" if device.startswith("fuse") else state
    commands = f"""new line.spur bus1=source bus2=shop length=0.1
        new load.shop bus1=shop kv=0.4 kw=15
        new swtcontrol.main switchedobj=line.main
        new tcc_curve.amperes npts=2 c_array=[200 2000] t_array=[10 0.1]
        new {device} state={states}
        solve"""
    path, engine = write_script(tmp_path, commands), create_engine()
    engine.Text.Command(f'redirect "{path}"')
    engine.Circuit.SetActiveElement("line.spur")
    assert engine.CktElement.IsOpen(1, 0) == (state == "open")

    network = read_network(path)

    assert ("Line.spur" in [branch.name for branch in network.branches]) == (state == "closed")
    assert not network.defects
    assert "disabled, so left out" not in network.assumptions.names_by_statement
