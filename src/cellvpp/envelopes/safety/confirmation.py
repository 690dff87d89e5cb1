"""Keeps growth from relying on a correction that later samples have not confirmed.

If power changes between the readings of one sample, their residuals are wrong by its effect. So the
confirmed correction moves only as far as all samples of one window agree.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.bus_rows import Prior, load_prior
from cellvpp.envelopes.safety.sweeps import create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    load_vector,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

_SIMULTANEOUS_S: Final = 0.05  # in which no device changes its power by much
# Longer than a device's ramp plus the difference in age between the readings of one sample.
_CONFIRMATION_WINDOW_S: Final = 30.0
_CONFIRMED, _LOWEST, _HIGHEST, _FIRST_PRIOR = range(4)


class Corrections(NamedTuple):
    """Of one sample. Arrays have shape (buses, P, 2)."""

    current_pu: Float32Array
    held_pu: Float32Array  # with the readings that are not current; it may be empty, or have NaN
    effect_pu: Float32Array  # by which wrong estimates of power may have lowered them


class Changes(NamedTuple):
    """The voltage rows of the change bound are the sums of the first two."""

    bus_pu: Float32Array  # (buses, P, 2)
    source_pu: Float32Array  # (cells, P, 2)
    source_step_pu: float  # the part that a step of the source causes


class CorrectionFilter:
    """It starts from `prior_pu`, without silent homes, whose number is not known at first."""

    def __init__(self, trees: Trees, prior_pu: Float32Array) -> None:
        self._trees, self._window_end_s = trees, -math.inf
        self._bounds_pu = np.stack([prior_pu] * 4, axis=1, dtype=np.float32)  # less silent homes

    def add_sample(
        self, sample: Corrections, prior: Prior, changes: Changes, read_span_s: float, now_s: float
    ) -> tuple[Float32Array, Float32Array]:
        """Replace `sample.current_pu` by the correction that a round is checked with.

        Return by how much the confirmed one is higher, and the voltage rows of the change bound.
        The sample's readings span `read_span_s`.
        """
        ends_window = now_s >= self._window_end_s
        if ends_window:
            self._window_end_s = now_s + _CONFIRMATION_WINDOW_S
        flags = bool(ends_window), bool(read_span_s < _SIMULTANEOUS_S)
        return _filter_corrections(self._trees, sample, prior, changes, self._bounds_pu, flags)


@inline_kernel
def _clip_rows(rows: Vector, lowest: Vector, highest: Vector) -> Vector:
    return select_smaller(highest, select_larger(lowest, rows))


@kernel
def _filter_corrections(
    trees: Trees,
    sample: Corrections,
    prior: Prior,
    changes: Changes,
    bounds_pu: Float32Array,
    flags: tuple[bool, bool],
) -> tuple[Float32Array, Float32Array]:
    (ends_window, is_simultaneous), zeros = flags, create_bus_zeros(trees)
    unconfirmed_pu, change_pu = np.empty_like(sample.current_pu), np.empty_like(sample.current_pu)
    for cell in range(len(trees.bus_start) - 1):
        for bus in get_span(trees.bus_start, cell):
            own_pu, prior_pu = (
                load_vector(sample.current_pu, (bus,), zeros),
                load_prior(prior, cell, bus, zeros),
            )
            if len(sample.held_pu):
                own_pu = select_larger(load_vector(sample.held_pu, (bus,), zeros), own_pu)
            # A wrong estimate of power hides part of N, but not the part that the model knows.
            hidden_pu = _clip_rows(
                prior_pu - own_pu, zeros, load_vector(sample.effect_pu, (bus,), zeros)
            )
            silent_pu = prior_pu - load_vector(bounds_pu, (bus, _FIRST_PRIOR), zeros)
            possible_pu = own_pu - silent_pu + hidden_pu
            confirmed_pu = load_vector(bounds_pu, (bus, _CONFIRMED), zeros)
            lowest_pu = select_smaller(possible_pu, load_vector(bounds_pu, (bus, _LOWEST), zeros))
            highest_pu = select_larger(possible_pu, load_vector(bounds_pu, (bus, _HIGHEST), zeros))
            if ends_window:
                confirmed_pu = _clip_rows(confirmed_pu, lowest_pu, highest_pu)
                lowest_pu = highest_pu = possible_pu
            if is_simultaneous:
                confirmed_pu = _clip_rows(confirmed_pu, own_pu - silent_pu, possible_pu)
            store_vector(bounds_pu, (bus, _CONFIRMED), confirmed_pu)
            store_vector(bounds_pu, (bus, _LOWEST), lowest_pu)
            store_vector(bounds_pu, (bus, _HIGHEST), highest_pu)

            confirmed_pu += silent_pu
            hidden_pu = _clip_rows(confirmed_pu - own_pu, zeros, hidden_pu)
            # Only confirmed readings make N better than the source's planned band can explain.
            least_pu = select_smaller(confirmed_pu, -1 * swap_pairs(prior_pu))
            own_pu = select_larger(least_pu, own_pu + hidden_pu)
            store_vector(sample.current_pu, (bus,), own_pu)
            store_vector(unconfirmed_pu, (bus,), select_larger(zeros, confirmed_pu - own_pu))
            # A source at the edge of its planned band steps no further.
            bound_pu = load_vector(changes.bus_pu, (bus,), zeros) + load_vector(
                changes.source_pu, (cell,), zeros
            )
            store_vector(
                change_pu, (bus,), bound_pu - select_smaller(hidden_pu, changes.source_step_pu)
            )
    return unconfirmed_pu, change_pu
