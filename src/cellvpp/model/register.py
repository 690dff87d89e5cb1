"""The device register: each home's equipment and the terms of its connection."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.model import POLLED_CLASS, Grid
from cellvpp.numerics.arrays import BoolArray, Int32Array, UInt8Array

MINIMUM_CHARGING_A: Final = 6
_CHARGER_VOLTAGE_V: Final = 230
_MAX_SINGLE_PHASE_CHARGER_W: Final = 32 * 240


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
    phases: UInt8Array  # the mask of the home's connection

    @property
    def is_polled(self) -> BoolArray:
        is_polled: BoolArray = self.lease_class == POLLED_CLASS
        return is_polled

    @property
    def charger_step_w(self) -> Int32Array:
        """An EV charger's power per ampere. One above 32 A on a phase uses all of the home's."""
        is_polyphase = self.ev_charger_w > _MAX_SINGLE_PHASE_CHARGER_W
        phase_counts = np.where(is_polyphase, np.bitwise_count(self.phases), 1)
        return _CHARGER_VOLTAGE_V * phase_counts.astype(np.int32)

    @property
    def minimum_charging_w(self) -> Int32Array:
        """The least power, other than 0, that each home's EV charger can draw."""
        return MINIMUM_CHARGING_A * self.charger_step_w

    @property
    def installed_w(self) -> Int32Array:
        """The most that each home's devices can export and import, of shape (2, homes)."""
        return self.battery_w + np.stack([self.solar_w, self.ev_charger_w])


def get_register(grid: Grid) -> Register:
    contracts = grid.get_contracts()._replace(cap_w=grid.compute_caps_w(0))
    return Register(*grid.homes, *contracts, grid.lv.connection_phases)
