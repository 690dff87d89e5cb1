"""A model of leases that rest on readings, and of credit, around the production ledger.

Two homes export on different phases of one cable. One step is a round, and a lease lasts two.
Uncontrolled power adds `disturbance` to both constraints, and moves by at most 1 in a step. Each
frame may be lost, each home may stop exporting, and the head may fail over.

    flow = disturbance + export[0] + export[1]
    voltage[home] = disturbance + 2 export[home] - export[other]
"""

from functools import partial
from itertools import product
from typing import NamedTuple

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import LedgerImage
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests, finish_round
from cellvpp.leases.scaling import LimitScaler
from cellvpp.leases.transition import Caps, plan_transition
from tests.lease_model import ledger_state

MAX_FLOW = 7
MAX_VOLTAGE = 6
MAX_DISTURBANCE = 4
LEASE_STEP_COUNT = 2
DESIRED_LIMITS = ((3, 2), (0, 3))


class State(NamedTuple):
    ledger: ledger_state.LedgerState
    disturbance: int
    leases: tuple  # per home: the limit, and whether it is from the newest round


class MeasuredTier:
    """Credit is for the other home's measured export, and each home responds to its own voltage."""

    change_bound = LEASE_STEP_COUNT
    has_credit = has_response = True

    def create_initial_state(self):
        return State(ledger_state.dump_ledger(create_ledger()), 0, ((0, False),) * 2)

    def list_transitions(self, state):
        readings = product(*({0, limit * self.has_credit} for limit, _ in state.leases))
        for exports, desired, is_failover in product(readings, DESIRED_LIMITS, (False, True)):
            ledger, limits = self._issue_round(state, exports, desired, is_failover)
            options = [
                {(new, True), (limit * was_newest, False)}
                for new, (limit, was_newest) in zip(limits, state.leases, strict=True)
            ]
            for leases, change in product(product(*options), (-1, 0, 1)):
                disturbance = min(max(state.disturbance + change, 0), MAX_DISTURBANCE)
                yield (exports, desired, is_failover, leases), State(ledger, disturbance, leases)

    def is_safe(self, state):
        for exports in product(*({0, limit} for limit, _ in state.leases)):
            if state.disturbance + sum(exports) > MAX_FLOW:
                return False
            if self.has_response:
                exports = respond_to_voltages(state.disturbance, list(exports))
            if max(compute_voltages(state.disturbance, exports, exports)) > MAX_VOLTAGE:
                return False
        return True

    def evaluate_fit(self, disturbance, limits, exports):
        voltages = compute_voltages(disturbance, limits, exports)
        return disturbance + sum(limits) <= MAX_FLOW and max(voltages) <= MAX_VOLTAGE

    def run_round(self, ledger, desired, evaluate_fit):
        requests = Requests(desired, np.ones(2, np.bool_))
        return ledger.issue_round({Horizon.FAST: requests}, evaluate_fit, 0.0).image

    def _issue_round(self, state, exports, desired, is_failover):
        ledger = ledger_state.restore_ledger(create_ledger(), state.ledger, LEASE_STEP_COUNT + 1)
        ledger.release(np.array([ledger.lease_id.pack() * is_new for _, is_new in state.leases]))
        bound = min(state.disturbance + self.change_bound, MAX_DISTURBANCE)

        def evaluate_fit(_horizon, limits, parents):
            return np.full(len(parents), self.evaluate_fit(bound, limits[0].tolist(), exports))

        image = self.run_round(ledger, np.array([desired], np.int32), evaluate_fit)
        if is_failover:
            (ledger := create_ledger()).inherit(image, 1.0)
        ledger.compute_charges(1.0)  # expires rounds
        dumped = ledger_state.dump_ledger(ledger, 1.0)
        while dumped.sequence > 1 and ledger_state.has_first_round_expired(dumped):
            dumped = ledger_state.remove_first_round(dumped)
        return dumped, image.limits[0].tolist()


def create_ledger():
    lifetimes = Lifetimes(LEASE_STEP_COUNT - 0.5, LEASE_STEP_COUNT - 0.5)
    return Ledger(np.zeros((1, 2), np.int32), np.array([0, 2], np.int32), lifetimes, 1)


def compute_voltages(disturbance, exports, credits):
    return [disturbance + 2 * exports[home] - credits[1 - home] for home in range(2)]


def respond_to_voltages(disturbance, exports):
    """One home's response raises the other's voltage, so it can cause a response there."""
    while any(exports):
        voltages = compute_voltages(disturbance, exports, exports)
        high = [home for home in range(2) if voltages[home] > MAX_VOLTAGE and exports[home]]
        if not high:
            break
        exports[high[0]] -= 1
    return exports


class PreparedChange(MeasuredTier):
    """The network is that of the next model, which only the caps of a transition protect."""

    has_credit = has_response = False

    def run_round(self, ledger, desired, evaluate_fit):
        defaults = ledger.defaults
        image = LedgerImage(ledger.limits, ledger.compute_charges(0.0), None, defaults, defaults)
        steps = plan_transition(
            image,
            Caps(defaults, desired),
            np.ones(2, np.bool_),
            LimitScaler(np.array([0, 2], np.int32)),
            partial(evaluate_fit, Horizon.FAST),
        )
        capped = finish_round(steps).caps.limits
        return super().run_round(ledger, capped, lambda *_: np.ones(1, np.bool_))


class WithoutCredit(MeasuredTier):
    has_credit = has_response = False


class BoundShorterThanLease(WithoutCredit):
    change_bound = LEASE_STEP_COUNT - 1


class CreditWithoutResponse(MeasuredTier):
    has_response = False


class CreditForLimits(WithoutCredit):
    """The check is then not monotone: a larger limit makes room for the other."""

    def evaluate_fit(self, disturbance, limits, exports):
        return super().evaluate_fit(disturbance, limits, limits)
