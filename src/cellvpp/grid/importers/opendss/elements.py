"""What the readers of all OpenDSS classes share."""

import math
from dataclasses import dataclass, field
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import ComplexArray

# Node numbers on a bus. A higher one is an explicit neutral.
GROUND: Final = 0
PHASE_NODES: Final = (1, 2, 3)


class Element(NamedTuple):
    """The engine's active circuit element."""

    engine: Any
    name: str  # with its class
    buses: list[str]  # by terminal
    nodes: list[list[int]]  # by terminal and conductor

    def list_phase_conductors(self) -> list[int]:
        return [index for index, node in enumerate(self.nodes[0]) if node in PHASE_NODES]

    def list_phases(self) -> list[int]:
        return [node - 1 for node in self.nodes[0] if node in PHASE_NODES]

    def get_text(self, property_name: str) -> str:
        return str(self.engine.Properties.Value(property_name)).lower()

    def get_number(self, property_name: str) -> float:
        """Return NaN for a property with no value, which the engine prints as dashes."""
        text = self.get_text(property_name)
        return float(text) if text.strip("-") else math.nan

    def get_reactive_ratio(self) -> float:
        """Return the var per watt of the power factor, or NaN if that is not valid."""
        power_factor = self.get_number("pf")
        return math.tan(math.acos(power_factor)) if 0 < abs(power_factor) <= 1 else math.nan

    def get_core_admittance_pu(self) -> complex:
        return complex(self.get_number("%noloadloss"), -self.get_number("%imag")) / 100

    def get_admittance_s(self) -> ComplexArray:
        values = np.asarray(self.engine.CktElement.YPrim(), np.float64).view(np.complex128)
        return values.reshape(math.isqrt(len(values)), -1)


@dataclass
class ReturnPaths:
    """Where current returns from the phases."""

    neutral_by_bus: dict[str, int] = field(default_factory=dict)  # an explicit neutral's node
    returns: list[tuple[str, str, int]] = field(default_factory=list)  # element, bus and node
    node_by_point: dict[str, int] = field(default_factory=dict)  # by load or device name
    node_by_primary: dict[str, int] = field(default_factory=dict)  # by single-phase transformer
    # The element, bus, node and admittance of each connection from a neutral to the ground.
    electrodes: list[tuple[str, str, int, complex]] = field(default_factory=list)


def invert_admittance(admittance_s: ComplexArray) -> ComplexArray:
    """Return the impedance matrix. A matrix that is not finite is left for validation to name."""
    is_finite = np.isfinite(admittance_s).all()
    return np.asarray(np.linalg.pinv(admittance_s), np.complex128) if is_finite else admittance_s
