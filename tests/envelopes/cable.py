"""A long four-wire cable with strongly coupled phases, and solar at every home."""

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid

CABLE_SCRIPT = """
new circuit.cable basekv=11 isc3=3000 isc1=2500
new transformer.t buses=[sourcebus b0] conns=[delta wye] kvs=[11 0.416] kvas=[800 800] xhl=1
new linecode.main r1=0.3 x1=0.07 r0=1.2 x0=0.09 c1=0 c0=0 units=km
""" + "".join(
    f"new line.l{index} bus1=b{index} bus2=b{index + 1} linecode=main length=6 units=m\n"
    f"new load.h{index} phases=1 bus1=b{index + 1}.{index % 3 + 1} kv=0.23 kw=1 pf=0.95\n"
    for index in range(75)
)


def prepare_cable(directory):
    (path := directory / "cable.dss").write_text(CABLE_SCRIPT)
    spec = GridSpec(network=str(path), solar_penetration=1.0)
    return prepare_grid(spec, Planning(thermal_limits=False), directory)
