"""Single-phase regulators on successive poles, compared with OpenDSS."""

import pytest

from cellvpp.errors import InputError
from checks.importers.agreement import compare_case, import_grid
from tests.grid.support import import_file

HEADER = """
new circuit.poles basekv=12.47 pu=0.98 bus1=source mvasc3=200 mvasc1=200
new linecode.mv nphases=3 r1=0.3 x1=0.4 r0=0.6 x0=1.3 c1=0 c0=0 units=km normamps=200
new line.trunk bus1=source bus2=in1 linecode=mv length=6 units=km
"""
POLE = """
new transformer.unit{phase} phases=1 buses=[in{phase}.{phase} out{phase}.{phase}] kvs=[7.2 7.2]
~ kvas=[2000 2000] xhl=0.01
new regcontrol.unit{phase} transformer=unit{phase} winding=2 vreg=124 band=2 ptratio=60
~ delay=4{phase}
new line.first{phase} phases=1 bus1=in{phase}.{first} bus2=out{phase}.{first} switch=yes
new line.second{phase} phases=1 bus1=in{phase}.{second} bus2=out{phase}.{second} switch=yes
new line.span{phase} bus1=out{phase} bus2=in{next} linecode=mv length={span_km} units=km
"""
CELL = """
new transformer.{name} phases=1 buses=[{bus}.{phase} {name}.1] kvs=[7.2 0.23] kvas=[50 50] xhl=2
new load.{name} bus1={name}.1 phases=1 kv=0.23 kw=1
"""
# The first pole regulates phase 1, so `late` is unregulated.
CELLS = [("a", "in4", 1), ("b", "in4", 2), ("c", "in4", 3), ("early", "in2", 1), ("late", "in2", 3)]


def write_script(directory, span_km, commands=""):
    poles = (
        POLE.format(phase=phase, first=first, second=second, next=phase + 1, span_km=span_km)
        for phase, first, second in ((1, 2, 3), (2, 1, 3), (3, 1, 2))
    )
    cells = (CELL.format(name=name, bus=bus, phase=phase) for name, bus, phase in CELLS)
    footer = "\nset voltagebases=[12.47 0.398]\ncalcv\n"
    (directory / "poles.dss").write_text("".join([HEADER, *poles, *cells, commands, footer]))
    return directory / "poles.dss"


def test_bank_gives_the_voltages_and_taps_of_its_units(tmp_path):
    path = write_script(tmp_path, span_km=0.05)
    grid = import_grid(path)

    result = compare_case(path, grid, (-20, 20, 1.0))

    assert grid.regulators.delay_s.tolist().count(43) == grid.regulators.is_per_phase.sum() == 1
    assert result.error_pu < 0.001
    assert result.taps == result.engine_taps and min(result.taps) > 4


def test_cell_that_would_miss_a_large_drop_is_skipped(tmp_path):
    path = write_script(tmp_path, span_km=0.3)
    with pytest.raises(InputError, match=r"between the regulators .*: Transformer\.late\n"):
        import_file(path)

    names = import_file(path, skip_invalid_cells=True).source.names.homes

    assert sorted(names) == ["a", "b", "c", "early"]


@pytest.mark.parametrize(
    ("span_km", "commands"), [(1, ""), (0.05, "new capacitor.bank bus1=in2 kv=12.47 kvar=300")]
)
def test_distant_units_or_a_three_phase_element_between_them_are_refused(
    tmp_path, span_km, commands
):
    with pytest.raises(InputError, match="a regulator on only some phases"):
        import_file(write_script(tmp_path, span_km, commands))
