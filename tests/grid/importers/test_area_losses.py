"""A feeder reserves the losses of a transformer area that has no cell, judged by OpenDSS."""

import opendssdirect
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import FIXED_LOAD_VAR, FIXED_LOAD_W
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid

CABLE = "r1=0.06 x1=0.04 r0=0.24 x0=0.16 c1=0 c0=0 length=0.15 units=km normamps=1000"
SUPPLY = [
    "new circuit.street basekv=11 pu=1.01 bus1=source mvasc3=1e5 mvasc1=1e5",
    "new transformer.pole buses=[source street] conns=[delta wye] kvs=[11 0.4] kvas=[100 100]",
    "new load.home bus1=street kv=0.4 kw=0",
    "new transformer.estate buses=[source ring0] conns=[delta wye] kvs=[11 0.415] "
    "kvas=[800 800] xhl=5 %loadloss=1.1",
    *(f"new line.ring{i} bus1=ring{i} bus2=ring{i + 1} {CABLE}" for i in range(2)),
]
CONSTANT_POWER = "vminpu=0.5 vmaxpu=2"
FLAT = f"bus1=ring1 kv=0.4 kw=2.5 pf=0.95 {CONSTANT_POWER}"
# The area's elements, and the kW + j kvar that they draw.
AREAS = {
    "skipped cell": (
        [f"new line.tie bus1=ring2 bus2=ring0 {CABLE}"]
        + [f"new load.flat{i} {FLAT}" for i in range(240)],
        complex(600, 197.2),
    ),
    "area without homes": (
        [
            "new storage.battery bus1=ring1 kv=0.4 kwrated=300 kva=300 kwhrated=900 %stored=50 "
            f"%idlingkw=0 state=charging {CONSTANT_POWER}"
        ],
        complex(300, 0),
    ),
}


@pytest.mark.parametrize("kind", AREAS)
def test_reserved_power_covers_what_the_area_draws_at_the_lowest_voltage(tmp_path, kind):
    elements, load_kva = AREAS[kind]
    script = "\n".join([*SUPPLY, *elements, "set voltagebases=[11 0.4]", "calcvoltagebases"])
    (path := tmp_path / "network.dss").write_text(script)
    planning = Planning(load_kw=2.5, load_diversity_kw=0)
    grid = import_cluster_grid(path, GridSpec(skip_invalid_cells=True), planning).source.grid
    reserved_kva = complex(*grid.mv.fixed_power[[FIXED_LOAD_W, FIXED_LOAD_VAR]].sum((1, 2))) / 1000

    engine = opendssdirect.NewContext()
    engine.Text.Commands(f"{script}\nedit vsource.source pu=0.94\nset maxiterations=100\nsolve")
    loss_kva = -complex(*engine.Circuit.TotalPower()) - load_kva

    assert loss_kva.real > 5
    for part in "real", "imag":
        assert 1 <= getattr(reserved_kva - load_kva, part) / getattr(loss_kva, part) < 2.5
