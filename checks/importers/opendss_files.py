"""Random OpenDSS scripts: a small valid network, then mutations drawn from the engine's own lists
of classes, properties, options and commands.
"""

from contextlib import suppress
from functools import partial

import opendssdirect

from cellvpp.grid.importers.opendss.script import create_engine, list_engine_names, list_properties
from checks.importers.opendss_solver import DEVICE_CLASSES, StateSolver

NODE_SUFFIXES = ["", ".1", ".2", ".1.2", ".3.4", ".0", ".1.2.3.4", ".1.2.3.0", ".2.3.1", ".1.3.2"]
# Candidates for the properties whose values are not numbers.
TEXT_VALUES = {
    "action": "open close normalize",
    "cktmodel": "positive multiphase",
    "conn": "wye delta",
    "conns": "[wye,wye] [wye,delta] [delta,delta] [delta,wye]",
    "controlmode": "off static gfm",
    "dispmode": "default follow loadlevel",
    "earthmodel": "carson deri",
    "leadlag": "lead lag",
    "linecode": "code",
    "loadmodel": "admittance powerflow",
    "mode": "daily yearly snapshot voltvar",
    "model": "1 2 3 4 5 6 7 ideal",
    "sequence": "positive negative zero",
    "states": "[0] [1]",
    "status": "fixed variable exempt",
    "units": "km m kft mi",
    **dict.fromkeys(("rmatrix", "xmatrix", "cmatrix"), "[1|.3,1|.3,.3,1] [.5|.3,.6|.1,.2,.4] [2]"),
    **dict.fromkeys(("normal", "state"), "open closed charging discharging"),
    **dict.fromkeys(("daily", "yearly", "duty", "cvrcurve", "defaultdaily"), "shape0 shape1"),
    **dict.fromkeys(("effcurve", "p-tcurve", "rcurve", "lcurve", "vvc_curve1"), "curve"),
}
# Commands and properties with which the engine itself prints to the terminal or crashes.
EXCLUDED = {"?", "about", "help", "comparecases", "di_plot", "yearlycurves", "memorymapping"}
EXCLUDED |= {"debugtrace", "monbus"}
TARGETS = {
    "bus1": "mv1 pole0",
    "capacitor": "extra",
    "transformer": "cell0",
    **dict.fromkeys(("element", "monitoredobj", "switchedobj"), "line.mv1 line.main0"),
}
PREREQUISITES = {
    "capcontrol": "new capacitor.extra bus1=mv0 kv=11 kvar=200\n",
    "storagecontroller": "new storage.extra bus1=mv0 kv=11 kwrated=100\n",
    **dict.fromkeys(("invcontrol", "expcontrol"), "new pvsystem.extra bus1=mv0 kv=11\n"),
}
CONTROLS = [
    "new swtcontrol.switch switchedobj=line.main0 switchedterm=1",
    "new fuse.fuse monitoredobj=line.main0 ratedcurrent=1000",
    "new line.tie bus1=bar0 bus2=pole0 switch=yes\n"
    "new swtcontrol.switch switchedobj=line.tie switchedterm=1 state=open",
    "new pvsystem.farm bus1=mv1 kv=11 pmpp=100 kva=300\n"
    "new invcontrol.control mode=voltvar vvc_curve1=curve",
    "new capacitor.bank bus1=mv1 kv=11 kvar=300 numsteps=2 states=[1 0]\n"
    "new capcontrol.control capacitor=bank element=line.mv0 type=current",
]


def write_file(rng, directory):
    lines = draw_network(rng)
    for index in range(rng.integers(4)):
        lines.append(draw_uncontrolled_element(rng, index))
    if rng.random() < 0.2:
        lines += rng.choice(CONTROLS).splitlines()
    if rng.random() < 0.15:
        lines.append(f"new capacitor.grounded bus1=mv1 kv=11 kvar={rng.integers(300, 1200)}")
    if rng.random() < 0.15:
        exponents = f"cvrwatts={rng.uniform(0, 4):.1f} cvrvars={rng.uniform(0, 8):.1f}"
        lines.append(f"batchedit load..* model=4 {exponents}")
    if rng.random() < 0.1:
        lines.append(
            "new transformer.idle buses=[mv1 idle] conns=[delta delta] kvs=[11 0.415] kvas=[50 50]"
        )
    engine = create_engine()
    engine.Text.Commands(lines)
    lines += [draw_mutation(rng, engine) for _ in range(rng.integers(1, 5))]
    path = directory / "master.dss"
    path.write_text("\n".join([*lines, "set voltagebases=[11 0.415]", "calcvoltagebases", ""]))
    return path


def open_solver(path, connection_points, rng):
    return StateSolver(path, connection_points, partial(draw_state, rng))


def draw_network(rng):
    lines = [
        "set defaultbasefrequency=50",
        f"new circuit.random bus1=source basekv=11 pu={rng.uniform(0.99, 1.02):.3f} "
        f"mvasc3={rng.integers(80, 300)} mvasc1={rng.integers(20, 80)}",
        "new linecode.code nphases=3 r1=0.3 x1=0.1 r0=1.1 x0=0.4 units=km normamps=200",
        "new xycurve.curve npts=3 xarray=[0 1 100] yarray=[1 0.9 -0.8]",
    ]
    starts = ["source", "mv0"]
    if rng.random() < 0.3:
        index = rng.integers(2)
        lines += draw_regulator(rng, starts[index])
        starts[index] = "zone"
    for index, start in enumerate(starts):
        multipliers = rng.uniform(0, 3, 4).round(2)
        reactive = f"qmult={rng.uniform(-2, 2, 4).round(2)}" if rng.random() < 0.3 else ""
        lines += [
            f"new loadshape.shape{index} npts=4 interval=6 mult={multipliers} {reactive}",
            f"new line.mv{index} bus1={start} bus2=mv{index} r1={rng.uniform(0.1, 0.6):.2f} x1=0.4 "
            f"r0=0.7 x0=1.5 length={rng.uniform(0.5, 5):.2f} units=km normamps=200",
        ]
    for cell in range(rng.integers(1, 3)):
        lines += draw_cell(rng, cell)
    for cell in range(rng.choice([0, 0, 1, 2])):
        lines += draw_single_phase_cell(rng, f"farm{cell}")
    return lines


def draw_regulator(rng, bus):
    """A three-phase transformer, or a bank of three, with as few as two taps each way."""
    tap_range = rng.choice([0.0125, 0.1])
    windings = (
        f"kvas=[5000 5000] xhl=0.5 wdg=2 mintap={1 - tap_range} maxtap={1 + tap_range} "
        f"numtaps={round(320 * tap_range)}"
    )
    control = f"winding=2 vreg={rng.uniform(98, 102):.1f} band=1.5 ptratio=63.5"
    units = [f"phases=3 buses=[{bus} zone] kvs=[11 11]"]
    if rng.random() < 0.5:
        units = [f"phases=1 buses=[{bus}.{node} zone.{node}] kvs=[6.35 6.35]" for node in (1, 2, 3)]
    lines, is_compensated = ["set maxcontroliter=100"], rng.random() < 0.6
    for index, unit in enumerate(units):
        lines += [
            f"new transformer.regulator{index} {unit} {windings}",
            f"new regcontrol.regulator{index} transformer=regulator{index} {control}",
        ]
        if is_compensated:  # a low `ctprim`, so that these few homes move the tap
            lines.append(
                f"~ r={rng.uniform(-0.5, 3):.1f} x={rng.uniform(-1, 5):.1f} reversible=no "
                f"ctprim={rng.choice([20, 50, 200])} vlimit=0"
            )
    return lines


def draw_single_phase_cell(rng, name):
    """One or two secondaries, on a one- or two-wire lateral or behind an isolating transformer."""
    first, second, _ = rng.permutation([1, 2, 3])
    bus, nodes, voltage_kv, lines = f"mv{rng.integers(2)}", f"{first}.{second}", 11, []
    if (supply := rng.integers(3)) == 0:
        nodes, voltage_kv = first, 6.35
    elif supply == 1:
        lines.append(
            f"new transformer.{name}_isolator phases=1 buses=[{bus}.{nodes} {name}_wire.1] "
            "kvs=[11 12.7] kvas=[100 100] xhl=3"
        )
        lines += draw_electrode(rng, f"{name}_isolator", 2, f"{name}_wire", 1)
        bus, nodes, voltage_kv = f"{name}_wire", 1, 12.7
    count, rating_kva = rng.integers(1, 3), rng.choice([25, 50])
    secondaries = " ".join([f"{name}.1.0", f"{name}.0.2"][:count])
    lines += [
        f"new line.{name}_lateral phases={1 + (supply == 2)} bus1={bus}.{nodes} "
        f"bus2={name}_end.{nodes} r1=2 x1=0.5 r0=3 x0=1.5 length={rng.uniform(1, 8):.1f}",
        f"new transformer.{name} phases=1 windings={count + 1} xhl=2.5 xht=2.5 xlt=2 "
        f"buses=[{name}_end.{nodes} {secondaries}] kvs=[{voltage_kv}{' 0.24' * count}] "
        f"kvas=[{f'{rating_kva} ' * (count + 1)}]",
        f"new line.{name}_main phases={count} bus1={name} bus2={name}_house r1=0.6 x1=0.1 "
        f"r0=1.8 x0=0.3 length={rng.uniform(0.02, 0.15):.3f} normamps=150",
    ]
    if supply < 2:
        lines += draw_electrode(rng, name, 1, f"{name}_end", nodes)
    for home in range(rng.integers(1, 4)):
        connection = f"bus1={name}_house.{rng.integers(count) + 1} kv=0.24"
        if count == 2 and rng.random() < 0.3:
            connection = f"bus1={name}_house.1.2 kv=0.48"
        lines.append(f"new load.{name}_{home} {connection} phases=1 kw={rng.integers(4)} pf=0.95")
    return lines


def draw_electrode(rng, transformer, winding, bus, node):
    """Return a winding's current solidly, by a reactor or by the winding's own `rneut`."""
    edit = f"edit transformer.{transformer} wdg={winding} bus={bus}.{node}.4"
    resistance_ohm = rng.choice([2, 30, 100])
    reactor = f"new reactor.{transformer} phases=1 bus1={bus}.4 r={resistance_ohm} x=0"
    return [[], [edit, reactor], [f"{edit} rneut={resistance_ohm}"]][rng.integers(3)]


def draw_cell(rng, cell):
    neutral = ".4" if rng.random() < 0.25 else ""
    main = f"bus1=bar{cell} bus2=pole{cell} linecode=code"
    if neutral:
        main = (
            f"bus1=bar{cell}.1.2.3.0 bus2=pole{cell}.1.2.3.4 phases=4 "
            "rmatrix=[.35|.05 .35|.05 .05 .35|.05 .05 .05 .5] "
            "xmatrix=[.75|.6 .75|.55 .6 .75|.5 .55 .6 .75]"
        )
    rating_kva = rng.choice([50, 100, 315])
    lines = [
        f"new transformer.cell{cell} buses=[mv{rng.integers(2)} bar{cell}] kvs=[11 0.415] xhl=4 "
        f"conns=[{rng.choice(['delta', 'delta', 'wye'])} wye] kvas=[{rating_kva} {rating_kva}]",
        f"new line.main{cell} {main} length={rng.uniform(0.02, 0.3):.3f} units=km "
        f"normamps={rng.integers(100, 300)}",
    ]
    if neutral and rng.random() < 0.5:
        electrode = f"bus1=pole{cell}.4 bus2=pole{cell}.0 r={rng.choice([2, 10])} x=0"
        lines.append(f"new reactor.electrode{cell} phases=1 {electrode}")
    elif not neutral and rng.random() < 0.15:
        lines.append(f"edit transformer.cell{cell} wdg=2 bus=bar{cell}.1.2.3.4 rneut=0.05")
    if rng.random() < 0.1:
        lines.append(f"new load.welder{cell} bus1=pole{cell}.2.3 phases=1 kv=0.415 kw=3")
    for home in range(rng.integers(2, 5)):
        connection = f"bus1=pole{cell}.{rng.integers(1, 4)}{neutral} phases=1 kv=0.24"
        if rng.random() < 0.2:
            connection = f"bus1=pole{cell}.1.2.3{neutral} phases=3 kv=0.415"
        elif not neutral and rng.random() < 0.3:
            start, phase = rng.integers(1, 4, 2)
            connection = f"bus1=house{cell}{home}.{phase} phases=1 kv=0.24"
            lines.append(
                f"new line.service{cell}{home} bus1=pole{cell}.{start} phases=1 "
                f"bus2=house{cell}{home}.{phase} r1=1.1 x1=0.1 length=0.02 normamps=80"
            )
        shape = rng.choice(["", "", "daily=shape0", "daily=shape1"])
        lines.append(f"new load.home{cell}{home} {connection} kw={rng.integers(5)} pf=0.95 {shape}")
    return lines


def draw_uncontrolled_element(rng, index):
    bus, voltage_kv, size = ("bar0", 0.415, 10) if rng.random() < 0.25 else ("mv1", 11, 300)
    size = round(size * rng.uniform(0.1, 1), 1)
    connection = f"bus1={bus} phases=3 kv={voltage_kv}"
    if rng.random() < 0.3:
        connection = f"bus1={bus}.{rng.integers(1, 4)} phases=1 kv={voltage_kv / 3**0.5:.3f}"
        size = round(size / 3, 1)
    power_factor = rng.choice([1, 0.9, -0.9])
    sizes = {
        "load": f"kw={size} pf={power_factor} {rng.choice(['', 'daily=shape0', 'yearly=shape1'])}",
        "generator": f"kw={size} pf={power_factor} {rng.choice(['', 'daily=shape1'])}",
        "pvsystem": f"pmpp={size} kva={1.2 * size:.1f} pf={power_factor}",
        "storage": f"kwrated={size} kva={1.2 * size:.1f} kwhrated={4 * size} pf={power_factor}",
        "capacitor": f"kvar={size}",
        "reactor": f"kvar={size}",
    }
    element_class = rng.choice(list(sizes))
    return f"new {element_class}.other{index} {connection} {sizes[element_class]}"


def draw_mutation(rng, engine):
    names, kind = list_engine_names(), rng.random()
    if kind < 0.03:
        return "solve\n" + rng.choice([name for name in names.commands if name not in EXCLUDED])
    if kind < 0.1:
        option = rng.choice(names.options if rng.random() < 0.7 else ["loadmult", "genmult"])
        return f"set {option}={draw_value(rng, option, '1')}"
    if kind < 0.14:
        element_class = rng.choice(list(names.classes))
        targets = TARGETS.keys() & set(list_properties(element_class))
        values = [f"{name}={rng.choice(TARGETS[name].split())}" for name in sorted(targets)]
        return PREREQUISITES.get(element_class, "") + " ".join(
            [f"new {element_class}.extra", *values]
        )
    name = rng.choice([*engine.Circuit.AllElementNames(), "LineCode.code", "LoadShape.shape0"])
    properties = list_properties(name.partition(".")[0].lower())
    property_name = rng.choice([each for each in properties if each not in EXCLUDED])
    if property_name == "like":
        engine.Circuit.SetActiveClass(name.partition(".")[0])
        return f"edit {name} like={rng.choice(engine.ActiveClass.AllNames())}"
    engine.Text.Command(f"? {name}.{property_name}")
    return f"edit {name} {property_name}={draw_value(rng, property_name, engine.Text.Result())}"


def draw_value(rng, name, present_value):
    if name in TEXT_VALUES:
        return rng.choice(TEXT_VALUES[name].split())
    if name in ("bus", "bus1", "bus2"):
        return present_value.partition(".")[0] + rng.choice(NODE_SUFFIXES)
    if name in ("phases", "nphases", "windings", "wdg", "numsteps", "npts", "year", "neutral"):
        return rng.integers(1, 5)
    if present_value in ("Yes", "No"):
        return rng.choice(["yes", "no"])
    factor = rng.choice([0.1, 0.5, 0.97, 1.03, 2, 5, -1])
    words = present_value.strip("[]() ").replace(",", " ").replace("|", " | ").split() or ["1"]
    with suppress(ValueError):
        words = [word if word == "|" else f"{factor * (float(word) or 1):.6g}" for word in words]
    return f"[{' '.join(words)}]"


def draw_state(rng, engine):
    """Let the controls act, then return commands for a random time and random switching."""
    with suppress(opendssdirect.DSSException):  # the controls may not settle
        engine.Text.Command("solve mode=snapshot controlmode=static")
    mode = rng.choice(["snapshot", "daily", "daily", "yearly", "dutycycle"])
    commands = [f"set mode={mode} hour={6 * rng.integers(1, 5)}"]
    for name in engine.Circuit.AllElementNames():
        if name.startswith("Capacitor."):
            engine.Capacitors.Name(name.partition(".")[2])
            (engine.Capacitors.Close if rng.random() < 0.7 else engine.Capacitors.Open)()
        elif name.startswith("Storage."):
            commands.append(f"edit {name} %stored=50 state={rng.choice(['charg', 'discharg'])}ing")
        elif name.startswith((*DEVICE_CLASSES, "Reactor.other")) and rng.random() < 0.3:
            commands.append(f"disable {name}")
    return commands
