"""Rule 6: how far one round may move the limits of each horizon toward their targets."""

from collections.abc import Generator
from functools import partial
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array
from cellvpp.leases.horizons import FitEvaluator, Horizon
from cellvpp.leases.scaling import LimitScaler


class HorizonLimits(NamedTuple):
    """What one round decided for one horizon."""

    limits: Int32Array
    target: Int32Array  # before growth was held back


class RoundPlanner:
    """Plans the horizons of one round, longest first."""

    def __init__(
        self,
        scaler: LimitScaler,
        charges: dict[Horizon, Int32Array],
        evaluate_fit: FitEvaluator,
        has_lasting_charges: bool,
    ) -> None:
        """`charges` has the horizons in use.

        `has_lasting_charges` says that a charge may block growth for minutes. It is then worth two
        more checks to keep export from blocking import, and the reverse.
        """
        self._scaler = scaler
        self._charges = charges
        self._evaluate_fit = evaluate_fit
        self._scale = scaler.scale_directions_to_fit if has_lasting_charges else scaler.scale_to_fit
        self._fits = np.ones((len(Horizon), len(scaler.parents)), np.bool_)

    def find_releasable_grants(self) -> BoolArray:
        """Mark, per horizon and parent, where its charges and those of shorter horizons fit."""
        return np.logical_and.accumulate(self._fits[::-1])[::-1].copy()

    def keep_limits(self, horizon: Horizon) -> None:
        """Record whether the charges of a horizon that this round does not change fit."""
        self._fits[horizon] = self._evaluate_fit(
            horizon, self._charges[horizon], self._scaler.parents
        )

    def plan_limits(
        self, horizon: Horizon, target: Int32Array, previous: HorizonLimits, defaults: Int32Array
    ) -> Generator[None, None, HorizonLimits]:
        """Return limits up to `target`, which is reduced in place until it fits by itself."""
        scaler, charges = self._scaler, self._charges[horizon]
        check_growth = partial(self._fits_with_shorter_horizons, horizon)
        limits, fits = target, self._fits[horizon]
        yield
        fits[:] = check_growth(np.maximum(charges, target), scaler.parents)
        yield
        if not fits.all():
            blocked = scaler.parents[~fits]
            fits[blocked] = check_growth(charges, blocked)
            if horizon != Horizon.DEFAULT:  # whose older grants never expire
                check_round = partial(self._fits_with_longer_horizons, horizon)
                yield from self._scale(defaults, target, blocked, check_round)
            upper, growing = np.maximum(charges, target), blocked[fits[blocked]]
            yield
            # Holders have had a round to release for the previous target, so growth up to it is
            # kept whole if it fits. Otherwise each new request would block the earlier ones.
            awaited = np.minimum(upper, np.maximum(charges, previous.target))
            lower = scaler.select_fitting(awaited, charges, growing, check_growth)
            yield from self._scale(lower, upper, growing, check_growth)
            is_frozen = scaler.mark_holders(scaler.parents[~fits])
            np.copyto(upper, np.maximum(previous.limits, defaults), where=is_frozen)
            limits = np.minimum(target, upper, out=upper)
        for other in self._charges:
            if horizon <= other and horizon != Horizon.FAST:
                self._charges[other] = np.maximum(self._charges[other], limits)
        return HorizonLimits(limits, target)

    def _fits_with_shorter_horizons(
        self, horizon: Horizon, charges: Int32Array, parents: Int32Array
    ) -> BoolArray:
        fits = self._evaluate_fit(horizon, charges, parents)
        for shorter, shorter_charges in self._charges.items():
            if shorter > horizon:
                combined = np.maximum(charges, shorter_charges)
                fits[fits] = self._evaluate_fit(shorter, combined, parents[fits])
        return fits

    def _fits_with_longer_horizons(
        self, horizon: Horizon, limits: Int32Array, parents: Int32Array
    ) -> BoolArray:
        outlasting = self._charges[max(other for other in self._charges if other < horizon)]
        return self._evaluate_fit(horizon, np.maximum(limits, outlasting), parents)
