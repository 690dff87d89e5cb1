"""The grantor's side of leases and defaults: rules 5 and 9, and the order of a round.

One ledger serves many parents (feeders or cells), each with a contiguous range of holders (cells
or homes). Limits are int32 arrays of shape (rows, holders) in which a larger value is always more
for the holder, so the narrowest voltage band is an elementwise maximum like any other charge.

    issue_round -> live -> released by its holder, or expired -> forgotten

A round gives each holder a default, and may give it a slow lease, a fast lease or both. A default
is a lease that never expires. A holder's ceiling caps its leases, even below its default. It never
lowers the charge below the default, to which the holder returns when its lease lapses.
"""

from collections.abc import Generator, Iterable
from typing import NamedTuple, cast

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.leases.growth import HorizonLimits, RoundPlanner
from cellvpp.leases.horizons import FitEvaluator, Horizon
from cellvpp.leases.image import NO_CEILING, LedgerImage
from cellvpp.leases.live_leases import LiveLeases
from cellvpp.leases.scaling import LimitScaler
from cellvpp.leases.selection import select_limits
from cellvpp.leases.terms import LeaseId


class Lifetimes(NamedTuple):
    """From the start of a round until no holder acts on it, for the longest lease of a horizon."""

    slow_s: float
    fast_s: float


class Requests(NamedTuple):
    """The holders that a round leases to in one horizon, and the limits that it aims for."""

    desired: Int32Array
    is_requesting: BoolArray


class Round(NamedTuple):
    """One round of leases. Commit `image` before sending its limits or defaults (rule 2)."""

    lease_id: LeaseId
    image: LedgerImage
    fits: BoolArray  # (horizons, parents) grants before the newest can be released


def finish_round(steps: Generator[None, None, Round]) -> Round:
    """Run the remaining `steps` of a round without yielding."""
    try:
        while True:
            next(steps)
    except StopIteration as end:
        return cast(Round, end.value)


class Ledger:
    """Every lease and default that a holder may still act on, for one head's epoch.

    Its public arrays are replaced, never changed.
    """

    def __init__(
        self, defaults: Int32Array, holder_start: Int32Array, lifetimes: Lifetimes, epoch: int
    ) -> None:
        """Holders start with `defaults`, unless an inherited image has others."""
        self._scaler = LimitScaler(holder_start)
        # DEFAULT is present only while a holder may have a larger default than the newest, and
        # SLOW only while a slow round has not expired.
        self._live = {Horizon.FAST: LiveLeases(defaults.shape)}
        self._newest = dict.fromkeys(Horizon, HorizonLimits(defaults, defaults))
        self.lease_id = LeaseId(epoch, 0)
        self.default_charges = defaults  # the largest default that each holder may have
        # For the following rounds:
        self.lifetimes = lifetimes
        self.target_defaults = defaults
        self.ceilings: Int32Array = np.full_like(defaults, NO_CEILING)  # if negative, leases zero

    @property
    def limits(self) -> Int32Array:
        """Each holder's fast lease in the newest round, or else its slow lease, or its default."""
        return self._newest[Horizon.FAST].limits

    @property
    def defaults(self) -> Int32Array:
        """The defaults of the newest round."""
        return self._newest[Horizon.DEFAULT].limits

    def get_limits(self, horizon: Horizon) -> Int32Array:
        """Return the newest round's limits, from a longer horizon for holders that did not ask."""
        return self._newest[horizon].limits

    def inherit(self, image: LedgerImage, now_s: float) -> None:
        """Count the previous heads' charges as live for a full lease from `now_s` (rule 9)."""
        self.ceilings = image.ceilings
        if image.defaults is not None and image.default_charges is not None:
            self._newest = dict.fromkeys(Horizon, HorizonLimits(image.defaults, image.defaults))
            self._charge_defaults(image.default_charges, self.lease_id.sequence)
        everyone = np.ones(self.defaults.shape[1], np.bool_)
        for horizon, limits, charges in (
            (Horizon.SLOW, image.slow_limits, image.slow_charges),
            (Horizon.FAST, image.limits, image.charges),
        ):
            if limits is not None and charges is not None:
                capped = apply_ceilings(np.maximum(limits, self.defaults), self.ceilings)
                self._newest[horizon] = HorizonLimits(capped, self.defaults)
                self._charge_leases(horizon, charges, everyone, now_s)

    def release(
        self, held_ids: Int64Array, first_holder: int = 0, horizons: Iterable[Horizon] = Horizon
    ) -> None:
        """Stop charging each holder for the rounds before its packed id in `held_ids`."""
        sequences = held_ids - LeaseId(self.lease_id.epoch, 0).pack()
        is_issued = (sequences > 0) & (sequences <= self.lease_id.sequence)
        held_sequences = sequences.astype(np.int32) * is_issued
        for horizon in self._live.keys() & horizons:
            self._live[horizon].release(held_sequences, first_holder)
        self._update_default_charges()

    def charge_reported_defaults(self, reported: Int32Array, first_holder: int = 0) -> None:
        """Charge the defaults that holders say they have, even if no known round issued them."""
        holders = slice(first_holder, first_holder + reported.shape[1])
        is_larger = reported > self.default_charges[:, holders]
        if is_larger.any():
            defaults = self.defaults.copy()
            np.copyto(defaults[:, holders], reported, where=is_larger)
            # A round that has already started may omit the defaults, so it cannot release these.
            self._charge_defaults(defaults, self.lease_id.sequence + 1)

    def confirm_disconnection(self, holders: Int32Array) -> None:
        """Charge `holders`, which will never acknowledge it, only the newest default."""
        if live := self._live.get(Horizon.DEFAULT):
            live.discard_leases(holders)
            self._update_default_charges()

    def compute_charges(
        self, now_s: float, holders: slice = slice(None), horizon: Horizon = Horizon.FAST
    ) -> Int32Array:
        """Return the maximum of all that may be live in `horizon` or a longer one (rule 5)."""
        self._expire_rounds(now_s)
        charges = self.default_charges[:, holders].copy()
        for other, live in self._live.items():
            if Horizon.DEFAULT < other <= horizon:
                live.raise_charges(charges, int(holders.start or 0))
        return charges

    def issue_round(
        self, requests: dict[Horizon, Requests], evaluate_fit: FitEvaluator, now_s: float
    ) -> Round:
        return finish_round(self.issue_round_in_steps(requests, evaluate_fit, now_s))

    def issue_round_in_steps(
        self, requests: dict[Horizon, Requests], evaluate_fit: FitEvaluator, now_s: float
    ) -> Generator[None, None, Round]:
        """Move toward `target_defaults` and `requests` as far as rule 6 allows, and charge that.

        `requests` has FAST, and may have SLOW. The round may only be sent with tokens that were
        received by `now_s` (rule 3). Between steps, holders may release and report, but no other
        round may start.
        """
        ceilings = self.ceilings
        self._expire_rounds(now_s)
        horizons = sorted((self._live.keys() | requests.keys()) - {Horizon.DEFAULT})
        charges = {horizon: self.compute_charges(now_s, horizon=horizon) for horizon in horizons}
        charges[Horizon.DEFAULT] = self.default_charges
        planner = RoundPlanner(self._scaler, charges, evaluate_fit, len(self._live) > 1)
        planned = {Horizon.DEFAULT: (yield from self._plan_defaults(planner, requests, ceilings))}
        longer = defaults = planned[Horizon.DEFAULT].limits
        nobody = Requests(defaults, np.zeros(defaults.shape[1], np.bool_))
        for horizon in horizons:
            desired, is_requesting = requests.get(horizon, nobody)
            target = np.maximum(np.minimum(desired, ceilings), defaults)
            target = select_limits(is_requesting, target, defaults)
            plan = yield from planner.plan_limits(horizon, target, self._newest[horizon], defaults)
            longer = apply_ceilings(select_limits(is_requesting, plan.limits, longer), ceilings)
            planned[horizon] = plan._replace(limits=longer)
        self._charge_round(planned, requests, now_s)
        image = self._create_image(charges[Horizon.FAST], ceilings)
        return Round(self.lease_id, image, planner.find_releasable_grants())

    def reduce_to_fit(self, limits: Int32Array, evaluate_fit: FitEvaluator) -> Int32Array:
        """Return `limits`, moved toward the defaults for each parent that they do not fit."""
        return self._scaler.reduce_to_fit(self.defaults, limits, Horizon.FAST, evaluate_fit)

    def _plan_defaults(
        self, planner: RoundPlanner, requests: dict[Horizon, Requests], ceilings: Int32Array
    ) -> Generator[None, None, HorizonLimits]:
        """A default travels with a lease, and does not rise while a ceiling is below its target."""
        previous, target = self._newest[Horizon.DEFAULT], self.target_defaults
        if target is not previous.limits and not np.array_equal(target, previous.limits):
            is_leased = np.logical_or.reduce([part.is_requesting for part in requests.values()])
            may_rise = is_leased & (ceilings >= target)
            target = np.where(may_rise, target, np.minimum(target, previous.limits))
            if not np.array_equal(target, previous.limits):
                return (
                    yield from planner.plan_limits(Horizon.DEFAULT, target, previous, self.defaults)
                )
        planner.keep_limits(Horizon.DEFAULT)
        return previous

    def _charge_round(
        self, planned: dict[Horizon, HorizonLimits], requests: dict[Horizon, Requests], now_s: float
    ) -> None:
        previous_defaults, defaults = self.defaults, planned[Horizon.DEFAULT].limits
        self._newest = {Horizon.SLOW: HorizonLimits(defaults, defaults)} | planned
        if defaults is not previous_defaults:
            self._charge_defaults(previous_defaults, self.lease_id.sequence)
        self.lease_id = LeaseId(self.lease_id.epoch, self.lease_id.sequence + 1)
        for horizon, (_, is_requesting) in requests.items():
            self._charge_leases(horizon, planned[horizon].limits, is_requesting, now_s)

    def _charge_leases(
        self, horizon: Horizon, limits: Int32Array, is_leased: BoolArray, now_s: float
    ) -> None:
        if horizon not in self._live:
            self._live[horizon] = LiveLeases(limits.shape)
        lifetime_s = self.lifetimes.slow_s if horizon == Horizon.SLOW else self.lifetimes.fast_s
        self._live[horizon].add_round(self.lease_id.sequence, limits, is_leased, now_s + lifetime_s)

    def _charge_defaults(self, defaults: Int32Array, sequence: int) -> None:
        """Charge `defaults` beside the newest, until holders acknowledge a later `sequence`."""
        is_larger = np.logical_or.reduce(defaults > self.defaults)
        if Horizon.DEFAULT not in self._live:
            if not is_larger.any():
                self.default_charges = self.defaults
                return
            self._live[Horizon.DEFAULT] = LiveLeases(defaults.shape)
        self._live[Horizon.DEFAULT].add_round(sequence, defaults, is_larger)
        self._update_default_charges()

    def _update_default_charges(self) -> None:
        if live := self._live.get(Horizon.DEFAULT):
            charges = live.raise_charges(self.defaults.copy())
            if np.array_equal(charges, self.defaults):
                del self._live[Horizon.DEFAULT]
                self.default_charges = self.defaults
            elif not np.array_equal(charges, self.default_charges):
                self.default_charges = charges

    def _expire_rounds(self, now_s: float) -> None:
        self._live[Horizon.FAST].expire_rounds(now_s)
        if (slow := self._live.get(Horizon.SLOW)) and not slow.expire_rounds(now_s):
            del self._live[Horizon.SLOW]

    def _create_image(self, earlier_charges: Int32Array, ceilings: Int32Array) -> LedgerImage:
        """Each horizon logs only its own charges, so that a lasting one is logged once."""

        def compute_own_charges(horizon: Horizon) -> Int32Array:
            newest = np.maximum(self._newest[horizon].limits, self.defaults)
            return self._live[horizon].raise_charges(newest)

        if len(self._live) > 1:
            charges = compute_own_charges(Horizon.FAST)
        else:
            charges = np.maximum(earlier_charges, self.limits)
        image = LedgerImage(self.limits, charges, ceilings, self.defaults, self.default_charges)
        if Horizon.SLOW not in self._live:
            return image
        return image._replace(
            slow_limits=self._newest[Horizon.SLOW].limits,
            slow_charges=compute_own_charges(Horizon.SLOW),
        )


def apply_ceilings(limits: Int32Array, ceilings: Int32Array) -> Int32Array:
    return np.minimum(limits, np.maximum(ceilings, 0))
