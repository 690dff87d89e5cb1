"""The room of the joint rows, and the part of it that a plan may divide among homes."""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.grants import SPARE_RATIO
from cellvpp.envelopes.plans.joint_rows import JointRows, Usage
from cellvpp.envelopes.plans.joint_sweeps import DISPATCHED, STEP
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.grants import Grant
from cellvpp.envelopes.safety.joint_trees import JointTrees, Selection
from cellvpp.envelopes.safety.load_steps import APPLIANCE_W, bound_single_load_pu
from cellvpp.envelopes.safety.network import UNLIMITED
from cellvpp.envelopes.safety.rows import LEAST_ROOM_PU, CellRows, FeederRows
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel

# A plan leaves this much of each voltage row unused, so that noise does not stop growth.
_MARGIN_PU: Final = np.float32(0.0005)
_MAX_MARGIN_FRACTION: Final = np.float32(0.1)
DEADBAND_PU: Final = 0.002  # by which a voltage row may move before its tree is planned again
# Defaults leave other cells their last usage of a row and room to grow, up to this fraction.
_MAX_SHARED_FRACTION: Final = np.float32(0.75)
_MAX_SHARED_GROWTH_PU: Final = np.float32(2 * DEADBAND_PU)
LEAST_ROOM: Final = np.array([2e-6, 1, 2e-6], np.float32).reshape(3, 1, 1, 1)  # by kind of row
# A reserve leaves at least this fraction of a row, so that the row's price stays finite.
_LEAST_FRACTION: Final = np.float32(1e-3)
_LEAST_OWN_PU: Final = np.float32(5e-5)  # likewise, for the reserve of a load step
_ZERO, _ONE, _LEAST_ROOM_PU = np.float32(0), np.float32(1), np.float32(LEAST_ROOM_PU)


class LoadSteps(NamedTuple):
    """What one change of load adds to each voltage row. The minimum headroom waives neither."""

    largest_pu: Float32Array  # of `load_step_kw`
    appliance_pu: Float32Array  # of at most `APPLIANCE_W`

    @classmethod
    def from_tiers(cls, tiers: Tiers) -> "LoadSteps":
        """Return the steps of a load that starts, which no reading changes."""
        step_w = 1000 * tiers.planning.direct_change.load_step_kw
        sizes_w = step_w, min(step_w, APPLIANCE_W)
        trees = JointTrees(tiers.cells.trees, tiers.feeders.trees, tiers.port_nodes, tiers.ratio)
        steps_pu = {
            size_w: bound_single_load_pu(trees, np.full_like(tiers.planned_load_w, size_w))
            for size_w in set(sizes_w)
        }
        return cls(*(steps_pu[size_w] for size_w in sizes_w))


class Room(NamedTuple):
    """The rows of some trees with no device power."""

    box: Float32Array  # (2, buses, P, 2)
    margin_pu: Float32Array  # that a plan leaves of each voltage row, so that its tree may grow
    change: Float32Array  # what the change bound adds to `box`; an MV rating has spare budgets too
    steps: LoadSteps


class _RowInputs(NamedTuple):
    """The arguments of `subtract_reserves`, after `flatten_rows`."""

    box: Float32Array
    margin_pu: Float32Array
    change: Float32Array
    largest_pu: Float32Array
    appliance_pu: Float32Array
    floor: Float32Array
    floor_shared_pu: Float32Array
    previous: Float32Array
    previous_shared_pu: Float32Array
    box_shared_pu: Float32Array
    coupling: Float32Array


def flatten_rows(*arrays: Any) -> list[Any]:
    """Return contiguous `arrays` with one axis for (buses, P, 2), which a kernel can vectorise."""
    return [each.reshape(*each.shape[:-3], -1) for each in arrays]


@inline_kernel
def compute_least_room_pu(free_pu: np.float32, appliance_pu: np.float32) -> np.float32:
    """Return what a cell's leases keep of `free_pu`, even if the largest step needs it all.

    That serves the homes which hardly affect the row. It leaves room for an appliance.
    """
    return min(max(free_pu - appliance_pu, _ZERO), _LEAST_ROOM_PU)


@inline_kernel
def _subtract_margin_pu(room_pu: np.float32, margin_pu: np.float32) -> np.float32:
    """A state at the planning bounds has no `margin_pu`, and then no margin for noise."""
    noise_pu = min(_MAX_MARGIN_FRACTION * (room_pu - margin_pu), _MARGIN_PU)
    return room_pu - (margin_pu + (noise_pu if margin_pu > 0 else _ZERO))


def compute_box_room(
    cells: CellRows,
    rows: JointRows,
    requests: Requests,
    rating_factor: Float32Array,
    tolerances_pu: tuple[Float32Array, Float32Array],
) -> Float32Array:
    """`tolerances_pu` has the tolerance of limits above `requests.lowest_w`, and extra room.

    Both are at the cells' MV buses.
    """
    tolerance_pu, extra_pu = tolerances_pu
    tiers, defaults_w = cells.tiers, requests.defaults_w
    budget_w = np.ceil(tiers.sum_ports(defaults_w, cells.reach))
    floor = Grant(cells.sum_limits(defaults_w), budget_w, 0 * extra_pu)
    feeders = FeederRows(
        tiers, cells.state.feeders, rating_factor, floor, floor.total_w, bounds=cells.feeders
    )
    room = np.hstack([cells.compute_room(0 * extra_pu), feeders.compute_room(UNLIMITED)])
    if extra_pu.any():
        room[VOLTAGE] += rows.expand_terminals(extra_pu)
    # Unreachable homes that fill a row leave the other homes none of it.
    if len(selected := np.flatnonzero(tolerance_pu.min(axis=(1, 2)) < 0)):
        least = compute_usage(cells.trees, requests.lowest_w, selected.astype("i4"), cells.reach)
        room_pu = room[VOLTAGE, : len(cells.trees.branches)]
        np.maximum(room_pu, least[VOLTAGE], out=room_pu)
    np.maximum(room[VOLTAGE], 0, out=room[VOLTAGE])
    return room


def choose_margins(
    cells: CellRows, rows: JointRows, room_pu: Float32Array, issued_w: Int32Array
) -> Float32Array:
    """Return what a plan leaves of each voltage row, so that the check lets its tree grow.

    If that would lower the limits of other cells, they keep them and do not grow.
    """
    margin_pu = cells.compute_margin_pu(cells.state.doubt_pu) / cells.gains.values
    margin_pu = rows.trees.pad_cell_rows(margin_pu)
    shared_pu = rows.expand_terminals(cells.compute_terminal_effect_pu(issued_w))
    _cap_margins(*flatten_rows(shared_pu, room_pu, margin_pu))
    return margin_pu


@noalias_kernel
def _cap_margins(shared_pu: Float32Array, room_pu: Float32Array, margins_pu: Float32Array) -> None:
    for row in range(len(margins_pu)):
        margin_pu = margins_pu[row]
        is_affordable = margin_pu + shared_pu[row] < room_pu[row] + _MARGIN_PU
        margins_pu[row] = margin_pu if is_affordable else min(margin_pu, np.float32(DEADBAND_PU))


def select_room(
    rows: JointRows,
    selection: Selection,
    state: State,
    shard_room: tuple[Float32Array, Float32Array, LoadSteps],
    planning: Planning,
) -> Room:
    """`shard_room` has the box's room, the margins, and `LoadSteps.from_tiers`.

    A step is also the end of a home's load, up to `load_step_kw`.
    """
    cells, feeders, bus_count = state.cells, state.feeders, len(rows.trees.cells.branches)
    box, margin_pu = map(selection.rows.gather, shard_room[:2])
    change = np.stack(
        [
            selection.gather_tiers(cells.voltage_change_pu, feeders.voltage_change_pu),
            selection.gather_tiers(cells.flow_change_w, feeders.flow_change_w),
        ]
    )
    ratings = FLOW, slice(bus_count, None)
    np.maximum(change[ratings], (SPARE_RATIO - 1) * box[ratings], out=change[ratings])
    ended_pu = _bound_ended_load_pu(rows, selection, state, planning)
    steps = LoadSteps(*map(selection.rows.gather, shard_room[2]))
    for step_pu in steps:
        np.minimum(step_pu, change[VOLTAGE], out=step_pu)  # zero at the planning bounds
        np.maximum(step_pu, ended_pu, out=step_pu)
    return Room(box, margin_pu, change, steps)


def _bound_ended_load_pu(
    rows: JointRows, selection: Selection, state: State, planning: Planning
) -> Float32Array:
    """Return what the end of up to `load_step_kw` of one home's load adds to each voltage row."""
    step_w = np.float32(1000 * planning.direct_change.load_step_kw)
    started_pu = bound_single_load_pu(rows.trees, np.minimum(rows.reach.load_w[EXPORT], step_w))
    if (unread := state.unread_load) is not None:
        load_w = np.minimum(selection.homes.gather(unread.load_w), step_w)
        hidden_pu = selection.gather_tiers(unread.cell_pu, unread.feeder_pu)[..., ::-1]
        unread_pu = np.minimum(bound_single_load_pu(rows.trees, load_w), hidden_pu)
        np.maximum(started_pu, unread_pu, out=started_pu)
    return np.stack([started_pu[..., IMPORT], started_pu[..., EXPORT]], axis=-1)


def compute_default_room(room: Room, defaults: Usage, previous_pu: Float32Array) -> Float32Array:
    """Return the usable room of the box rows that `defaults` exceed, and infinity for the others.

    `previous_pu` is the shared part of the previous plan's voltage rows.
    """
    usable = np.empty_like(room.box)
    inputs = room.box, room.margin_pu, defaults.rows, defaults.shared_pu[VOLTAGE], previous_pu
    _compute_default_room(*flatten_rows(*inputs, usable))
    return usable


@noalias_kernel
def _compute_default_room(
    box: Float32Array,
    margins_pu: Float32Array,
    usage: Float32Array,
    shared_pu: Float32Array,
    previous_pu: Float32Array,
    usable: Float32Array,
) -> None:
    infinity, tolerances = np.float32(np.inf), LEAST_ROOM[:, 0, 0, 0]
    for row in range(len(margins_pu)):
        room_pu, room_w = box[VOLTAGE, row], box[FLOW, row]
        kept_pu = previous_pu[row] + min(previous_pu[row] / np.float32(2), _MAX_SHARED_GROWTH_PU)
        kept_pu = min(kept_pu, _MAX_SHARED_FRACTION * (room_pu - margins_pu[row]))
        margin_pu = margins_pu[row] + max(kept_pu - shared_pu[row], _ZERO)
        is_exceeded = usage[VOLTAGE, row] + margin_pu > room_pu + tolerances[VOLTAGE]
        usable[VOLTAGE, row] = _subtract_margin_pu(room_pu, margin_pu) if is_exceeded else infinity
        usable[FLOW, row] = room_w if usage[FLOW, row] > room_w + tolerances[FLOW] else infinity


def subtract_reserves(
    rows: JointRows,
    room: Room,
    usages: tuple[Usage, Usage],
    box_shared_pu: Float32Array,
    planning: Planning,
) -> tuple[Float32Array, Float32Array, Float32Array]:
    """Return the solver's room and coupling above the floors, and the reserve that they waive.

    `usages` are those of the floors and of the previous plan above them.

    A row admits `own + shared <= room - reserve`, and `own <= fraction * (room - shared)`. It takes
    whichever gives more at the previous plan's `shared`, which is `box_shared_pu` for the box.
    Unless `fraction` is 1, the second never takes the reserve of `LoadSteps` from a voltage row,
    even without the relief that a dispatch would end in the previous plan.
    """
    floor, previous = (usage[:2] for usage in usages)
    inputs = flatten_rows(*room[:3], *room.steps, *floor, *previous, box_shared_pu, rows.coupling)
    own, coupling, waived = np.empty((3, 3, *rows.coupling.shape), np.float32)
    fraction = max(np.float32(planning.minimum_headroom_fraction), _LEAST_FRACTION)
    upper_pu, lower_pu = planning.emergency_margins_pu
    outputs = flatten_rows(own, coupling, waived)
    _subtract_reserves(_RowInputs(*inputs), fraction, (upper_pu, lower_pu), *outputs)
    return own, coupling, waived


@noalias_kernel
def _subtract_reserves(
    rows: _RowInputs,
    fraction: np.float32,
    emergency_pu: tuple[np.float32, np.float32],
    own: Float32Array,
    coupling: Float32Array,
    waived: Float32Array,
) -> None:
    for row in range(len(rows.margin_pu)):
        usable_w = rows.box[FLOW, row] - rows.floor[FLOW, row]
        free_w = min(usable_w - rows.change[FLOW, row], usable_w)
        own[FLOW, row], coupling[FLOW, row] = max(free_w, fraction * usable_w), 0
        waived[FLOW, row] = own[FLOW, row] - free_w
    for kind in (VOLTAGE, STEP):
        for row in range(len(rows.margin_pu)):
            room_pu, floor_pu = rows.box[VOLTAGE, row], rows.floor[kind, row]
            usable = _subtract_margin_pu(room_pu, rows.margin_pu[row]) - rows.floor[VOLTAGE, row]
            if kind == VOLTAGE:
                shared = max(rows.box_shared_pu[row] - rows.floor_shared_pu[kind, row], _ZERO)
                unreserved = room_pu - floor_pu + (emergency_pu[1] if row & 1 else emergency_pu[0])
                free = min(unreserved - rows.change[VOLTAGE, row], usable)
            else:
                shared = rows.previous_shared_pu[kind, row] - rows.floor_shared_pu[kind, row]
                free = room_pu - floor_pu - rows.change[VOLTAGE, row]
                relief_pu = rows.previous[DISPATCHED, row] - rows.previous[STEP, row]
                unreserved = room_pu - floor_pu - max(relief_pu, _ZERO)
            room, share = _select_row(free, fraction * usable, fraction, shared)
            if fraction < 1:
                steps_pu = rows.largest_pu[row], rows.appliance_pu[row]
                room, share = _reserve_load_steps(steps_pu, room, share, unreserved, shared)
            own[kind, row], coupling[kind, row] = room, share * rows.coupling[row]
            waived[kind, row] = room - free + (_ONE - share) * shared


@inline_kernel
def _select_row(
    free: np.float32, least: np.float32, fraction: np.float32, shared: np.float32
) -> tuple[np.float32, np.float32]:
    """Return `room` and `share` of the row `own + share * shared <= room`.

    That is `own + shared <= free`, or `own + fraction * shared <= least` if that gives more.
    """
    return (least, fraction) if least - fraction * shared > free - shared else (free, _ONE)


@inline_kernel
def _reserve_load_steps(
    steps_pu: tuple[np.float32, np.float32],
    room: np.float32,
    share: np.float32,
    unreserved: np.float32,
    shared: np.float32,
) -> tuple[np.float32, np.float32]:
    """Tighten the voltage row `own + share * shared <= room`, to leave `steps_pu` their room.

    Where an appliance by itself fills `unreserved`, other cells together keep `LEAST_ROOM_PU`.
    """
    largest_pu, appliance_pu = steps_pu
    least = max(compute_least_room_pu(unreserved - shared, appliance_pu), _LEAST_OWN_PU)
    capped_room, capped_share = _select_row(unreserved - largest_pu, least, _LEAST_FRACTION, shared)
    if capped_room - capped_share * shared < room - share * shared:
        room, share = capped_room, capped_share
    most_shared = max(unreserved - appliance_pu, _LEAST_ROOM_PU)
    return room, max(share, min(room / most_shared, _ONE))
