"""One row of a pandapower table."""

import math
from typing import Any

import numpy as np


class Row:
    """One in-service element.

    The engine gets `values` too, so a reader writes there each value that it assumes.
    """

    def __init__(self, index: int, name: str, buses: list[str], values: dict[str, Any]) -> None:
        self.index, self.name, self.buses, self.values = index, name, buses, values

    def get_number(self, column: str, default: float = math.nan) -> float:
        value = self.values.get(column)
        try:
            return np.float64(default if value is None or math.isnan(float(value)) else value)
        except (TypeError, ValueError):
            raise ValueError(f"{column} of {self.name} is {value!r}, not a number") from None

    def fill_number(self, column: str, default: float) -> float:
        """Return a column's value, after setting it to `default` if it is missing."""
        number = self.values[column] = self.get_number(column, default)
        return number

    def get_derating_factor(self) -> float:
        return self.fill_number("df", 1) * min(self.get_number("max_loading_percent", 100) / 100, 1)


def compose_from_ratio(magnitude_ohm: float, rx_ratio: float) -> complex:
    return magnitude_ohm * complex(rx_ratio, 1) / math.hypot(rx_ratio, 1)
