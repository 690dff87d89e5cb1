"""The AC model of one sample, and the rows that it leaves. Its four cases are one solution."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.flows import (
    Phasors,
    add_connection_power,
    clear_buses,
    get_phase_count,
)
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE
from cellvpp.envelopes.safety.tier_flows import Cases
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_absolute,
    create_vector,
    create_zeros,
    load_vector,
    multiply_add,
    replace_lane,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

IDLE: Final = 0  # with no device power
CURVES: Final = 1  # with the var of the volt-var curves
COMMANDED: Final = 2  # and with the other division of the metered var
MEASURED: Final = 3  # with all of the power that the meters show
CASE_COUNT: Final = 4

# Growth leaves this much of a row, and this fraction of the relief that devices now give it.
_LEAST_DOUBT_PU: Final = 0.0008
_EFFECT_DOUBT: Final = 0.08
# The part that each case has of the absorbed var, the ambiguous var and the device power.
_WEIGHTS: Final = np.array([[0, -1j, -1j, -1j], [0, 0, 1j, 0], [0, 0, 0, 1 + 1j]], np.complex64)
_ZEROS: Final = (np.float32(0),) * (2 * CASE_COUNT)


class Powers(NamedTuple):
    """As in `Readings`."""

    uncontrolled_va: Phasors
    absorbed_var: Float32Array
    ambiguous_var: Float32Array
    device_va: Phasors


class Rows(NamedTuple):
    """As in `TierState` and `State`."""

    voltage_room_pu: Float32Array
    flow_w: Float32Array
    flow_var: Float32Array
    flow_change_w: Float32Array
    doubt_pu: Float32Array


@kernel
def inject_sample(trees: Trees, powers: Powers, bus_va: Phasors) -> None:
    """Write each case's injection to `bus_va`, of shape (buses, P, cases)."""
    zeros = create_vector(_ZEROS)
    for tree in range(len(trees.bus_start) - 1):
        first_bus = trees.bus_start[tree]
        clear_buses(trees, get_span(trees.bus_start, tree), bus_va, zeros)
        for home in get_span(trees.connection_start, tree):
            load_va, device_va = powers.uncontrolled_va[home], powers.device_va[home]
            own_va = blend_pairs(zeros + load_va.real, zeros + load_va.imag)
            own_va = multiply_add(
                load_vector(_WEIGHTS, (0,), zeros), powers.absorbed_var[home], own_va
            )
            own_va = multiply_add(
                load_vector(_WEIGHTS, (1,), zeros), powers.ambiguous_var[home], own_va
            )
            added_va = blend_pairs(zeros + device_va.real, zeros + device_va.imag)
            own_va = multiply_add(load_vector(_WEIGHTS, (2,), zeros), added_va, own_va)
            add_connection_power(
                trees, first_bus + trees.connection_bus[home], home, own_va, bus_va
            )


@inline_kernel
def _load_case(trees: Trees, values: Float32Array, bus: int, column: int) -> Vector:
    """Return one column of `values`, of shape (buses, P, columns), in both rows of each phase."""
    rows = create_zeros(trees.slots[0].load_effect)
    for row in range(2 * get_phase_count(trees)):
        rows = replace_lane(rows, row, values[bus, row // 2, column])
    return rows


@inline_kernel
def _create_signs(trees: Trees) -> Vector:
    zeros = create_zeros(trees.slots[0].load_effect)
    return blend_pairs(zeros + 1, zeros - 1)


@kernel
def compute_rows(
    trees: Trees,
    cases: Cases,
    unmetered: tuple[Float32Array, Float32Array],
    additions: tuple[Float32Array, Float32Array],
    changes: tuple[Float32Array, Float32Array],
    constants: tuple[float, float, float],
) -> Rows:
    """Return one tier's rows, each with the worse division of the metered var.

    `changes` has the flow rows of the change bound, and the planned load's flow, (buses, P, 1).
    `unmetered` has the tier's active and
    reactive flows, and `additions` its correction and the rows of its unknown load. `constants`
    has the upper and the lower voltage limit, and the load's var per watt.
    """
    (unmetered_w, unmetered_var), (correction_pu, usage) = unmetered, additions
    (voltage_pu, flow_va), signs = cases, _create_signs(trees)
    flows, zeros = flow_va.view(np.float32), 0 * signs
    edges_pu = blend_pairs(zeros + constants[EXPORT], zeros - constants[IMPORT])
    room_pu, flow_w = np.empty_like(correction_pu), np.empty_like(correction_pu)
    flow_var, doubt_pu = np.empty_like(correction_pu), np.empty_like(correction_pu)
    (change_w, planned_w), flow_change_w = changes, np.empty_like(correction_pu)
    for bus in range(len(correction_pu)):
        change_pu = _load_case(trees, voltage_pu, bus, COMMANDED) - _load_case(
            trees, voltage_pu, bus, CURVES
        )
        signed_pu = signs * _load_case(trees, voltage_pu, bus, IDLE) + select_larger(
            zeros, signs * change_pu
        )
        own_pu = edges_pu - (signed_pu + load_vector(correction_pu, (bus,), zeros))
        store_vector(room_pu, (bus,), own_pu - load_vector(usage, (VOLTAGE, bus), zeros))

        own_var = _load_case(trees, flows, bus, 2 * CURVES + 1)
        other_var = _load_case(trees, flows, bus, 2 * COMMANDED + 1)
        excess_var = compute_absolute(other_var) - compute_absolute(own_var)
        own_w = select_by_sign(
            excess_var,
            _load_case(trees, flows, bus, 2 * COMMANDED),
            _load_case(trees, flows, bus, 2 * CURVES),
        )
        unknown_w = load_vector(usage, (FLOW, bus), zeros)
        own_w = signs * own_w + load_vector(unmetered_w, (bus,), zeros)
        store_vector(flow_w, (bus,), own_w + unknown_w)
        own_var = signs * select_by_sign(excess_var, other_var, own_var)
        own_var += load_vector(unmetered_var, (bus,), zeros)
        unknown_var = constants[2] * blend_pairs(swap_pairs(unknown_w), unknown_w)
        store_vector(flow_var, (bus,), select_larger(own_var, swap_pairs(own_var)) + unknown_var)

        effect_pu = _load_case(trees, voltage_pu, bus, IDLE) - _load_case(
            trees, voltage_pu, bus, MEASURED
        )
        own_pu = select_larger(zeros, signs * effect_pu * _EFFECT_DOUBT)
        store_vector(doubt_pu, (bus,), own_pu + _LEAST_DOUBT_PU)
        # A rating needs no reserve for load beyond the planning bound.
        unused_w = _load_case(trees, planned_w, bus, 0) + _load_case(trees, flows, bus, 2 * IDLE)
        own_w = load_vector(change_w, (bus,), zeros)
        import_w = select_smaller(own_w, select_larger(zeros, unused_w))
        store_vector(flow_change_w, (bus,), blend_pairs(own_w, import_w))
    return Rows(room_pu, flow_w, flow_var, flow_change_w, doubt_pu)
