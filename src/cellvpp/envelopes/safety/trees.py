"""The linear model of one tier: LV trees with their homes, or MV trees with their ports.

A *port* is one phase of one cell. A *slot* is the set of connections below one branch that have the
same phases. A connection moves a bus by the impedance of the path that they share, and a box of
limits takes only the harmful sign of that. A slot stores the increase of this clipped value along
its branch, so two sweeps evaluate every row exactly, with no matrix.

A *side* is the upper (EXPORT) or the lower (IMPORT) voltage limit. `P` is the phase count.
"""

from functools import cache
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import (
    PHASE_SHARE,
    RecordArray,
    count_homes,
    get_connection_buses,
    sum_paths,
    sum_subtrees,
)
from cellvpp.envelopes.safety.ports import Coupling
from cellvpp.envelopes.safety.sequence_coupling import (
    bound_couplings_pu,
    compute_couplings_pu,
    refer_couplings_pu,
)
from cellvpp.envelopes.safety.tap_rows import NO_REGULATORS
from cellvpp.grid.model import FIXED_GENERATION_VAR, FIXED_ROW_COUNT, UNRATED_VA, Forest, Grid
from cellvpp.grid.port_phases import assign_port_phases, compute_port_turns
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    PHASORS,
    BoolArray,
    ComplexArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel

# Kinds of effect: on a side's voltage from the direction that has its index, from the other
# direction, and on a branch's flow.
ALIGNED: Final = 0
OPPOSED: Final = 1
THROUGH: Final = 2

# Columns of a slot's power. The first two are the directions, at unity power factor.
ABSORBING: Final = 2  # export with `ABSORBED_VAR_PER_W`
EITHER: Final = 3  # export with or without it
COLUMN_COUNT: Final = 4

# Below tan(30 degrees), where absorption starts to raise another phase through the neutral.
ABSORBED_VAR_PER_W: Final = 0.5

SIDE_SIGNS: Final = np.array([1, -1], np.float32)
# What a feeder carries per watt that a cell's devices import, with the cell's losses.
IMPORT_VA_PER_W: Final = 1.08 + 0.1j

_MIN_COUPLING: Final = 1e-4  # of a path's largest impedance; less is rounding
_ALL_ROWS: Final = np.ones(FIXED_ROW_COUNT, np.bool_)
_ROTATION: Final = np.outer(PHASORS.conj(), PHASORS)


@cache
def _get_dtypes(phase_count: int) -> tuple[np.dtype[Any], np.dtype[Any]]:
    branch = [("parent", np.uint32), ("impedance_pu", np.complex64, (phase_count, phase_count))]
    slot = [
        ("parent", np.uint32),
        ("bus", np.uint32),
        ("share", np.float32, (phase_count,)),  # of the power, in each phase of the branch
        ("effect", np.float32, (COLUMN_COUNT, phase_count, 2)),  # on each side's voltage, per watt
        ("load_effect", np.float32, (phase_count, 2)),  # on voltage, per watt of added load
        ("is_harmful", np.uint8, (COLUMN_COUNT, phase_count, 2)),  # over the whole path
    ]
    return np.dtype(branch), np.dtype(slot, align=True)


class Trees(NamedTuple):
    """Indices count from the first tree. A root is its own parent. Phases are real at no load."""

    bus_start: Int32Array
    slot_start: Int32Array
    connection_start: Int32Array
    connection_slot: Int32Array
    connection_bus: Int32Array  # counts from the first bus of its tree
    connection_set: UInt8Array  # the row of `PHASE_SHARE`
    branches: RecordArray  # (buses,) an impedance's first index is the phase of the current
    slots: RecordArray
    # A connection's export is in its `base_column` up to its `base_w`, and ABSORBING above that.
    base_column: UInt8Array
    base_w: Float32Array
    regulators: RecordArray = NO_REGULATORS  # (buses,) or empty if no tree has one

    @property
    def phase_count(self) -> int:
        return int(self.branches["impedance_pu"].shape[1])

    def list_trees(self) -> Int32Array:
        return np.arange(len(self.bus_start) - 1, dtype=np.int32)

    def expand_to_buses(self, values: Any) -> Any:
        return values.repeat(np.diff(self.bus_start), axis=0)

    def expand_to_connections(self, values: Any) -> Any:
        return values.repeat(np.diff(self.connection_start), axis=-1)


class Tier(NamedTuple):
    """`Trees`, with the bounds on their unmetered power. Arrays have shape (buses, P, 2)."""

    forest: Forest
    trees: Trees
    unmetered_pu: Float32Array  # the effect on each side of the bus's own branch
    unmetered_w: Float32Array  # the flow in each direction
    unmetered_var: Float32Array
    # The part of `unmetered_pu` that differs by phase, besides that of unbalanced power in `trees`:
    # from the couplings that `trees` omits, and from balanced power on untransposed lines.
    imbalance_bound_pu: Float32Array | float = 0.0
    # MV only. The parts of `unmetered_pu` from all capacitors, from those of any one bus, and from
    # the other power of any one bus.
    switching_pu: tuple[Float32Array, ...] = ()


def build_cell_tier(grid: Grid, planning: Planning) -> Tier:
    lv = grid.lv
    phase_count = lv.resistance_pu.shape[1]
    impedance_pu = (lv.resistance_pu + 1j * lv.reactance_pu) * _ROTATION[:phase_count, :phase_count]
    return _build_tier(lv, impedance_pu, None, 1.0, planning)


def build_feeder_tier(grid: Grid, planning: Planning) -> Tier:
    """Model the joined `grid`'s MV trees, with one more bus for each cell's ports.

    Cells exchange all three sequences. A cell's first branch already has the path of its own
    negative and zero sequence, so the branch to its ports subtracts that path. A tree has the exact
    zero sequence if all of its cells share one, and otherwise a bound. A grid with no `Grounding`
    stores it as the excess of the negative sequence's magnitude over the positive's. Such a grid
    also has no bus angles, so the coupling between its sequences has a bound too.
    """
    mv, phase_count = grid.mv, grid.mv.resistance_pu.shape[1]
    rotation = _ROTATION[:phase_count, :phase_count]
    matrix_pu = mv.resistance_pu + 1j * mv.reactance_pu
    conductor_counts = np.count_nonzero(matrix_pu.diagonal(0, 1, 2), axis=1).clip(1)
    positive_pu = (matrix_pu * rotation).sum(axis=(1, 2)) / conductor_counts**2
    negative_pu = (matrix_pu * rotation.T).sum(axis=(1, 2)) / 9 * (phase_count > 1)

    port_phases, is_mixed = assign_port_phases(grid)
    forest, buses, port_buses = _add_port_buses(grid, port_phases)
    is_grounded = grid.grounding.mark_grounded(len(mv.parent))
    folded_pu = negative_pu * (1 - abs(positive_pu) / abs(negative_pu).clip(1e-30)).clip(0)
    folded_pu *= ~is_grounded
    zero_pu = grid.grounding.get_impedance_pu(len(mv.parent)) / 3
    imbalance_pu = np.column_stack([negative_pu - folded_pu, zero_pu])
    sequences_pu = np.zeros((4, len(forest.parent)), complex)
    sequences_pu[:, buses] = positive_pu, folded_pu, *imbalance_pu.T
    sequences_pu[2:, port_buses] = -accumulate_paths(mv, imbalance_pu)[get_connection_buses(mv)].T
    positive_pu, folded_pu, negative_pu, zero_pu = sequences_pu
    is_exact = (mark_single_ground(grid) & ~is_mixed).repeat(np.diff(forest.bus_start))
    is_mixed = is_mixed.repeat(np.diff(forest.bus_start))
    impedance_pu = np.multiply.outer(negative_pu * ~is_mixed, rotation**2)
    impedance_pu += positive_pu[:, None, None]
    exact_pu = np.multiply.outer(zero_pu * is_exact, rotation)
    asymmetry_pu, balanced_bound_pu, port_bound_pu = _model_asymmetry(
        grid, buses, is_mixed, is_exact
    )
    impedance_pu += asymmetry_pu
    spread_pu = abs(accumulate_paths(forest, negative_pu)) * is_mixed
    spread_pu += accumulate_paths(forest, port_bound_pu)
    bounded_pu = folded_pu + zero_pu * ~is_exact
    coupling = Coupling(accumulate_paths(forest, bounded_pu), spread_pu, is_mixed)
    tier = _build_tier(forest, impedance_pu + exact_pu, coupling, IMPORT_VA_PER_W, planning)
    parts, bound_pu = [(forest, impedance_pu)], np.zeros((len(forest.parent), 1, 1), np.float32)
    imbalance_bound_pu = bound_pu
    if phase_count > 1 and forest.fixed_power.any():  # only unbalanced power has other sequences
        balanced, unbalanced = _split_unmetered_power(grid, forest, buses, port_buses)
        skew_pu = asymmetry_pu.mean(axis=2, keepdims=True).repeat(3, axis=2)
        balanced_pu = positive_pu[:, None, None] + skew_pu
        parts = [(balanced, balanced_pu), (unbalanced, impedance_pu + exact_pu)]
        for part, per_va in (
            (unbalanced, abs(bounded_pu) + port_bound_pu),
            (balanced, balanced_bound_pu),
        ):
            _, flow_w, flow_var = _bound_unmetered_power(part, impedance_pu)
            flow_va = np.hypot(flow_w.sum(axis=2), flow_var.sum(axis=2)).sum(axis=1)
            bound_pu[buses, 0, 0] += (per_va * flow_va)[buses]
        imbalance_bound_pu = bound_pu + _bound_unmetered_power(balanced, skew_pu)[0]
    is_capacitor = np.arange(FIXED_ROW_COUNT) == FIXED_GENERATION_VAR
    unmetered_pu, *switching_pu = (
        sum((_bound_unmetered_power(*part, rows, is_single)[0] for part in parts), bound_pu)
        for rows, is_single in (
            (_ALL_ROWS, False),
            (is_capacitor, False),
            (is_capacitor, True),
            (~is_capacitor, True),
        )
    )
    tier = tier._replace(
        unmetered_pu=unmetered_pu,
        imbalance_bound_pu=imbalance_bound_pu,
        switching_pu=tuple(switching_pu),
    )

    slots = tier.trees.slots
    slots["effect"][..., IMPORT] /= planning.voltage_min_pu
    # The three-phase equivalent of a single-phase branch divides all power equally.
    is_equivalent = (abs(negative_pu) < 1e-3 * abs(positive_pu))[slots["bus"]]
    slots["share"][is_equivalent] = 1 / phase_count
    return tier


def _model_asymmetry(
    grid: Grid, buses: Int64Array, is_mixed: BoolArray, is_exact: BoolArray
) -> tuple[ComplexArray, Float64Array, Float64Array]:
    """Return what untransposed lines add to each branch's matrix, and two bounds on the rest.

    The bounds are per VA of balanced power, and per VA of one port. `buses` selects the MV buses.
    """
    phase_count, couplings_pu = grid.mv.resistance_pu.shape[1], compute_couplings_pu(grid)
    impedance_pu = np.zeros((len(is_mixed), phase_count, phase_count), complex)
    balanced_pu, unbalanced_pu = np.zeros((2, len(is_mixed)))
    if couplings_pu.any():
        turns = compute_port_turns(grid).repeat(np.diff(grid.mv.bus_start))
        has_phases = ~is_mixed[buses] & bool(grid.grounding.bus_shift_a_deg.size)
        impedance_pu[buses], omitted_pu = refer_couplings_pu(
            couplings_pu, turns, has_phases, is_exact[buses]
        )
        balanced_pu[buses], unbalanced_pu[buses] = bound_couplings_pu(omitted_pu / 3)
    return impedance_pu, balanced_pu, balanced_pu + unbalanced_pu


def mark_single_ground(grid: Grid) -> BoolArray:
    """Mark the MV trees in which no delta winding is below a grounded bus, a cell's included."""
    mv, bus_count = grid.mv, len(grid.mv.parent)
    parents = mv.bus_start[:-1].repeat(np.diff(mv.bus_start)) + mv.parent
    is_grounded = grid.grounding.mark_grounded(bus_count)
    is_blocked = (mv.parent >= 0) & is_grounded[parents] & ~grid.grounding.mark_joined(bus_count)
    is_blocked[get_connection_buses(mv)[~grid.primaries.mark_grounded(grid.cell_count)]] = True
    return np.asarray(~np.logical_or.reduceat(is_blocked, mv.bus_start[:-1]))


def accumulate_paths(forest: Forest, values: Any) -> Any:
    """Return the sums of `values`, of shape (buses, ...), from each bus to its source."""
    sums = np.array(values, np.complex64 if np.iscomplexobj(values) else np.float32, order="C")
    sum_paths(forest.bus_start, forest.parent, sums.view(np.float32).reshape(len(sums), -1))
    return sums


def _add_port_buses(grid: Grid, port_phases: Int64Array) -> tuple[Forest, Int64Array, Int64Array]:
    """Return the forest whose connections are ports, and its indices of the MV and port buses."""
    mv, phase_count = grid.mv, grid.mv.resistance_pu.shape[1]
    bus_start, cell_counts = mv.bus_start + mv.connection_start, np.diff(mv.connection_start)
    buses = np.arange(len(mv.parent)) + mv.connection_start[:-1].repeat(np.diff(mv.bus_start))
    port_buses = np.arange(grid.cell_count) + mv.bus_start[1:].repeat(cell_counts)
    parent, rating_va = np.zeros(bus_start[-1], np.int32), np.full(bus_start[-1], UNRATED_VA, "f4")
    parent[buses], parent[port_buses], rating_va[buses] = mv.parent, mv.connection_bus, mv.rating_va
    power = np.zeros((FIXED_ROW_COUNT, bus_start[-1], phase_count), np.float32)
    power[:, buses] = _get_unmetered_power(mv)
    cell_power = np.add.reduceat(_get_unmetered_power(grid.lv), grid.lv.bus_start[:-1], 1)
    for row, cell_row in zip(power, cell_power, strict=True):
        np.add.at(row, (port_buses[:, None], port_phases), cell_row)
    local_buses = (port_buses - bus_start[:-1].repeat(cell_counts)).astype(np.int32)
    no_impedance = np.zeros((0, phase_count, phase_count), np.float32)
    forest = Forest(
        bus_start,
        parent,
        no_impedance,
        no_impedance,
        rating_va,
        mv.voltage_ratio,
        phase_count * mv.connection_start,
        local_buses.repeat(phase_count),
        (1 << port_phases.ravel()).astype(np.uint8),
        power,
    )
    return forest, buses, port_buses


def _split_unmetered_power(
    grid: Grid, forest: Forest, buses: Int64Array, port_buses: Int64Array
) -> tuple[Forest, Forest]:
    """Return `forest` with only the power of three-phase elements, and with only the rest."""
    mv_power, lv_power = (
        (_get_unmetered_power(each) - _resize_power(each, each.unbalanced_power)).min(2).clip(0)
        for each in (grid.mv, grid.lv)
    )
    power = np.zeros_like(forest.fixed_power)
    power[:, buses] = mv_power[..., None]
    power[:, port_buses] = np.add.reduceat(lv_power, grid.lv.bus_start[:-1], axis=1)[..., None]
    power = np.minimum(power, forest.fixed_power)
    return forest._replace(fixed_power=power), forest._replace(
        fixed_power=forest.fixed_power - power
    )


def _resize_power(forest: Forest, power: Float32Array) -> Float32Array:
    """Return zeros for an empty table of `forest`."""
    return np.resize(power, (FIXED_ROW_COUNT, len(forest.parent), forest.resistance_pu.shape[1]))


def _get_unmetered_power(forest: Forest) -> Float32Array:
    return _resize_power(forest, forest.fixed_power) - _resize_power(forest, forest.metered_power)


def _build_tier(
    forest: Forest,
    impedance_pu: ComplexArray,
    coupling: Coupling | None,
    import_va_per_w: complex,
    planning: Planning,
) -> Tier:
    bus_count, phase_count, _ = impedance_pu.shape
    set_count = 2**phase_count - 1
    branch_dtype, slot_dtype = _get_dtypes(phase_count)
    branches = np.zeros(bus_count, branch_dtype)
    parents = forest.bus_start[:-1].repeat(np.diff(forest.bus_start)) + forest.parent.clip(0)
    branches["parent"], branches["impedance_pu"] = parents, impedance_pu.mT

    connection_set = (forest.connection_phases - 1) * np.uint8(phase_count > 1)
    connection_keys = get_connection_buses(forest) * set_count + connection_set
    keys = np.flatnonzero(count_homes(forest, connection_set, None))
    buses, sets = np.divmod(keys, set_count)
    slots = np.zeros(len(keys), slot_dtype)
    slots["bus"], slots["parent"] = buses, keys.searchsorted(parents[buses] * set_count + sets)

    shares = PHASE_SHARE[sets, :phase_count]
    path_pu = np.einsum("spq,sq->sp", accumulate_paths(forest, impedance_pu)[buses], shares)
    noise_pu = _MIN_COUPLING * abs(path_pu).max(axis=1)[:, None, None]

    def split_signs(injected_va: complex) -> Float64Array:
        effect = (path_pu * np.conj(injected_va)).real[..., None] * SIDE_SIGNS
        if coupling and phase_count > 1:
            effect += coupling.bound_effect(buses, shares @ _ROTATION.T, injected_va)
        return np.asarray(effect * (effect > noise_pu))

    def subtract_parents(effect: Float64Array) -> Float64Array:
        return np.asarray(effect - (effect[slots["parent"]].T * (forest.parent[buses] >= 0)).T)

    columns = list(map(split_signs, (1.0, -import_va_per_w, 1 - 1j * ABSORBED_VAR_PER_W)))
    effect = np.stack([*columns, np.maximum(columns[EXPORT], columns[ABSORBING])], axis=1)
    slots["effect"], slots["is_harmful"] = subtract_parents(effect), effect > 0
    slots["share"] = shares
    slots["load_effect"] = subtract_parents(split_signs(-1 - 1j * planning.reactive_ratio))
    trees = Trees(
        forest.bus_start,
        buses.searchsorted(forest.bus_start).astype(np.int32),
        forest.connection_start,
        keys.searchsorted(connection_keys).astype(np.int32),
        forest.connection_bus,
        connection_set,
        branches,
        slots,
        np.full(len(connection_set), EXPORT, np.uint8),
        np.full(len(connection_set), np.inf, np.float32),
    )
    return Tier(forest, trees, *_bound_unmetered_power(forest, impedance_pu))


def bound_unbalanced_effect(tier: Tier, mv: Forest, mv_buses: Int64Array) -> Float32Array:
    """Return the effect of the unmetered power that may differ by phase, summed along each path."""
    power = tier.forest.fixed_power.copy()
    if mv.unbalanced_power.size:
        power[:, mv_buses] = np.minimum(power[:, mv_buses], mv.unbalanced_power)
    forest, impedance_pu = (
        tier.forest._replace(fixed_power=power),
        tier.trees.branches["impedance_pu"],
    )
    effect_pu = _bound_unmetered_power(forest, impedance_pu.mT)[0] + tier.imbalance_bound_pu
    return np.asarray(accumulate_paths(forest, effect_pu))


@kernel
def _maximise_subtrees(bus_start: Int32Array, parent: Int32Array, values: Float32Array) -> None:
    """Raise each bus's `values`, of shape (rows, buses, P), to those of the buses below it."""
    for tree in range(len(bus_start) - 1):
        root = bus_start[tree]
        for bus in range(bus_start[tree + 1] - 1, root, -1):
            for row, phase in np.ndindex(len(values), values.shape[2]):
                above = row, root + parent[bus], phase
                values[above] = max(values[above], values[row, bus, phase])


def _bound_unmetered_power(
    forest: Forest,
    impedance_pu: ComplexArray,
    rows: BoolArray = _ALL_ROWS,
    is_single: bool = False,
) -> tuple[Float32Array, Float32Array, Float32Array]:
    """Count only the marked `rows` of the fixed power and, if `is_single`, only any one bus."""
    power = _get_unmetered_power(forest) * rows[:, None, None]
    (_maximise_subtrees if is_single else sum_subtrees)(forest.bus_start, forest.parent, power)
    load_w, load_var, generation_w, generation_var = power
    flow_w, flow_var = np.dstack([generation_w, load_w]), np.dstack([generation_var, load_var])
    effect_pu = np.zeros_like(flow_w)
    for per_unit, flow in ((impedance_pu.real, flow_w), (impedance_pu.imag, flow_var)):
        effect_pu += per_unit.clip(0) @ flow + (-per_unit).clip(0) @ flow[..., [IMPORT, EXPORT]]
    return effect_pu, flow_w, flow_var
