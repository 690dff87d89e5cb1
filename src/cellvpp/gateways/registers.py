"""The order of the arrays in a shard's frames."""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.model.valid_ranges import ABSOLUTE_TOLERANCE, RELATIVE_TOLERANCE
from cellvpp.numerics.arrays import UNKNOWN, Float64Array, Int32Array
from cellvpp.protocol.gateway_frames import HomeRegister


class RegisterOrder:
    """The array orders of one shard in one model version."""

    def __init__(self, frame: HomeRegister) -> None:
        self.frame = frame
        self.header = (frame.gateway, frame.shard, frame.model_version)
        self.home_cell = np.arange(len(frame.cell_ids)).repeat(frame.home_counts)
        nominal_v = frame.nominal_voltage_v
        self.nominal_voltage_v = np.nan if nominal_v is None else nominal_v[self.home_cell]
        kinds, device_homes = np.nonzero([frame.battery_w, frame.ev_charger_w, frame.solar_w])
        order = self.home_cell[device_homes].argsort(kind="stable")
        self.devices = (kinds[order], device_homes[order])  # indexes a (kinds, homes) array
        self.lengths = {
            "cells": len(frame.cell_ids),
            "homes": len(frame.home_ids),
            "devices": len(order),
        }

    def discard_impossible_exports(self, net_export_w: Float64Array) -> Float64Array:
        """Return NaN for each reading that a head would discard. It cannot do that in a sum."""
        frame = self.frame
        export_w, import_w = frame.battery_w + frame.solar_w, frame.battery_w + frame.ev_charger_w
        tolerance_w = RELATIVE_TOLERANCE * (export_w + import_w) + ABSOLUTE_TOLERANCE
        load_w = np.inf if frame.possible_load_w is None else frame.possible_load_w
        excess_w = np.maximum(net_export_w - export_w, -net_export_w - import_w - load_w)
        return np.where(excess_w > tolerance_w, np.nan, net_export_w)

    def sum_by_cell(self, values: NDArray[Any]) -> Int32Array:
        return encode_values(np.bincount(self.home_cell, np.nan_to_num(values)))


def list_home_names(register: HomeRegister) -> list[str]:
    spans = pairwise([0, *register.name_lengths.cumsum().tolist()])
    return [register.names[start:stop].decode() for start, stop in spans]


def encode_values(values: ArrayLike) -> Int32Array:
    """Round to int32. NaN and values outside its range become `UNKNOWN`."""
    return np.where(np.abs(values) < 2**31 - 1, np.rint(values), UNKNOWN).astype(np.int32)
