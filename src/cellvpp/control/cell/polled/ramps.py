"""How far the terms of polled homes act at a given time, if devices follow each step linearly."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.polled.terms import (
    BlockTerms,
    PolledPowers,
    clip_power_w,
    compute_change_w,
)
from cellvpp.numerics.arrays import (
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span

_BATTERY_RAMP_S: Final = 2.0  # about twice the measured dead time of home batteries
_SLOWEST_RAMP_FACTOR: Final = 2.0  # `settle_s` bounds only the time to follow a lower limit
# Errors, relative to a home's change: the one common to all homes, and the independent one.
_VERIFIED_ERRORS: Final = (0.02, 0.3)
_UNVERIFIED_ERRORS: Final = (0.08, 1.0)


class Ramps(NamedTuple):
    """Arrays have shape (blocks, polled homes), like `BlockTerms`."""

    start_s: Float64Array
    end_s: Float64Array
    has_limit: BoolArray  # (polled homes,) in any block; its other devices are slower
    settle_s: float


class BlockHomes(NamedTuple):
    """The inputs of `sum_outcomes`. Arrays have a column per polled home."""

    start: Int32Array  # (cells + 1,) each cell's first column
    terms: BlockTerms
    changes_w: Float64Array  # of each of those
    change_w: Float64Array  # from `weigh_changes_w`
    gains: Float64Array
    is_verified: BoolArray  # a reading has shown its response
    reachable: Float64Array  # the probability that it still holds its terms


class OutcomeSums(NamedTuple):
    """The change at one time and its errors. Shapes are (cells,)."""

    expected_w: Float64Array
    reachable_w: Float64Array
    common_w: Float64Array
    independent_w2: Float64Array
    timing_w2: Float64Array  # between the early and the late change
    early_w: Float64Array
    late_w: Float64Array
    slow_w: Float64Array  # on time, but with the slowest ramps
    hidden_up_w: Float64Array
    hidden_down_w: Float64Array


def create_ramps(terms: BlockTerms, settle_s: float) -> Ramps:
    has_limit = ~(np.isnan(terms.export_limit_w) & np.isnan(terms.import_limit_w)).all(axis=0)
    return Ramps(terms.start_s, terms.end_s, np.asarray(has_limit), float(settle_s))


@kernel
def weigh_changes_w(ramps: Ramps, changes_w: Float64Array, time_s: float) -> Float64Array:
    """Return each home's change at `time_s`."""
    sums_w = np.zeros(changes_w.shape[1])
    for row in range(len(changes_w)):
        for home in range(len(sums_w)):
            weight, change_w = _compute_weight(ramps, row, home, time_s, 1.0), changes_w[row, home]
            sums_w[home] += change_w * weight if change_w else 0.0
    return sums_w


@kernel
def forecast_cells_w(
    ramps: Ramps, changes_w: Float64Array, start: Int32Array, times_s: Float64Array
) -> Float64Array:
    """Sum `weigh_changes_w` by cell, for ascending `times_s`: (cells, times)."""
    sums_w = np.zeros((len(start) - 1, len(times_s)))
    for row in range(len(changes_w)):
        for cell in range(len(sums_w)):
            steady_w = 0.0
            for home in get_span(start, cell):
                change_w = changes_w[row, home]
                if not change_w:
                    continue
                first = _compute_progress(ramps, row, home, times_s[0], 1.0)
                if first == _compute_progress(ramps, row, home, times_s[-1], 1.0):
                    steady_w += change_w * (first[0] - first[1])
                    continue
                for step, time_s in enumerate(times_s):
                    sums_w[cell, step] += change_w * _compute_weight(ramps, row, home, time_s, 1.0)
            for step in range(len(times_s)):
                sums_w[cell, step] += steady_w
    return sums_w


def sum_outcomes(
    ramps: Ramps,
    homes: BlockHomes,
    variants: tuple[PolledPowers, ...],
    times_s: tuple[float, float],
) -> OutcomeSums:
    """`times_s` has the time, and by how much a start or an end may be early or late.

    The last of `variants` has lagging limits, and the others bound the powers that limits hide.
    """
    sums = OutcomeSums(*np.zeros((len(OutcomeSums._fields), len(homes.start) - 1)))
    _add_outcomes(ramps, homes, variants, times_s, sums)
    return sums


@noalias_kernel
def _add_outcomes(
    ramps: Ramps,
    homes: BlockHomes,
    variants: tuple[PolledPowers, ...],
    times_s: tuple[float, float],
    sums: OutcomeSums,
) -> None:
    time_s, margin_s = times_s
    for cell in range(len(homes.start) - 1):
        for home in get_span(homes.start, cell):
            early_w = late_w = slow_w = 0.0
            for row in range(len(homes.changes_w)):
                row_w = homes.changes_w[row, home]
                if row_w:
                    early_w += row_w * _compute_weight(ramps, row, home, time_s + margin_s, 0.0)
                    late_w += row_w * _compute_weight(
                        ramps, row, home, time_s - margin_s, _SLOWEST_RAMP_FACTOR
                    )
                    slow_w += row_w * _compute_weight(
                        ramps, row, home, time_s, _SLOWEST_RAMP_FACTOR
                    )
            change_w = homes.change_w[home]
            common, independent = (
                _VERIFIED_ERRORS if homes.is_verified[home] else _UNVERIFIED_ERRORS
            )
            sums.expected_w[cell] += change_w
            sums.reachable_w[cell] += change_w * homes.reachable[home]
            sums.common_w[cell] += common * abs(change_w)
            sums.independent_w2[cell] += (independent * change_w) ** 2
            sums.timing_w2[cell] += (early_w - late_w) ** 2
            sums.early_w[cell] += early_w
            sums.late_w[cell] += late_w
            sums.slow_w[cell] += slow_w
            up_w, down_w = _span_variants_w(ramps, homes, variants, home, time_s)
            sums.hidden_up_w[cell] += up_w
            sums.hidden_down_w[cell] += down_w


@inline_kernel
def _span_variants_w(
    ramps: Ramps, homes: BlockHomes, variants: tuple[PolledPowers, ...], home: int, time_s: float
) -> tuple[float, float]:
    """Return how far the four `variants` move the home's change, up and down."""
    reported_w = low_w = high_w = lagged_w = 0.0
    for row in range(len(homes.changes_w)):
        is_used = ramps.start_s[row, home] < ramps.end_s[row, home]
        weight = (
            _compute_weight(ramps, row, home, time_s, 1.0) * homes.gains[home] if is_used else 0.0
        )
        if weight:
            reported_w += weight * compute_change_w(variants[0], homes.terms, row, home)
            low_w += weight * compute_change_w(variants[1], homes.terms, row, home)
            high_w += weight * compute_change_w(variants[2], homes.terms, row, home)
            lagged_w += weight * compute_change_w(variants[3], homes.terms, row, home)
    change_w = homes.change_w[home]
    up_w = max(reported_w, low_w, high_w, change_w) - change_w + max(lagged_w - change_w, 0.0)
    return up_w, change_w - min(reported_w, low_w, high_w, change_w) + max(change_w - lagged_w, 0.0)


@borrowing_kernel
def apply_active_terms(
    powers: PolledPowers,
    terms: BlockTerms,
    now_s: float,
    homes: Int64Array,
    preferred_w: Float32Array,
) -> None:
    """Move the elements `homes` of `preferred_w` by the lowest of each term that is active."""
    for index, home in enumerate(homes):
        export_w = import_w = battery_w = np.nan
        for row in range(len(terms.end_s)):
            if terms.start_s[row, index] <= now_s < terms.end_s[row, index]:
                export_w = np.fmin(export_w, terms.export_limit_w[row, index])
                import_w = np.fmin(import_w, terms.import_limit_w[row, index])
                battery_w = np.fmin(battery_w, terms.battery_w[row, index])
        power_w = preferred_w[home] + (0.0 if np.isnan(battery_w) else battery_w)
        preferred_w[home] = clip_power_w(powers, index, power_w, export_w, import_w)


@inline_kernel
def _compute_weight(ramps: Ramps, row: int, home: int, time_s: float, ramp_factor: float) -> float:
    """Return how far a block acts, if its ramps last `ramp_factor` times as long."""
    started, ended = _compute_progress(ramps, row, home, time_s, ramp_factor)
    return started - ended


@inline_kernel
def _compute_progress(
    ramps: Ramps, row: int, home: int, time_s: float, ramp_factor: float
) -> tuple[float, float]:
    """Return the fractions of the start and of the end that devices have followed."""
    is_slow = ramps.has_limit[home] | (ramp_factor > 1)
    ramp_s = ramps.settle_s if is_slow else min(ramps.settle_s, _BATTERY_RAMP_S)
    ramp_s = max(ramp_factor * ramp_s, 1e-3)
    started_s, ended_s = time_s - ramps.start_s[row, home], time_s - ramps.end_s[row, home]
    return _compute_fraction(started_s, ramp_s), _compute_fraction(ended_s, ramp_s)


@inline_kernel
def _compute_fraction(elapsed_s: float, ramp_s: float) -> float:
    """Few homes are inside a ramp, so the branches avoid most divisions."""
    return 1.0 if elapsed_s >= ramp_s else elapsed_s / ramp_s if elapsed_s > 0 else 0.0
