"""The step response of each device kind, learnt from meter readings by a Kalman filter.

A response is piecewise linear over `KNOTS_S`, so it represents any gain, dead time and lag, and any
mixture of them. A kind's power is linear in the knot values:

    power(t) = sum over commands of step_w * response(t - sent_s - link delay)
"""

from typing import Final

import numpy as np

from cellvpp.arrays import KIND_COUNT, Float64Array

KNOTS_S: Final = np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6, 8, 11, 15, 20, 28, 40, 60])
MIN_GAIN: Final = 0.6  # bounds the effect of a wrong meter on the commands

# Only mean delays are known. Those of the homes are assumed to be uniform within 70% of the mean.
_DELAY_FACTORS: Final = np.linspace(0.35, 1.65, 13)
_KNOT_INDICES: Final = np.arange(len(KNOTS_S))
_RISE_TIMES_S: Final = np.arange(0, 30, 0.25)

_LOG_TIMES: Final = np.log(KNOTS_S + 1)
_CORRELATION: Final = np.exp(-np.abs(_LOG_TIMES[:, None] - _LOG_TIMES) / 1.0)
_SHAPE_DEVIATION: Final = 0.5 / (1 + (KNOTS_S / 15) ** 2)
_SHAPE_COVARIANCE: Final = _CORRELATION * np.outer(_SHAPE_DEVIATION, _SHAPE_DEVIATION)
_PRIOR_COVARIANCE: Final = _SHAPE_COVARIANCE + 0.1**2
_LEARNT_FRACTION: Final = 0.15  # of the prior variance
_FORGETTING_RATE: Final = 1e-4  # per reading, towards `_PRIOR_COVARIANCE`


def compute_knot_weights(
    age_s: Float64Array, link_delay_s: float, reading_age_s: float = 0.0
) -> Float64Array:
    """Return each knot's weight in the response to commands of `age_s`: (commands, knots).

    The downlink delay that all homes have in common is learnt as part of the response.
    """
    downlink_s = link_delay_s * (_DELAY_FACTORS - _DELAY_FACTORS[0])
    elapsed_s = age_s[:, None] - downlink_s - reading_age_s * _DELAY_FACTORS
    positions = np.interp(elapsed_s, KNOTS_S, _KNOT_INDICES, left=-1)
    weights = np.maximum(1 - np.abs(positions[:, :, None] - _KNOT_INDICES), 0)
    mean_weights: Float64Array = weights.mean(axis=1)
    return mean_weights


class ResponseModel:
    """It starts as an instant and complete response, with a wide covariance."""

    def __init__(self) -> None:
        self.values = np.ones((KIND_COUNT, len(KNOTS_S)))
        self.covariance = np.tile(_PRIOR_COVARIANCE, (KIND_COUNT, 1, 1))
        self.link_delay_s = 0.0  # the mean, one way

    @property
    def gains(self) -> Float64Array:
        return self.values[:, -1]

    def is_learnt(self, kind: int) -> bool:
        return bool(self.covariance[kind].trace() < _LEARNT_FRACTION * _PRIOR_COVARIANCE.trace())

    def compute_fractions(self, age_s: Float64Array) -> Float64Array:
        """Return the achieved fraction of commands of `age_s`, in shape (commands, kinds)."""
        return compute_knot_weights(age_s, self.link_delay_s) @ self.values.T

    def compute_rise_times_s(self, fractions: Float64Array | float) -> Float64Array:
        """Return the time in which each kind achieves its element of `fractions` of its gain."""
        is_below = self.compute_fractions(_RISE_TIMES_S[:-1]) < fractions * self.gains
        rise_times_s: Float64Array = _RISE_TIMES_S[is_below.sum(axis=0)]
        return rise_times_s

    def compute_deviations_w(self, regressors_w: Float64Array) -> Float64Array:
        """Return the standard deviation of each kind's power for `regressors_w` (kinds, knots)."""
        variances = np.einsum("ki,kij,kj->k", regressors_w, self.covariance, regressors_w)
        deviations_w: Float64Array = np.sqrt(variances.clip(0))
        return deviations_w

    def update_values(
        self, regressors_w: Float64Array, measured_w: Float64Array, noise_w: Float64Array
    ) -> None:
        """Apply one measurement per kind, with the standard deviation `noise_w`."""
        self.covariance += _FORGETTING_RATE * (_PRIOR_COVARIANCE - self.covariance)
        cross = np.einsum("kij,kj->ki", self.covariance, regressors_w)
        variance = (cross * regressors_w).sum(axis=1) + noise_w**2
        innovation_w = measured_w - (self.values * regressors_w).sum(axis=1)
        # An innovation beyond 3 standard deviations is a disturbance, and counts as one of 3.
        variance = np.maximum(variance, (innovation_w / 3) ** 2)
        self.covariance -= cross[:, :, None] * cross[:, None, :] / variance[:, None, None]
        self._set_values(self.values + cross * (innovation_w / variance)[:, None])

    def widen_gains(self, deviations: Float64Array) -> None:
        """Add relative standard `deviations` (kinds,) to the gains, and none to the shapes."""
        scaled = self.values * deviations[:, None]
        self.covariance += scaled[:, :, None] * scaled[:, None, :]

    def scale_gains(self, factors: Float64Array) -> None:
        self._set_values(self.values * factors[:, None])

    def _set_values(self, values: Float64Array) -> None:
        """Make each response non-decreasing, with a gain from `MIN_GAIN` to 1."""
        upper = np.maximum.accumulate(values, axis=1)
        lower = np.minimum.accumulate(values[:, ::-1], axis=1)[:, ::-1]
        values = ((upper + lower) / 2).clip(1e-6, 1)
        self.values = values * np.maximum(MIN_GAIN / values[:, -1:], 1)
