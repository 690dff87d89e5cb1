"""One row of a pandapower table."""

import math
from typing import Any

import numpy as np


class Row:
    """One in-service element."""

    def __init__(self, index: int, name: str, buses: list[str], values: dict[str, Any]) -> None:
        self.index, self.name, self.buses, self.values = index, name, buses, values

    def get_number(self, column: str, default: float = math.nan) -> float:
        value = self.values.get(column)
        return np.float64(default if value is None or math.isnan(float(value)) else value)

    def get_power_va(self, infix: str = "") -> complex:
        power_mva = complex(self.get_number(f"p_{infix}mw"), self.get_number(f"q_{infix}mvar", 0))
        return 1e6 * power_mva * self.get_number("scaling", 1)


def compose_from_ratio(magnitude_ohm: float, rx_ratio: float) -> complex:
    return magnitude_ohm * complex(rx_ratio, 1) / math.hypot(rx_ratio, 1)
