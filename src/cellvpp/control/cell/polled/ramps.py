"""How far the terms of polled homes act at a given time, if devices follow each step linearly."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.polled.terms import BlockTerms, PolledPowers, clip_power_w
from cellvpp.numerics.arrays import (
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span

_BATTERY_RAMP_S: Final = 2.0  # about twice the measured dead time of home batteries


class Ramps(NamedTuple):
    """Arrays have shape (blocks, polled homes), like `BlockTerms`."""

    start_s: Float64Array
    end_s: Float64Array
    has_limit: BoolArray  # (polled homes,) in any block; its other devices are slower
    settle_s: float


def create_ramps(terms: BlockTerms, settle_s: float) -> Ramps:
    has_limit = ~(np.isnan(terms.export_limit_w) & np.isnan(terms.import_limit_w)).all(axis=0)
    return Ramps(terms.start_s, terms.end_s, has_limit, float(settle_s))


@kernel
def weigh_changes_w(
    ramps: Ramps, changes_w: Float64Array, time_s: float, ramp_factor: float
) -> Float64Array:
    """Return each home's change at `time_s`, if its ramps last `ramp_factor` times as long."""
    sums_w = np.zeros(changes_w.shape[1])
    for row in range(len(changes_w)):
        for home in range(len(sums_w)):
            started, ended = _compute_progress(ramps, row, home, time_s, ramp_factor)
            sums_w[home] += (
                changes_w[row, home] * (started - ended) if changes_w[row, home] else 0.0
            )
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
                    started, ended = _compute_progress(ramps, row, home, time_s, 1.0)
                    sums_w[cell, step] += change_w * (started - ended)
            for step in range(len(times_s)):
                sums_w[cell, step] += steady_w
    return sums_w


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
def _compute_progress(
    ramps: Ramps, row: int, home: int, time_s: float, ramp_factor: float
) -> tuple[float, float]:
    """Return the fractions of the start and of the end that devices have followed."""
    is_slow = ramps.has_limit[home] | (ramp_factor > 1)
    ramp_s = ramps.settle_s if is_slow else min(ramps.settle_s, _BATTERY_RAMP_S)
    ramp_s = max(ramp_factor * ramp_s, 1e-3)
    return (
        min(max((time_s - ramps.start_s[row, home]) / ramp_s, 0.0), 1.0),
        min(max((time_s - ramps.end_s[row, home]) / ramp_s, 0.0), 1.0),
    )
