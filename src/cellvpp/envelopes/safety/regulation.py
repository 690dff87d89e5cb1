"""The regulators of the MV tier. Each one's *zone* is the buses below it, down to the next one.

Invariant: the model holds each regulated bus at the middle of its band, with line drop
compensation. A tap shifts only its own zone, so no reading is evidence for another zone.

A state has the present taps, and the rows of `tap_rows` add how far a box can move them. So a state
loses the room in which a tap can follow the box, and gains the part that its tap has already taken.
"""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.flows import Phasors, solve_flows
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tap_rows import LANE_COUNT, REGULATOR
from cellvpp.envelopes.safety.trees import (
    ABSORBED_VAR_PER_W,
    ABSORBING,
    IMPORT_VA_PER_W,
    SIDE_SIGNS,
    Tier,
    Trees,
    accumulate_paths,
)
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)


class Regulation:
    """Arrays count the buses of `feeders`, whose `mv_buses` are those of the joined `grid`."""

    def __init__(
        self, grid: Grid, planning: Planning, feeders: Tier, mv_buses: Int64Array, is_read: bool
    ) -> None:
        """`is_read` says that readings keep showing the taps, so that `tap_rows` may rely on it."""
        trees, indices = feeders.trees, np.flatnonzero(grid.regulators.tap_step)
        self.buses = mv_buses[indices]  # (regulators,)
        self._regulators = regulators = grid.regulators.select_buses(indices)
        self._forest, self._depth = feeders.forest, 0  # the most regulators on one path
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
        self.trees = trees
        if len(indices):
            self.trees = trees._replace(regulators=self._create_records(ratios, planning))
            self.trees.regulators["is_balanced"] = is_read and trees.phase_count > 1
            self._depth = int(
                accumulate_paths(self._forest, self.trees.regulators["least_ratio"] > 0).max()
            )

    def list_half_widths_pu(self, source_pu: Float32Array) -> Float32Array:
        """Return half of the width of each bus's band, which is `source_pu` outside the zones."""
        return np.where(
            self._zones < len(self.buses), self._expand_zones(self._half_width_pu), source_pu
        )

    def mark_zones(self, buses: Int32Array) -> BoolArray:
        """Mark the regulators whose zone has one of `buses`."""
        return np.bincount(self._zones[buses], minlength=len(self.buses) + 1)[:-1] > 0

    def bound_settled_moves(
        self,
        idle: tuple[Float32Array, Phasors],
        error_pu: Float32Array,
        unread_va: Phasors,
        is_read: BoolArray,
    ) -> Float32Array:
        """Return how far each tap can move each side with no device power, (regulators, P, 2).

        A tap stops within one step of the edge at which it enters its band. The result is negative
        by as much as its input must first change.

        `idle` has the model's voltages and flows with the present taps and no device power.

        `error_pu` is by how much each side may be worse. A control senses a voltage inside its
        band, unless that proves otherwise. A zone that is not `is_read` counts at both edges.
        """
        buses, half_width_pu = self.buses, self._half_width_pu[:, None, None]
        move_pu = self.compute_tap_rise_pu(*idle)[buses, :, None] * SIDE_SIGNS
        offset_pu = idle[0][buses] - self._select_sensed(idle[0][buses])
        sensed_pu = error_pu[buses] + offset_pu[..., None] * SIDE_SIGNS
        sensed_pu = sensed_pu + self._bound_unread_drops_pu(unread_va)[..., ::-1]
        # A ganged control may sense any phase.
        worst_pu = sensed_pu.max(axis=1, keepdims=True)
        sensed_pu = np.where(self._is_per_phase[..., None], sensed_pu, worst_pu)
        is_outside = -sensed_pu[..., ::-1] > half_width_pu
        sensed_pu = np.where(is_outside, sensed_pu, np.minimum(sensed_pu, half_width_pu))
        sensed_pu = np.where(is_read[:, None, None], sensed_pu, -half_width_pu)
        step_pu = abs(self._regulators.tap_step * self._regulators.max_voltage_pu)[:, None, None]
        return np.asarray(move_pu + sensed_pu[..., ::-1] + step_pu - half_width_pu, np.float32)

    def compute_box_moves(self, trees: Trees, port_w: Float32Array) -> Float32Array:
        """Return the least that rows count for each tap under `port_w`, (regulators, P, 2)."""
        buses, parents = self.buses, trees.branches["parent"][self.buses]
        trees = trees._replace(regulators=set_lower_gains(trees.regulators, 0))
        usage_pu = compute_usage(trees, port_w)[VOLTAGE]
        fixed_pu = compute_usage(trees._replace(regulators=trees.regulators[:0]), port_w)[VOLTAGE]
        input_pu = usage_pu[parents] + fixed_pu[buses] - fixed_pu[parents]
        return np.asarray(usage_pu[buses] - trees.regulators["gains"][buses, None, :2] * input_pu)

    def compute_imbalance_moves(
        self, port_w: Float32Array, source_pu: Float32Array
    ) -> Float32Array:
        """Return what the imbalance of either direction of `port_w` adds to a balanced tap."""
        trees, buses = self.trees, self.buses
        move_pu = np.zeros((len(buses), trees.phase_count, 2), np.float32)
        for power_w in port_w * SIDE_SIGNS[:, None] if trees.regulators[0]["is_balanced"] else ():
            voltage_pu = solve_flows(trees, power_w, source_pu)[0][buses]
            excess_pu = voltage_pu - voltage_pu.mean(axis=1, keepdims=True)
            np.maximum(move_pu, -excess_pu[..., None] * SIDE_SIGNS, out=move_pu)
        return np.where(self._is_per_phase[..., None], move_pu, move_pu.max(axis=1, keepdims=True))

    def compute_room_loss(self, settled_pu: Float32Array, held_pu: Float32Array) -> Float32Array:
        """Return what each MV row loses to its taps, besides the usage of a box.

        `held_pu` is `compute_box_moves` of a box that every live one contains. A tap moves by at
        most max(settled + box, 0), which for those boxes is at most box + max(settled, -held).
        """
        own_pu = np.zeros((len(self._zones), *held_pu.shape[1:]), np.float32)
        parents = self.trees.branches["parent"][self.buses]
        loss_pu = np.zeros_like(own_pu)
        for _ in range(self._depth):  # a tap also follows the taps above it
            own_pu[self.buses] = np.maximum(settled_pu + loss_pu[parents, :, ::-1], -held_pu)
            loss_pu = accumulate_paths(self._forest, own_pu)
        return loss_pu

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
        drop_pu = self._bound_unread_drops_pu(unread_va)
        # One tap for three phases passes the imbalance above it.
        settled_pu = self._half_width_pu + difference_pu[buses] * ~is_per_phase
        settled_pu = np.where(self._has_taps, settled_pu, np.inf)[:, None, None]
        prior_pu[buses] = np.minimum(prior_pu[buses], settled_pu) + drop_pu
        removed_pu = (
            difference_pu[buses] - 2 * self._half_width_pu - drop_pu.max(axis=1).sum(axis=1)
        )
        removed_pu = removed_pu.clip(0) * (self._has_taps & is_per_phase)
        return prior_pu, difference_pu - self._expand_zones(removed_pu)

    def _bound_unread_drops_pu(self, unread_va: Phasors) -> Float32Array:
        """Return by how much compensation of `unread_va` moves each side, (regulators, P, 2)."""
        # Compensation raises the bus under load, so a direction moves the other direction's side.
        impedance_pu, flow_va = self._compensation_pu[..., None], unread_va[self.buses]
        drop_pu, is_ganged = np.zeros(flow_va.shape, np.float32), ~self._is_per_phase[:, 0]
        for per_unit, flow in (impedance_pu.real, flow_va.real), (impedance_pu.imag, flow_va.imag):
            drop_pu += per_unit.clip(0) * flow[..., ::-1] - per_unit.clip(max=0) * flow
        drop_pu[is_ganged] = drop_pu[is_ganged].sum(axis=1, keepdims=True)
        return drop_pu

    def _create_records(self, ratios: Float64Array, planning: Planning) -> RecordArray:
        own_pu, phase_count = self._compensation_pu, self.trees.phase_count
        own_pu = np.where(self._is_per_phase, own_pu, own_pu.sum(axis=1, keepdims=True))
        own_pu = own_pu / planning.voltage_min_pu
        # What a watt in each direction adds to the output. Only three-phase cells absorb.
        import_pu = (own_pu * np.conj(IMPORT_VA_PER_W)).real
        absorbed_pu = ABSORBED_VAR_PER_W * own_pu.imag * (phase_count > 1)
        export_pu = -own_pu.real + absorbed_pu.clip(0), own_pu.real - absorbed_pu.clip(max=0)
        records = np.zeros(len(self._zones), REGULATOR)
        records["least_ratio"][self.buses] = ratios[0]
        records["gains"][self.buses] = ratios[1, :, None]
        records["ganged_phase_count"][self.buses] = phase_count * ~self._is_per_phase[:, 0]
        for name, sides in (
            ("aligned_per_w", (export_pu[0], -import_pu)),
            ("opposed_per_w", (import_pu, export_pu[1])),
        ):
            lanes = np.stack(sides, axis=2).clip(0).reshape(len(self.buses), -1)
            records[name][self.buses] = np.pad(lanes, ((0, 0), (0, LANE_COUNT - 2 * phase_count)))
        path_pu = self.trees.branches["impedance_pu"].mean(axis=(1, 2))
        path_pu = accumulate_paths(self._forest, path_pu)[:, None]
        injected_va = np.array([1, -IMPORT_VA_PER_W, 1 - 1j * ABSORBED_VAR_PER_W])
        effect_pu = ((path_pu * injected_va.conj()).real[..., None] * SIDE_SIGNS).clip(0)
        effect_pu[..., IMPORT] /= planning.voltage_min_pu
        return add_balanced_effects(self.trees._replace(regulators=records), effect_pu)

    def _select_sensed(self, voltage_pu: Float32Array) -> Float32Array:
        return np.where(self._is_per_phase, voltage_pu, voltage_pu.mean(axis=1, keepdims=True))

    def _expand_zones(self, values: Float32Array) -> Float32Array:
        """Return each bus's value of `values`, of shape (regulators, ...), or else 0."""
        padded = np.concatenate([values, np.zeros((1, *values.shape[1:]))], dtype=np.float32)
        return np.asarray(padded[self._zones])


def add_balanced_effects(trees: Trees, path_pu: Float32Array) -> RecordArray:
    """Return a copy of `trees.regulators`, with the effects `path_pu` at each bus added.

    That has shape (buses, columns, 2), without the column EITHER.
    """
    records, parents = trees.regulators.copy(), trees.branches["parent"]
    either_pu = path_pu[:, [EXPORT, ABSORBING]].max(axis=1, keepdims=True)
    path_pu = np.concatenate([path_pu, either_pu], axis=1)
    step_pu = path_pu - path_pu[parents] * (parents != np.arange(len(parents)))[:, None, None]
    records["balanced_effect"] += np.tile(step_pu, LANE_COUNT // 2)
    return records


def set_lower_gains(records: RecordArray, ratio: Float32Array | float) -> RecordArray:
    """Return a copy of `records` whose lower sides have `ratio`, (buses,), as far as taps reach."""
    records = records.copy()
    ratio = np.clip(ratio, records["least_ratio"], records["gains"][:, EXPORT])
    records["gains"][:, IMPORT::2] = np.reshape(ratio, (-1, 1))
    return records
