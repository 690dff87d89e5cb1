"""Tiers that each lack one part of one lease rule."""

import numpy as np

from cellvpp.leases.ledger import Ledger
from tests.lease_model.configurations import CEILINGS, CELL, FEEDER, NARROW_DEFAULTS
from tests.lease_model.tier import CLOCK_DRIFT, SETTLE_TICKS, CoarseMargins, HolderState, Tier


class TimesLeaseFromArrival(Tier):
    def offer_lease(self, holder, position, message):
        return super().offer_lease(holder, position, message._replace(age_ticks=0))


class SendsBeforeCommit(Tier):
    def list_transitions(self, state):
        for action, successor in super().list_transitions(state):
            yield action, successor
            if action[0] == "round":
                uncommitted = successor._replace(image=state.image)
                yield (*action, "failover before commit"), self.fail_over(uncommitted)


class ChoosesTokenWhenSending(TimesLeaseFromArrival):
    def offer_lease(self, holder, position, message):
        return super().offer_lease(holder._replace(boot_position=0), position, message)


class AcceptsLowerLeaseId(Tier):
    def offer_lease(self, holder, position, message):
        return super().offer_lease(holder._replace(held_position=0), position, message)


class AcceptsTokenOfEarlierBoot(Tier):
    def reboot(self, state, index):
        return self.replace_holder(state, index, HolderState(0, 0))


class NewestRoundLedger(Ledger):
    rows = slice(None)

    def compute_charges(self, now_s):
        charges = super().compute_charges(now_s)
        charges[self.rows] = self.limits[self.rows]
        return charges


class ChargesNewestRound(Tier):
    ledger_class = NewestRoundLedger


class NewestBandLedger(NewestRoundLedger):
    rows = slice(1, None)


class HonoursNewestBand(Tier):
    ledger_class = NewestBandLedger


class ReservesNoDefault(Tier):
    def __init__(self, configuration):
        super().__init__(configuration)
        self.ledger_defaults = ((0,), (0,))


class ReservesNoDefaultBand(Tier):
    def __init__(self, configuration):
        super().__init__(configuration)
        self.ledger_defaults = ((1, -9), (1, -9))


class GrowsBeforeShrinking(Tier):
    def run_round(self, state, demand, grant):
        state = state._replace(inherited=None, charges=(None,) * len(state.charges))
        return super().run_round(state, demand, grant)


class ChargeBoundedLedger(Ledger):
    def issue_round(self, desired, is_requesting, check_fit, now_s):
        self.limits = self.compute_charges(now_s)
        return super().issue_round(desired, is_requesting, check_fit, now_s)


class RegrowsBelowCharges(Tier):
    ledger_class = ChargeBoundedLedger


class ReleasesBeforeSettling(Tier):
    def release(self, state, index, position):
        return super().release(state, index, position)._replace(holders=state.holders)


class ReleasesGrantBeforeChargesFit(Tier):
    def run_round(self, state, demand, grant):
        ledger, image, _ = super().run_round(state, demand, grant)
        return ledger, image, True


class ReleasesGrantWithoutCommit(Tier):
    """A deposed head, whose stale ledger is empty, takes a new grant and releases the others."""

    def list_transitions(self, state):
        yield from super().list_transitions(state)
        for granted in self.list_new_grants(state):
            yield (
                ("deposed head releases", granted.grant),
                state._replace(honoured=(granted.grant,)),
            )


class OutlivesGrant(Tier):
    def compute_duration_s(self, grant):
        return self.lease_s


class IgnoresDrift(Tier):
    margins = CoarseMargins(0.0, SETTLE_TICKS)


class IgnoresSettleTime(Tier):
    margins = CoarseMargins(CLOCK_DRIFT, 0.0)


class InheritsNoLedger(Tier):
    def run_takeover(self, image):
        return super().run_takeover(self.create_initial_state().image)


class UsesInheritedGrant(Tier):
    def fail_over(self, state):
        grant = state.grant._replace(remaining_ticks=max(self.configuration.grant_ticks))
        return super().fail_over(state)._replace(grant=grant)


class CeilingChargingLedger(Ledger):
    """Charges a holder that has no lease above its default at most its ceiling."""

    def issue_round(self, desired, is_requesting, check_fit, now_s):
        def check_capped_fit(limits, parents):
            capped = np.where(limits > self._defaults, limits, np.minimum(limits, self.ceilings))
            return check_fit(capped, parents)

        return super().issue_round(desired, is_requesting, check_capped_fit, now_s)


class ChargesCeilingBelowDefault(Tier):
    ledger_class = CeilingChargingLedger


class InheritsNoCeilings(Tier):
    def run_takeover(self, image):
        return super().run_takeover((*image[:2], self.no_ceilings))


WEAKENINGS = {
    "rule-1-times-from-arrival": (TimesLeaseFromArrival, CELL),
    "rule-2-sends-before-commit": (SendsBeforeCommit, CELL),
    "rule-3-chooses-token-when-sending": (ChoosesTokenWhenSending, CELL),
    "rule-4-accepts-lower-id": (AcceptsLowerLeaseId, CELL),
    "rule-4-accepts-earlier-boot": (AcceptsTokenOfEarlierBoot, CELL),
    "rule-5-charges-newest-round": (ChargesNewestRound, CELL),
    "rule-5-honours-newest-band": (HonoursNewestBand, FEEDER),
    "rule-5-reserves-no-default": (ReservesNoDefault, CELL),
    "rule-5-reserves-no-default-band": (ReservesNoDefaultBand, NARROW_DEFAULTS),
    "rule-6-grows-before-shrinking": (GrowsBeforeShrinking, CELL),
    "rule-6-regrows-below-charges": (RegrowsBelowCharges, CELL),
    "rule-7-releases-before-settling": (ReleasesBeforeSettling, CELL),
    "rule-7-releases-before-charges-fit": (ReleasesGrantBeforeChargesFit, CELL),
    "rule-7-releases-without-commit": (ReleasesGrantWithoutCommit, CELL),
    "rule-8-outlives-grant": (OutlivesGrant, CELL),
    "rule-8-ignores-drift": (IgnoresDrift, CELL),
    "rule-8-ignores-settle-time": (IgnoresSettleTime, CELL),
    "rule-9-inherits-no-ledger": (InheritsNoLedger, CELL),
    "rule-9-uses-inherited-grant": (UsesInheritedGrant, CELL),
    "ceiling-is-charged-below-default": (ChargesCeilingBelowDefault, CEILINGS),
    "ceiling-is-not-inherited": (InheritsNoCeilings, CEILINGS),
}
