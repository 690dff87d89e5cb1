"""A derate of a feeder whose cells are on different phases."""

import pytest

from cellvpp.audit.derates import compute_derate_ratings_va
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.grid import substations
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.substations import find_exit_branches
from cellvpp.model.build.preparation import prepare_grid
from tests.control.test_derate_scope import FACTOR, list_scaled_branches, run_derate

SCRIPT = """new circuit.example basekv=11 pu=1 bus1=grid mvasc3=1000 mvasc1=1000
new line.mv bus1=grid bus2=tee r1=1 x1=1 r0=2 x0=2 c1=0 c0=0 length=1 normamps=15 emergamps=15
"""
CELL = """new transformer.t{0} phases=1 buses=[tee.{0} end{0}.1] kvs=[6.35 0.237] kvas=[40 40] xhl=2
new load.home{0} phases=1 bus1=end{0}.1 kv=0.23 kw=1
new pvsystem.roof{0} phases=1 bus1=end{0}.1 kv=0.23 kva=10 pmpp=10
"""


def test_derate_scales_single_phase_transformers_that_carry_less_than_their_line(tmp_path):
    (path := tmp_path / "master.dss").write_text(SCRIPT + "".join(map(CELL.format, (1, 2, 3))))
    spec, _ = prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)

    assert len(find_exit_branches(open_grid(spec).grid).cells) == 3


def prepare_transformers(directory, ratings_kva, lateral_a=None):
    """The line has 95 kVA per phase. Each phase has one transformer, with 40 kW of solar."""
    lines = [SCRIPT]
    for phase, rating_kva in enumerate(ratings_kva, 1):
        bus = f"pole{phase}.{phase}" if lateral_a else f"tee.{phase}"
        if lateral_a:
            lines.append(
                f"new line.lateral{phase} phases=1 bus1=tee.{phase} bus2={bus} r1=1 x1=1 r0=2 x0=2"
                f" c1=0 c0=0 length=1 normamps={lateral_a} emergamps={lateral_a}"
            )
        lines.append(
            f"new transformer.t{phase} phases=1 buses=[{bus} end{phase}.1] kvs=[6.35 0.237]"
            f" kvas=[{rating_kva} {rating_kva}] xhl=2"
        )
        for index in range(4):
            terminal = f"{phase}-{index} phases=1 bus1=end{phase}.1 kv=0.23"
            lines += [f"new load.h{terminal} kw=1", f"new pvsystem.pv{terminal} kva=10 pmpp=10"]
    (path := directory / "master.dss").write_text("\n".join(lines))
    return prepare_grid(GridSpec(network=str(path)), Planning(), directory)[0]


@pytest.mark.parametrize(
    ("ratings_kva", "lateral_a", "expected_cell_count"),
    [
        ((200, 200, 40), None, 3),
        ((100, 100, 100), None, 0),
        ((200, 200), None, 0),
        ((40, 40, 40), 10, 3),
        ((200, 200, 200), 20, 0),
    ],
    ids=["one weak phase", "no weak phase", "unused phase", "strong laterals", "weak line"],
)
def test_derate_passes_a_line_only_if_some_phase_carries_less_below_it(
    tmp_path, ratings_kva, lateral_a, expected_cell_count
):
    grid = open_grid(prepare_transformers(tmp_path, ratings_kva, lateral_a)).grid

    exits = find_exit_branches(grid)

    assert len(exits.cells) == expected_cell_count
    assert expected_cell_count or len(list_scaled_branches(grid)) == 1
    assert exits.capacity_va <= 1.0001 * compute_derate_ratings_va(grid)


def test_derate_binds_on_single_phase_transformers(tmp_path):
    records, held_kw = run_derate(prepare_transformers(tmp_path, (40, 40, 40)))

    assert 35 < held_kw[-1] <= FACTOR * 3 * 40 < max(held_kw)
    assert audit_run(records).findings == []


def test_audit_fails_a_derate_that_stops_above_single_phase_transformers(tmp_path, monkeypatch):
    monkeypatch.setattr(substations, "_mark_bottlenecks", lambda *_: True)

    records, _ = run_derate(prepare_transformers(tmp_path, (40, 40, 40)))

    assert {finding.counter for finding in audit_run(records).findings} == {"headroom"}
