"""The doubt about reachable homes that does not come from the learnt response. Rows are cells."""

from typing import Final

import numpy as np

from cellvpp.market.offers import DOWN, UP, Offers, split_by_side
from cellvpp.numerics.arrays import BATTERY, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.forecast import Estimate

_SATURATION_BIAS: Final = 0.01  # by which the sun and the envelopes move an offer in an interval
_APPLIANCE_W: Final = 2000.0  # a usual step of one home's load
_SELF_CONSUMPTION: Final = 0.2  # the part of a step of the sun that saturated batteries lose
# A bias of up to ten inverters is often reached, because so few do not average their errors.
MAX_FREQUENT_BIAS_W: Final = 50_000.0


def add_saturation(
    estimate: Estimate, band_w: Float64Array, available_w: Int64Array, device_counts: Int32Array
) -> None:
    """Load and sun move a device's range, which takes more of a command the nearer its end is."""
    offered_w = np.where(band_w > 0, available_w[:, UP], available_w[:, DOWN])
    exposed_w = np.abs(band_w) * np.minimum(np.abs(band_w) / offered_w.clip(1), 1) ** 2
    spans_w = np.minimum(exposed_w, _APPLIANCE_W * device_counts)
    estimate.saturation_w2[:] += (spans_w**2 / device_counts.clip(1)).sum(axis=1)
    estimate.bias_w[:] += _SATURATION_BIAS * exposed_w.sum(axis=1)[:, None]


def compute_battery_loss_w(
    band_w: Float64Array, available_w: Int64Array, sun_w: float
) -> Float64Array:
    """Return what the batteries' change may lose, up and down, if the solar moves by `sun_w`.

    Self-consumption opposes the sun, with the same range that a command against the sun needs.
    """
    command_w = max(-np.sign(sun_w) * band_w[:, BATTERY].sum(), 0)
    usage = min(command_w / max(available_w[:, DOWN if sun_w > 0 else UP, BATTERY].sum(), 1), 1)
    loss_w = usage**2 * np.clip(_SELF_CONSUMPTION * sun_w, -command_w, command_w)
    return split_by_side(loss_w).ravel()


def add_unreported_homes(
    estimate: Estimate, offers: Offers, missing: Float64Array, returned: Float64Array
) -> None:
    """Meters count the homes that leave or return seconds before telemetry names them.

    `missing` is a fraction of the offering homes, and `returned` one of the offline homes.
    """
    for change_w in (
        missing * (offers.lapse_change_w - offers.unreachable_lapse_change_w),
        missing * -estimate.delivered_w,
        returned * -offers.fallback_w,
    ):
        estimate.common_w[:] += split_by_side(change_w)
