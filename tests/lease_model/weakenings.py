"""Tiers that each lack one part of one lease rule."""

from dataclasses import replace

import numpy as np

from cellvpp.leases.ledger import Ledger
from tests.lease_model.configurations import (
    CELL,
    CELL_CLASSES,
    CELL_DEFAULTS,
    EXTENDED,
    FEEDER,
    FEEDER_CLASSES,
    FEEDER_DEFAULTS,
    LOWERED_DEFAULTS,
    NARROW_DEFAULTS,
)
from tests.lease_model.tier import (
    CLOCK_DRIFT,
    DEFAULT,
    GRANTOR_RATE,
    PERMANENT,
    SETTLE_TICKS,
    SLOW,
    CoarseMargins,
    Grant,
    Tier,
)


class TimesLeaseFromArrival(Tier):
    def offer_lease(self, held_position, boot_position, position, age_ticks, duration_s):
        return super().offer_lease(held_position, boot_position, position, 0, duration_s)


class SendsBeforeCommit(Tier):
    def list_transitions(self, state):
        for action, successor in super().list_transitions(state):
            yield action, successor
            if action[0] == "round":
                uncommitted = successor._replace(image=state.image)
                yield (*action, "failover before commit"), self.fail_over(uncommitted)


class ChoosesTokenWhenSending(TimesLeaseFromArrival):
    def offer_lease(self, held_position, boot_position, *lease):
        return super().offer_lease(held_position, 0, *lease)


class AcceptsLowerLeaseId(Tier):
    def offer_lease(self, held_position, *lease):
        return super().offer_lease(0, *lease)


class AcceptsTokenOfEarlierBoot(Tier):
    def reboot(self, state, index):
        holder = super().reboot(state, index).holders[index]
        return self.replace_holder(state, index, holder._replace(boot_position=0))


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
    def run_round(self, state, *request):
        return super().run_round(state._replace(live=(None, None, None)), *request)


class RenewsAllCharges(Tier):
    def limit_round(self, proposal, *bounds):
        return np.maximum(super().limit_round(proposal, *bounds), proposal.charges)


class ReleasesBeforeSettling(Tier):
    def release(self, state, *release):
        return super().release(state, *release)._replace(holders=state.holders)


class ReportsNewestRoundAsResidual(Tier):
    def release_grants(self, honoured, image, charges):
        return super().release_grants(honoured, image, image.limits)


class ReportsNewestDefaultsAsResidual(Tier):
    def release_grants(self, honoured, image, charges):
        image = image._replace(default_charges=image.defaults)
        return super().release_grants(honoured, image, charges)


class ChargesResidualAsFast(Tier):
    def list_residual_ticks(self):
        default, _, fast = super().list_residual_ticks()
        return default, fast, fast


class ChargesSlowGrantAsFast(Tier):
    def release_grants(self, *report):
        default, _, fast = super().release_grants(*report)
        return default, fast, fast


class ReleasesGrantWithoutCommit(Tier):
    """A deposed head, whose stale ledger is empty, takes a new grant and releases the others."""

    def list_transitions(self, state):
        yield from super().list_transitions(state)
        for grants, _ in self.list_new_grants(state.honoured):
            yield ("deposed head releases", grants), state._replace(honoured=tuple(zip(grants)))


class OutlivesGrant(Tier):
    def compute_duration_s(self, horizon, grant):
        return self.lease_s[horizon] if grant else 0.0


class LeasesUnderDefaultGrant(Tier):
    def compute_duration_s(self, horizon, grant):
        return super().compute_duration_s(horizon, grant or Grant((), PERMANENT))


class IgnoresDrift(Tier):
    margins = CoarseMargins(0.0, SETTLE_TICKS)


class IgnoresSettleTime(Tier):
    margins = CoarseMargins(CLOCK_DRIFT, 0.0)


class InheritsNoLedger(Tier):
    def run_takeover(self, image):
        return super().run_takeover(self.create_initial_state().image)


class UsesInheritedGrant(Tier):
    def fail_over(self, state):
        ticks = max(self.configuration.grant_ticks)
        renewed = [old and old._replace(remaining_ticks=ticks) for old in state.grants[SLOW:]]
        return super().fail_over(state)._replace(grants=(state.grants[DEFAULT], *renewed))


class NewestDefaultLedger(Ledger):
    def _charge_defaults(self, defaults, sequence):
        self.default_charges = self.defaults


class ChargesNewestDefault(Tier):
    ledger_class = NewestDefaultLedger


class AcknowledgesBeforeStoring(Tier):
    def release(self, state, index, *release):
        released = super().release(state, index, *release)
        old_default = state.holders[index].stored_default
        holder = released.holders[index]._replace(stored_default=old_default)
        return self.replace_holder(released, index, holder)


class InheritsNewestDefault(Tier):
    def run_takeover(self, image):
        return super().run_takeover(image._replace(default_charges=image.defaults))


class FitsDefaultsToFastGrant(Tier):
    def select_grants(self, grants):
        return super().select_grants(grants)[1:] * 2


class FitsDefaultsToPresentRating(Tier):
    def get_default_rating(self, rating):
        return rating


class ChargesSlowLeasesAsFast(Tier):
    def compute_lifetimes(self):
        lifetimes = super().compute_lifetimes()
        return lifetimes._replace(slow_s=lifetimes.fast_s)


class InheritsNoSlowLeases(Tier):
    def run_takeover(self, image):
        return super().run_takeover(image._replace(slow_limits=None, slow_charges=None))


class ChargesNoExtension(Tier):
    def compute_lifetimes(self):
        lifetimes = super().compute_lifetimes()
        extension_s = self.configuration.extension_ticks * GRANTOR_RATE
        return lifetimes._replace(fast_s=lifetimes.fast_s - extension_s)


class InheritsNoExtension(Tier):
    def run_takeover(self, image):
        return ChargesNoExtension(self.configuration).run_takeover(image)


ONLY_DEFAULTS = replace(CELL_DEFAULTS, demands=CELL_DEFAULTS.demands[:1])

WEAKENINGS = {
    "rule-1-times-from-arrival": (TimesLeaseFromArrival, CELL),
    "rule-2-sends-before-commit": (SendsBeforeCommit, CELL),
    "rule-3-chooses-token-when-sending": (ChoosesTokenWhenSending, CELL),
    "rule-4-accepts-lower-id": (AcceptsLowerLeaseId, CELL),
    "rule-4-accepts-earlier-boot": (AcceptsTokenOfEarlierBoot, CELL),
    "rule-5-charges-newest-round": (ChargesNewestRound, CELL),
    "rule-5-honours-newest-band": (HonoursNewestBand, FEEDER),
    "rule-5-reserves-no-default": (ReservesNoDefault, replace(CELL, grants=((2, 3),))),
    "rule-5-reserves-no-default-band": (ReservesNoDefaultBand, NARROW_DEFAULTS),
    "rule-6-grows-before-shrinking": (GrowsBeforeShrinking, CELL),
    "rule-6-renews-what-no-longer-fits": (RenewsAllCharges, FEEDER),
    "rule-7-releases-before-settling": (ReleasesBeforeSettling, CELL),
    "rule-7-omits-older-leases": (ReportsNewestRoundAsResidual, CELL),
    "rule-7-releases-without-commit": (ReleasesGrantWithoutCommit, CELL),
    "rule-8-outlives-grant": (OutlivesGrant, CELL),
    "rule-8-ignores-drift": (IgnoresDrift, CELL),
    "rule-8-ignores-settle-time": (IgnoresSettleTime, CELL),
    "rule-9-inherits-no-ledger": (InheritsNoLedger, CELL),
    "rule-9-uses-inherited-grant": (UsesInheritedGrant, CELL),
    "extension-is-not-charged": (ChargesNoExtension, EXTENDED),
    "extension-is-not-inherited": (InheritsNoExtension, EXTENDED),
    "lowered-default-is-not-charged": (ChargesNewestDefault, LOWERED_DEFAULTS),
    "default-grant-is-leased": (
        LeasesUnderDefaultGrant,
        replace(CELL, default_grant=(3, 6), lease_ticks=2, has_rounds_without_grant=True),
    ),
    "default-is-sent-before-commit": (SendsBeforeCommit, ONLY_DEFAULTS),
    "default-takes-a-lower-id": (AcceptsLowerLeaseId, ONLY_DEFAULTS),
    "default-takes-an-earlier-boot": (AcceptsTokenOfEarlierBoot, ONLY_DEFAULTS),
    "default-falls-without-acknowledgement": (ChargesNewestDefault, ONLY_DEFAULTS),
    "default-grant-falls-without-release": (ChargesNewestDefault, FEEDER_DEFAULTS),
    "default-is-acknowledged-before-storing": (AcknowledgesBeforeStoring, ONLY_DEFAULTS),
    "default-charge-is-not-inherited": (InheritsNewestDefault, ONLY_DEFAULTS),
    "default-fits-the-fast-grant": (FitsDefaultsToFastGrant, ONLY_DEFAULTS),
    "default-fits-the-present-rating": (FitsDefaultsToPresentRating, FEEDER_DEFAULTS),
    "default-residual-is-omitted": (ReportsNewestDefaultsAsResidual, ONLY_DEFAULTS),
    "slow-grant-is-charged-as-fast": (ChargesSlowGrantAsFast, CELL_CLASSES),
    "slow-residual-is-charged-as-fast": (
        ChargesResidualAsFast,
        replace(CELL_CLASSES, grants=((2, 3), (4, 6))),
    ),
    "slow-lease-is-charged-as-fast": (ChargesSlowLeasesAsFast, CELL_CLASSES),
    "slow-lease-is-not-inherited": (InheritsNoSlowLeases, CELL_CLASSES),
    "slow-grant-is-not-inherited": (InheritsNoSlowLeases, FEEDER_CLASSES),
}
