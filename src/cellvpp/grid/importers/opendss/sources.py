"""The OpenDSS Vsources on one bus as one source."""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from cellvpp.grid.importers.network import Network, Source
from cellvpp.grid.importers.opendss.elements import Element, invert_admittance
from cellvpp.numerics.arrays import PHASORS, ComplexArray


class _SourcePart(NamedTuple):
    """One Vsource. Three single-phase ones on a bus make one source."""

    name: str
    phases: list[int]
    base_voltage_v: float
    phasors_pu: ComplexArray
    impedance_ohm: ComplexArray  # (3, 3)


class SourceReader:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._parts_by_bus: dict[str, list[_SourcePart]] = defaultdict(list)

    def read_part(self, element: Element) -> None:
        phases = element.list_phases()
        count = len(phases)
        if not element.get_text("sequence").startswith("p"):
            self._network.add_unmodelled("a source of negative or zero sequence", element.name)
        base_voltage_v = 1000 * element.get_number("basekV") / (1 if count == 1 else math.sqrt(3))
        angle = math.radians(element.get_number("angle"))
        phasors_pu = element.get_number("pu") * np.exp(1j * angle) * PHASORS[:count]
        impedance_ohm = np.zeros((3, 3), np.complex128)
        admittance_s = element.get_admittance_s()[:count, :count]
        impedance_ohm[np.ix_(phases, phases)] = invert_admittance(admittance_s)
        part = _SourcePart(element.name, phases, base_voltage_v, phasors_pu, impedance_ohm)
        self._parts_by_bus[element.buses[0]].append(part)

    def add_sources(self) -> None:
        for bus, parts in self._parts_by_bus.items():
            name = " + ".join(part.name for part in parts)
            base_voltage_v = parts[0].base_voltage_v
            phasors_v = np.zeros(3, np.complex128)
            for part in parts:
                phasors_v[part.phases] += part.phasors_pu * part.base_voltage_v
            aligned_pu = phasors_v / PHASORS / (base_voltage_v or math.inf)
            voltage_pu = abs(aligned_pu.mean())
            imbalance_pu = max(abs(aligned_pu - aligned_pu.mean()))
            if imbalance_pu > 0.1:
                description = "a source other than three phases in order 1-2-3"
                self._network.add_unmodelled(description, name)
                voltage_pu, imbalance_pu = 1.0, 0.0
            impedance_ohm = np.sum([part.impedance_ohm for part in parts], axis=0)
            self._network.sources.append(
                Source(name, bus, base_voltage_v, voltage_pu, impedance_ohm, imbalance_pu)
            )
