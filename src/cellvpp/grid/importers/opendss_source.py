"""The OpenDSS Vsources on one bus as one source."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import PHASORS, ComplexArray
from cellvpp.grid.importers.network import Network, Source


class SourcePart(NamedTuple):
    """One Vsource. Three single-phase ones on a bus make one source."""

    name: str
    phases: list[int]
    base_voltage_v: float
    phasors_pu: ComplexArray
    impedance_ohm: ComplexArray  # (3, 3)


def add_source(network: Network, bus: str, parts: list[SourcePart]) -> None:
    name = " + ".join(part.name for part in parts)
    base_voltage_v = parts[0].base_voltage_v
    phasors_pu = np.zeros(3, np.complex128)
    for part in parts:
        phasors_pu[part.phases] += part.phasors_pu * part.base_voltage_v / base_voltage_v
    aligned_pu = phasors_pu / PHASORS
    voltage_pu, imbalance_pu = abs(aligned_pu.mean()), max(abs(aligned_pu - aligned_pu.mean()))
    if imbalance_pu > 0.1:
        network.add_unmodelled("a source other than three phases in order 1-2-3", name)
        voltage_pu, imbalance_pu = 1.0, 0.0
    impedance_ohm = np.sum([part.impedance_ohm for part in parts], axis=0)
    network.sources.append(
        Source(name, bus, base_voltage_v, voltage_pu, impedance_ohm, imbalance_pu)
    )
