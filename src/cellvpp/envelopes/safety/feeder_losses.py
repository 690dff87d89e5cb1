"""Corrects the MV rows of one state for losses and for voltages below 1 pu.

Invariant: a voltage row bounds the AC effect of every box that the MV rows admit. By DistFlow, a
branch that delivers S lowers the squared voltage by 2 Re(Z conj(S)) + |Z I|^2, and consumes
Z |I|^2. That is convex in device power. So a lower row takes its secant at the most power that each
branch may carry, and an upper row its tangent. Both depend only on the state, so cells, feeders,
model changes and studies compute the same rows.

Phases count as separate lines with the positive sequence's impedance. The last axis of an array is
the column of `trees`, without EITHER. Drawn power is positive.
"""

from collections.abc import Callable
from functools import partial
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.network import UNLIMITED, sum_subtrees
from cellvpp.envelopes.safety.regulation import add_balanced_effects, set_lower_gains
from cellvpp.envelopes.safety.sweeps import FLOW, compute_usage
from cellvpp.envelopes.safety.trees import (
    ABSORBED_VAR_PER_W,
    ABSORBING,
    EITHER,
    IMPORT_VA_PER_W,
    Tier,
    Trees,
    accumulate_paths,
)
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel

_DRAWN_VA_PER_W: Final = np.array([-1, 1, -1 + 1j * ABSORBED_VAR_PER_W], np.complex64)
_DIRECTIONS: Final = [EXPORT, IMPORT, EXPORT]
_LEAST_VOLTAGE_PU: Final = 0.5  # keeps the effects at a collapsed voltage finite
_MAX_FEEDBACK: Final = 0.5  # likewise
# A rise x slows by at least x^2 / 2, so a tangent that is this much steeper adds under 0.0005 pu.
_TANGENT_TOLERANCE: Final = 0.03
_BISECTION_COUNT: Final = 5
_LEAST_EFFECT_PU: Final = np.float32(1e-15)  # per watt; less is rounding


class FeederState(NamedTuple):
    """Arrays have the shape of MV rows."""

    room_pu: Float32Array  # the most that a box uses of each voltage row
    voltage_pu: Float32Array  # N
    flow_w: Float32Array
    flow_var: Float32Array
    is_absorbing: BoolArray  # (buses,) its tree has a cell that absorbs


class FeederBounds(NamedTuple):
    """The MV tier in one state."""

    trees: Trees
    export_voltage_pu: Float32Array  # (buses, P) the least at which a branch exports its rating
    cap_w: Float32Array | None  # (cells, P, 2) that the flow rows of the ports' buses must keep


class _Flows(NamedTuple):
    """Arrays have shape (buses, P)."""

    drawn_va: Phasors  # through each branch, with no device power
    squared_pu: Float32Array  # the least voltage at its end


_Secants = Callable[[Float32Array], tuple[Float32Array, Phasors]]


class _Analysis(NamedTuple):
    """What depends only on one state."""

    key: tuple[bytes, ...]
    secants: _Secants
    uncapped_w: Float32Array  # of `_bound_power_w`
    bounds: dict[bytes | None, FeederBounds]  # by the bytes of the caps


class FeederLosses:
    """What no reading changes. A port's branch has the losses of its cell, and no drop."""

    # A round asks for one state up to four times, so callers must not modify a result.
    _last: _Analysis | None = None

    def __init__(
        self,
        tiers: tuple[Tier, Tier],
        ports: tuple[Int32Array, Float32Array],
        installed_w: Float32Array,
        rating_va: Float32Array,
        planning: Planning,
    ) -> None:
        """`tiers` has the cells first. `ports` has their buses, and the sums of `installed_w`.

        `rating_va`, of shape (buses,), is at 1 pu, and includes the cells' transformers.
        """
        (cells, feeders), (port_buses, port_w) = tiers, ports
        self._port_buses = port_buses
        self._trees, self._forest, self._planning = feeders.trees, feeders.forest, planning
        trees, self._rating_va = feeders.trees, rating_va[:, None, None]
        self._impedance_pu = trees.branches["impedance_pu"].sum(axis=(1, 2)) / trees.phase_count
        self._impedance_pu[port_buses] = 0
        self._loss_pu = self._impedance_pu.copy()
        self._loss_pu[port_buses] = _compute_cell_impedance_pu(cells.trees, installed_w)
        self._installed_w = compute_usage(trees, port_w)[FLOW]
        path_pu = accumulate_paths(self._forest, self._impedance_pu)[:, None, None]
        linear_va = _DRAWN_VA_PER_W * np.array([1, IMPORT_VA_PER_W, 1], np.complex64)
        linear_pu = (path_pu * linear_va.conj()).real
        # What `trees` already has for balanced power.
        self._linear_drop_pu = linear_pu.clip(0) / np.float32(planning.voltage_min_pu)
        self._linear_rise_pu = (-linear_pu).clip(0) * np.float32(1 + _TANGENT_TOLERANCE)
        # An MV slot has one phase.
        self._slot_phases = np.zeros(len(trees.slots), np.int64)
        slots, phases = trees.connection_slot, feeders.forest.connection_phases >> 1
        _inherit_phases(trees, slots.astype(np.int64), phases.astype(np.int64), self._slot_phases)
        slot_nodes = trees.slots["bus"].astype(np.int64), self._slot_phases
        own_pu = np.zeros((len(trees.branches), trees.phase_count, EITHER, 2), np.float32)
        indices = np.arange(len(trees.slots))
        own_pu[slot_nodes] = trees.slots["effect"][indices, :EITHER, self._slot_phases]
        self._own_pu = accumulate_paths(self._forest, own_pu)  # of each phase on itself, by side
        self._is_regulated: BoolArray = np.zeros(len(trees.branches), np.bool_)
        if len(trees.regulators):
            self._is_regulated = accumulate_paths(self._forest, trees.regulators["least_ratio"]) > 0

    def bound_state(self, state: FeederState, cap_w: Float32Array | None) -> FeederBounds:
        """The result holds only for boxes within `cap_w`, of shape (cells, P, 2) by MV phase."""
        analysis, key = self._analyse_state(state), None if cap_w is None else cap_w.tobytes()
        if (bounds := analysis.bounds.get(key)) is None:
            bounds = self._compute_bounds(state, analysis, cap_w)
            self._last = analysis._replace(bounds={key: bounds})
        return bounds

    def _analyse_state(self, state: FeederState) -> _Analysis:
        key, last = tuple(values.tobytes() for values in state), self._last
        if last is None or last.key != key:
            secants = self._create_secants(state)
            last = self._last = _Analysis(
                key, secants, self._bound_power_w(state, secants, None), {}
            )
        return last

    def _compute_bounds(
        self, state: FeederState, analysis: _Analysis, cap_w: Float32Array | None
    ) -> FeederBounds:
        secants, power_w = analysis.secants, analysis.uncapped_w
        if cap_w is not None:
            power_w = self._bound_power_w(state, secants, cap_w)
        drop_pu, loss_va = secants(power_w)
        rise_pu = self._compute_rise_pu(state)
        added_pu = np.stack([rise_pu - self._linear_rise_pu, drop_pu - self._linear_drop_pu], -1)
        column = np.where(state.is_absorbing, ABSORBING, EXPORT)[:, None, None]
        exported = (
            np.take_along_axis(drop_pu, column, 2)[..., 0],
            np.take_along_axis(loss_va, column, 2)[..., 0],
        )
        imported = drop_pu[..., IMPORT], power_w[..., IMPORT]
        export_pu = self._bound_export_voltage_pu(state, imported, *exported)
        trees = self._add_effects(added_pu)
        if len(trees.regulators):
            records = set_lower_gains(trees.regulators, self._bound_ratios(state))
            trees = trees._replace(regulators=records)
        return FeederBounds(trees, export_pu, cap_w)

    def choose_caps(self, state: FeederState, allowed_pu: Float32Array) -> Float32Array | None:
        """Return caps under which export's losses lower no bus by more than its `allowed_pu`.

        A little export lowers no voltage, but a secant at much export charges every watt. A lower
        row with no room would then stop all export. Absorption lowers it anyway, so it has no cap.
        """
        (_, secants, power_w, _), starts = self._analyse_state(state), self._trees.bus_start[:-1]
        port_w = power_w[self._port_buses][..., [EXPORT, IMPORT]]
        port_w[..., IMPORT] = UNLIMITED
        trees = self._trees.expand_to_buses(np.arange(len(starts)))[self._port_buses]

        def create_caps(shares: Float32Array) -> Float32Array:
            cap_w = port_w.copy()
            cap_w[..., EXPORT] *= shares[trees, None]
            cap_w[shares[trees] == 1] = UNLIMITED
            return cap_w

        def evaluate_fit(own_w: Float32Array) -> BoolArray:
            drop_pu = secants(own_w)[0][..., EXPORT].clip(0)
            is_exceeded = self._sum_effects_pu(drop_pu, own_w[..., EXPORT]) > allowed_pu
            is_exceeded = is_exceeded.any(axis=1) & ~state.is_absorbing
            return np.asarray(~np.logical_or.reduceat(is_exceeded, starts))

        shares = evaluate_fit(power_w).astype(np.float32)
        if shares.all():
            return None
        for step in 0.5 ** np.arange(1, _BISECTION_COUNT + 1, dtype=np.float32):
            tried = np.minimum(shares + step, 1)
            fits = evaluate_fit(np.minimum(power_w, self._sum_caps(create_caps(tried))))
            shares = np.where(fits, tried, shares)
        return create_caps(np.where(shares > 0, shares, 1))  # no cap helps the others

    def _bound_ratios(self, state: FeederState) -> Float32Array:
        """Return the most ratio of each bus's voltage to its input, at N. A higher one raises N."""
        flow_va = np.hypot(state.flow_w, state.flow_var).max(axis=(1, 2))
        output_pu = state.voltage_pu.max(axis=2) + (abs(self._impedance_pu) * flow_va)[:, None]
        input_pu = state.voltage_pu[self._trees.branches["parent"]].min(axis=2)
        return np.asarray((output_pu / input_pu.clip(_LEAST_VOLTAGE_PU)).max(axis=1))

    def _create_secants(self, state: FeederState) -> _Secants:
        """Return `_sweep_secants` in pu, at the load of the lowest N."""
        least_pu = _minimise_subtrees(self._trees, state.voltage_pu.clip(_LEAST_VOLTAGE_PU))
        start_pu = least_pu[..., [IMPORT]]
        end_pu = np.minimum(start_pu, np.float32(self._planning.voltage_min_pu))
        drawn_va = state.flow_w[..., IMPORT] + np.complex64(1j) * state.flow_var[..., IMPORT]
        idle = _Flows(np.ascontiguousarray(drawn_va), np.ascontiguousarray(end_pu[..., 0] ** 2))
        feedback = _sum_load_feedback(self._trees, self._impedance_pu, self._loss_pu, idle)
        scale = 2 / (start_pu + end_pu) / (1 - feedback.clip(0, _MAX_FEEDBACK))
        return partial(self._scale_secants, idle, scale)

    def _scale_secants(
        self, idle: _Flows, scale: Float32Array, power_w: Float32Array
    ) -> tuple[Float32Array, Phasors]:
        impedances_pu = self._impedance_pu, self._loss_pu
        power_w = np.ascontiguousarray(power_w, np.float32)
        drop_pu, loss_va = _sweep_secants(self._trees, *impedances_pu, idle, power_w)
        return drop_pu * scale, loss_va

    def _bound_power_w(
        self, state: FeederState, secants: _Secants, cap_w: Float32Array | None
    ) -> Float32Array:
        """Return the most device power that the rows admit through each branch."""
        # An export limit may admit the home's load besides its devices' rating.
        device_w = self._installed_w - state.flow_w.clip(max=0) * np.array([1, 0], np.float32)
        rated_w = self._rating_va * self._planning.voltage_max_pu - state.flow_w
        device_w = np.minimum(device_w, rated_w.clip(0))[..., _DIRECTIONS]
        if cap_w is not None:
            device_w = np.minimum(device_w, self._sum_caps(cap_w))
        own_pu = self._own_pu.clip(_LEAST_EFFECT_PU)
        device_w = np.minimum(device_w, state.room_pu[..., [EXPORT]] / own_pu[..., EXPORT])

        def limit_power_w(drop_pu: Float32Array | float) -> Float32Array:
            """The result falls as `drop_pu` rises."""
            lower_pu = own_pu[..., IMPORT] + (drop_pu - self._linear_drop_pu).clip(0)
            power_w = np.minimum(state.room_pu[..., [IMPORT]] / lower_pu, device_w)
            return _minimise_paths(self._trees, np.ascontiguousarray(power_w, np.float32))

        # Any power that is at least what its own secant admits is a bound.
        power_w = limit_power_w(0.0)
        if ((admitted_w := limit_power_w(secants(power_w)[0])) < 0.95 * power_w).any():
            middle_w = np.sqrt(power_w * admitted_w)
            power_w = np.maximum(middle_w, limit_power_w(secants(middle_w)[0]))
        return power_w

    def _sum_caps(self, cap_w: Float32Array) -> Float32Array:
        flow_w = np.zeros((1, *self._installed_w.shape), np.float32)
        flow_w[0, self._port_buses] = cap_w
        rows_w = flow_w.reshape(1, len(self._installed_w), -1)
        sum_subtrees(self._forest.bus_start, self._forest.parent, rows_w)
        return np.asarray(flow_w[0][..., _DIRECTIONS])

    def _sum_effects_pu(self, path_pu: Float32Array, flow_w: Float32Array) -> Float32Array:
        """Return the most that flows up to `flow_w` add, if a watt at each bus adds `path_pu`."""
        parents = self._trees.branches["parent"]
        step_pu = path_pu - path_pu[parents] * (parents != np.arange(len(parents)))[:, None]
        return np.asarray(accumulate_paths(self._forest, step_pu.clip(0) * flow_w))

    def _compute_rise_pu(self, state: FeederState) -> Float32Array:
        """Export also ends the losses of load, so its tangent is that of import at that load."""
        least_pu = _minimise_subtrees(self._trees, state.voltage_pu.clip(_LEAST_VOLTAGE_PU))
        highest_pu, load_w = least_pu[..., [EXPORT]], (-state.flow_w[..., EXPORT]).clip(0)
        idle = _Flows(load_w.astype(np.complex64, order="C"), highest_pu[..., 0].copy() ** 2)
        no_power_w = np.zeros((*load_w.shape, EITHER), np.float32)
        drop_pu, _ = _sweep_secants(
            self._trees, self._impedance_pu, self._loss_pu, idle, no_power_w
        )
        rise_pu = np.zeros_like(drop_pu)
        rise_pu[..., EXPORT] = drop_pu[..., IMPORT]
        absorbed_pu = ABSORBED_VAR_PER_W * accumulate_paths(self._forest, self._impedance_pu.imag)
        rise_pu[..., ABSORBING] = rise_pu[..., EXPORT] - absorbed_pu[:, None]
        return np.asarray(rise_pu / highest_pu)

    def _add_effects(self, added_pu: Float32Array) -> Trees:
        """`added_pu`, of shape (buses, P, columns, 2), is the effect of each phase on itself."""
        trees, slots = self._trees, self._trees.slots
        copy = slots.view(f"V{slots.itemsize}").copy().view(slots.dtype)
        trees = trees._replace(slots=copy)
        if len(trees.regulators):
            balanced_pu = added_pu.max(axis=1).clip(0) / trees.phase_count
            trees = trees._replace(regulators=add_balanced_effects(trees, balanced_pu))
        _add_slot_effects(trees, self._slot_phases, np.ascontiguousarray(added_pu, np.float32))
        return trees

    def _bound_export_voltage_pu(
        self,
        state: FeederState,
        imported: tuple[Float32Array, Float32Array],
        drop_pu: Float32Array,
        loss_va: Phasors,
    ) -> Float32Array:
        """Arrays have shape (buses, P). Devices that are not below a branch may import.

        `imported` has the effect and the most power of import. The last two are those of export.
        """
        (import_pu, import_w), lowest_pu = imported, state.voltage_pu[..., IMPORT]
        min_pu, installed_w = self._planning.voltage_min_pu, self._installed_w[..., IMPORT]
        all_pu, installed_pu = (
            self._sum_effects_pu(import_pu, each) for each in (import_w, installed_w)
        )
        others_pu = np.minimum(all_pu, installed_pu - import_pu * installed_w).clip(0)
        floor_pu, rating_va = np.minimum(lowest_pu, min_pu), self._rating_va[..., 0]
        export_w = (rating_va * min_pu - state.flow_w[..., EXPORT]).clip(
            0, self._installed_w[..., 0]
        )
        rise_pu = _minimise_subtrees(self._trees, np.ascontiguousarray(-drop_pu[..., None]))[..., 0]
        rise_pu = np.minimum(rise_pu, rise_pu * min_pu / self._planning.voltage_max_pu)
        voltage_pu = np.maximum(lowest_pu - others_pu, floor_pu) + rise_pu * export_w
        # A tap takes back the rise above it, and may have followed other export.
        voltage_pu = np.where(self._is_regulated[:, None], min_pu, voltage_pu.clip(min_pu))
        # Reactive losses below the branch add to its current.
        va_per_w = abs(1 - loss_va - 1j * state.flow_var[..., EXPORT] / rating_va)
        va_per_w /= abs(1 - 1j * state.flow_var[..., EXPORT] / rating_va)
        return np.asarray(voltage_pu / va_per_w.clip(1), np.float32)


def _compute_cell_impedance_pu(trees: Trees, installed_w: Float32Array) -> Phasors:
    """Return each cell's loss per squared current of a phase, with all devices at equal shares."""
    flow_w, roots = compute_usage(trees, installed_w)[FLOW].sum(axis=(1, 2)), trees.bus_start[:-1]
    shares = flow_w / trees.expand_to_buses(flow_w[roots].clip(1))
    shares[roots] = 1
    own_pu = trees.branches["impedance_pu"].diagonal(0, 1, 2).mean(axis=1)
    return np.asarray(np.add.reduceat(own_pu * shares**2, roots), np.complex64)


@kernel
def _inherit_phases(
    trees: Trees, slots: Int64Array, phases: Int64Array, slot_phases: Int64Array
) -> None:
    for port in range(len(slots)):
        slot_phases[slots[port]] = phases[port]
    for slot in range(len(slot_phases) - 1, -1, -1):
        slot_phases[trees.slots[slot].parent] = slot_phases[slot]


@kernel
def _minimise_subtrees(trees: Trees, values: Float32Array) -> Float32Array:
    """Return the least of `values`, of shape (buses, P, any), at each bus and below it."""
    least = values.copy()
    for bus in range(len(least) - 1, -1, -1):
        parent = trees.branches[bus].parent
        for phase, column in np.ndindex(least.shape[1], least.shape[2]):
            above = parent, phase, column
            least[above] = min(least[above], least[bus, phase, column])
    return least


@kernel
def _minimise_paths(trees: Trees, values: Float32Array) -> Float32Array:
    """Return the least of `values`, of shape (buses, P, any), at each bus and above it."""
    least = values.copy()
    for bus in range(len(least)):
        parent = trees.branches[bus].parent
        for phase, column in np.ndindex(least.shape[1], least.shape[2]):
            own = bus, phase, column
            least[own] = min(least[own], least[parent, phase, column])
    return least


@kernel
def _sweep_secants(
    trees: Trees, impedance_pu: Phasors, loss_pu: Phasors, idle: _Flows, device_w: Float32Array
) -> tuple[Float32Array, Phasors]:
    """Return half of the fall of squared voltage per watt at each bus, and the losses below it.

    A watt that is drawn below a branch adds w = 1 + L to its flow, where L is the loss per watt on
    the worst path from there. Its squared current gains (2 Re(S conj(w)) + p |w|^2) / V^2 per watt.
    """
    drawn_va, squared_pu = idle
    drop_pu, loss_va = np.empty_like(device_w), np.zeros(device_w.shape, np.complex64)
    for bus in range(len(drop_pu) - 1, -1, -1):
        parent, own_pu = trees.branches[bus].parent, impedance_pu[bus]
        for phase in range(drop_pu.shape[1]):
            for column in range(EITHER):
                node, above = (bus, phase, column), (parent, phase, column)
                below_va, base_va = loss_va[node], drawn_va[bus, phase]
                added_va = _DRAWN_VA_PER_W[column] + below_va
                drop = own_pu.real * added_va.real + own_pu.imag * added_va.imag
                # Export may take a path with no active loss.
                added_w = added_va.real if column == IMPORT else np.float32(-1)
                current = 2 * (base_va.real * added_w + base_va.imag * added_va.imag)
                current += device_w[node] * (added_w * added_w + added_va.imag * added_va.imag)
                current = max(current, 0) / squared_pu[bus, phase]
                drop_pu[node] = drop + (own_pu.real**2 + own_pu.imag**2) * current / 2
                if parent != bus:
                    own_va, other_va = below_va + loss_pu[bus] * current, loss_va[above]
                    loss_va[above] = complex(
                        max(own_va.real, other_va.real), max(own_va.imag, other_va.imag)
                    )
    for bus in range(len(drop_pu)):
        parent = trees.branches[bus].parent
        for phase in range(drop_pu.shape[1] * (parent != bus)):
            for column in range(EITHER):
                drop_pu[bus, phase, column] += drop_pu[parent, phase, column]
    return drop_pu, loss_va


@kernel
def _sum_load_feedback(
    trees: Trees, impedance_pu: Phasors, loss_pu: Phasors, idle: _Flows
) -> Float32Array:
    """Return the part of a fall of squared voltage that the load's larger losses add again.

    Losses grow as 1 / V^2. The result, of shape (buses, P, 1), has the worst bus below each one.
    """
    bus_count, phase_count = idle.drawn_va.shape
    loss_va = np.zeros((bus_count, phase_count), np.complex64)
    feedback = np.empty((bus_count, phase_count, 1), np.float32)
    for bus in range(bus_count - 1, -1, -1):
        parent, own_pu = trees.branches[bus].parent, impedance_pu[bus]
        for phase in range(phase_count):
            squared_pu, below_va = idle.squared_pu[bus, phase], loss_va[bus, phase]
            current = abs(idle.drawn_va[bus, phase]) ** 2 / squared_pu
            drop = 2 * (own_pu * below_va.conjugate()).real + abs(own_pu) ** 2 * current
            feedback[bus, phase, 0] = -drop / squared_pu
            if parent != bus:
                loss_va[parent, phase] += below_va + loss_pu[bus] * current
    for bus in range(bus_count):
        parent = trees.branches[bus].parent
        for phase in range(phase_count * (parent != bus)):
            feedback[bus, phase, 0] += feedback[parent, phase, 0]
    return -_minimise_subtrees(trees, feedback)


@kernel
def _add_slot_effects(trees: Trees, slot_phases: Int64Array, added_pu: Float32Array) -> None:
    """Add the positive part of `added_pu`, which is summed along each path, to the slots."""
    for index in range(len(slot_phases)):
        slot, phase = trees.slots[index], slot_phases[index]
        parent = trees.slots[slot.parent].bus
        for side in range(2):
            for column in range(EITHER + 1):
                own_pu = _get_added_pu(added_pu[slot.bus, phase], column, side)
                slot.is_harmful[column, phase, side] |= own_pu > 0
                if parent != slot.bus:
                    own_pu -= _get_added_pu(added_pu[parent, phase], column, side)
                slot.effect[column, phase, side] += own_pu


@inline_kernel
def _get_added_pu(added_pu: Float32Array, column: int, side: int) -> np.float32:
    own_pu = added_pu[EXPORT if column == EITHER else column, side]
    own_pu = max(own_pu, added_pu[ABSORBING, side]) if column == EITHER else own_pu
    return own_pu if own_pu > _LEAST_EFFECT_PU else np.float32(0)
