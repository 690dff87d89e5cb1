"""A model change and a move between shards, as transition systems over `Tier` and the real caps.

A shard's cells and feeders act as one tier here, whose grant is the network's capacity: the cell
head checks both tiers of the next model itself, and `tier.py` covers the grants between them.
"""

from dataclasses import replace
from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.leases import transition
from cellvpp.leases.image import Arrivals, LedgerImage, compute_total_charges, remap_image
from cellvpp.leases.scaling import LimitScaler
from tests.lease_model.configurations import check_cell_fit, limit_cell_round
from tests.lease_model.ledger_state import dump_ledger, to_array, to_tuple
from tests.lease_model.tier import (
    GRANTOR_RATE,
    NOTHING_HELD,
    Configuration,
    HolderState,
    State,
    Tier,
    compute_maximum,
)

IDLE, PREPARING, READY, ACTIVE = "idle", "preparing", "ready", "active"
NEW = -1  # the old position of a holder that the next model adds
NO_ARRIVAL = ((0,), (0,))


def create_network(capacity, defaults, demands, **options):
    """Homes on one line, with the `capacity` of `check_cell_fit`."""
    return Configuration(
        defaults=tuple((value,) for value in defaults),
        demands=tuple(tuple((value,) for value in demand) for demand in demands),
        default_grant=capacity,
        grants=(capacity,),
        evaluate_fit=check_cell_fit,
        limit_round=limit_cell_round,
        slow_holders=(False,) * len(defaults),
        **{"max_round_count": 2, **options},
    )


class Change(NamedTuple):
    old: Configuration
    new: Configuration
    old_positions: tuple
    source: Configuration | None = None  # the shard that the NEW holder comes from


_LINE = create_network((4, 6), (1, 1), [(3, 0), (0, 2)])
_SINGLE = create_network((3, 3), (1,), [(3,)], max_round_count=1)
_MOVE = Change(_SINGLE, create_network((3, 9), (1, 0), [(3, 0)]), (0, NEW), _SINGLE)

CHANGES = {
    # The homes exchange places, and the line gets weaker, so that the defaults must fall.
    "weaker-line": Change(_LINE, create_network((2, 2), (1, 0), [(2, 0), (0, 1)]), (1, 0)),
    "rewired": Change(_LINE, _LINE, (1, 0)),
    "three-rounds": Change(replace(_LINE, max_round_count=3), _LINE, (1, 0)),
    "shorter-leases": Change(replace(_LINE, lease_ticks=2), _LINE, (0, 1)),
    "replaced-home": Change(_LINE, _LINE, (0, NEW)),
    "moved-home": _MOVE,
    "moved-leased-home": _MOVE._replace(
        new=create_network((4, 9), (1, 0), [(3, 0)]), source=replace(_SINGLE, max_round_count=2)
    ),
}


class ChangeState(NamedTuple):
    stage: str
    shard: State
    source: State | None = None  # until the moved holder accepts a lease of the next model
    old_lease_s: float = 0.0  # until the head logs that the old timing's leases have expired
    is_fenced: bool = False
    departure: tuple | None = None  # the default and the charge that the source has reported


def load_image(state):
    return LedgerImage(*map(to_array, state.image))


class ModelChange:
    """The rules of a change as designed. `change_weakenings.py` overrides one method for each."""

    def __init__(self, change):
        self.change = change
        self.old, self.new = Tier(change.old), Tier(change.new)
        self.new.lifetime_ticks = max(self.old.lifetime_ticks, self.new.lifetime_ticks)
        self.source = change.source and Tier(change.source)
        self.old_positions = np.array(change.old_positions, np.int32)
        self.removed = sorted(set(range(len(change.old.defaults))) - set(change.old_positions))
        self.plan_round = cache(self.plan_round)

    def create_initial_state(self):
        source = self.source and self.source.create_initial_state()
        return ChangeState(IDLE, self.old.create_initial_state(), source=source)

    def is_safe(self, state):
        """From readiness on, the true network may be either. A removed holder has no capacity."""
        if state.stage != ACTIVE and not self.old.is_safe(state.shard):
            return False
        if state.stage in (IDLE, PREPARING):
            return True
        if state.stage == ACTIVE:
            limits = self.list_acting_limits(self.new, state.shard)
        else:
            old_limits = self.list_acting_limits(self.old, state.shard)
            if any(old_limits[position] != (0,) for position in self.removed):
                return False
            limits = self.reorder(old_limits, (0,))
        if state.source:
            (moved,) = self.list_acting_limits(self.source, state.source)
            limits = (*limits[:-1], compute_maximum((limits[-1], moved)))
        return check_cell_fit(limits, self.change.new.default_grant)

    def list_transitions(self, state):
        tier = self.new if state.stage == ACTIVE else self.old
        for action, shard in tier.list_transitions(state.shard):
            if action == ("tick",):
                source = state.source and self.source.advance_time(state.source)
                old_lease_s = max(state.old_lease_s - GRANTOR_RATE, 0.0)
                yield action, state._replace(shard=shard, source=source, old_lease_s=old_lease_s)
            elif action == ("failover",) and state.old_lease_s:
                yield action, self.fail_over_with_old_leases(state)
            elif action[0] != "round" or state.stage in (IDLE, ACTIVE):
                is_adopted = action[:2] == ("release", 1) and self.orders_by_generation()
                yield (
                    action,
                    state._replace(shard=shard, source=None if is_adopted else state.source),
                )
        if state.stage == IDLE:
            yield ("prepare",), state._replace(stage=PREPARING)
        elif state.stage != ACTIVE:
            yield ("abort",), state._replace(stage=IDLE, is_fenced=False, departure=None)
            yield from self.list_capped_rounds(state)
        if state.stage == READY:
            yield ("activate",), self.activate(state)
        if state.source:
            yield from self.list_source_transitions(state)

    def list_capped_rounds(self, state):
        shard, old = state.shard, self.change.old
        if len(shard.messages) == old.max_round_count or (self.source and not state.departure):
            return
        for demand, is_reachable in product(
            old.demands, product((True, False), repeat=len(old.defaults))
        ):
            defaults, limits, is_ready = self.plan_round(
                shard.image, demand, is_reachable, state.departure or NO_ARRIVAL
            )
            if not self.is_capped(state):
                defaults, limits = old.defaults, demand
            stage = READY if is_ready else state.stage
            capped = self.old.issue_round(shard, defaults, limits)
            yield ("capped round", demand, is_reachable), state._replace(stage=stage, shard=capped)

    def list_source_transitions(self, state):
        """The source may go on issuing under the old model after the destination has activated."""
        for action, source in self.source.list_transitions(state.source):
            if action != ("tick",) and not (action[0] == "round" and state.is_fenced):
                yield ("source", *action), state._replace(source=source)
        yield ("fence",), state._replace(is_fenced=True)
        if state.is_fenced and len(state.source.messages) < self.change.source.max_round_count:
            image = load_image(state.source)
            fence = self.get_fence(image)
            source = self.source.issue_round(state.source, to_tuple(image.defaults), fence)
            departure = state.departure or self.report_departure(image)
            yield ("fenced round",), state._replace(source=source, departure=departure)

    def activate(self, state):
        shard = state.shard
        image = self.remap_at_activation(load_image(shard), state.departure or NO_ARRIVAL)
        holder = HolderState(NOTHING_HELD, len(shard.messages), (0,))
        activated = self.new.create_initial_state()._replace(
            image=LedgerImage(*map(to_tuple, image)),
            messages=tuple(
                message._replace(limits=tuple(self.reorder(row, (0,)) for row in message.limits))
                for message in shard.messages
            ),
            holders=self.reorder(shard.holders, holder),
        )
        return self.start_head(
            state._replace(stage=ACTIVE, shard=activated), self.get_old_lease_s()
        )

    def start_head(self, state, old_lease_s):
        ledger = self.new.create_ledger()
        ledger.inherit(load_image(state.shard), old_lease_s)
        shard = state.shard._replace(ledger=dump_ledger(ledger))
        return state._replace(shard=shard, old_lease_s=old_lease_s)

    def list_acting_limits(self, tier, state):
        return tuple(
            tier.compute_acting_limits(state.messages, index, holder)
            for index, holder in enumerate(state.holders)
        )

    def reorder(self, values, new_value):
        return tuple(new_value if old == NEW else values[old] for old in self.change.old_positions)

    def plan_round(self, image, demand, is_reachable, arrival):
        """Return the capped defaults and limits, and whether the committed `image` is ready."""

        def evaluate_fit(limits, parents):
            fits = check_cell_fit(to_tuple(limits), self.change.new.default_grant)
            return np.full(len(parents), fits)

        image = LedgerImage(*map(to_array, image))
        defaults = to_array(self.reorder(self.change.old.defaults, (0,)))
        desired = transition.Caps(
            np.minimum(defaults, to_array(self.change.new.defaults)),
            to_array(self.reorder(demand, (0,))),
        )
        plan = run_steps(
            transition.plan_transition(
                self.remap_for_check(image, arrival),
                desired,
                np.array(self.reorder(is_reachable, False)),
                LimitScaler(np.array([0, len(self.old_positions)], np.int32)),
                evaluate_fit,
            )
        )
        caps, is_kept = (
            [to_array(self.change.old.defaults), to_array(demand)],
            self.old_positions >= 0,
        )
        for cap, planned in zip(caps, plan.caps, strict=True):
            if plan.is_feasible[0]:
                cap[:, self.old_positions[is_kept]] = planned[:, is_kept]
            cap[:, self.removed] = 0
        return *map(to_tuple, caps), bool(plan.fits[0]) and self.are_removed_released(image)

    # Each of the remaining methods is one rule.

    def is_capped(self, state):
        return True

    def remap_for_check(self, image, arrival):
        return remap_image(
            image, self.old_positions, Arrivals(*(to_array([row]) for row in arrival))
        )

    def are_removed_released(self, image):
        return not compute_total_charges(image)[:, self.removed].any()

    def remap_at_activation(self, image, arrival):
        return remap_image(
            image, self.old_positions, Arrivals(*(to_array([row]) for row in arrival))
        )

    def get_old_lease_s(self):
        return 0.0 if self.old.lease_s == self.new.lease_s else max(self.old.compute_lifetimes())

    def fail_over_with_old_leases(self, state):
        return self.start_head(state, self.get_old_lease_s())

    def get_fence(self, image):
        return to_tuple(transition.get_fence(image))

    def report_departure(self, image):
        is_settled, charges = transition.measure_departures(image)
        return tuple(to_tuple(row)[0] for row in charges) if is_settled[0] else None

    def orders_by_generation(self):
        """The model version is the ownership generation, which holders order before the epoch."""
        return True
