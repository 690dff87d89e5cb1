"""The grantor's side of leases and defaults: rules 5 and 9, and the order of a round.

One ledger serves many parents (feeders or cells), each with a contiguous range of holders (cells
or homes). Limits are int32 arrays of shape (rows, holders) in which a larger value is always more
for the holder, so the narrowest voltage band is an elementwise maximum like any other charge.

    start_round -> finish_round -> live -> released by its holder, or expired -> forgotten

A round gives each holder a default, and may give it a slow or a fast lease. A default is a lease
that never expires. It is never above the limit that it travels with, so a lapse raises no power.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import NO_CEILING, LedgerImage
from cellvpp.leases.live_leases import LiveLeases
from cellvpp.leases.scaling import BoundCheck, LimitScaler
from cellvpp.leases.selection import select_limits
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array


class Lifetimes(NamedTuple):
    """From the start of a round until no holder acts on it, for the longest lease of a horizon."""

    slow_s: float
    fast_s: float


class Proposal(NamedTuple):
    """What a round aims for. The tier's rows decide how much of it rule 6 allows."""

    limits: Int32Array  # the charges, for a holder that gets no lease
    defaults: Int32Array
    charges: Int32Array
    previous: Int32Array  # the limits of the round before
    is_leased: BoolArray  # (holders,)


class Round(NamedTuple):
    """One round of leases. Commit `image` before sending its limits or defaults (rule 2)."""

    lease_id: LeaseId
    image: LedgerImage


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
        self._retired_ceilings: Int32Array = np.broadcast_to(np.int32(NO_CEILING), defaults.shape)
        # Of the newest round. A holder that got no lease has its default as its limit.
        self.lease_id = LeaseId(epoch, 0)
        self.limits = self.defaults = defaults
        self.default_charges = defaults  # the largest default that each holder may have
        self.lifetimes = lifetimes  # for the following rounds

    def inherit(self, image: LedgerImage, now_s: float) -> None:
        """Count the previous heads' charges as live for a full lease from `now_s` (rule 9)."""
        self._retired_ceilings = image.retired_ceilings
        if image.defaults is not None and image.default_charges is not None:
            self.defaults = image.defaults
            self._charge_defaults(image.default_charges, self.lease_id.sequence)
        self.limits = np.maximum(image.limits, self.defaults)
        everyone = np.ones(self.defaults.shape[1], np.bool_)
        for horizon, charges in ((Horizon.SLOW, image.slow_charges), (Horizon.FAST, image.charges)):
            if charges is not None:
                self._charge_leases(horizon, charges, everyone, now_s)

    def release(
        self, held_ids: Int64Array, first_holder: int = 0, residuals: Int32Array | None = None
    ) -> None:
        """Stop charging each holder for the rounds before its packed id in `held_ids`.

        `residuals` is what all holders still use of those rounds, and is charged until they expire.
        """
        sequences = held_ids - LeaseId(self.lease_id.epoch, 0).pack()
        is_issued = (sequences > 0) & (sequences <= self.lease_id.sequence)
        held_sequences = sequences.astype(np.int32) * is_issued
        for horizon, live in self._live.items():
            if residuals is None or horizon == Horizon.DEFAULT:
                live.release(held_sequences, first_holder)
            else:
                live.cap_rounds(held_sequences, residuals)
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

    def compute_charges(self, now_s: float, holders: slice = slice(None)) -> Int32Array:
        """Return the maximum of every default and lease that may be live (rule 5)."""
        self._expire_rounds(now_s)
        charges = self.default_charges[:, holders].copy()
        for horizon, live in self._live.items():
            if horizon != Horizon.DEFAULT:
                live.raise_charges(charges, int(holders.start or 0))
        return charges

    def start_round(
        self,
        target: tuple[Int32Array, Int32Array],
        is_leased: BoolArray,
        evaluate_defaults: BoundCheck,
        now_s: float,
    ) -> Proposal:
        """Aim for `target`, the defaults and then the limits.

        A default travels with a lease. It rises only as far as all defaults that holders may have
        pass `evaluate_defaults`. Until `finish_round`, holders may release and report.
        """
        defaults, limits = target
        if (defaults > self.defaults).any():
            defaults = select_limits(is_leased, defaults, np.minimum(defaults, self.defaults))
            upper = np.maximum(defaults, self.default_charges)
            parents = self._scaler.find_parents(np.logical_or.reduce(defaults > self.defaults))
            fits = evaluate_defaults(self.default_charges, parents)
            scale = self._scaler.scale_to_fit
            list(scale(self.default_charges, upper, parents[fits], evaluate_defaults))
            upper = select_limits(self._scaler.mark_holders(parents[fits]), upper, self.defaults)
            defaults = np.minimum(defaults, upper)
        charges = self.compute_charges(now_s)
        limits = select_limits(is_leased, np.maximum(limits, defaults), charges)
        previous = select_limits(is_leased, self.limits, charges)
        return Proposal(limits, defaults, charges, previous, is_leased)

    def finish_round(self, proposal: Proposal, is_slow: BoolArray, now_s: float) -> Round:
        """Charge a `proposal` whose limits have been lowered as far as rule 6 requires.

        The round may only be sent with tokens that were received by `now_s` (rule 3).
        """
        is_leased, previous_defaults = proposal.is_leased, self.defaults
        self.limits = select_limits(is_leased, proposal.limits, proposal.defaults)
        if not np.array_equal(
            defaults := np.minimum(proposal.defaults, self.limits), self.defaults
        ):
            self.defaults = defaults
            self._charge_defaults(previous_defaults, self.lease_id.sequence)
        self.lease_id = LeaseId(self.lease_id.epoch, self.lease_id.sequence + 1)
        self._charge_leases(Horizon.FAST, self.limits, is_leased & ~is_slow, now_s)
        if (is_leased & is_slow).any():
            self._charge_leases(Horizon.SLOW, self.limits, is_leased & is_slow, now_s)
        return Round(self.lease_id, self._create_image(is_slow))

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

    def _create_image(self, is_slow: BoolArray) -> LedgerImage:
        """Each horizon logs only its own charges, so that a lasting one is logged once."""
        charges = self._live[Horizon.FAST].raise_charges(self.limits.copy())
        image = LedgerImage(
            self.limits, charges, self._retired_ceilings, self.defaults, self.default_charges
        )
        if not (slow := self._live.get(Horizon.SLOW)):
            return image
        limits = select_limits(is_slow, self.limits, self.defaults)
        return image._replace(slow_limits=limits, slow_charges=slow.raise_charges(limits.copy()))
