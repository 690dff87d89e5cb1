"""The limits that homes fall back to when their leases lapse."""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.defaults import CellArrays, FeederArrays
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.envelopes.withholding import Withholding, mark_withheld_generation
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    NO_GENERATION_W,
    BoolArray,
    Float64Array,
    Int32Array,
)

_BISECTION_STEP_COUNT: Final = 8
_MAX_REFILL: Final = 1.25
_OTHER_DIRECTION_FRACTION: Final = 0.9  # leaves slack for the losses of the direction that rises


def compute_signed_defaults(
    feeder_arrays: FeederArrays, cell_arrays: CellArrays, withholding: Withholding
) -> Int32Array:
    """Return the defaults to store: `NO_GENERATION_W` where self-supply worsens a violation.

    That includes homes with no generator, so that one can be added while its home is offline.
    """
    is_withheld = mark_withheld_generation(withholding, feeder_arrays.network, cell_arrays.network)
    if not is_withheld.any():
        return cell_arrays.default_limits_w
    defaults_w = cell_arrays.default_limits_w.copy()
    defaults_w[EXPORT, is_withheld] = NO_GENERATION_W
    return defaults_w


def compute_defaults(
    planning: Planning,
    feeder_arrays: FeederArrays,
    cell_arrays: CellArrays,
    installed_w: Int32Array,
) -> Int32Array:
    """Return a share of each cell's largest safe equal limit, up to the configured defaults.

    Defaults are always reserved, so they must leave most of the capacity to be allocated. Equal
    limits cost `max-total` the most, so it reserves the least. The arrays must have no defaults.
    """
    divisor = 20 if planning.policy == "max-total" else 2
    ceiling_w = np.rint([[1000 * planning.default_export_kw], [1000 * planning.default_import_kw]])
    request_w = divisor * np.minimum(installed_w, ceiling_w.astype(np.int32))
    feeder_model, cell_model = FeederModel(feeder_arrays), CellModel(cell_arrays)
    cell_counts, home_counts = (
        np.diff(arrays.network.connection_start) for arrays in (feeder_arrays, cell_arrays)
    )
    feeders, cells = (
        np.arange(len(counts), dtype=np.int32) for counts in (cell_counts, home_counts)
    )

    def compute_limits_w(level_w: Float64Array) -> Int32Array:
        return level_w.astype(np.int32).repeat(home_counts, axis=1).clip(max=request_w)

    def compute_grants(level_w: Float64Array) -> Int32Array:
        return cell_model.compute_fitted_grants(compute_limits_w(level_w), cells).astype(np.int32)

    def evaluate_cells(level_w: Float64Array) -> BoolArray:
        return np.asarray((compute_grants(level_w)[BAND:] <= bands).all(0))

    # Each cell's level if it had its feeder to itself. That of a strong cell is beyond its request,
    # so it loses nothing to a fraction that only a weak neighbour needs.
    bands = cell_arrays.narrowest_bands
    level_w = _maximise_levels(np.outer(2 * divisor * ceiling_w, cells >= 0), evaluate_cells)

    def evaluate_feeders(fraction: Float64Array) -> BoolArray:
        grants = compute_grants(level_w * fraction.repeat(cell_counts, axis=1))
        return feeder_model.evaluate_fit(grants, feeders)

    fraction = _maximise_levels(np.ones((2, len(feeders))), evaluate_feeders)
    level_w *= fraction.repeat(cell_counts, axis=1)
    # Each cell then fills the band that all leave it, while its share stays within its fraction.
    bands = feeder_model.compute_loading(compute_grants(level_w), feeders).narrowest_bands
    return compute_limits_w(_maximise_levels(_MAX_REFILL * level_w, evaluate_cells)) // divisor


def _maximise_levels(
    highest: Float64Array, evaluate_fit: Callable[[Float64Array], BoolArray]
) -> Float64Array:
    """Raise both directions of each tree from zero as far as they fit, and then each alone."""

    def bisect_levels(levels: Float64Array, upper: Float64Array) -> Float64Array:
        step = upper - levels
        for _ in range(_BISECTION_STEP_COUNT + 1):
            if np.array_equal(trial := np.minimum(levels + step, upper), levels):
                break
            levels, step = np.where(evaluate_fit(trial), trial, levels), step / 2
        return levels

    levels = bisect_levels(np.zeros_like(highest), highest)
    start = _OTHER_DIRECTION_FRACTION * levels
    for direction in (EXPORT, IMPORT):
        upper = start.copy()
        upper[direction] = highest[direction]
        levels[direction] = bisect_levels(start, upper)[direction]
    return levels
