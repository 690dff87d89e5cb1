"""The step response of each device kind, learnt from meter readings.

A response is a gain times a log-logistic curve, which fits a mixture of dead times and lags. It is
sampled at `KNOTS_S`, so a kind's power is linear in those values:

    power(t) = sum over commands of step_w * response(t - sent_s - link delay)

Each *candidate* curve has a Kalman filter for its gain, and a weight from its predictions. The
first readings select the candidates, which gives the end of a response before any has shown it.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import KIND_COUNT, Float64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.packing import pack_columns, unpack_columns

KNOTS_S: Final = np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6, 8, 11, 15, 20, 28, 40, 60])
MIN_GAIN: Final = 0.6  # bounds the effect of a wrong meter on the commands
_GAIN_DEVIATION: Final = 0.07  # at first, around 1 less this; about a tenth of devices do not move
# By kind, the most likely half rise time. Measured home batteries have about 1 s of dead
# time, and grid codes give inverters and chargers up to 15 s.
_TYPICAL_HALF_RISE_TIMES_S: Final = np.array([1.5, 4, 4])
# Per reading, that the response is drawn again. A few readings can then revive any candidate.
_CHANGE_PROBABILITY: Final = 1e-6
_DEGREES_OF_FREEDOM: Final = 4  # of a t-distribution, so that one disturbance excludes no candidate
NORMAL_QUANTILE: Final = 3.29  # two-sided, for the 99.9% of a report's range

# Only mean delays are known. Those of the homes are assumed to be uniform within 70% of the mean.
_DELAY_FACTORS: Final = np.linspace(0.35, 1.65, 13)
_RISE_TIMES_S: Final = np.arange(0, 30, 0.25)
_FINE_STEP_S: Final = 0.25  # of a curve's grid up to `_FINE_SPAN_S`; later steps are 1 s
_FINE_SPAN_S: Final = 8
_CURVE_AGES_S: Final = np.append(
    np.arange(0, _FINE_SPAN_S, _FINE_STEP_S), np.arange(_FINE_SPAN_S, 68)
)
# The first candidates are instant.
_HALF_RISE_TIMES_S, _STEEPNESSES = (
    grid.reshape(-1, 1)
    for grid in np.meshgrid(
        [1e-9, *np.geomspace(0.25, 27, 120)], np.geomspace(1.5, 5, 8), indexing="ij"
    )
)
_CURVES: Final = 1 / (1 + (_HALF_RISE_TIMES_S / KNOTS_S.clip(1e-3)) ** _STEEPNESSES)
# Log-normal in the half rise time, with a floor for the instant candidates: (kinds, candidates).
_PRIOR: Final = np.exp(
    -(np.log(_HALF_RISE_TIMES_S.T / _TYPICAL_HALF_RISE_TIMES_S[:, None]).clip(-3) ** 2) / 2
)
_CHANGE_WEIGHTS: Final = _CHANGE_PROBABILITY * _PRIOR / _PRIOR.sum(axis=1, keepdims=True)


def compute_knot_weights(
    age_s: Float64Array, link_delay_s: float, reading_age_s: float = 0.0
) -> Float64Array:
    """Return each knot's weight in the response to commands of `age_s`: (commands, knots).

    The downlink delay that all homes have in common is learnt as part of the response.
    """
    factors = _DELAY_FACTORS if link_delay_s or reading_age_s else _DELAY_FACTORS[:1]
    return _average_knot_weights(age_s, factors, float(link_delay_s), float(reading_age_s))


@kernel
def _average_knot_weights(
    age_s: Float64Array, factors: Float64Array, link_delay_s: float, reading_age_s: float
) -> Float64Array:
    """Average the weights of a linear interpolation over the delays' `factors`."""
    weights, last = np.zeros((len(age_s), len(KNOTS_S))), len(KNOTS_S) - 1
    for command in range(len(age_s)):
        knot = last - 1
        for factor in factors:  # they increase, so the elapsed time does not
            elapsed_s = age_s[command] - link_delay_s * (factor - factors[0])
            elapsed_s -= reading_age_s * factor
            if elapsed_s >= KNOTS_S[last]:
                weights[command, last] += 1
            elif elapsed_s >= 0:
                while KNOTS_S[knot] > elapsed_s:
                    knot -= 1
                slope = 1 / (KNOTS_S[knot + 1] - KNOTS_S[knot])
                position = slope * (elapsed_s - KNOTS_S[knot]) + knot
                weights[command, knot] += 1 - (position - knot)
                weights[command, knot + 1] += 1 - (knot + 1 - position)
        for knot in range(len(KNOTS_S)):
            weights[command, knot] /= len(factors)
    return weights


class ResponseCurve(NamedTuple):
    """A response with its link delays, on a grid that is cheap to evaluate many times."""

    fractions: Float64Array  # (kinds, ages) at `_CURVE_AGES_S`

    def compute_fractions(self, age_s: Float64Array) -> Float64Array:
        """Return the achieved fraction of commands of `age_s`, whose last axis has the kinds."""
        return _interpolate_kinds(self.fractions, age_s.ravel()).reshape(age_s.shape)


@inline_kernel
def interpolate_curve(fractions: Float64Array, kind: int, age_s: float) -> float:
    """Return the value of `ResponseCurve.fractions` at `age_s`, which is 0 before the command."""
    position = min(age_s / _FINE_STEP_S, age_s + _FINE_SPAN_S * (1 / _FINE_STEP_S - 1))
    if position < 0:
        return 0.0
    if position >= len(_CURVE_AGES_S) - 1:
        return float(fractions[kind, -1])
    index = np.uint32(position)
    first, second = fractions[kind, index], fractions[kind, index + np.uint32(1)]
    return float(first + (second - first) * (position - index))


@kernel
def _interpolate_kinds(fractions: Float64Array, age_s: Float64Array) -> Float64Array:
    values = np.empty(len(age_s))
    for index in range(len(age_s)):
        values[index] = interpolate_curve(fractions, index % KIND_COUNT, age_s[index])
    return values


class ResponseModel:
    """`values`, of shape (kinds, knots), is the weighted mean of the candidates."""

    def __init__(self) -> None:
        self.assume_instant_response()
        self.link_delay_s = 0.0  # the mean, one way

    @property
    def gains(self) -> Float64Array:
        return self.values[:, -1]

    @property
    def is_instant(self) -> bool:
        return not self.link_delay_s and bool((self.values == 1).all())

    def assume_unknown_response(self) -> None:
        self._reset_candidates(_PRIOR, 1 - _GAIN_DEVIATION)

    def assume_instant_response(self) -> None:
        self.restore_values(np.ones((KIND_COUNT, len(KNOTS_S))))

    def restore_values(self, values: Float64Array) -> None:
        """Continue from `values`, with the candidates that are near them."""
        errors = _CURVES * values[:, None, -1:] - values[:, None]
        distances = ((errors / _GAIN_DEVIATION) ** 2).sum(axis=2)
        weights = np.exp(distances.min(axis=1, keepdims=True) - distances)
        self._reset_candidates(weights, values[:, -1:])
        self.values: Float64Array = values

    def encode_posterior(self) -> bytes:
        """Return the candidates' weights, gains and deviations, with 3 significant digits.

        The filters of candidates that only `_CHANGE_PROBABILITY` keeps are reset.
        """
        is_kept = self._weights > _CHANGE_PROBABILITY
        columns = np.array([self._weights, self._gains, self._variances**0.5]) * is_kept
        columns = columns.reshape(3 * KIND_COUNT, -1).astype(np.float16)
        return pack_columns(columns.astype(np.float32))

    def restore_posterior(self, data: bytes) -> None:
        columns = unpack_columns(data, 3 * KIND_COUNT).astype(np.float64)
        weights, gains, deviations = columns.reshape(3, KIND_COUNT, -1)
        mean_gains = np.average(gains, axis=1, weights=weights, keepdims=True)
        self._reset_candidates(weights, np.where(gains, gains, mean_gains))
        np.copyto(self._variances, deviations**2, where=gains > 0)

    def compute_fractions(self, age_s: Float64Array) -> Float64Array:
        """Return the achieved fraction of commands of `age_s`, in shape (commands, kinds)."""
        return compute_knot_weights(age_s, self.link_delay_s) @ self.values.T

    def create_curve(self) -> ResponseCurve:
        return ResponseCurve(np.ascontiguousarray(self.compute_fractions(_CURVE_AGES_S).T))

    def compute_rise_times_s(self, fractions: Float64Array | float) -> Float64Array:
        """Return the time in which each kind achieves its element of `fractions` of its gain."""
        is_below = self.compute_fractions(_RISE_TIMES_S[:-1]) < fractions * self.gains
        rise_times_s: Float64Array = _RISE_TIMES_S[is_below.sum(axis=0)]
        return rise_times_s

    def compute_deviations_w(self, regressors_w: Float64Array) -> Float64Array:
        """Return the standard deviation of each kind's power for `regressors_w` (kinds, knots)."""
        power_w, mean_w = regressors_w @ _CURVES.T, np.vecdot(self.values, regressors_w)
        variances = (self._gains * power_w - mean_w[:, None]) ** 2 + self._variances * power_w**2
        return np.asarray(np.vecdot(self._weights, variances) ** 0.5)

    def compute_fraction_deviations(self, age_s: Float64Array) -> Float64Array:
        """Return the standard deviations of `compute_fractions`."""
        weights = compute_knot_weights(age_s, self.link_delay_s)[:, None].repeat(KIND_COUNT, axis=1)
        return np.array([self.compute_deviations_w(each) for each in weights])

    def compute_spreads_w(self, regressors_w: Float64Array) -> Float64Array:
        """Return the bound on the candidates' disagreement about each kind's power."""
        power_w, weights = self._gains * (regressors_w @ _CURVES.T), self._weights
        errors_w = power_w - np.vecdot(weights, power_w)[:, None]
        return np.asarray(NORMAL_QUANTILE * np.vecdot(weights, errors_w**2) ** 0.5)

    def update_values(
        self, regressors_w: Float64Array, measured_w: Float64Array, noise_w: Float64Array
    ) -> None:
        """Apply one measurement per kind, with the standard deviation `noise_w`."""
        power_w = regressors_w @ _CURVES.T
        variances = self._variances * power_w**2 + noise_w[:, None] ** 2
        errors_w = measured_w[:, None] - self._gains * power_w
        ratios = 1 + errors_w**2 / (_DEGREES_OF_FREEDOM * variances)
        self._weights += _CHANGE_WEIGHTS
        self._weights /= np.sqrt(variances * ratios ** (_DEGREES_OF_FREEDOM + 1))
        factors = self._variances * power_w / (variances * ratios)
        self._variances *= 1 - factors * power_w
        self._set_gains(self._gains + factors * errors_w)

    def widen_gains(self, deviations: Float64Array) -> None:
        """Add standard `deviations` (kinds,) to the gains."""
        self._variances += deviations[:, None] ** 2

    def scale_gains(self, factors: Float64Array) -> None:
        self._set_gains(self._gains * factors[:, None])

    def _reset_candidates(self, weights: Float64Array, gains: Float64Array | float) -> None:
        """The candidates' arrays have shape (kinds, candidates)."""
        self._weights = weights
        self._variances = np.full_like(weights, _GAIN_DEVIATION**2)
        self._set_gains(np.ones_like(weights) * gains)

    def _set_gains(self, gains: Float64Array) -> None:
        self._weights = self._weights / self._weights.sum(axis=1, keepdims=True)
        self._gains = gains.clip(MIN_GAIN, 1)
        self.values = (self._weights * self._gains) @ _CURVES
