"""Corners in which the homes below one branch, its *spur*, export while the others import.

The import lowers the spur's voltage, so the same export is a larger current. A feeder has one such
corner for each branch, so a linear estimate selects the few that are solved.
"""

from typing import Final

import numpy as np

from cellvpp.audit.network.box import POLYPHASE_BIT, SINGLE_PHASE_BITS, Box
from cellvpp.audit.network.branches import mark_subtree, reduce_subtrees, sum_paths
from cellvpp.audit.network.feeder import UPPER_VOLTAGE, Feeder, Measurement
from cellvpp.numerics.arrays import BoolArray, Float64Array

_MAX_SPUR_COUNT: Final = 2  # of a feeder in one round
_MIN_ESTIMATED_LOADING: Final = 0.97


def select_spurs(feeder: Feeder, importing: Measurement, exporting: Measurement) -> list[BoolArray]:
    """Mark the homes of each spur that may be overloaded, given the two uniform corners.

    Between those corners, the voltage across branch j changes by dV_j for a change W_j of the
    power below it. So a spur b that exports alone raises its own voltage by W_b sum(dV_j / W_j),
    over the branches j above it.
    """
    if importing.has_diverged or exporting.has_diverged:
        return []
    parent, home_bus = feeder.parent, feeder.home_bus
    low_pu, high_pu = (_average_phases_pu(feeder, each) for each in (importing, exporting))
    by_home_w = exporting.injections.active_w - importing.injections.active_w
    by_bus_w = np.bincount(home_bus, by_home_w, len(parent)).astype(np.float64)
    change_w = reduce_subtrees(parent, by_bus_w, False)
    rise_pu = high_pu - low_pu
    across_pu = rise_pu - np.where(parent < 0, 0, rise_pu[parent])
    alone_pu = low_pu + change_w * sum_paths(parent, across_pu / change_w.clip(min=1))
    buses = feeder.constraint_buses
    estimates = exporting.values * (high_pu / alone_pu)[buses]
    # A spur with all of the feeder's devices, or none, is a uniform corner.
    is_mixed = (change_w > 0) & (change_w < change_w.max())
    is_candidate = ~feeder.is_voltage & is_mixed[buses] & (estimates > _MIN_ESTIMATED_LOADING)
    ranked = buses[is_candidate][np.argsort(-estimates[is_candidate])]
    return [mark_subtree(parent, bus)[home_bus] for bus in ranked[:_MAX_SPUR_COUNT]]


def assign_spur(box: Box, homes: slice, is_in_spur: BoolArray) -> tuple[Box, list[int]]:
    """Return a box and its corners in which the spur exports, and the other `homes` go by phase.

    The spur takes the bit of the polyphase homes, and those outside it import in every corner.
    """
    home_bit = box.home_bit.copy()
    home_bit[homes] = np.where(is_in_spur, POLYPHASE_BIT, home_bit[homes] & SINGLE_PHASE_BITS)
    box = box._replace(home_bit=home_bit)
    return box, [each for each in box.select_homes(homes).list_corners() if each & POLYPHASE_BIT]


def _average_phases_pu(feeder: Feeder, case: Measurement) -> Float64Array:
    is_upper = feeder.constraint_kinds == UPPER_VOLTAGE
    buses = feeder.constraint_buses[is_upper]
    return np.asarray(np.bincount(buses, case.values[is_upper]) / np.bincount(buses))
