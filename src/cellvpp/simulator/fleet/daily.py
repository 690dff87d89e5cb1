"""Time of day. Solar time counts seconds from the first local midnight and does not wrap."""

from collections.abc import Mapping
from typing import Final

import numpy as np

HOUR_S: Final = 3600.0
DAY_S: Final = 24 * HOUR_S


def interpolate_daily(value_by_hour: Mapping[float, float], solar_time_s: float) -> float:
    """Interpolate a profile that repeats daily. Its hours increase from 0."""
    hours, values = [*value_by_hour, 24], [*value_by_hour.values(), value_by_hour[0]]
    return float(np.interp(solar_time_s % DAY_S / HOUR_S, hours, values))
