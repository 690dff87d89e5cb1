"""One grantor and its holders as a finite transition system over the production lease code.

The tier assumes that its parent honours each grant until it is released or expires, and guarantees
the same to its own holders. So the cell tier and the feeder tier are checked separately.

Times are relative to the present and lease ids are positions, so the state space is finite while
runs have any length, with any number of failovers and reboots. The reductions keep the worst case:

- A sent round stays in the network until it expires. The invariant offers it to every holder in
  every state, which covers loss, delay, duplication, reordering and a pause before sending.
- Tokens are fresh, and a release arrives at once. An older token only shortens a lease, and a late
  release equals a late acceptance.
- The grantor's clock is as fast, and the holders' clocks as slow, as the drift bound allows.
- A round commits when it is issued. A round that never commits is never sent.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np

from cellvpp.leases.holder import accept_lease, create_holders
from cellvpp.leases.image import NO_CEILING, LedgerImage
from cellvpp.leases.ledger import Ledger, _LiveRound
from cellvpp.leases.terms import LeaseId, LeaseMargins, LeaseRequest, Token

# One tick is one second of true time. These rates make all clock arithmetic exact.
CLOCK_DRIFT = 0.5
GRANTOR_RATE = 1 + CLOCK_DRIFT
HOLDER_RATE = 1 - CLOCK_DRIFT
SETTLE_TICKS = 1
OLD_EPOCH, CURRENT_EPOCH = 1, 2
PERMANENT = float("inf")


class CoarseMargins(LeaseMargins, frozen=True):
    """Allows a drift that moves an expiry by a whole tick."""

    def __post_init__(self):
        pass


@dataclass(frozen=True, kw_only=True)
class Configuration:
    """Limits are tuples of shape (holders, rows). A grant is a tuple in which larger is more."""

    defaults: tuple
    demands: tuple
    default_grant: tuple
    grants: tuple
    check_fit: Callable[[tuple, tuple], bool]
    has_leased_parent: bool  # otherwise a grant is a rating, which holds until the next derate
    lease_ticks: int = 1
    grant_ticks: tuple = (2,)  # the possible remaining times of a grant when it arrives
    max_round_count: int = 3  # in the network at once
    ceilings: tuple = ()  # that any round may adopt; otherwise it keeps the ledger's


class Charge(NamedTuple):
    limits: tuple
    remaining_s: float


class Grant(NamedTuple):
    value: tuple
    remaining_ticks: float


class LedgerState(NamedTuple):
    limits: tuple
    inherited: Charge | None
    charges: tuple  # a Charge or None for each round of the current epoch
    ceilings: tuple


class Message(NamedTuple):
    age_ticks: int
    duration_s: float
    limits: tuple


class HolderState(NamedTuple):
    held_position: int  # of the accepted message, from 1; 0 if none
    boot_position: int  # messages up to this position echo a token of an earlier boot


class State(NamedTuple):
    ledger: LedgerState
    image: tuple  # the committed limits, charges and ceilings
    messages: tuple
    holders: tuple
    grant: Grant  # the newest, as the head knows it
    honoured: tuple  # the grants that the parent still charges
    adopted_ceilings: tuple  # by the newest round that changed them


@cache
def compute_maximum(vectors):
    return tuple(map(max, zip(*vectors, strict=True)))


def to_array(limits):
    return np.array(limits, np.int32).T.copy()


def to_tuple(array):
    return tuple(map(tuple, array.T.tolist()))


class Tier:
    """The lease rules as designed. `weakenings.py` overrides one method for each rule."""

    ledger_class = Ledger
    margins = CoarseMargins(CLOCK_DRIFT, SETTLE_TICKS)

    def __init__(self, configuration):
        self.configuration = configuration
        self.ledger_defaults = configuration.defaults
        self.lease_s = configuration.lease_ticks * HOLDER_RATE
        self.horizon_ticks = configuration.lease_ticks + SETTLE_TICKS
        self.no_ceilings = to_tuple(np.full_like(to_array(configuration.defaults), NO_CEILING))
        self.default_grant = Grant(configuration.default_grant, PERMANENT)
        for name in (
            *("run_round", "run_release", "run_takeover", "age_ledger"),
            *("compute_duration_s", "offer_lease", "compute_acting_limits"),
        ):
            setattr(self, name, cache(getattr(self, name)))

    def create_initial_state(self):
        defaults = self.ledger_defaults
        holders = (HolderState(0, 0),) * len(defaults)
        ledger = LedgerState(defaults, None, (), self.no_ceilings)
        image = (defaults, defaults, self.no_ceilings)
        return State(ledger, image, (), holders, self.default_grant, (), self.no_ceilings)

    def is_safe(self, state):
        """Return whether all that the holders could act on fits what the parent honours.

        The newest limits, issued or inherited, must also be within the adopted ceilings.
        """
        for limits, ceilings in zip(state.ledger.limits, state.adopted_ceilings, strict=True):
            if compute_maximum((limits, ceilings)) != ceilings:
                return False
        acting = tuple(
            self.compute_acting_limits(state.messages, index, holder)
            for index, holder in enumerate(state.holders)
        )
        grants = (self.default_grant.value, *[grant.value for grant in state.honoured])
        return self.configuration.check_fit(acting, compute_maximum(grants))

    def list_transitions(self, state):
        yield ("tick",), self.advance_time(state)
        yield ("failover",), self.fail_over(state)
        for index, holder in enumerate(state.holders):
            yield ("reboot", index), self.reboot(state, index)
            for position, message in enumerate(state.messages, start=1):
                if self.offer_lease(holder, position, message) is not None:
                    yield ("release", index, position), self.release(state, index, position)
        if len(state.messages) < self.configuration.max_round_count:
            for granted in (state, *self.list_new_grants(state)):
                for demand in self.configuration.demands:
                    yield ("round", granted.grant, demand), self.issue_round(granted, demand)
                    for ceilings in self.configuration.ceilings:
                        capped = self.issue_round(self.adopt_ceilings(granted, ceilings), demand)
                        yield ("round", granted.grant, demand, ceilings), capped

    def adopt_ceilings(self, state, ceilings):
        ledger = state.ledger._replace(ceilings=ceilings)
        return state._replace(ledger=ledger, adopted_ceilings=ceilings)

    def list_new_grants(self, state):
        for value in self.configuration.grants:
            if not self.configuration.has_leased_parent:
                pending = [
                    Grant(old, min(ticks, self.horizon_ticks)) for old, ticks in state.honoured
                ]
                yield self.add_grant(state, pending, Grant(value, PERMANENT))
                continue
            for ticks in self.configuration.grant_ticks:
                # The parent charges each grant for a full lease, so expiries are in order.
                if all(old.remaining_ticks <= ticks for old in state.honoured):
                    yield self.add_grant(state, state.honoured, Grant(value, ticks))

    def add_grant(self, state, honoured, grant):
        larger = [
            old for old in honoured if compute_maximum((old.value, grant.value)) != grant.value
        ]
        return state._replace(grant=grant, honoured=(*larger, grant))

    def issue_round(self, state, demand):
        ledger, image, fits = self.run_round(state.ledger, demand, state.grant.value)
        message = Message(0, self.compute_duration_s(state.grant), ledger.limits)
        releases_parent = fits and state.grant != self.default_grant
        honoured = (state.grant,) if releases_parent else state.honoured
        messages = (*state.messages, message)
        return state._replace(ledger=ledger, image=image, messages=messages, honoured=honoured)

    def release(self, state, index, position):
        """Holder `index` accepts the message at `position`, settles and releases older ones."""
        sequence = position - len(state.messages) + len(state.ledger.charges)
        held_id = LeaseId(CURRENT_EPOCH, sequence) if sequence > 0 else LeaseId(OLD_EPOCH, position)
        holder = HolderState(position, state.holders[index].boot_position)
        state = self.replace_holder(state, index, holder)
        return state._replace(ledger=self.run_release(state.ledger, held_id, index))

    def reboot(self, state, index):
        return self.replace_holder(state, index, HolderState(0, len(state.messages)))

    def replace_holder(self, state, index, holder):
        return state._replace(holders=(*state.holders[:index], holder, *state.holders[index + 1 :]))

    def fail_over(self, state):
        grant = self.default_grant if self.configuration.has_leased_parent else state.grant
        return state._replace(ledger=self.run_takeover(state.image), grant=grant)

    def advance_time(self, state):
        ledger = self.age_ledger(state.ledger)
        messages = tuple(
            Message(min(age_ticks + 1, self.horizon_ticks), duration_s, limits)
            for age_ticks, duration_s, limits in state.messages
        )
        holders = state.holders
        while messages and self.is_expired(messages[0]):
            if len(ledger.charges) == len(messages):
                if ledger.charges[0]:
                    break
                ledger = ledger._replace(charges=ledger.charges[1:])
            messages = messages[1:]
            holders = tuple(
                HolderState(max(held - 1, 0), max(boot - 1, 0)) for held, boot in holders
            )
        honoured = tuple(Grant(value, ticks - 1) for value, ticks in state.honoured if ticks > 1)
        value, ticks = state.grant
        grant = Grant(value, ticks - 1) if ticks > 1 else self.default_grant
        return State(
            ledger, state.image, messages, holders, grant, honoured, state.adopted_ceilings
        )

    def is_expired(self, message):
        is_old = message.age_ticks == self.horizon_ticks
        return is_old and not self.could_act(HolderState(0, 0), 1, message)

    def could_act(self, holder, position, message):
        if position == holder.held_position:
            holder = holder._replace(held_position=0)
        expiry_s = self.offer_lease(holder, position, message)
        if expiry_s is None or message.duration_s <= 0:
            return False
        return expiry_s / HOLDER_RATE + SETTLE_TICKS > 0

    def compute_acting_limits(self, messages, index, holder):
        leases = [
            message.limits[index]
            for position, message in enumerate(messages, start=1)
            if self.could_act(holder, position, message)
        ]
        return compute_maximum((self.configuration.defaults[index], *leases))

    # The remaining methods call the production code. On every clock, the present is time 0.

    def offer_lease(self, holder, position, message):
        """Return the expiry on the holder's clock, or None if the holder refuses the lease."""
        holders = create_holders(1)
        holders.lease_id[0] = holder.held_position
        has_own_token = position > holder.boot_position
        token_time_s = -message.age_ticks * HOLDER_RATE
        if accept_lease(holders, 0, position, has_own_token, token_time_s, message.duration_s):
            return float(holders.expiry_s[0])
        return None

    def compute_duration_s(self, grant):
        request = LeaseRequest(Token(0, 0.0), 0.0)
        deadline_s = grant.remaining_ticks * GRANTOR_RATE
        return min(self.lease_s, self.margins.compute_settled_duration_s(request, deadline_s))

    def run_round(self, state, demand, grant):
        ledger = self.load_ledger(state)

        def check_fit(limits, parents):
            return np.full(len(parents), self.configuration.check_fit(to_tuple(limits), grant))

        issued = ledger.issue_round(to_array(demand), np.ones(len(demand), bool), check_fit, 0.0)
        return self.dump_ledger(ledger), tuple(map(to_tuple, issued.image)), bool(issued.fits[0])

    def run_release(self, state, held_id, index):
        ledger = self.load_ledger(state)
        ledger.release(held_id, np.ones(1, bool), index)
        return self.dump_ledger(ledger)

    def run_takeover(self, image):
        ledger = self.load_ledger(self.create_initial_state().ledger)
        ledger.inherit(LedgerImage(*map(to_array, image)), 0.0)
        return self.dump_ledger(ledger)

    def age_ledger(self, state):
        ledger = self.load_ledger(state)
        ledger.compute_charges(GRANTOR_RATE)
        return self.dump_ledger(ledger, now_s=GRANTOR_RATE)

    def load_ledger(self, state):
        holder_start = np.array([0, len(self.ledger_defaults)], np.int32)
        defaults = to_array(self.ledger_defaults)
        ledger = self.ledger_class(
            defaults, holder_start, self.lease_s, self.margins, CURRENT_EPOCH
        )
        ledger.lease_id = LeaseId(CURRENT_EPOCH, len(state.charges))
        ledger.limits, ledger.ceilings = to_array(state.limits), to_array(state.ceilings)
        ledger._live_rounds = [
            _LiveRound(
                LeaseId(CURRENT_EPOCH, sequence), to_array(charge.limits), charge.remaining_s
            )
            for sequence, charge in enumerate((state.inherited, *state.charges))
            if charge
        ]
        return ledger

    def dump_ledger(self, ledger, now_s=0.0):
        charges = [None] * (ledger.lease_id.sequence + 1)
        for lease_id, limits, expiry_s in ledger._live_rounds:
            charges[lease_id.sequence] = Charge(to_tuple(limits), expiry_s - now_s)
        return LedgerState(
            to_tuple(ledger.limits), charges[0], tuple(charges[1:]), to_tuple(ledger.ceilings)
        )
