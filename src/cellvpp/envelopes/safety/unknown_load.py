"""Reserves the load that no meter reads now, in a state that lacks it.

Invariant: every rating reserves all of it, and every voltage row counts it once. A voltage reading
contains the load of offline homes, so an MV branch reserves theirs only with no reading below it.
The corrections of `unread_power` already have the voltage of silent homes.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.load_steps import APPLIANCE_W
from cellvpp.envelopes.safety.residuals import spread_residuals
from cellvpp.envelopes.safety.sweeps import VOLTAGE, bound_load_effect, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Trees, compute_increments
from cellvpp.numerics.arrays import BoolArray, Float32Array


class UnknownLoad(NamedTuple):
    """Arrays have shape (homes,). Each power is a part of the one before it."""

    total_w: Float32Array
    unread_w: Float32Array  # that homes with no load reading draw now
    assumed_w: Float32Array  # at homes that have never reported a load
    silent_w: Float32Array  # at those of them with no device

    def compute_usage(self, tiers: Tiers, is_used: BoolArray) -> tuple[Float32Array, Float32Array]:
        """Return the rows that it uses in each tier. `is_used` marks the homes' voltages."""
        cells, feeders = tiers.cells.trees, tiers.feeders.trees
        port_w, port_unread_w = tiers.sum_ports(np.stack([self.total_w, self.unread_w]))
        port_silent_w, read_counts = tiers.sum_ports(np.stack([self.silent_w, is_used], dtype="f4"))
        usage, feeder_usage = _compute_usage(cells, self.total_w), _compute_usage(feeders, port_w)
        if self.silent_w.any():
            usage[VOLTAGE] = _compute_usage(cells, self.total_w - self.silent_w)[VOLTAGE]
        offline_pu = _compute_usage(feeders, port_unread_w - port_silent_w)[VOLTAGE]
        unobserved_pu = spread_residuals(
            tiers.regulation.zone_trees,
            np.where(read_counts > 0, np.float32(0), np.float32(np.nan)),
            compute_increments(feeders, offline_pu),
        )
        feeder_usage[VOLTAGE] = _compute_usage(feeders, port_w - port_unread_w)[VOLTAGE]
        feeder_usage[VOLTAGE] += np.fmin(unobserved_pu - np.float32(METER_ERROR_PU), offline_pu)
        usage[VOLTAGE] += cells.expand_to_buses(tiers.refer_to_cells(feeder_usage[VOLTAGE]))
        return usage, feeder_usage

    def mark_weak_rows(
        self, tiers: Tiers, is_used: BoolArray, room_pu: Float32Array
    ) -> BoolArray | bool:
        """Mark the rows of unread cells that only an appliance takes outside the band.

        It is at a home that has never reported a load, so it is the one that every row reserves.
        `room_pu` is the room with `assumed_w`.
        """
        trees = tiers.cells.trees
        is_unread = ~np.logical_or.reduceat(is_used, trees.connection_start[:-1])
        if not (is_unread.any() and self.assumed_w.any()):
            return False
        step_w = min(1000 * tiers.planning.direct_change.load_step_kw, APPLIANCE_W)
        appliance_pu = bound_load_effect(trees, np.float32(step_w) * (self.assumed_w > 0), True)
        reported_pu = room_pu + _compute_usage(trees, self.assumed_w - self.silent_w)[VOLTAGE]
        reported_pu += bound_load_effect(trees, self.silent_w, False)[VOLTAGE]
        is_weak = (reported_pu > METER_ERROR_PU) & (reported_pu < appliance_pu[VOLTAGE])
        return np.asarray(is_weak & trees.expand_to_buses(is_unread)[:, None, None])


def _compute_usage(trees: Trees, load_w: Float32Array) -> Float32Array:
    """Each voltage row takes the worse of unity power factor and the planned one."""
    usage = compute_usage(trees, np.stack([np.zeros_like(load_w), load_w]))
    np.maximum(usage[VOLTAGE], bound_load_effect(trees, load_w, False)[VOLTAGE], out=usage[VOLTAGE])
    return usage
