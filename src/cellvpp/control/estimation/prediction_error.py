"""The part of a report's range that load and weather add before the interval ends.

The constants are fitted to contain true power in 99% of intervals: see `journal/false-reports.md`.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import EV_CHARGER, SOLAR, Float64Array, Int64Array
from cellvpp.market.offers import DOWN, UP

# Errors of one home, which are independent between homes.
_UNREACHABLE_ERROR_W: Final = 4000.0
_REACHABLE_ERROR_W: Final = 100.0
_SATURATED_ERROR_W: Final = 2000.0
_SATURATED_RELATIVE_ERROR: Final = 0.01  # common to all homes, as the sun and the envelopes move

# Errors of one device of a lapsed home without reachable neighbours. They add up over the homes.
_UNOBSERVED_CHARGER_ERROR_W: Final = 1500.0
_UNOBSERVED_SOLAR_ERROR_W: Final = 500.0
_UNOBSERVED_RAMP_S: Final = 30.0  # the duration of a cloud edge


def compute_prediction_errors_w(
    delivered_w: Int64Array,
    available_w: Int64Array,
    reachable_counts: Int64Array,
    home_counts: Int64Array,
) -> Int64Array:
    """Return each child's part of the error. `available_w` is their offers, (children, 2, kinds).

    A reachable home keeps its change unless its devices are saturated. The saturated share is
    taken as the square of the fraction of the offers that is delivered.
    """
    offered_w = available_w.sum(axis=2)
    offered_w = np.where(delivered_w > 0, offered_w[:, UP], offered_w[:, DOWN])
    magnitude_w = np.abs(delivered_w)
    saturation = np.minimum(magnitude_w / np.maximum(offered_w, 1), 1) ** 2
    squares_w2 = _UNREACHABLE_ERROR_W**2 * np.maximum(home_counts - reachable_counts, 0)
    squares_w2 += reachable_counts * (
        _REACHABLE_ERROR_W**2 + (_SATURATED_ERROR_W * saturation) ** 2
    )
    errors_w: Float64Array = squares_w2 / max(squares_w2.sum(), 1) ** 0.5
    errors_w += _SATURATED_RELATIVE_ERROR * saturation * magnitude_w
    return errors_w.astype(np.int64)


def compute_correlated_errors_w(
    device_counts: Int64Array, lapsed_for_s: Float64Array
) -> Float64Array:
    """Return by how much a cloud edge or an EV surge can move children that nothing observes.

    `device_counts` has shape (children, KIND_COUNT). Such an event moves a leased home's baseline
    as much as its power, so the error starts at the earliest lapse, `lapsed_for_s` ago.
    """
    errors_w = _UNOBSERVED_CHARGER_ERROR_W * device_counts[:, EV_CHARGER]
    errors_w += _UNOBSERVED_SOLAR_ERROR_W * device_counts[:, SOLAR]
    return np.asarray(errors_w * (lapsed_for_s / _UNOBSERVED_RAMP_S).clip(0, 1))
