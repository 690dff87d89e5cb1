"""A derate of a feeder whose cells are on different phases."""

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.substations import find_exit_branches
from cellvpp.model.build.preparation import prepare_grid
from tests.known_issues import mark_known_issue

SCRIPT = """new circuit.example basekv=11 pu=1 bus1=grid mvasc3=1000 mvasc1=1000
new line.mv bus1=grid bus2=tee r1=1 x1=1 r0=2 x0=2 c1=0 c0=0 length=1 normamps=15 emergamps=15
"""
CELL = """new transformer.t{0} phases=1 buses=[tee.{0} end{0}.1] kvs=[6.35 0.237] kvas=[40 40] xhl=2
new load.home{0} phases=1 bus1=end{0}.1 kv=0.23 kw=1
new pvsystem.roof{0} phases=1 bus1=end{0}.1 kv=0.23 kva=10 pmpp=10
"""


@mark_known_issue("the cut adds the ratings of cells on different MV phases")
def test_derate_scales_single_phase_transformers_that_carry_less_than_their_line(tmp_path):
    (path := tmp_path / "master.dss").write_text(SCRIPT + "".join(map(CELL.format, (1, 2, 3))))
    spec, _ = prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)

    assert len(find_exit_branches(open_grid(spec).grid).cells) == 3
