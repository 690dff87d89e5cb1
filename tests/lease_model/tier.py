"""One grantor and its holders as a finite transition system over the production lease code.

The tier assumes that its parent honours each grant until it is released or expires, and guarantees
the same to its own holders. So the cell tier and the feeder tier are checked separately.

Times are relative to the present and lease ids are positions, so the state space is finite while
runs have any length, with any number of failovers and reboots. The reductions keep the worst case:

- A sent round stays in the network until it expires. The invariant offers it to every holder in
  every state, which covers loss, delay, duplication, reordering and a pause before sending.
- A round's default can be stored even later, so on expiry it joins each holder's stored default.
- Tokens are fresh, and a release arrives at once. An older token only shortens a lease, and a late
  release equals a late acceptance.
- The grantor's clock is as fast, and the holders' clocks as slow, as the drift bound allows.
- A round commits when it is issued. A round that never commits is never sent.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from cellvpp.leases.holder import accept_lease, create_holders
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import LedgerImage
from cellvpp.leases.ledger import Ledger, Lifetimes
from cellvpp.leases.live_leases import SLOT_COUNT
from cellvpp.leases.terms import LeaseId, LeaseMargins, LeaseRequest, Token
from tests.lease_model.ledger_state import (
    LedgerState,
    dump_ledger,
    has_first_round_expired,
    remove_first_round,
    restore_ledger,
    to_array,
    to_tuple,
)

DEFAULT, SLOW, FAST = HORIZONS = tuple(Horizon)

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
    evaluate_fit: Callable[[tuple, tuple], bool]
    limit_round: Callable  # rule 6: the limits for a proposal, a grant and the default charges
    # For a cell's residual. Without it, a grant is a rating, which holds until the next derate.
    compute_least_grant: Callable[[tuple], tuple] | None = None
    lease_ticks: int = 1
    extension_ticks: int = 0  # the part of `lease_ticks` that any round may omit
    grant_ticks: tuple = (2,)  # the possible remaining times of a grant when it arrives
    max_round_count: int = 3  # in the network at once
    target_defaults: tuple = ()  # that any round may aim for; otherwise `defaults`
    default_grants: tuple = ()  # that may come with a grant; otherwise `default_grant`
    slow_holders: tuple = (False, False)
    slow_extra_ticks: int = 0  # by which slow leases and grants are longer than fast ones
    slot_count: int = SLOT_COUNT
    has_rounds_without_grant: bool = False  # as when only the shard's other cells have one

    @property
    def has_leased_parent(self):
        return self.compute_least_grant is not None


class Grant(NamedTuple):
    value: tuple
    remaining_ticks: float


class Message(NamedTuple):
    age_ticks: int
    durations_s: tuple  # per horizon
    limits: tuple  # per horizon


class HolderState(NamedTuple):
    held_position: int  # of the message that it has settled on, from 1; 0 if none
    boot_position: int  # messages up to this position echo a token of an earlier boot
    stored_default: tuple  # the largest that it may have, apart from those that it can still accept


class State(NamedTuple):
    ledger: LedgerState
    image: LedgerImage  # as committed, in tuples
    messages: tuple
    holders: tuple
    grants: tuple  # per horizon, the newest that the head holds, or None
    honoured: tuple  # per horizon, the grants that the parent still charges


NOTHING_HELD, NO_GRANTS = 0, (None, None, None)


@cache
def compute_maximum(vectors):
    return tuple(map(max, zip(*vectors, strict=True)))


def age_grant(grant):
    if grant and grant.remaining_ticks > 1:
        return Grant(grant.value, grant.remaining_ticks - 1)
    return None


@cache
def add_grant(honoured, grant):
    larger = [old for old in honoured if compute_maximum((old.value, grant.value)) != grant.value]
    return (*larger, grant)


class Tier:
    """The lease rules as designed. `weakenings.py` overrides one method for each rule."""

    ledger_class = Ledger
    margins = CoarseMargins(CLOCK_DRIFT, SETTLE_TICKS)

    def __init__(self, configuration):
        self.configuration = configuration
        self.ledger_defaults = configuration.defaults
        slow_ticks = configuration.lease_ticks + configuration.slow_extra_ticks
        self.lease_s = {
            SLOW: slow_ticks * HOLDER_RATE,
            FAST: configuration.lease_ticks * HOLDER_RATE,
        }
        self.is_slow = np.array(configuration.slow_holders)
        self.is_member = {SLOW: self.is_slow.tolist(), FAST: (~self.is_slow).tolist()}
        self.lifetime_ticks = slow_ticks + SETTLE_TICKS
        for name in (
            *("run_round", "run_release", "run_takeover", "age_ledger", "list_new_grants"),
            *("compute_duration_s", "offer_lease", "compute_acting_limits"),
        ):
            setattr(self, name, cache(getattr(self, name)))

    def create_initial_state(self):
        configuration, defaults = self.configuration, self.ledger_defaults
        holders = tuple(HolderState(NOTHING_HELD, 0, stored) for stored in configuration.defaults)
        image = LedgerImage(*[defaults] * 5)
        grant = Grant(configuration.default_grant, PERMANENT)
        if configuration.has_leased_parent:
            grants, honoured = NO_GRANTS, ((grant,), (), ())
        else:
            grants, honoured = (grant,) * 3, ((), (), (grant,))
        ledger = dump_ledger(self.create_ledger())
        return State(ledger, image, (), holders, grants, honoured)

    def is_safe(self, state):
        """Return whether all that the holders could act on fits what the parent honours."""
        acting = tuple(
            self.compute_acting_limits(state.messages, index, holder)
            for index, holder in enumerate(state.holders)
        )
        grants = tuple(grant.value for grants in state.honoured for grant in grants)
        return self.configuration.evaluate_fit(acting, compute_maximum(grants))

    def list_transitions(self, state):
        yield ("tick",), self.advance_time(state)
        yield ("failover",), self.fail_over(state)
        for index, holder in enumerate(state.holders):
            yield ("reboot", index), self.reboot(state, index)
            for position in range(1, len(state.messages) + 1):
                if self.could_accept(holder, position):
                    yield ("release", index, position), self.release(state, index, position)
        if len(state.messages) < self.configuration.max_round_count:
            yield from self.list_rounds(state)

    def list_rounds(self, state):
        configuration = self.configuration
        for (grants, honoured), *targets in product(
            ((state.grants, state.honoured), *self.list_new_grants(state.honoured)),
            configuration.target_defaults or (self.ledger_defaults,),
            configuration.demands,
        ):
            if not (grants[FAST] or configuration.has_rounds_without_grant):
                continue
            issued = self.issue_round(state._replace(grants=grants, honoured=honoured), *targets)
            yield ("round", grants, targets), issued
            yield ("round", grants, targets, "report lost"), issued._replace(honoured=honoured)
            if configuration.extension_ticks:
                yield ("short round", grants, targets), self.omit_extension(issued)

    def omit_extension(self, state):
        """A model change can give a cell another extension, so its rounds differ in duration."""
        *earlier, message = state.messages
        shortest_s = self.lease_s[FAST] - self.configuration.extension_ticks * HOLDER_RATE
        durations_s = (*message.durations_s[:FAST], min(message.durations_s[FAST], shortest_s))
        return state._replace(messages=(*earlier, message._replace(durations_s=durations_s)))

    def list_new_grants(self, honoured):
        """Return the pairs of `State.grants` and `State.honoured` that the parent can bring."""
        configuration = self.configuration
        if not configuration.has_leased_parent:
            pending = tuple(
                Grant(old, min(ticks, self.lifetime_ticks)) for old, ticks in honoured[FAST]
            )
            ratings = [Grant(value, PERMANENT) for value in configuration.grants]
            return [
                ((self.get_default_rating(new), new, new), ((), (), add_grant(pending, new)))
                for new in ratings
            ]
        results = []
        for default, value, ticks in product(
            configuration.default_grants or (configuration.default_grant,),
            configuration.grants,
            configuration.grant_ticks,
        ):
            # The parent charges each grant for a full lease, so expiries are in order.
            if all(old.remaining_ticks <= ticks for old in honoured[FAST]):
                grants = (
                    Grant(default, PERMANENT),
                    Grant(value, ticks + configuration.slow_extra_ticks),
                    Grant(value, ticks),
                )
                results.append((grants, tuple(map(add_grant, honoured, grants))))
        return results

    def get_default_rating(self, rating):
        """Defaults outlast any derate, so they must fit the least rating."""
        return Grant(self.configuration.default_grant, PERMANENT)

    def issue_round(self, state, defaults, demand):
        durations_s = (
            PERMANENT,
            self.compute_duration_s(SLOW, state.grants[FAST] and state.grants[SLOW]),
            self.compute_duration_s(FAST, state.grants[FAST]),
        )
        ledger, image, charges = self.run_round(
            state.ledger,
            (defaults, demand),
            self.select_grants(state.grants),
            tuple(duration_s > 0 for duration_s in durations_s),
        )
        if self.configuration.has_leased_parent and state.grants[DEFAULT]:
            state = state._replace(honoured=self.release_grants(state.honoured, image, charges))
        message = Message(0, durations_s, (ledger.defaults, ledger.limits, ledger.limits))
        return state._replace(ledger=ledger, image=image, messages=(*state.messages, message))

    def release_grants(self, honoured, image, charges):
        """The parent keeps only its newest grant, and charges the residuals like a new grant."""
        compute_least_grant = self.configuration.compute_least_grant
        values = map(compute_least_grant, (image.default_charges, charges, charges))
        residuals = map(Grant, values, self.list_residual_ticks())
        return tuple((new, *old[-1:]) for new, old in zip(residuals, honoured, strict=True))

    def list_residual_ticks(self):
        ticks = max(self.configuration.grant_ticks)
        return PERMANENT, ticks + self.configuration.slow_extra_ticks, ticks

    def select_grants(self, grants):
        """Return the values that the defaults and the leases must fit."""
        default = grants[DEFAULT].value if grants[DEFAULT] else self.configuration.default_grant
        return default, grants[FAST].value if grants[FAST] else default

    def release(self, state, index, position):
        """Holder `index` settles on message `position`."""
        sequence = position - len(state.messages) + state.ledger.sequence
        held_id = LeaseId(CURRENT_EPOCH, sequence) if sequence > 0 else LeaseId(OLD_EPOCH, position)
        stored_default = state.messages[position - 1].limits[DEFAULT][index]
        holder = HolderState(position, state.holders[index].boot_position, stored_default)
        state = self.replace_holder(state, index, holder)
        return state._replace(ledger=self.run_release(state.ledger, held_id, index))

    def reboot(self, state, index):
        default = self.compute_largest_default(state.messages, index, state.holders[index])
        holder = HolderState(NOTHING_HELD, len(state.messages), default)
        return self.replace_holder(state, index, holder)

    def replace_holder(self, state, index, holder):
        return state._replace(holders=(*state.holders[:index], holder, *state.holders[index + 1 :]))

    def fail_over(self, state):
        grants = NO_GRANTS if self.configuration.has_leased_parent else state.grants
        return state._replace(ledger=self.run_takeover(state.image), grants=grants)

    def advance_time(self, state):
        ledger, holders = self.age_ledger(state.ledger), state.holders
        messages = tuple(
            Message(min(age_ticks + 1, self.lifetime_ticks), durations_s, limits)
            for age_ticks, durations_s, limits in state.messages
        )
        while messages and self.is_expired(messages[0]):
            if ledger.sequence == len(messages):
                if not has_first_round_expired(ledger):
                    break
                ledger = remove_first_round(ledger)
            holders = tuple(
                HolderState(
                    max(holder.held_position - 1, 0),
                    max(holder.boot_position - 1, 0),
                    self.compute_largest_default(messages[:1], index, holder),
                )
                for index, holder in enumerate(holders)
            )
            messages = messages[1:]
        grants = tuple(map(age_grant, state.grants))
        honoured = tuple(tuple(filter(None, map(age_grant, old))) for old in state.honoured)
        return State(ledger, state.image, messages, holders, grants, honoured)

    def is_expired(self, message):
        holder = HolderState(NOTHING_HELD, 0, ())
        return message.age_ticks == self.lifetime_ticks and not any(
            self.could_act(holder, horizon, 1, message) for horizon in (SLOW, FAST)
        )

    def could_accept(self, holder, position):
        held_position = holder.held_position
        return self.offer_lease(held_position, holder.boot_position, position, 0, 0.0) is not None

    def could_act(self, holder, horizon, position, message):
        held_position, duration_s = holder.held_position, message.durations_s[horizon]
        if position == held_position:
            held_position = 0
        expiry_s = self.offer_lease(
            held_position, holder.boot_position, position, message.age_ticks, duration_s
        )
        if expiry_s is None or duration_s <= 0:
            return False
        return expiry_s / HOLDER_RATE + SETTLE_TICKS > 0

    def compute_largest_default(self, messages, index, holder):
        defaults = [
            message.limits[DEFAULT][index]
            for position, message in enumerate(messages, start=1)
            if self.could_accept(holder, position)
        ]
        return compute_maximum((holder.stored_default, *defaults))

    def compute_acting_limits(self, messages, index, holder):
        leases = [
            message.limits[horizon][index]
            for position, message in enumerate(messages, start=1)
            for horizon in (SLOW, FAST)
            if self.is_member[horizon][index] and self.could_act(holder, horizon, position, message)
        ]
        return compute_maximum((self.compute_largest_default(messages, index, holder), *leases))

    # The remaining methods call the production code. On every clock, the present is time 0.

    def offer_lease(self, held_position, boot_position, position, age_ticks, duration_s):
        """Return the expiry on the holder's clock, or None if the holder refuses the lease."""
        holders = create_holders(1)
        holders.lease_id[0] = held_position
        token_time_s = -age_ticks * HOLDER_RATE
        if accept_lease(holders, 0, position, position > boot_position, token_time_s, duration_s):
            return float(holders.expiry_s[0])
        return None

    def compute_duration_s(self, horizon, grant):
        if not grant or not any(self.is_member[horizon]):
            return 0.0
        request = LeaseRequest(Token(0, 0.0), 0.0)
        deadline_s = grant.remaining_ticks * GRANTOR_RATE
        longest_s = self.margins.compute_settled_duration_s(request, deadline_s)
        return min(self.lease_s[horizon], longest_s)

    def run_round(self, state, targets, grants, has_grant):
        ledger = self.load_ledger(state)

        def evaluate_defaults(defaults, parents):
            fits = self.configuration.evaluate_fit(to_tuple(defaults), grants[0])
            return np.full(len(parents), fits)

        is_leased = np.where(self.is_slow, has_grant[SLOW], has_grant[FAST])
        proposal = ledger.start_round(
            tuple(map(to_array, targets)), is_leased, evaluate_defaults, 0
        )
        limits = self.limit_round(proposal, grants[1], ledger.default_charges)
        proposal = proposal._replace(limits=limits)
        image = LedgerImage(*map(to_tuple, ledger.finish_round(proposal, self.is_slow, 0.0).image))
        image = image._replace(retired_ceilings=self.ledger_defaults)  # unused, so kept constant
        return dump_ledger(ledger), image, to_tuple(ledger.compute_charges(0.0))

    def limit_round(self, proposal, *bounds):
        return self.configuration.limit_round(proposal, *bounds)

    def run_release(self, state, held_id, index):
        ledger = self.load_ledger(state)
        ledger.release(np.array([held_id.pack()]), index)
        return dump_ledger(ledger)

    def run_takeover(self, image):
        ledger = self.create_ledger()
        ledger.inherit(LedgerImage(*map(to_array, image)), 0.0)
        return dump_ledger(ledger)

    def age_ledger(self, state):
        ledger = self.load_ledger(state)
        ledger.compute_charges(GRANTOR_RATE)
        return dump_ledger(ledger, now_s=GRANTOR_RATE)

    def compute_lifetimes(self):
        compute_expiry_s = self.margins.compute_expiry_s
        return Lifetimes(*(compute_expiry_s(0.0, lease_s) for lease_s in self.lease_s.values()))

    def create_ledger(self):
        holder_start = np.array([0, len(self.ledger_defaults)], np.int32)
        defaults = to_array(self.ledger_defaults)
        return self.ledger_class(defaults, holder_start, self.compute_lifetimes(), CURRENT_EPOCH)

    def load_ledger(self, state):
        return restore_ledger(self.create_ledger(), state, self.configuration.slot_count)
