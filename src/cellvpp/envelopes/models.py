"""The envelope models of a range of feeders and of their cells: what other packages import."""

from cellvpp.envelopes.allocation.curves import CURVE_SIZE
from cellvpp.envelopes.hierarchy import CellModel, FeederModel, allocate_hierarchy
from cellvpp.envelopes.safety.grants import Demand, get_voltage_band_pu
from cellvpp.envelopes.violations import UnsafeNetworkError, Violation

__all__ = [
    "CURVE_SIZE",
    "CellModel",
    "Demand",
    "FeederModel",
    "UnsafeNetworkError",
    "Violation",
    "allocate_hierarchy",
    "get_voltage_band_pu",
]
