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

_BATCH_SIZE: Final = 256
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


class _Batch(NamedTuple):
    """Values of consecutive homes, so that each loop over them is short and vectorises."""

    early_w: Float64Array
    late_w: Float64Array
    slow_w: Float64Array
    weights: Float64Array  # of one block, with the home's gain
    variants_w: Float64Array  # (variants, homes)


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
    sums_w, size = np.zeros((len(start) - 1, len(times_s))), _count_largest_cell(start)
    steady_w, is_moving = np.empty(size), np.empty(size, np.bool_)
    moving_homes, first_s, last_s = np.empty(size, np.uint64), times_s[0], times_s[-1]
    for row in range(len(changes_w)):
        for cell in range(len(sums_w)):
            first_home, total_w, count = np.uint64(start[cell]), 0.0, np.uint64(0)
            for home in get_span(start, cell):
                started, ended = _compute_progress(ramps, row, home, first_s, 1.0)
                last_started, last_ended = _compute_progress(ramps, row, home, last_s, 1.0)
                is_steady, change_w = (
                    (started == last_started) & (ended == last_ended),
                    changes_w[row, home],
                )
                steady_w[home - first_home] = change_w * (started - ended) if is_steady else 0.0
                is_moving[home - first_home] = (change_w != 0) & (not is_steady)
            for home in get_span(start, cell):
                total_w, moving_homes[count] = total_w + steady_w[home - first_home], home
                count += np.uint64(is_moving[home - first_home])
            for index in range(count):
                _add_steps(ramps, changes_w, row, moving_homes[index], times_s, sums_w, cell)
            for step in range(len(times_s)):
                sums_w[cell, step] += total_w
    return sums_w


@inline_kernel
def _add_steps(
    ramps: Ramps,
    changes_w: Float64Array,
    row: int,
    home: int,
    times_s: Float64Array,
    sums_w: Float64Array,
    cell: int,
) -> None:
    change_w, start_s, end_s = (
        changes_w[row, home],
        ramps.start_s[row, home],
        ramps.end_s[row, home],
    )
    ramp_s = _compute_ramp_s(ramps, home, 1.0)
    for step in range(len(times_s)):
        started = _compute_fraction(times_s[step] - start_s, ramp_s)
        sums_w[cell, step] += change_w * (
            started - _compute_fraction(times_s[step] - end_s, ramp_s)
        )


@inline_kernel
def _count_largest_cell(start: Int32Array) -> int:
    count = 0
    for cell in range(len(start) - 1):
        count = max(count, start[cell + 1] - start[cell])
    return count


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
    batch = _Batch._make([*np.empty((4, _BATCH_SIZE)), np.empty((len(variants), _BATCH_SIZE))])
    _add_outcomes(ramps, homes, variants, times_s, batch, sums)
    return sums


@noalias_kernel
def _add_outcomes(
    ramps: Ramps,
    homes: BlockHomes,
    variants: tuple[PolledPowers, ...],
    times_s: tuple[float, float],
    batch: _Batch,
    sums: OutcomeSums,
) -> None:
    cell, home_count = 0, len(homes.change_w)
    for first in range(0, home_count, _BATCH_SIZE):
        span = np.uint64(first), np.uint64(min(first + _BATCH_SIZE, home_count))
        batch.early_w[:] = batch.late_w[:] = batch.slow_w[:] = batch.variants_w[:] = 0
        for row in range(len(homes.changes_w)):
            _add_block(ramps, homes, variants, times_s, row, span, batch)
        for home in range(*span):
            while home >= homes.start[cell + 1]:
                cell += 1
            _add_home(homes, home, batch, home - span[0], sums, cell)


@inline_kernel
def _add_block(
    ramps: Ramps,
    homes: BlockHomes,
    variants: tuple[PolledPowers, ...],
    times_s: tuple[float, float],
    row: int,
    span: tuple[np.uint64, np.uint64],
    batch: _Batch,
) -> None:
    (time_s, margin_s), slowest = times_s, _SLOWEST_RAMP_FACTOR
    for home in range(*span):
        slot, row_w = home - span[0], homes.changes_w[row, home]
        batch.early_w[slot] += row_w * _compute_weight(ramps, row, home, time_s + margin_s, 0.0)
        batch.late_w[slot] += row_w * _compute_weight(ramps, row, home, time_s - margin_s, slowest)
        batch.slow_w[slot] += row_w * _compute_weight(ramps, row, home, time_s, slowest)
        batch.weights[slot] = _compute_weight(ramps, row, home, time_s, 1.0) * homes.gains[home]
    for variant in range(len(variants)):
        powers, variant_w = variants[variant], batch.variants_w[variant]
        for home in range(*span):
            change_w = compute_change_w(powers, homes.terms, row, home)
            variant_w[home - span[0]] += batch.weights[home - span[0]] * change_w


@inline_kernel
def _add_home(
    homes: BlockHomes, home: int, batch: _Batch, slot: np.uint64, sums: OutcomeSums, cell: int
) -> None:
    change_w, early_w, late_w = homes.change_w[home], batch.early_w[slot], batch.late_w[slot]
    common, independent = _VERIFIED_ERRORS if homes.is_verified[home] else _UNVERIFIED_ERRORS
    sums.expected_w[cell] += change_w
    sums.reachable_w[cell] += change_w * homes.reachable[home]
    sums.common_w[cell] += common * abs(change_w)
    sums.independent_w2[cell] += (independent * change_w) ** 2
    sums.timing_w2[cell] += (early_w - late_w) ** 2
    sums.early_w[cell] += early_w
    sums.late_w[cell] += late_w
    sums.slow_w[cell] += batch.slow_w[slot]
    # How far the four variants move the home's change, up and down.
    variants_w = batch.variants_w[:, slot]
    bounds_w = variants_w[0], variants_w[1], variants_w[2], change_w
    lag_w = variants_w[3] - change_w
    sums.hidden_up_w[cell] += max(bounds_w) - change_w + max(lag_w, 0.0)
    sums.hidden_down_w[cell] += change_w - min(bounds_w) + max(-lag_w, 0.0)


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
    ramp_s = _compute_ramp_s(ramps, home, ramp_factor)
    started_s, ended_s = time_s - ramps.start_s[row, home], time_s - ramps.end_s[row, home]
    return _compute_fraction(started_s, ramp_s), _compute_fraction(ended_s, ramp_s)


@inline_kernel
def _compute_ramp_s(ramps: Ramps, home: int, ramp_factor: float) -> float:
    is_slow = ramps.has_limit[home] | (ramp_factor > 1)
    ramp_s = ramps.settle_s if is_slow else min(ramps.settle_s, _BATTERY_RAMP_S)
    return max(ramp_factor * ramp_s, 1e-3)


@inline_kernel
def _compute_fraction(elapsed_s: float, ramp_s: float) -> float:
    """`elapsed_s` is NaN without a block."""
    return min(elapsed_s if elapsed_s > 0 else 0.0, ramp_s) / ramp_s
