"""The grantor's side of a lease: rules 5, 6 and 9.

One ledger serves many parents (feeders or cells), each with a contiguous range of holders (cells
or homes). Limits are int32 arrays of shape (rows, holders) in which a larger value is always more
for the holder, so the narrowest voltage band is an elementwise maximum like any other charge.

    issue_round -> live -> released by its holder, or expired -> forgotten

A holder's ceiling caps its leases, even below its default. It never lowers the charge below the
default, to which the holder returns when its lease lapses.
"""

from collections.abc import Callable, Generator, Iterator
from typing import Final, NamedTuple, cast

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.leases.image import NO_CEILING, LedgerImage
from cellvpp.leases.terms import LeaseId, LeaseMargins
from cellvpp.vectorisation import get_span

# Says, for each of the given parents, whether the limits fit its newest grant. It must be monotone
# in the limits, and true for the defaults.
FitCheck = Callable[[Int32Array, Int32Array], BoolArray]

_BISECTION_STEP_COUNT: Final = 6


class Round(NamedTuple):
    """One round of leases. Commit `image` before sending `image.limits` (rule 2)."""

    lease_id: LeaseId
    image: LedgerImage
    fits: BoolArray  # (parents,) all charges fit the newest grant, so older grants can be released


class _LiveRound(NamedTuple):
    lease_id: LeaseId
    limits: Int32Array  # the default for holders that have released it
    expiry_s: float


def finish_round(steps: Generator[None, None, Round]) -> Round:
    """Run the remaining `steps` of a round without yielding."""
    try:
        while True:
            next(steps)
    except StopIteration as end:
        return cast(Round, end.value)


class Ledger:
    """Every lease that a holder may still act on, for one head's epoch."""

    def __init__(
        self,
        defaults: Int32Array,
        holder_start: Int32Array,
        duration_s: float,
        margins: LeaseMargins,
        epoch: int,
    ) -> None:
        self._defaults = defaults
        self._holder_start = holder_start
        self._holder_counts = np.diff(holder_start)
        self._duration_s = duration_s
        self._margins = margins
        self._parents = np.arange(len(holder_start) - 1, dtype=np.int32)
        self._live_rounds: list[_LiveRound] = []
        self._previous_target = defaults  # of the newest round, before rule 6 held back growth
        self.lease_id = LeaseId(epoch, 0)
        self.limits = defaults  # of the newest round
        # For the following rounds; replace the array to change it. A negative ceiling leases zero.
        self.ceilings: Int32Array = np.full_like(defaults, NO_CEILING)

    def inherit(self, image: LedgerImage, now_s: float) -> None:
        """Count the previous heads' charges as live for a full lease from `now_s` (rule 9)."""
        self.ceilings = image.ceilings.copy()
        self.limits = apply_ceilings(np.maximum(image.limits, self._defaults), self.ceilings)
        self._add_live_round(image.charges, now_s)

    def release(self, held_id: LeaseId, has_released: BoolArray, first_holder: int = 0) -> None:
        """Stop charging the marked holders for the rounds before `held_id`."""
        self._live_rounds = [
            live_round
            for live_round in self._live_rounds
            if live_round.lease_id >= held_id
            or _clear_released(live_round.limits, self._defaults, has_released, first_holder)
        ]

    def compute_charges(self, now_s: float, holders: slice = slice(None)) -> Int32Array:
        """Return the maximum of the default and every lease that may be live (rule 5)."""
        self._live_rounds = [entry for entry in self._live_rounds if entry.expiry_s > now_s]
        charges = self._defaults[:, holders].copy()
        for live_round in self._live_rounds:
            np.maximum(charges, live_round.limits[:, holders], out=charges)
        return charges

    def issue_round(
        self, desired: Int32Array, is_requesting: BoolArray, check_fit: FitCheck, now_s: float
    ) -> Round:
        return finish_round(self.issue_round_in_steps(desired, is_requesting, check_fit, now_s))

    def issue_round_in_steps(
        self, desired: Int32Array, is_requesting: BoolArray, check_fit: FitCheck, now_s: float
    ) -> Generator[None, None, Round]:
        """Move toward `desired` as far as rule 6 allows, and charge the result.

        The round may only be sent with tokens that were received by `now_s` (rule 3). Between
        steps, holders may release, but no other round may start.
        """
        charges, ceilings = self.compute_charges(now_s), self.ceilings
        target = limits = np.maximum(np.minimum(desired, ceilings), self._defaults)
        np.copyto(limits, self._defaults, where=~is_requesting)
        new_charges = np.maximum(charges, limits)
        yield
        fits = check_fit(new_charges, self._parents)
        yield
        if not fits.all():
            blocked = self._parents[~fits]
            fits[blocked] = check_fit(charges, blocked)
            yield from self._scale_to_fit(self._defaults, limits, blocked, check_fit)
            upper = np.maximum(charges, limits)
            yield from self._limit_growth(charges, upper, blocked[fits[blocked]], check_fit)
            may_grow = fits.repeat(self._holder_counts)
            np.copyto(upper, np.maximum(self.limits, self._defaults), where=~may_grow)
            limits = np.minimum(target, upper, out=upper)
            np.maximum(charges, limits, out=new_charges)
        limits = apply_ceilings(limits, ceilings)
        self.lease_id = LeaseId(self.lease_id.epoch, self.lease_id.sequence + 1)
        self.limits, self._previous_target = limits, target
        self._add_live_round(limits, now_s)
        return Round(self.lease_id, LedgerImage(limits, new_charges, ceilings), fits)

    def reduce_to_fit(self, limits: Int32Array, check_fit: FitCheck) -> Int32Array:
        """Return `limits`, moved toward the defaults for each parent that they do not fit."""
        reduced = limits.copy()
        list(self._scale_to_fit(self._defaults, reduced, self._parents, check_fit))
        return reduced

    def _add_live_round(self, limits: Int32Array, now_s: float) -> None:
        expiry_s = self._margins.compute_expiry_s(now_s, self._duration_s)
        self._live_rounds.append(_LiveRound(self.lease_id, limits.copy(), expiry_s))

    def _limit_growth(
        self, charges: Int32Array, upper: Int32Array, parents: Int32Array, check_fit: FitCheck
    ) -> Iterator[None]:
        """Reduce `upper` until it fits each of `parents`, whose `charges` fit.

        Growth to the previous target is kept whole if it fits, because holders have had a round to
        release for it. Otherwise each new request would block the earlier ones.
        """
        yield
        floor = np.minimum(upper, np.maximum(charges, self._previous_target))
        fits = np.zeros(len(self._parents), np.bool_)
        fits[parents] = check_fit(floor, parents)
        np.copyto(floor, charges, where=(~fits).repeat(self._holder_counts))
        yield from self._scale_to_fit(floor, upper, parents, check_fit)

    def _scale_to_fit(
        self, lower: Int32Array, upper: Int32Array, parents: Int32Array, check_fit: FitCheck
    ) -> Iterator[None]:
        """Move `upper` toward `lower`, which fits, until it fits each of `parents`."""
        yield
        parents = parents[~check_fit(upper, parents)]
        if not len(parents):
            return
        fitting_fraction = np.zeros(len(parents))
        trial = upper.copy()
        for step in range(1, _BISECTION_STEP_COUNT + 1):
            yield
            fraction = fitting_fraction + 0.5**step
            _interpolate(lower, upper, self._holder_start, parents, fraction, trial)
            fitting_fraction = np.where(check_fit(trial, parents), fraction, fitting_fraction)
        _interpolate(lower, upper, self._holder_start, parents, fitting_fraction, upper)


def apply_ceilings(limits: Int32Array, ceilings: Int32Array) -> Int32Array:
    return np.minimum(limits, np.maximum(ceilings, 0))


@kernel
def _clear_released(
    limits: Int32Array, defaults: Int32Array, has_released: BoolArray, first_holder: int
) -> bool:
    """Reset the marked holders' limits to the defaults, and return whether any limit is larger."""
    has_charge = False
    for row in range(len(limits)):
        row_limits, row_defaults = limits[row], defaults[row]
        range_limits, range_defaults = row_limits[first_holder:], row_defaults[first_holder:]
        for index in range(len(has_released)):
            limit, default = range_limits[index], range_defaults[index]
            range_limits[index] = default if has_released[index] else limit
        for holder in range(len(row_limits)):
            has_charge |= row_limits[holder] > row_defaults[holder]
    return has_charge


@kernel
def _interpolate(
    lower: Int32Array,
    upper: Int32Array,
    holder_start: Int32Array,
    parents: Int32Array,
    fraction: Float64Array,
    result: Int32Array,
) -> None:
    """result = lower + floor(fraction * (upper - lower)), for the holders of `parents`."""
    for index in range(len(parents)):
        for row in range(len(lower)):
            for holder in get_span(holder_start, parents[index]):
                span = upper[row, holder] - lower[row, holder]
                result[row, holder] = lower[row, holder] + int(fraction[index] * span)
