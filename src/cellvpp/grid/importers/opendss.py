"""The OpenDSS reader.

Line and shunt values come from the engine's own primitive admittance matrices, so line codes,
geometries, units and base frequencies mean what they mean in OpenDSS.
"""

import math
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Final, NamedTuple

import numpy as np
import opendssdirect

from cellvpp.arrays import BATTERY, PHASORS, SOLAR, ComplexArray
from cellvpp.errors import InputError
from cellvpp.grid.importers.network import (
    Branch,
    Device,
    Load,
    Network,
    Shunt,
    build_phase_mask,
)
from cellvpp.grid.importers.opendss_source import SourcePart, add_source
from cellvpp.grid.importers.opendss_transformer import GROUND, PHASE_NODES, add_transformer

_DEFAULT_LINE_RATING_A: Final = 400
_DEFAULT_PROPERTIES: Final[dict[str, dict[str, float]]] = {
    "transformer": {"XHL": 7, "%loadloss": 0.4, "kVA": 1000},
    "vsource": {"MVAsc3": 2000},
    "storage": {"kWRated": 25, "kWhRated": 50},
}
_IGNORED_CLASSES: Final = {
    **dict.fromkeys(
        ("energymeter", "monitor", "sensor", "fuse", "relay", "recloser", "swtcontrol"),
        "meters and protection are ignored",
    ),
    **dict.fromkeys(
        ("invcontrol", "expcontrol", "storagecontroller", "gendispatcher"),
        "device controls are ignored; devices follow their envelopes at unity power factor",
    ),
    "capcontrol": "capacitor controls are ignored; each capacitor may be on or off",
}


class _Element(NamedTuple):
    name: str
    buses: list[str]  # by terminal
    nodes: list[list[int]]  # by terminal and conductor

    def list_phase_conductors(self) -> list[int]:
        return [index for index, node in enumerate(self.nodes[0]) if node in PHASE_NODES]

    def list_phases(self) -> list[int]:
        return [node - 1 for node in self.nodes[0] if node in PHASE_NODES]


def compile_circuit(path: Path) -> Any:
    """Return a new OpenDSS engine that has run the script. Its report files are discarded."""
    engine = opendssdirect.NewContext()
    engine.Basic.AllowChangeDir(False)
    engine.Basic.AllowEditor(False)
    engine.Basic.AllowDOScmd(False)
    with TemporaryDirectory() as output_directory:
        engine.Basic.DataPath(output_directory)
        engine.Text.Command(f'redirect "{path.resolve()}"')
    engine.Text.Command("makebuslist")
    engine.Solution.BuildYMatrix(opendssdirect.enums.YMatrixModes.WholeMatrix, True)
    return engine


def read_network(path: Path) -> Network:
    if '"' in str(path.resolve()):
        raise InputError(f"OpenDSS cannot open a path that contains a double quote: {path}")
    try:
        return _CircuitReader(compile_circuit(path)).read_elements()
    except (opendssdirect.DSSException, UnicodeDecodeError) as error:
        raise InputError(f"OpenDSS cannot read {path}: {error}") from error


class _CircuitReader:
    """Each `_read` method converts the engine's active element."""

    def __init__(self, engine: Any) -> None:
        self._engine = engine
        self._network = Network(phase_count=3)
        self._source_parts: dict[str, list[SourcePart]] = defaultdict(list)
        self._neutral_buses: set[str] = set()  # those with an explicit neutral conductor
        self._ground_paths: list[tuple[str, str]] = []  # element and bus

    def read_elements(self) -> Network:
        readers = {
            "vsource": self._read_source,
            "line": self._read_impedance,
            "reactor": self._read_impedance,
            "capacitor": self._read_impedance,
            "transformer": self._read_transformer,
            "load": self._read_load,
            "pvsystem": self._read_solar,
            "generator": self._read_generator,
            "storage": self._read_battery,
        }
        network, active = self._network, self._engine.CktElement
        for name in self._engine.Circuit.AllElementNames():
            self._engine.Circuit.SetActiveElement(name)
            element_class = name.partition(".")[0].lower()
            buses = [bus.partition(".")[0].lower() for bus in active.BusNames()]
            if not active.Enabled():
                network.assumptions.add("disabled, so left out", name)
            elif element_class in _IGNORED_CLASSES:
                network.assumptions.add(_IGNORED_CLASSES[element_class], name)
            elif element_class not in readers:
                kind = "a voltage regulator" if element_class == "regcontrol" else "this element"
                network.add_unmodelled(kind, name, *buses)
            elif not self._check_open(name, buses):
                self._report_defaults(name, element_class)
                nodes = np.reshape(active.NodeOrder(), (len(buses), -1)).tolist()
                readers[element_class](_Element(name, buses, nodes))
        for bus, parts in self._source_parts.items():
            add_source(network, bus, parts)
        self._validate_grounding()
        return network

    def _check_open(self, name: str, buses: list[str]) -> bool:
        """Return whether a terminal is open on every phase."""
        active = self._engine.CktElement
        for terminal in range(1, len(buses) + 1):
            is_open = [active.IsOpen(terminal, phase + 1) for phase in range(active.NumPhases())]
            if all(is_open):
                self._network.assumptions.add("open, so left out", name)
                return True
            if any(is_open):
                self._network.add_unmodelled("a terminal with some phases open", name, *buses)
        return False

    def _get_number(self, property_name: str) -> float:
        return float(self._engine.Properties.Value(property_name))

    def _get_admittance_s(self) -> ComplexArray:
        values = np.asarray(self._engine.CktElement.YPrim(), np.float64).view(np.complex128)
        return values.reshape(math.isqrt(len(values)), -1)

    def _report_defaults(self, name: str, element_class: str) -> None:
        for key, default in _DEFAULT_PROPERTIES.get(element_class, {}).items():
            if self._get_number(key) == default:
                self._network.assumptions.add(f"{key} = {default}, the OpenDSS default", name)

    def _read_source(self, element: _Element) -> None:
        phases = element.list_phases()
        count = len(phases)
        base_voltage_v = 1000 * self._get_number("basekV") / (1 if count == 1 else math.sqrt(3))
        first_phasor = self._get_number("pu") * np.exp(1j * np.radians(self._get_number("angle")))
        impedance_ohm = np.zeros((3, 3), np.complex128)
        admittance_s = self._get_admittance_s()[:count, :count]
        impedance_ohm[np.ix_(phases, phases)] = np.linalg.pinv(admittance_s)
        phasors_pu = first_phasor * PHASORS[:count]
        part = SourcePart(element.name, phases, base_voltage_v, phasors_pu, impedance_ohm)
        self._source_parts[element.buses[0]].append(part)

    def _read_impedance(self, element: _Element) -> None:
        count = len(element.nodes[0])
        admittance_s = self._get_admittance_s()
        if len(set(element.buses)) > 1 and any(element.nodes[1]):
            series_s = -admittance_s[:count, count:]
            self._add_branch(element, series_s)
            for bus in element.buses:
                self._add_shunt(element, bus, admittance_s[:count, :count] - series_s)
        elif element.list_phases():
            self._network.assumptions.add("may be on or off", element.name)
            self._add_shunt(element, element.buses[0], admittance_s[:count, :count])
        else:
            self._ground_paths.append((element.name, element.buses[0]))

    def _add_shunt(self, element: _Element, bus: str, admittance_s: ComplexArray) -> None:
        conductors, phases = element.list_phase_conductors(), element.list_phases()
        phasors = PHASORS[phases]
        if total_s := phasors.conj() @ admittance_s[np.ix_(conductors, conductors)] @ phasors:
            is_line = element.name.lower().startswith("line.")
            shunt = Shunt(bus, total_s / len(phases), build_phase_mask(phases), is_line)
            self._network.shunts.append(shunt)

    def _add_branch(self, element: _Element, series_s: ComplexArray) -> None:
        """Reduce the conductors to a phase-to-neutral impedance.

        A conductor grounded at both ends is eliminated (Kron reduction). An explicit neutral
        returns the sum of the phase currents.
        """
        start, end = element.buses
        pairs = list(zip(*element.nodes, strict=True))
        neutrals = [i for i, pair in enumerate(pairs) if max(pair) > max(PHASE_NODES)]
        if len(neutrals) > 1 or any(a != b and {a, b} & set(PHASE_NODES) for a, b in pairs):
            description = "a line that changes phase numbers or has several neutrals"
            self._network.add_unmodelled_branch(description, element.name, (start, end))
            return
        phases, conductors = element.list_phases(), element.list_phase_conductors() + neutrals
        incidence = np.vstack(
            [np.eye(3)[phases], *[-np.eye(3)[phases].sum(axis=0)] * len(neutrals)]
        )
        conductor_ohm = np.linalg.pinv(series_s[np.ix_(conductors, conductors)])
        for neutral in neutrals:
            self._neutral_buses.update(element.buses)
            ends = zip(element.buses, pairs[neutral], strict=True)
            self._ground_paths += [(element.name, bus) for bus, node in ends if node == GROUND]
        rating_a = self._engine.CktElement.NormalAmps()
        if rating_a == _DEFAULT_LINE_RATING_A:
            self._network.assumptions.add(
                f"rating {rating_a:g} A, the OpenDSS default", element.name
            )
        elif rating_a <= 0:
            self._network.assumptions.add("no rating, so no thermal limit", element.name)
            rating_a = math.inf
        impedance_ohm = incidence.T @ conductor_ohm @ incidence
        self._network.branches.append(
            Branch(element.name, start, end, impedance_ohm, rating_a, build_phase_mask(phases))
        )

    def _read_transformer(self, element: _Element) -> None:
        self._neutral_buses.update(add_transformer(self._network, self._engine, *element))

    def _read_connection(self, element: _Element) -> int:
        """Return the phase mask of a load or device."""
        bus, phases = element.buses[0], set(element.list_phases())
        has_return = element.nodes[0][-1] not in PHASE_NODES
        if not phases or (len(phases) < 3 and not has_return):
            self._network.add_unmodelled(
                "a connection that is not phase to neutral", element.name, bus
            )
        elif not has_return:
            self._network.assumptions.add("delta connection, taken as balanced wye", element.name)
        elif element.nodes[0][-1] == GROUND:
            self._ground_paths.append((element.name, bus))
        return build_phase_mask(phases)

    def _read_load(self, element: _Element) -> None:
        power_va = 1000 * complex(self._get_number("kW"), self._get_number("kvar"))
        power_va *= max(self._engine.Solution.LoadMult(), 1.0)
        name, phases = element.name.partition(".")[2], self._read_connection(element)
        self._network.loads.append(Load(name, element.buses[0], power_va, phases))

    def _read_solar(self, element: _Element) -> None:
        power_kw, power_factor = (
            min(self._get_number("kVA"), self._get_number("Pmpp")),
            self._get_number("pf"),
        )
        # With a fixed power factor, `kvar` is zero until the circuit is solved.
        reactive_kvar = self._get_number("kvar") or power_kw * math.tan(math.acos(power_factor))
        self._add_device(element, SOLAR, complex(power_kw, reactive_kvar))

    def _read_generator(self, element: _Element) -> None:
        if self._get_number("model") == 3:
            description = "a generator that regulates voltage"
            self._network.add_unmodelled(description, element.name, *element.buses)
        self._network.assumptions.add(
            "generator, taken as solar at unity power factor", element.name
        )
        self._add_device(element, SOLAR, complex(self._get_number("kW"), self._get_number("kvar")))

    def _read_battery(self, element: _Element) -> None:
        self._add_device(
            element, BATTERY, self._get_number("kWRated"), self._get_number("kWhRated")
        )

    def _add_device(
        self, element: _Element, kind: int, power_kva: complex, energy_kwh: float = 0.0
    ) -> None:
        phases = self._read_connection(element)
        size = 1000 * power_kva.real, 1000 * energy_kwh
        self._network.devices.append(
            Device(element.name, element.buses[0], kind, *size, phases, None, 1000 * power_kva.imag)
        )

    def _validate_grounding(self) -> None:
        """Refuse a second return path beside an explicit neutral: it is a mesh."""
        transformers = [branch for branch in self._network.branches if branch.turns_ratio]
        star_points = {*self._source_parts, *(branch.to_bus for branch in transformers)}
        for name, bus in self._ground_paths:
            if bus in self._neutral_buses and bus not in star_points:
                self._network.add_unmodelled(
                    "a ground return beside an explicit neutral", name, bus
                )
