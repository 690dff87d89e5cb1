"""One model change with a single rule removed, for each rule, and a change that exposes it."""

import numpy as np

from tests.lease_model.ledger_state import to_tuple
from tests.lease_model.model_change import READY, ModelChange


class ChecksOnlyNewestLimits(ModelChange):
    def remap_for_check(self, image, arrival):
        return super().remap_for_check(image._replace(charges=image.limits), arrival)


class IgnoresUnacknowledgedDefaults(ModelChange):
    def remap_for_check(self, image, arrival):
        return super().remap_for_check(image._replace(default_charges=image.defaults), arrival)


class StopsCappingWhenReady(ModelChange):
    def is_capped(self, state):
        return state.stage != READY


class ForgetsRemovedHomes(ModelChange):
    def are_removed_released(self, image):
        return not image.limits[:, self.removed].any()


class DropsChargesAtActivation(ModelChange):
    def remap_at_activation(self, image, arrival):
        return super().remap_at_activation(image._replace(charges=image.defaults), arrival)


class KeepsPositionsAtActivation(ModelChange):
    def remap_at_activation(self, image, arrival):
        return image


class InheritsForNewLeaseDuration(ModelChange):
    def get_old_lease_s(self):
        return 0.0


class ForgetsOldLeasesAtFailover(ModelChange):
    def fail_over_with_old_leases(self, state):
        return self.start_head(state, 0.0)


class SourceHasNoFence(ModelChange):
    def get_fence(self, image):
        return self.change.source.demands[-1]


class SourceOmitsLiveLeases(ModelChange):
    def report_departure(self, image):
        return to_tuple(image.defaults) * 2


class DestinationReservesNothing(ModelChange):
    def remap_for_check(self, image, arrival):
        return super().remap_for_check(image, np.zeros_like(arrival))


class DestinationDoesNotChargeArrival(ModelChange):
    def remap_at_activation(self, image, arrival):
        return super().remap_at_activation(image, np.zeros_like(arrival))


class DestinationChargesOnlyTheDefault(ModelChange):
    def remap_at_activation(self, image, arrival):
        return super().remap_at_activation(image, arrival[:1] * 2)


class HolderIgnoresGeneration(ModelChange):
    def orders_by_generation(self):
        return False


WEAKENINGS = {
    ChecksOnlyNewestLimits: "three-rounds",
    IgnoresUnacknowledgedDefaults: "weaker-line",
    StopsCappingWhenReady: "rewired",
    ForgetsRemovedHomes: "replaced-home",
    DropsChargesAtActivation: "rewired",
    KeepsPositionsAtActivation: "rewired",
    InheritsForNewLeaseDuration: "shorter-leases",
    ForgetsOldLeasesAtFailover: "shorter-leases",
    SourceHasNoFence: "moved-home",
    SourceOmitsLiveLeases: "moved-leased-home",
    DestinationReservesNothing: "moved-home",
    DestinationDoesNotChargeArrival: "moved-home",
    DestinationChargesOnlyTheDefault: "moved-leased-home",
    HolderIgnoresGeneration: "moved-home",
}
