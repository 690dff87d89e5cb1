"""The device register: each home's equipment and the terms of its connection."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, UInt8Array
from cellvpp.grid.model import POLLED_CLASS, Grid


class Register(NamedTuple):
    """The columns of `Homes` and `Contracts`. In a compiled model, every home has a gateway."""

    solar_w: Int32Array
    battery_w: Int32Array
    battery_wh: Int32Array
    ev_charger_w: Int32Array
    cap_w: Int32Array
    is_opted_out: BoolArray
    lease_class: UInt8Array
    gateway: Int32Array

    @property
    def is_polled(self) -> BoolArray:
        is_polled: BoolArray = self.lease_class == POLLED_CLASS
        return is_polled

    @property
    def installed_w(self) -> Int32Array:
        """The most that each home's devices can export and import, of shape (2, homes)."""
        return self.battery_w + np.stack([self.solar_w, self.ev_charger_w])


def get_register(grid: Grid) -> Register:
    return Register(*grid.homes, *grid.get_contracts())
