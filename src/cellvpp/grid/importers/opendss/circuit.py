"""Conversion of the engine's circuit into a `Network`, element by element."""

import math
import statistics
from collections.abc import Callable
from functools import partial
from typing import Any, Final

import numpy as np
import opendssdirect

from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.allowlist import DEVICE_CONTROL_CLASSES, IGNORED_CLASSES
from cellvpp.grid.importers.opendss.controls import apply_fuse_ratings, read_switch_control
from cellvpp.grid.importers.opendss.elements import Element, ReturnPaths
from cellvpp.grid.importers.opendss.impedances import connect_capacitors, read_impedance
from cellvpp.grid.importers.opendss.injections import InjectionReader
from cellvpp.grid.importers.opendss.regulators import RegulatorReader
from cellvpp.grid.importers.opendss.returns import apply_return_paths
from cellvpp.grid.importers.opendss.script import ScriptRunner, list_engine_names
from cellvpp.grid.importers.opendss.sources import SourceReader
from cellvpp.grid.importers.opendss.transformers import read_transformer

_MAX_BASE_DEVIATION: Final = 0.1  # of a bus's base from the rated voltage of its winding
_BRANCH_CLASSES: Final = ("line", "reactor", "transformer")
_DEFAULT_PROPERTIES: Final[dict[str, dict[str, float]]] = {
    "transformer": {"XHL": 7, "%loadloss": 0.4, "kVA": 1000},
    "vsource": {"MVAsc3": 2000},
    "storage": {"kWRated": 25, "kWhRated": 50},
}


def disable_branches(script: ScriptRunner, names: list[str]) -> list[str]:
    """Disable the branches with `names`, such as `Line.tie`, and return the names that exist."""
    if not names:
        return []
    script.check_objects()
    element_names = set(map(str.lower, script.engine.Circuit.AllElementNames()))
    names = [
        name
        for name in names
        if name.lower() in element_names and _get_class(name) in _BRANCH_CLASSES
    ]
    for name in names:
        script.engine.Circuit.Disable(name)
    return names


def read_circuit(script: ScriptRunner) -> tuple[Network, ReturnPaths]:
    engine, network, paths = script.engine, Network(phase_count=3), ReturnPaths()
    script.check_objects()
    engine.Text.Command("makebuslist")
    connect_capacitors(engine)
    engine.Solution.BuildYMatrix(opendssdirect.enums.YMatrixModes.WholeMatrix, True)
    regulators = RegulatorReader(engine, network)
    if engine.RegControls.Count():
        engine.Solution.BuildYMatrix(opendssdirect.enums.YMatrixModes.WholeMatrix, True)
    has_controls = not DEVICE_CONTROL_CLASSES.isdisjoint(map(_get_class, script.withheld_objects))
    sources, injections = (
        SourceReader(network),
        InjectionReader(engine, network, paths, has_controls),
    )
    readers: dict[str, Callable[[Element], None]] = {
        "vsource": sources.read_part,
        **dict.fromkeys(("line", "reactor", "capacitor"), partial(read_impedance, network, paths)),
        "transformer": partial(_read_windings, network, paths, regulators),
        "load": injections.read_load,
        "pvsystem": injections.read_solar,
        "generator": injections.read_generator,
        "storage": injections.read_battery,
    }
    control_readers: dict[str, Callable[[Element], None]] = {
        "regcontrol": lambda _: None,  # `regulators` has read them
        **dict.fromkeys(
            ("swtcontrol", "fuse", "recloser", "relay"),
            partial(read_switch_control, network, script.switch_requests),
        ),
    }
    for name in engine.Circuit.AllElementNames():
        script.set_location(name)
        engine.Circuit.SetActiveElement(name)
        element_class = _get_class(name)
        buses = [bus.partition(".")[0].lower() for bus in engine.CktElement.BusNames()]
        refused_properties = script.refused_properties.pop(name.lower(), set())
        if not engine.CktElement.Enabled():
            network.assumptions.add("disabled, so left out", name)
            continue
        _refuse_properties(network, name, refused_properties, *buses)
        if element_class in control_readers:
            control_readers[element_class](Element(engine, name, buses, []))
        elif element_class not in readers:
            network.add_unmodelled_power("this element", name, *buses)
        elif not _report_open_terminals(network, engine, name, buses):
            nodes = np.reshape(engine.CktElement.NodeOrder(), (len(buses), -1)).tolist()
            element = Element(engine, name, buses, nodes)
            _report_defaults(network, element)
            readers[element_class](element)
    script.set_location()
    sources.add_sources()
    _apply_voltage_bases(network, engine)
    apply_fuse_ratings(network, engine)
    regulators.attach_controls()
    regulators.report_fixed_taps(script.solved_taps.causes_by_transformer)
    _report_withheld(network, script)
    apply_return_paths(network, paths)
    return network, paths


def _read_windings(
    network: Network, paths: ReturnPaths, regulators: RegulatorReader, element: Element
) -> None:
    if len(set(element.buses)) == 1:
        regulators.add_autotransformer(element)
    else:
        read_transformer(network, paths, element)


def _apply_voltage_bases(network: Network, engine: Any) -> None:
    """A bus's base is its nominal voltage, unless `VoltageBases` lacks its level.

    Then it is the rating of its winding, or that of the level's distribution transformers if that
    is lower, because a substation's secondary is often rated some percent above nominal.
    """
    for bus, rated_v in network.nominal_voltages_v.items():
        engine.Circuit.SetActiveBus(bus)
        is_near = partial(math.isclose, rated_v, rel_tol=_MAX_BASE_DEVIATION)
        if not is_near(base_v := 1000 * engine.Bus.kVBase()):
            primaries_v = list(filter(is_near, network.distribution_voltages_v))
            base_v = min(rated_v, statistics.median_low(primaries_v or [rated_v]))
        network.nominal_voltages_v[bus] = base_v


def _get_class(name: str) -> str:
    return name.partition(".")[0].lower()


def _refuse_properties(network: Network, name: str, properties: set[str], *buses: str) -> None:
    for property_name in sorted(properties):
        network.add_unmodelled(f"the property {property_name!r}", name, *buses)


def _report_withheld(network: Network, script: ScriptRunner) -> None:
    """Report what the script withheld from the engine, apart from elements' own properties."""
    for key in script.withheld_objects | script.refused_properties:
        element_class, _, object_name = key.partition(".")
        name = f"{list_engine_names().classes[element_class]}.{object_name}"
        if key in script.refused_properties:
            _refuse_properties(network, name, script.refused_properties[key])
        elif element_class not in IGNORED_CLASSES:
            network.add_unmodelled("this element", name)
        elif assumption := IGNORED_CLASSES[element_class]:
            network.assumptions.add(assumption, name)


def _report_open_terminals(network: Network, engine: Any, name: str, buses: list[str]) -> bool:
    """Return whether a terminal of the active element is open on every conductor."""
    active = engine.CktElement
    for terminal in range(1, len(buses) + 1):
        if not active.IsOpen(terminal, 0):  # conductor 0 stands for any
            continue
        if all(active.IsOpen(terminal, phase + 1) for phase in range(active.NumPhases())):
            network.assumptions.add("open, so left out", name)
            return True
        network.add_unmodelled("a terminal with some phases open", name, *buses)
    return False


def _report_defaults(network: Network, element: Element) -> None:
    for key, default in _DEFAULT_PROPERTIES.get(_get_class(element.name), {}).items():
        if element.get_number(key) == default:
            network.assumptions.add(f"{key} = {default}, the OpenDSS default", element.name)
