"""The step response of each device kind, learnt from meter readings by Kalman filters.

A response is piecewise linear over `KNOTS_S`, so it represents any gain, dead time and lag, and any
mixture of them. A kind's power is linear in the knot values:

    power(t) = sum over commands of step_w * response(t - sent_s - link delay)

The prior is a Gaussian mixture, with one component and one filter per rise time. The first readings
select the components, which gives the end of a response long before any reading has shown it.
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
_CORRELATION: Final = np.exp(-np.abs(_LOG_TIMES[:, None] - _LOG_TIMES))

# The components of the prior are log-logistic curves. In the first, every kind is instant.
_PRIOR_HALF_RISE_TIMES_S: Final = np.append(1e-9, np.geomspace(0.25, 27, 11))
# By kind, the most likely half rise time. Measured home batteries have about 1 s of dead
# time, and grid codes give inverters and chargers up to 15 s.
_TYPICAL_HALF_RISE_TIMES_S: Final = np.array([1.5, 4, 4])
_LOG_RISE_TIME_DEVIATION: Final = 1.0
_PRIOR_INSTANT_PROBABILITY: Final = 0.1
_PRIOR_STEEPNESS: Final = 2.5
_PRIOR_GAIN: Final = 0.95
# Standard deviations within a component:
_TIME_DEVIATION: Final = 0.25  # relative, as are the next two
_STEEPNESS_DEVIATION: Final = 0.25
_GAIN_DEVIATION: Final = 0.07
_SHAPE_DEVIATION: Final = 0.05  # at half of the rise

_DRIFT_DEVIATIONS: Final = 0.5 / (1 + (KNOTS_S / 15) ** 2)
_DRIFT_COVARIANCE: Final = _CORRELATION * np.outer(_DRIFT_DEVIATIONS, _DRIFT_DEVIATIONS) + 0.1**2
_FORGETTING_RATE: Final = 1e-5  # per reading, towards `_DRIFT_COVARIANCE`
_MIN_WEIGHT: Final = 1e-9
_DEGREES_OF_FREEDOM: Final = 4  # of the t-distribution by which innovations weight the components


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


def _compute_outer_products(vectors: Float64Array) -> Float64Array:
    return vectors[..., :, None] * vectors[..., None, :]


def _create_prior() -> tuple[Float64Array, Float64Array]:
    """Return the components' means (components, knots) and covariances."""
    logits = _PRIOR_STEEPNESS * np.log(KNOTS_S.clip(1e-3) / _PRIOR_HALF_RISE_TIMES_S[:, None])
    values = 1 / (1 + np.exp(-logits))
    slopes = values * (1 - values)  # by logit
    covariances = _CORRELATION * _compute_outer_products(_SHAPE_DEVIATION * np.sqrt(4 * slopes))
    covariances += _compute_outer_products(_TIME_DEVIATION * _PRIOR_STEEPNESS * slopes)
    covariances += _compute_outer_products(_STEEPNESS_DEVIATION * logits * slopes)
    covariances += _compute_outer_products(_GAIN_DEVIATION * values)
    values[1:] *= _PRIOR_GAIN
    return values, covariances


class ResponseModel:
    """`values` (kinds, knots) and `covariance` (kinds, knots, knots) are the mixture's moments."""

    def __init__(self) -> None:
        self.assume_unknown_response()
        self.link_delay_s = 0.0  # the mean, one way

    @property
    def gains(self) -> Float64Array:
        return self.values[:, -1]

    def assume_unknown_response(self) -> None:
        means, covariances = _create_prior()
        log_ratios = np.log(_PRIOR_HALF_RISE_TIMES_S[1:, None] / _TYPICAL_HALF_RISE_TIMES_S)
        weights = np.exp(-((log_ratios / _LOG_RISE_TIME_DEVIATION) ** 2) / 2)
        # The first axes are (components, kinds).
        self._set_weights(_PRIOR_INSTANT_PROBABILITY, weights)
        self._means, self._covariances = (
            np.repeat(array[:, None], KIND_COUNT, axis=1) for array in (means, covariances)
        )
        self._update_moments()

    def assume_instant_response(self) -> None:
        """Replace the mixture with one wide prior. It learns more slowly, but cannot overdrive."""
        self.restore_moments(np.ones_like(self.values), _DRIFT_COVARIANCE)

    def restore_moments(self, values: Float64Array, covariance: Float64Array) -> None:
        """Give every component the same moments."""
        self._means[:], self._covariances[:] = values, covariance
        self._update_moments()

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
        self._covariances += _FORGETTING_RATE * (_DRIFT_COVARIANCE - self._covariances)
        cross = np.einsum("ckij,kj->cki", self._covariances, regressors_w)
        variance = (cross * regressors_w).sum(axis=2) + noise_w**2
        innovation_w = measured_w - (self._means * regressors_w).sum(axis=2)
        ratio = 1 + innovation_w**2 / (_DEGREES_OF_FREEDOM * variance)
        self._update_weights((variance * ratio ** (_DEGREES_OF_FREEDOM + 1)) ** -0.5)
        # An innovation beyond 3 standard deviations is a disturbance, and counts as one of 3.
        variance = np.maximum(variance, (innovation_w / 3) ** 2)
        self._covariances -= _compute_outer_products(cross) / variance[..., None, None]
        self._set_means(self._means + cross * (innovation_w / variance)[..., None])

    def widen_gains(self, deviations: Float64Array) -> None:
        """Add relative standard `deviations` (kinds,) to the gains, and none to the shapes."""
        self._covariances += _compute_outer_products(self._means * deviations[:, None])

    def scale_gains(self, factors: Float64Array) -> None:
        self._set_means(self._means * factors[:, None])

    def _update_weights(self, likelihoods: Float64Array) -> None:
        weights, probability = self._weights[1:] * likelihoods[1:], self._weights[0, 0]
        ratios = likelihoods[0] * (1 - probability) / weights.sum(axis=0)
        odds = probability / (1 - probability) * ratios.prod()
        self._set_weights(odds / (1 + odds), weights)

    def _set_weights(self, instant_probability: float, weights: Float64Array) -> None:
        """`weights` are those of the other components, in any scale."""
        probability = min(max(instant_probability, _MIN_WEIGHT), 1 - _MIN_WEIGHT)
        weights = (1 - probability) * (weights / weights.sum(axis=0)).clip(_MIN_WEIGHT)
        self._weights = np.vstack([np.full(KIND_COUNT, probability), weights])

    def _set_means(self, means: Float64Array) -> None:
        """Make each response non-decreasing, with a gain from `MIN_GAIN` to 1."""
        upper = np.maximum.accumulate(means, axis=2)
        lower = np.minimum.accumulate(means[..., ::-1], axis=2)[..., ::-1]
        means = ((upper + lower) / 2).clip(1e-6, 1)
        self._means = means * np.maximum(MIN_GAIN / means[..., -1:], 1)
        self._update_moments()

    def _update_moments(self) -> None:
        self.values: Float64Array = np.einsum("ck,cki->ki", self._weights, self._means)
        spreads = self._covariances + _compute_outer_products(self._means - self.values)
        self.covariance: Float64Array = np.einsum("ck,ckij->kij", self._weights, spreads)
