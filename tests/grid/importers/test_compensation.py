"""Line drop compensation in the simulator's tap changers and in the envelopes."""

import numpy as np
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.tap_changers import TapChangers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from checks.importers.agreement import import_grid
from checks.importers.trial import STATED_BOUND, study_file
from checks.reference.ac_corners import get_limits_w
from checks.replay.circuit import Circuit

SOURCE = "new circuit.test basekv=11 bus1=input mvasc3=5000 mvasc1=5000\nset maxcontroliter=200\n"
UNIT = (
    "new transformer.{name} {windings} kvas=[9000 9000] xhl=0.01 wdg=2 numtaps=160\n"
    "new regcontrol.{name} transformer={name} winding=2 vreg=100 band=0.15 ptratio=63.5 "
    "{settings}\n"
)
GANGED = UNIT.format(
    name="all", windings="buses=[input zone] kvs=[11 11]", settings="ptphase=2 ctprim=3 r=2 x=3"
)
BANK = [
    UNIT.format(
        name=f"unit{node}",
        windings=f"phases=1 buses=[input.{node} zone.{node}] kvs=[6.35 6.35]",
        settings=f"ctprim=3 r={node} x={4 - node}",
    )
    for node in (1, 2, 3)
]
CELLS = {
    "delta-wye": "buses=[zone lv] conns=[delta wye] kvs=[11 0.415]",
    "wye-wye": "buses=[zone lv] kvs=[11 0.415]",
    "phase to phase": "phases=1 buses=[zone.2.3 lv.2] kvs=[11 0.24]",
    "phase to ground": "phases=1 buses=[zone.2 lv.2] kvs=[6.35 0.24]",
}


def write_feeder(directory, regulators, cell):
    (path := directory / "feeder.dss").write_text(
        f"{SOURCE}{regulators}new transformer.cell {CELLS[cell]} kvas=[300 300] xhl=2\n"
        "new line.drop phases=1 bus1=lv.2 bus2=house.2 r1=0.1 x1=0.01\n"
        "new load.home bus1=house.2 phases=1 kv=0.24 kw=1\n"
    )
    return path


@pytest.mark.parametrize("export_kva", [-14 - 7j, 16 + 0j])
@pytest.mark.parametrize(
    ("regulators", "cell"),
    [
        *(pytest.param(GANGED, cell, id=f"ganged, {cell}") for cell in CELLS),
        *(pytest.param("".join(BANK), cell, id=f"bank, {cell}") for cell in CELLS),
        pytest.param(BANK[1], "phase to ground", id="lateral"),
    ],
)
def test_taps_follow_the_current_as_in_opendss(tmp_path, regulators, cell, export_kva):
    path = write_feeder(tmp_path, regulators, cell)
    circuit = Circuit(path, ["home"], None)
    circuit.set_net_export("home", export_kva)
    expected = np.resize(list(circuit.settle_taps().values()), 3)
    power = np.float32([[1000 * export_kva.real], [1000 * export_kva.imag]])

    changers = TapChangers(PowerFlow(import_grid(path), change_pu=1e-5))
    taps = changers.advance_to(0, Injections(*power, np.float32([1]), (0.0, 0.0))).taps

    assert taps[:, 0] == pytest.approx(expected, abs=1.01)  # two taps can be inside the band
    assert abs(expected).max() > 4 or not export_kva.imag


@pytest.mark.parametrize("direction", [EXPORT, IMPORT])
@pytest.mark.parametrize("cell", CELLS)
def test_limits_hold_when_power_reverses_before_the_tap_moves(tmp_path, cell, direction):
    path = write_feeder(tmp_path, "".join(BANK).replace("ctprim=3", "ctprim=1"), cell)
    export_kw, import_kw = get_limits_w(study_file(path, STATED_BOUND))[:, 0] / 1000
    ends_kw, circuit = (export_kw, -import_kw - 1), Circuit(path, ["home"], None)

    circuit.set_net_export("home", ends_kw[1 - direction])
    circuit.settle_taps()
    circuit.set_net_export("home", ends_kw[direction])

    assert 0.94 <= circuit.solve_power_flow().home_voltage_v[0] / 230 <= 1.10
    assert min(export_kw, import_kw) > 0.5
