"""Keeps growth from relying on a correction that later samples have not confirmed.

If power changes between the readings of one sample, their residuals are wrong by its effect. So the
confirmed correction moves only as far as all samples of one window agree.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel

_SIMULTANEOUS_S: Final = 0.05  # in which no device changes its power by much
# Longer than a device's ramp plus the difference in age between the readings of one sample.
_CONFIRMATION_WINDOW_S: Final = 30.0
_ZERO: Final = np.float32(0)


class Confirmation(NamedTuple):
    """Arrays have shape (buses, P, 2)."""

    correction_pu: Float32Array  # that a round is checked with
    hidden_pu: Float32Array  # the part of it that wrong estimates of power may have hidden
    unconfirmed_pu: Float32Array  # by which the confirmed correction is higher


class CorrectionFilter:
    """It starts from `prior_pu`, without silent homes, whose number is not known at first."""

    def __init__(self, prior_pu: Float32Array) -> None:
        self._first_prior_pu = np.ascontiguousarray(prior_pu, np.float32).ravel()
        self._bounds_pu = tuple(self._first_prior_pu.copy() for _ in range(3))
        self._window_end_s = -math.inf

    def add_sample(
        self,
        correction_pu: Float32Array,
        hidden_pu: Float32Array,
        priors_pu: tuple[Float32Array, Float32Array],
        read_span_s: float,
        now_s: float,
    ) -> Confirmation:
        """`correction_pu` may be too low by `hidden_pu`. Its readings span `read_span_s`.

        `priors_pu` has the correction with no reading, and the least that the prior can explain.
        """
        ends_window = now_s >= self._window_end_s
        if ends_window:
            self._window_end_s = now_s + _CONFIRMATION_WINDOW_S
        result = Confirmation(*(np.empty(correction_pu.shape, np.float32) for _ in range(3)))
        sample = correction_pu, hidden_pu, *priors_pu, self._first_prior_pu
        _filter_corrections(
            tuple(values.ravel() for values in sample),
            self._bounds_pu,
            (bool(ends_window), bool(read_span_s < _SIMULTANEOUS_S)),
            tuple(values.ravel() for values in result),
        )
        return result


@inline_kernel
def _clip_value(value: np.float32, lowest: np.float32, highest: np.float32) -> np.float32:
    return np.minimum(np.maximum(value, lowest), highest)  # type: ignore[no-any-return]


@noalias_kernel
def _filter_corrections(
    sample: tuple[Float32Array, ...],
    bounds_pu: tuple[Float32Array, ...],
    flags: tuple[bool, bool],
    result: tuple[Float32Array, ...],
) -> None:
    """`bounds_pu` has the confirmed correction and the window's extremes, less silent homes."""
    corrections_pu, hiddens_pu, prior_pu, least_pu, first_prior_pu = sample
    (confirmeds_pu, lowests_pu, highests_pu), (ends_window, is_simultaneous) = bounds_pu, flags
    checked_pu, remaining_pu, unconfirmed_pu = result
    for row in range(len(corrections_pu)):
        correction_pu, hidden_pu, confirmed_pu = (
            corrections_pu[row],
            hiddens_pu[row],
            confirmeds_pu[row],
        )
        silent_pu = prior_pu[row] - first_prior_pu[row]
        possible_pu = correction_pu - silent_pu + hidden_pu
        lowest_pu = np.minimum(lowests_pu[row], possible_pu)
        highest_pu = np.maximum(highests_pu[row], possible_pu)
        if ends_window:
            confirmed_pu = _clip_value(confirmed_pu, lowest_pu, highest_pu)
            lowest_pu = highest_pu = possible_pu
        if is_simultaneous:
            confirmed_pu = _clip_value(confirmed_pu, correction_pu - silent_pu, possible_pu)
        confirmeds_pu[row], lowests_pu[row], highests_pu[row] = confirmed_pu, lowest_pu, highest_pu
        confirmed_pu += silent_pu
        hidden_pu = _clip_value(confirmed_pu - correction_pu, _ZERO, hidden_pu)
        # Only confirmed readings make N better than the source's planned band can explain.
        correction_pu = np.maximum(
            correction_pu + hidden_pu, np.minimum(confirmed_pu, least_pu[row])
        )
        checked_pu[row], remaining_pu[row] = correction_pu, hidden_pu
        unconfirmed_pu[row] = np.maximum(confirmed_pu - correction_pu, _ZERO)
