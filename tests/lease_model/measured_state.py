"""A model of limits that rest on N, around the production ledger and rule 6.

Two homes export on different phases, and home 0 has a load. One step is a round, and a lease lasts
two. N and the load move freely between rounds, each frame may be lost, and the head may fail over.

    voltage[home] = N[home] + 2 power[home] - power[other]
    power[home] <= max(limit[home] + load[home], 0), and at most its phase's budget
"""

from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from cellvpp.leases.ledger import Ledger, Lifetimes
from tests.lease_model import ledger_state
from tests.lease_model.rows import LOWEST_LIMIT, Rows

MAX_VOLTAGE = 4
PHASE_BUDGETS = (3, 1)
MATRIX = ((2, 0), (0, 2), (0, 1))  # both voltages, and the only budget that can bind
CONDITIONS = tuple(product((0, MAX_VOLTAGE - 1), (0, 1)))  # N and the load of home 0
LEASE_STEP_COUNT = 2
DESIRED_LIMITS = ((2, 2), (0, 0))


class Home(NamedTuple):
    default: int
    limit: int | None = None  # of its lease
    has_newest_round: bool = False

    @property
    def largest_limit(self):
        """It may lapse or reboot at any moment."""
        return self.default if self.limit is None else max(self.default, self.limit)


class State(NamedTuple):
    ledger: ledger_state.LedgerState
    homes: tuple
    violation: str = ""  # by the round that led here


def compute_reach(limits, load):
    return np.maximum(np.add(limits, (load, 0)), 0)


def mark_fitting_homes(limits, no_power, load):
    """The true worst case: each home at its reach, while the other has stopped."""
    power = compute_reach(limits, load)
    return (np.add((no_power, 0), 2 * power) <= MAX_VOLTAGE) & (power <= PHASE_BUDGETS)


class MeasuredTier:
    """The rules as designed. Each subclass lacks one of them."""

    def __init__(self, defaults=(1, 1)):
        self.defaults = defaults
        self.issue_round = cache(self.issue_round)

    def create_ledger(self):
        lifetimes = Lifetimes(LEASE_STEP_COUNT - 0.5, LEASE_STEP_COUNT - 0.5)
        return Ledger(np.int32([self.defaults]), np.int32([0, 2]), lifetimes, 1)

    def create_initial_state(self):
        ledger = ledger_state.dump_ledger(self.create_ledger())
        return State(ledger, tuple(map(Home, self.defaults)))

    def is_safe(self, state):
        return not state.violation

    def list_transitions(self, state):
        held = tuple(home.largest_limit for home in state.homes)
        releases = tuple(home.has_newest_round for home in state.homes)
        for conditions, desired, is_failover in product(CONDITIONS, DESIRED_LIMITS, (False, True)):
            for power in product(*({0, int(each)} for each in compute_reach(held, conditions[1]))):
                rooms = self.compute_rooms(self.estimate_no_power(conditions[0], power), power)
                inputs = rooms, self.get_load(conditions[1]), desired, is_failover
                ledger, limits, defaults = self.issue_round(state.ledger, releases, *inputs)
                violation = self.check_round(limits, defaults, conditions, desired)
                options = [
                    (
                        Home(self.store_default(home, default), limit, True),
                        Home(home.default, home.limit if home.has_newest_round else None),
                    )
                    for home, limit, default in zip(state.homes, limits, defaults, strict=True)
                ]
                if any(accepted.default > accepted.limit for accepted, _ in options):
                    violation = "a lapse raises power"
                for homes in product(*options):
                    action = conditions, power, desired, is_failover, homes, violation
                    yield action, State(ledger, homes, violation)

    def check_round(self, limits, defaults, conditions, desired):
        if not mark_fitting_homes(np.maximum(limits, defaults), *conditions).all():
            return "the round does not fit the true state"
        if limits[1] < min(desired[1], PHASE_BUDGETS[1]):
            return "a row holds back a home that does not worsen it"
        return ""

    def issue_round(self, dumped, releases, rooms, load, desired, is_failover):
        ledger = ledger_state.restore_ledger(self.create_ledger(), dumped, LEASE_STEP_COUNT + 1)
        ledger.release(ledger.lease_id.pack() * np.array(releases))
        target, is_leased = (np.int32([self.defaults]), np.int32([desired])), np.ones(2, np.bool_)
        proposal = ledger.start_round(target, is_leased, lambda _, cells: cells >= 0, 0.0)
        limits = self.limit_proposal(Rows(MATRIX, rooms, (load, 0)), proposal)
        image = ledger.finish_round(proposal._replace(limits=limits[None]), ~is_leased, 0.0).image
        if is_failover:
            (ledger := self.create_ledger()).inherit(image, 1.0)
        ledger.compute_charges(1.0)  # expires rounds
        dumped = ledger_state.dump_ledger(ledger, 1.0)
        while dumped.sequence > 1 and ledger_state.has_first_round_expired(dumped):
            dumped = ledger_state.remove_first_round(dumped)
        return dumped, limits.tolist(), image.defaults[0].tolist()

    # Each of the remaining methods is one rule.

    def estimate_no_power(self, no_power, power):
        """Subtract the modelled effect of the same sample's power from home 0's reading."""
        reading = no_power + 2 * power[0] - power[1]
        return reading - self.model_effect(power)

    def model_effect(self, power):
        return 2 * power[0] - power[1]

    def compute_rooms(self, no_power, power):
        return MAX_VOLTAGE - no_power, MAX_VOLTAGE, PHASE_BUDGETS[1]

    def get_load(self, load):
        return load

    def limit_proposal(self, rows, proposal):
        return rows.limit_proposal(proposal)

    def store_default(self, home, default):
        return default


class KeepsReliefInN(MeasuredTier):
    def model_effect(self, power):
        return 2 * power[0]


class SubtractsPowerOfAnotherSample(MeasuredTier):
    def model_effect(self, power):
        return super().model_effect((power[0] + 1, power[1]))


class HasOneTotalBudget(MeasuredTier):
    def compute_rooms(self, no_power, power):
        return *super().compute_rooms(no_power, power)[:2], sum(PHASE_BUDGETS) - 2


class IgnoresSelfSupply(MeasuredTier):
    def get_load(self, load):
        return 0


class HasNoNegativeLimit(MeasuredTier):
    def limit_proposal(self, rows, proposal):
        return super().limit_proposal(rows, proposal).clip(0)


class HasNoLimitBelowDefault(MeasuredTier):
    def limit_proposal(self, rows, proposal):
        return np.maximum(super().limit_proposal(rows, proposal), proposal.defaults[0])


class KeepsStoredDefault(MeasuredTier):
    def store_default(self, home, default):
        return home.default


class FreezesTheWholeCell(MeasuredTier):
    def limit_proposal(self, rows, proposal):
        limits, charges = super().limit_proposal(rows, proposal), proposal.charges[0]
        fits = (rows.reduce_limits([np.full(2, LOWEST_LIMIT)], charges) == charges).all()
        return limits if fits else np.minimum(limits, proposal.previous[0])
