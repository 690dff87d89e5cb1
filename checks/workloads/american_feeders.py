"""OpenDSS scripts with the features of the IEEE and EPRI test feeders, and none of their data.

The originals of 34 and 123 buses have no low-voltage load, so every script adds homes.
"""

from collections.abc import Iterator
from random import Random

_CODES = """
new linecode.p3 nphases=3 basefreq=60 units=mi normamps=530
~ rmatrix=(0.34 | 0.15 0.33 | 0.16 0.15 0.34) xmatrix=(1.02 | 0.5 1.05 | 0.42 0.38 1.03)
new linecode.p2 nphases=2 units=mi rmatrix=[1.3 | 0.2 1.3] xmatrix=[1.35 | 0.46 1.35]
new linecode.p1 nphases=1 units=mi rmatrix=[1.3] xmatrix=[0.5] cmatrix=[230]
new linecode.triplex nphases=2 units=kft normamps=156 cmatrix=[3 | -2.4 3]
~ rmatrix=[0.41 | 0.12 0.41] xmatrix=[0.17 | 0.13 0.17]
new xfmrcode.split phases=1 windings=3 kvas=[25 25 25] %imag=0.5 %noloadloss=0.2
~ %rs=[0.6 1.2 1.2] xhl=2 xht=2 xlt=1.4
"""


def _format_source(high_kv: float, low_kv: float, kva: int, voltage_pu: float) -> str:
    return f"""clear
set defaultbasefrequency=60
new circuit.feeder basekv={high_kv} pu={voltage_pu} angle=30 mvasc3=20000 mvasc1=21000
{_CODES}
new reactor.supply bus1=sourcebus bus2=yard r=0 x=(1.2 1.2 *)
new transformer.sub phases=3 windings=2 xhl=(60 10 /) sub=y
~ wdg=1 bus=yard conn=delta kv={high_kv} kva={kva} %r=0.3
~ wdg=2 bus=n0 conn=wye kv={low_kv} kva={kva} %r=0.3"""


def _format_line(parent: str, bus: str, length_mi: float, phases: str = "123") -> str:
    nodes = ".".join(phases)
    return (
        f"new line.{bus} phases={len(phases)} bus1={parent}.{nodes} bus2={bus}.{nodes} "
        f"linecode=p{len(phases)} length={length_mi:.3f} units=mi"
    )


def _format_regulators(parent: str, bus: str, kv: float, control: str, phases: str = "123") -> str:
    return "\n".join(
        f"new transformer.{bus}_{phase} phases=1 bank={bus} xhl=0.01 %loadloss=0.001 ppm=0 "
        f"buses=[{parent}.{phase} {bus}.{phase}] kvs=[{kv} {kv}] kvas=[5000 5000]\n"
        f"new regcontrol.{bus}_{phase} transformer={bus}_{phase} winding=2 band=2 "
        f"ptratio={kv / 0.12:.0f} {control}"
        for phase in phases
    )


def _format_homes(bus: str, phase: str, kv: float, count: int = 2, load_kw: float = 2) -> str:
    """Return a centre-tapped transformer, with a triplex service to each of `count` homes."""
    name = f"x{bus}_{phase}"
    return (
        f"new transformer.{name} xfmrcode=split kvs=[{kv} 0.12 0.12] "
        f"buses=[{bus}.{phase} {name}.1.0 {name}.0.2]"
    ) + "".join(
        f"\nnew line.{home} phases=2 bus1={name} bus2={home} linecode=triplex length=50 units=ft"
        f"\nnew load.{home} phases=2 bus1={home}.1.2 kv=0.208 kw={load_kw:.2f} pf=0.97 "
        "status=variable vminpu=0.88"
        for home in (f"{name}_{index}" for index in range(count))
    )


def _generate_ieee_13() -> Iterator[str]:
    """A short, unbalanced 4.16 kV feeder with line drop compensation and a 480 V customer."""
    yield _format_source(115, 4.16, 5000, 1.0)
    yield _format_regulators("n0", "n1", 2.4, "vreg=122 ctprim=700 r=3 x=9")
    yield _format_line("n1", "n2", 0.4)
    yield _format_line("n2", "n3", 0.4)
    yield _format_line("n2", "n4", 0.1, "32")
    yield _format_line("n3", "n5", 0.1, "3")
    yield """new line.switch bus1=n3 bus2=n6 switch=y r1=1e-4 r0=1e-4 x1=0 x0=0 c1=0 c0=0
new transformer.works buses=[n2 works] conns=[wye wye] kvs=[4.16 0.48] kvas=[500 500] xhl=2
new load.delta bus1=n3 conn=delta kv=4.16 kw=1100 kvar=600
new load.pair bus1=n4.2.3 phases=1 conn=delta model=2 kv=4.16 kw=220 kvar=130
new load.current bus1=n5.3 phases=1 model=5 kv=2.4 kw=170 kvar=80
new load.single bus1=n6.1 phases=1 kv=2.4 kw=450 kvar=190
new capacitor.bank bus1=n6 kv=4.16 kvar=600
new capacitor.unit bus1=n5.3 phases=1 kv=2.4 kvar=100"""
    for phase, bus in zip("123", ("n6", "n4", "n5"), strict=True):
        yield f"new load.works{phase} bus1=works.{phase} phases=1 kv=0.277 kw=110 kvar=80"
        yield _format_homes(bus, phase, 2.4)


def _generate_ieee_34() -> Iterator[str]:
    """A long 24.9 kV feeder with two regulators in series and a 4.16 kV section."""
    yield _format_source(69, 24.9, 25_000, 1.05)
    yield _format_line("n0", "n1", 20)
    yield _format_regulators("n1", "n2", 14.376, "vreg=122 ctprim=100 r=2.7 x=1.6")
    yield _format_line("n2", "n3", 12)
    yield _format_regulators("n3", "n4", 14.376, "vreg=124 ctprim=100 r=2.5 x=1.5 delay=30")
    yield _format_line("n4", "n5", 3)
    yield _format_line("n2", "n6", 12, "1")
    yield "new transformer.step buses=[n4 n7] conns=[wye wye] kvs=[24.9 4.16] kvas=[500 500] xhl=4"
    yield _format_line("n7", "n8", 2)
    yield """new load.remote bus1=n8 conn=delta model=5 kv=4.16 kw=300 kvar=150 vminpu=0.85
new load.town bus1=n5 model=2 kv=24.9 kw=900 kvar=600
new load.lateral bus1=n6.1 phases=1 model=4 kv=14.376 kw=160 kvar=80
new capacitor.bank bus1=n5 kv=24.9 kvar=750"""
    yield _format_homes("n6", "1", 14.376)
    yield _format_homes("n5", "2", 14.376)
    yield _format_homes("n8", "3", 2.4)


def _generate_ieee_123() -> Iterator[str]:
    """A 4.16 kV feeder with regulators of one, two and three phases, and an open tie."""
    yield f"""new circuit.feeder basekv=4.16 bus1=n0 pu=1 r1=0 x1=0.0001 r0=0 x0=0.0001
{_CODES}
new transformer.ganged buses=[n0 n1] kvs=[4.16 4.16] kvas=[5000 5000] xhl=0.001 %loadloss=1e-5
new regcontrol.ganged transformer=ganged winding=2 vreg=120 band=2 ptratio=20 ctprim=700 r=3 x=7"""
    yield _format_line("n1", "n2", 0.3)
    for phases in ("1", "13", "123"):
        control = "vreg=121 ctprim=100 r=0.4 x=0.6"
        yield _format_line("n2", f"a{phases}", 0.1, phases)
        yield _format_regulators(f"a{phases}", f"b{phases}", 2.402, control, phases)
        yield _format_line(f"b{phases}", f"c{phases}", 0.2, phases)
        for phase in phases:
            yield f"new load.c{phases}_{phase} bus1=c{phases}.{phase} phases=1 kv=2.4 kw=60 kvar=30"
            yield _format_homes(f"c{phases}", phase, 2.4)
    yield """new line.tie bus1=c123 bus2=n2 switch=y
open line.tie terminal=2
new transformer.idle buses=[n2 idle] conns=[delta delta] kvs=[4.16 0.48] kvas=[150 150] xhl=2.7
new load.town bus1=n2 kv=4.16 kw=2500 kvar=1200
new capacitor.bank bus1=c123 kv=4.16 kvar=600"""


def _generate_ieee_8500() -> Iterator[str]:
    """1,200 homes, each with its own transformer, below four regulators and switched capacitors."""
    random, parent = Random(0), "n0"
    yield _format_source(115, 12.47, 27_500, 1.05)
    for section in range(60):
        if section % 15 == 0:
            yield _format_regulators(parent, f"r{section}", 7.2, "vreg=125")
            parent = f"r{section}"
        yield _format_line(parent, parent := f"t{section}", 0.15)
        for phase in "123" if section % 20 == 10 else "":
            name = f"{parent}_{phase}"
            yield f"""new capacitor.{name} bus1={parent}.{phase} phases=1 kv=7.2 kvar=300
new capcontrol.{name} capacitor={name} element=line.{parent} type=kvar ptratio=1 ctratio=1
~ onsetting=150 offsetting=-900 voltoverride=y vmin=7110 vmax=7740 delay={100 + section}"""
        phase, lateral = "123"[section % 3], [parent]
        for index in range(20):
            bus = f"l{section}_{index}"
            yield _format_line(random.choice(lateral[-3:]), bus, random.uniform(0.03, 0.1), phase)
            yield _format_homes(bus, phase, 7.2, count=1, load_kw=random.uniform(3, 13))
            lateral.append(bus)
    yield "new line.tie bus1=t5 bus2=t50 switch=y enabled=false"


def _generate_epri_ckt5() -> Iterator[str]:
    """About 1,400 homes with allocated, voltage-dependent loads on 240 V windings."""
    random, parent = Random(0), "n0"
    yield _format_source(115, 12.47, 10_000, 1.03)
    yield "new loadshape.homes npts=4 interval=6 mult=[0.4 0.7 0.8 1]"
    for section in range(40):
        yield _format_line(parent, parent := f"t{section}", 0.07)
        if section % 10 == 5:
            yield f"new capacitor.{parent} bus1={parent} kv=12.47 kvar=450 conn=wye"
        phase, bus = "123"[section % 3], parent
        for index in range(14):
            yield _format_line(bus, bus := f"l{section}_{index}", 0.04, phase)
            yield f"""new transformer.{bus} phases=1 xhl=2 %loadloss=1.1 %noloadloss=0.2 %imag=0.5
~ wdg=1 bus={bus}.{phase} kv=7.2 kva=37.5 wdg=2 bus=x{bus}.{phase} kv=0.24 kva=37.5"""
            for home in (f"h{bus}_{number}" for number in range(random.randint(1, 4))):
                yield f"""new line.{home} phases=1 bus1=x{bus}.{phase} bus2={home}.{phase}
~ rmatrix=[0.35] xmatrix=[0.06] length={random.uniform(0.05, 0.15):.3f} units=kft
new load.{home} phases=1 bus1={home}.{phase} kv=0.24 xfkva=12 pf=0.93 model=4 cvrwatts=0.8
~ allocationfactor={random.uniform(0.2, 0.7):.2f} cvrvars=3 class=1 numcust=1 yearly=homes"""
    yield "new energymeter.head element=line.t0\nnew monitor.head element=line.t0 mode=1 ppolar=no"


GENERATORS = {
    "ieee-13": _generate_ieee_13,
    "ieee-34": _generate_ieee_34,
    "ieee-123": _generate_ieee_123,
    "ieee-8500": _generate_ieee_8500,
    "epri-ckt5": _generate_epri_ckt5,
}


def format_script(name: str) -> str:
    bases = "set voltagebases=[115 69 24.9 12.47 4.16 0.48 0.415 0.208] maxcontroliter=100"
    return "\n".join([*GENERATORS[name](), bases, "calcvoltagebases", "solve", ""])
