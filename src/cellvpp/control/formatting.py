"""Conversions from the heads' arrays to the units of the views."""

import math
from typing import SupportsFloat

from cellvpp.envelopes.safety.grants import get_voltage_band_pu
from cellvpp.numerics.arrays import EXPORT, IMPORT, Int32Array
from cellvpp.protocol.views import GrantView


def convert_to_mega(value: SupportsFloat) -> float:
    """Convert W to MW, or Wh to MWh."""
    return float(value) / 1e6


def round_voltage(voltage_pu: float) -> float | None:
    return None if math.isnan(voltage_pu) else round(float(voltage_pu), 3)


def describe_grant(grants: Int32Array, cell: int) -> GrantView:
    minimum_pu, maximum_pu = get_voltage_band_pu(grants, cell)
    return GrantView(
        export_budget_w=int(grants[EXPORT, cell]),
        import_budget_w=int(grants[IMPORT, cell]),
        voltage_min_pu=round(float(minimum_pu), 6),
        voltage_max_pu=round(float(maximum_pu), 6),
    )
