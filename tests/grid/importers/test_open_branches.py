"""A loop with a named branch opened equals the same network without that branch."""

import pandapower as pp
import pytest

from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid
from checks.harness.processes import run_cli
from tests.grid.support import LIGHT_LOAD, copy_example

SCRIPT = """
new circuit.ring basekv=11 pu=1.0 mvasc3=100 mvasc1=100
new line.east bus1=sourcebus bus2=east r1=0.5 x1=0.4 r0=1 x0=1 c1=0 c0=0
new line.west bus1=sourcebus bus2=west r1=2 x1=1 r0=4 x0=3 c1=0 c0=0
new transformer.street buses=[west street] conns=[delta wye] kvs=[11 0.415] kvas=[50 50] xhl=4
new load.home bus1=street kv=0.415 kw=1
"""


def write_tables(directory, has_tie):
    return copy_example(directory, branches=["Line.tie,dairy,hill-tee,1,1,2000"] * has_tie)


def write_script(directory, has_tie):
    tie = "new line.tie bus1=east bus2=west r1=0.1 x1=0.1 r0=0.3 x0=0.3 c1=0 c0=0"
    (directory / "ring.dss").write_text(SCRIPT + tie * has_tie)
    return directory / "ring.dss"


def write_json(directory, has_tie):
    net = pp.create_empty_network()
    source, east, west, street = pp.create_buses(net, 4, [20, 20, 20, 0.4])
    pp.create_ext_grid(net, source, 1.02, s_sc_max_mva=50, rx_max=0.1)
    lines = [(source, east, "east"), (source, west, "west"), *[(east, west, "Line.tie")] * has_tie]
    for start, end, name in lines:
        pp.create_line(net, start, end, 5, "NA2XS2Y 1x240 RM/25 12/20 kV", name=name)
    pp.create_transformer(net, west, street, "0.25 MVA 20/0.4 kV")
    pp.create_load(net, street, 0.001)
    pp.to_json(net, str(directory / "ring.json"))
    return directory / "ring.json"


@pytest.mark.parametrize("write_network", [write_tables, write_script, write_json])
def test_opened_loop_equals_the_radial_network(tmp_path, tmp_path_factory, write_network):
    meshed = write_network(tmp_path, has_tie=True)
    radial = write_network(tmp_path_factory.mktemp("radial"), has_tie=False)
    with pytest.raises(InputError, match=r"meshed.*--open-branch.*Line\.tie"):
        study_network(meshed)
    with pytest.raises(InputError, match=r"no branch to open with the name Line\.typo$"):
        study_network(meshed, open_branches=["Line.tie", "Line.typo"])

    opened, expected = (
        import_cluster_grid(path, GridSpec(network=str(path), open_branches=names), LIGHT_LOAD)
        for path, names in ((meshed, ("Line.tie",)), (radial, ()))
    )

    assert opened.source.fingerprint == expected.source.fingerprint
    assert "assumed: opened on request, so it must be open: Line.tie" in opened.notes


def test_next_command_opens_the_same_branch(tmp_path, capsys):
    options = "--open-branch", "Line.tie", "--output", tmp_path / "limits.csv"

    assert run_cli("envelopes", write_tables(tmp_path, has_tie=True), *options) == 0

    assert "--open-branch=Line.tie" in capsys.readouterr().out


def test_preset_has_no_branch_to_open():
    with pytest.raises(InputError, match=r"open_branches needs grid\.network"):
        GridSpec(open_branches=("tie",))
