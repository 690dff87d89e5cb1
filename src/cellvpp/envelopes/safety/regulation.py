"""The regulators of the MV tier. Each one's *zone* is the buses below it, down to the next one.

Invariant: the model holds each regulated bus at the middle of its band, with line drop
compensation. A tap shifts only its own zone, so no reading is evidence for another zone.
"""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.trees import Tier, accumulate_paths
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Float32Array, Int64Array


class Regulation:
    """Arrays count the buses of `feeders`, whose `mv_buses` are those of the joined `grid`."""

    def __init__(self, grid: Grid, planning: Planning, feeders: Tier, mv_buses: Int64Array) -> None:
        trees, indices = feeders.trees, np.flatnonzero(grid.regulators.tap_step)
        self.buses = mv_buses[indices]  # (regulators,)
        self._regulators = regulators = grid.regulators.select_buses(indices)
        self._zones = np.full(len(trees.branches), len(indices))  # the last index is no regulator
        for zone, bus in enumerate(self.buses):
            self._zones[
                accumulate_paths(feeders.forest, np.arange(len(self._zones)) == bus) > 0
            ] = zone
        self.zone_trees = trees._replace(branches=trees.branches.copy())  # a tree for each zone
        self.zone_trees.branches["parent"][self.buses] = self.buses
        self._half_width_pu = (regulators.max_voltage_pu - regulators.min_voltage_pu) / 2
        self._is_per_phase = regulators.is_per_phase[:, None] > 0
        compensation_pu = grid.compensation.get_impedance_pu(len(mv_buses))[:, indices].T
        # A balanced grid has the power of three phases in one, and a ganged unit senses one.
        compensation_pu /= np.where(self._is_per_phase, 3 // trees.phase_count, 1)
        self._compensation_pu = compensation_pu.reshape(
            len(indices), trees.phase_count, 3 // trees.phase_count
        ).mean(axis=2)
        # It has taps left for any input within the normal band.
        ratios = np.sort(
            [regulators.compute_ratio(taps) for taps in (regulators.min_tap, regulators.max_tap)],
            axis=0,
        )
        self._has_taps = ratios[0] * planning.voltage_max_pu <= regulators.max_voltage_pu
        self._has_taps &= ratios[1] * planning.voltage_min_pu >= regulators.min_voltage_pu

    def list_half_widths_pu(self, source_pu: Float32Array) -> Float32Array:
        """Return half of the width of each bus's band, which is `source_pu` outside the zones."""
        return np.where(
            self._zones < len(self.buses), self._expand_zones(self._half_width_pu), source_pu
        )

    def list_tap_steps_pu(self) -> Float32Array:
        return self._expand_zones(abs(self._regulators.tap_step))

    def compute_tap_rise_pu(self, feeder_pu: Float32Array, flow_va: Phasors) -> Float32Array:
        """Return what the taps add to `feeder_pu`, whose branches export `flow_va`."""
        rise_pu = self._regulators.min_voltage_pu + self._half_width_pu
        rise_pu = rise_pu[:, None] - self._select_sensed(feeder_pu[self.buses])
        drop_pu = (self._compensation_pu * flow_va[self.buses].conj()).real
        return self._expand_zones(
            rise_pu - np.where(self._is_per_phase, drop_pu, drop_pu.sum(axis=1, keepdims=True))
        )

    def apply_bands(
        self, prior_pu: Float32Array, difference_pu: Float32Array, unread_va: Phasors
    ) -> tuple[Float32Array, Float32Array]:
        """Return `prior_pu` and `difference_pu`, less what settled regulators remove.

        Those bound each bus's residuals, and their difference between phases, beside unread power
        that flows by up to `unread_va` in each direction. Only the regulated buses get a new prior.
        """
        buses, prior_pu, is_per_phase = self.buses, prior_pu.copy(), self._is_per_phase[:, 0]
        # Compensation raises the bus under load, so a direction moves the other direction's side.
        impedance_pu, flow_va = self._compensation_pu[..., None], unread_va[buses]
        drop_pu = np.zeros_like(prior_pu[buses])
        for per_unit, flow in (impedance_pu.real, flow_va.real), (impedance_pu.imag, flow_va.imag):
            drop_pu += per_unit.clip(0) * flow[..., ::-1] - per_unit.clip(max=0) * flow
        drop_pu[~is_per_phase] = drop_pu[~is_per_phase].sum(axis=1, keepdims=True)
        # One tap for three phases passes the imbalance above it.
        settled_pu = self._half_width_pu + difference_pu[buses] * ~is_per_phase
        settled_pu = np.where(self._has_taps, settled_pu, np.inf)[:, None, None]
        prior_pu[buses] = np.minimum(prior_pu[buses], settled_pu) + drop_pu
        removed_pu = (
            difference_pu[buses] - 2 * self._half_width_pu - drop_pu.max(axis=1).sum(axis=1)
        )
        removed_pu = removed_pu.clip(0) * (self._has_taps & is_per_phase)
        return prior_pu, difference_pu - self._expand_zones(removed_pu)

    def _select_sensed(self, voltage_pu: Float32Array) -> Float32Array:
        return np.where(self._is_per_phase, voltage_pu, voltage_pu.mean(axis=1, keepdims=True))

    def _expand_zones(self, values: Float32Array) -> Float32Array:
        """Return each bus's value of `values`, of shape (regulators, ...), or else 0."""
        padded = np.concatenate([values, np.zeros((1, *values.shape[1:]))], dtype=np.float32)
        return np.asarray(padded[self._zones])
