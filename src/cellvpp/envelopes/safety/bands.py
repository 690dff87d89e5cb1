"""Conversions between a band row of a grant and its signed square, in which the model is linear."""

import math

from cellvpp.envelopes.safety.grants import BAND_UNIT_PU
from cellvpp.numerics.compiler import inner_kernel


@inner_kernel
def square_band(band: int) -> float:
    """Return -V_max^2 or V_min^2, so that a larger value is still better for the cell."""
    voltage_pu = band * BAND_UNIT_PU
    return voltage_pu * abs(voltage_pu)


@inner_kernel
def round_band_down(signed_square: float) -> int:
    """Invert `square_band`, rounding toward the wider band."""
    voltage_pu = math.copysign(math.sqrt(min(abs(signed_square), 4.0)), signed_square)
    return math.floor(voltage_pu / BAND_UNIT_PU)
