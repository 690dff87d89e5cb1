"""The negative- and zero-sequence networks of a three-phase feeder, which couple its phases.

The MV sweeps carry the positive sequence. Each of the other two has these equations:

J[bus]  = I[its cells, line charging and fixed power] + sum(J[joined children])
V[bus]  = V[parent, if joined] + Z[bus] J[bus] + T[bus] + C[bus]
E[cell] = V[its bus] - sum(Z on its path) I[cell]

E leaves out the cell's own current, because its first branch already includes that path. T comes
from a regulator's unequal taps. A delta winding does not join the zero sequence. C is the
sequence's part of the voltage across an untransposed branch's asymmetry. The positive sequence's
part is added to the MV sweeps.

Relative to its own no-load voltage, a conductor with the true unit phasor u changes by V conj(u^2)
in the negative sequence and by V u^2 in the zero sequence. The latter is conj(u) times a factor
that is common to one grounded network, and is equal for both halves of a centre-tapped winding.
"""

from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.audit.sweeps import ComplexArray, Flow, Phasors, square_magnitude
from cellvpp.grid.model import Forest, Grid
from cellvpp.grid.transposition import split_asymmetry
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.batches import Number, compute_sqrt, create_batches, widen_complex
from cellvpp.numerics.compiler import inline_kernel

NO_IMBALANCE: Final = (np.complex64(0),) * 3


class SequenceNetwork(NamedTuple):
    impedance_pu: ComplexArray  # (MV buses,) as are the next seven
    path_impedance_pu: ComplexArray
    current_pu: ComplexArray
    voltage_pu: ComplexArray
    tap_source_pu: ComplexArray  # T
    coupled_pu: ComplexArray  # C
    charging_current_pu: ComplexArray
    is_joined: BoolArray  # to the parent bus
    fixed_current_pu: ComplexArray  # (2, MV buses) of all fixed load and generation, at 1 pu
    bus_phasors: ComplexArray  # (MV buses, P) each phase's voltage per unit of V
    cell_phasors: ComplexArray  # (cells, P) each phase's voltage per unit of E
    cell_current_pu: ComplexArray  # (cells,) referred to the MV side
    cell_source_pu: ComplexArray  # (cells,) E

    def create_batch(self) -> "SequenceNetwork":
        names = "current_pu", "voltage_pu", "coupled_pu", "cell_current_pu", "cell_source_pu"
        return self._replace(**{name: _create_zero_batches(getattr(self, name)) for name in names})


class Imbalance(NamedTuple):
    negative: SequenceNetwork
    zero: SequenceNetwork
    is_polyphase: BoolArray  # (MV buses,) false for the equivalent of a single-phase branch
    has_zero_sequence: bool  # if false, the voltages and currents of `zero` stay zero
    asymmetry_pu: ComplexArray  # (MV buses, P, P), or empty if every branch is transposed
    positive_pu: ComplexArray  # (MV buses,) what that adds to phase A's positive sequence

    def create_batch(self) -> "Imbalance":
        """Return the same networks, with a state for a batch of cases."""
        return self._replace(
            negative=self.negative.create_batch(),
            zero=self.zero.create_batch(),
            positive_pu=_create_zero_batches(self.positive_pu),
        )


def create_imbalance(grid: Grid, phasors: Phasors) -> tuple[Imbalance, Forest]:
    """Also return `grid.mv` without the asymmetry and fixed imbalance that these networks carry."""
    (mv, asymmetry_pu), grounding, unit = (
        split_asymmetry(grid.mv),
        grid.grounding,
        np.array(phasors),
    )
    matrices_pu = asymmetry_pu[: None if asymmetry_pu.any() else 0].astype(np.complex64)
    bus_count = len(mv.parent)
    bus_squares = _square_phasors(unit, grounding.get_shifts_deg(), bus_count)
    cell_squares = _square_phasors(unit, grid.supplies.get_shifts_deg(), grid.cell_count)
    is_grounded = grounding.mark_grounded(bus_count)
    fixed_va = np.zeros((2, bus_count, len(unit)), np.complex64)
    if is_grounded.any() and mv.fixed_power.size:
        load_w, load_var, generation_w, generation_var = mv.fixed_power
        fixed_va[:] = -load_w - 1j * load_var, generation_w + 1j * generation_var
        mean_power = mv.fixed_power.mean(axis=2, keepdims=True)
        mv = mv._replace(fixed_power=mean_power.repeat(len(unit), axis=2))

    def create_network(
        impedance_pu: NDArray[np.complexfloating],
        charging_var: NDArray[np.complexfloating],
        is_joined: BoolArray,
        bus_responses: ComplexArray,
        cell_responses: ComplexArray,
    ) -> SequenceNetwork:
        by_bus = np.zeros((5, bus_count), np.complex64)
        return SequenceNetwork(
            impedance_pu=impedance_pu.astype(np.complex64),
            path_impedance_pu=by_bus[0],
            current_pu=by_bus[1],
            voltage_pu=by_bus[2],
            tap_source_pu=by_bus[3],
            coupled_pu=by_bus[4],
            charging_current_pu=(-1j / 3 * charging_var).astype(np.complex64),
            is_joined=is_joined,
            fixed_current_pu=(fixed_va * bus_responses).conj().mean(axis=2).astype(np.complex64),
            bus_phasors=(unit * bus_responses).astype(np.complex64),
            cell_phasors=(unit * cell_responses).astype(np.complex64),
            cell_current_pu=np.zeros(grid.cell_count, np.complex64),
            cell_source_pu=np.zeros(grid.cell_count, np.complex64),
        )

    negative_pu = unit @ (mv.resistance_pu + 1j * mv.reactance_pu) @ unit.conj() / len(unit)
    charging_var = grid.charging.get_unbalanced_var(bus_count)
    negative = create_network(
        negative_pu, charging_var, mv.parent >= 0, bus_squares.conj(), cell_squares.conj()
    )
    zero = create_network(
        grounding.get_impedance_pu(bus_count),
        charging_var.conj() * is_grounded,
        grounding.mark_joined(bus_count) & (mv.parent >= 0),
        bus_squares * is_grounded[:, None],
        cell_squares * grid.primaries.mark_grounded(grid.cell_count)[:, None],
    )
    self_pu = np.hypot(mv.resistance_pu[:, 0, 0], mv.reactance_pu[:, 0, 0])
    is_polyphase = abs(negative_pu) >= 1e-3 * self_pu
    has_zero_sequence, positive_pu = bool(is_grounded.any()), np.zeros(bus_count, np.complex64)
    return Imbalance(negative, zero, is_polyphase, has_zero_sequence, matrices_pu, positive_pu), mv


def _create_zero_batches(like: ComplexArray) -> Any:
    batches = create_batches(like.shape, is_complex=True)
    batches.view(np.uint8).fill(0)
    return batches


def _square_phasors(
    unit: ComplexArray, shifts_deg: Sequence[Float32Array], element_count: int
) -> ComplexArray:
    """Return the square of each conductor's true unit phasor, of shape (elements, P)."""
    squares = np.tile(unit**2, (element_count, 1))
    for phase, shift_deg in enumerate(shifts_deg[: len(unit)]):
        if shift_deg.size:
            squares[:, phase] *= np.exp(2j * np.radians(shift_deg))
    return squares


@inline_kernel
def solve_imbalance(
    mv: Forest,
    lv: Forest,
    phasors: Phasors,
    feeder: int,
    flows: tuple[Flow, Flow],
    imbalance: Imbalance,
) -> None:
    """Update the feeder's part of `imbalance` from the currents in its cells' first branches."""
    for index in range(1 + imbalance.has_zero_sequence):
        _sum_currents(mv, lv, feeder, flows, imbalance.zero if index else imbalance.negative)
    if len(imbalance.asymmetry_pu):
        _couple_sequences(mv, phasors, feeder, flows[0], imbalance)
    for index in range(1 + imbalance.has_zero_sequence):
        _sum_voltages(mv, feeder, flows[0], imbalance.zero if index else imbalance.negative)


@inline_kernel
def _couple_sequences(
    mv: Forest, phasors: Phasors, feeder: int, mv_flow: Flow, imbalance: Imbalance
) -> None:
    """Divide the voltage across each branch's asymmetry among the three sequences."""
    negative, zero, start = imbalance.negative, imbalance.zero, mv.bus_start[feeder]
    for bus in range(start, mv.bus_start[feeder + 1]):
        positive_pu = negative_pu = zero_pu = 0j
        for other in range(len(phasors)):
            current_pu = mv_flow.current_pu[3 * bus + other] + _get_current_pu(
                imbalance, bus, other
            )
            for phase in range(len(phasors)):
                voltage_pu = imbalance.asymmetry_pu[bus, phase, other] * current_pu / 3
                positive_pu += voltage_pu * phasors[phase].conjugate()
                negative_pu += voltage_pu * negative.bus_phasors[bus, phase].conjugate()
                zero_pu += voltage_pu * zero.bus_phasors[bus, phase].conjugate()
        if mv.parent[bus] >= 0:
            positive_pu += imbalance.positive_pu[start + mv.parent[bus]]
        imbalance.positive_pu[bus] = positive_pu
        negative.coupled_pu[bus], zero.coupled_pu[bus] = negative_pu, zero_pu
        for phase in range(len(phasors)):
            mv_flow.voltage_pu[3 * bus + phase] += positive_pu * phasors[phase]


@inline_kernel
def _sum_currents(
    mv: Forest, lv: Forest, feeder: int, flows: tuple[Flow, Flow], state: SequenceNetwork
) -> None:
    mv_flow, lv_flow = flows
    start, stop = mv.bus_start[feeder], mv.bus_start[feeder + 1]
    cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
    load_share, generation_share = mv_flow.fixed_shares
    for bus in range(start, stop):
        fixed_pu = load_share * state.fixed_current_pu[0, bus]
        fixed_pu += generation_share * state.fixed_current_pu[1, bus]
        voltage_pu = mv_flow.voltage_pu[3 * bus]
        fixed_pu *= voltage_pu * (1 / (square_magnitude(voltage_pu) + 1e-12))
        state.current_pu[bus] = state.charging_current_pu[bus] + fixed_pu
    for cell in cells:
        current, first_node = 0j, 3 * (lv.bus_start[cell] - lv_flow.first_bus)
        for phase in range(3):
            rotation = state.cell_phasors[cell, phase].conjugate()
            current += rotation * lv_flow.current_pu[first_node + phase]
        current *= _get_direction(mv_flow, start + mv.connection_bus[cell])
        state.cell_current_pu[cell] = current * (lv.voltage_ratio[cell] / 3)
        state.current_pu[start + mv.connection_bus[cell]] += state.cell_current_pu[cell]
    for bus in range(stop - 1, start - 1, -1):
        if state.is_joined[bus]:
            state.current_pu[start + mv.parent[bus]] += state.current_pu[bus]


@inline_kernel
def _sum_voltages(mv: Forest, feeder: int, mv_flow: Flow, state: SequenceNetwork) -> None:
    start = mv.bus_start[feeder]
    for bus in range(start, mv.bus_start[feeder + 1]):
        state.path_impedance_pu[bus] = state.impedance_pu[bus]
        state.voltage_pu[bus] = state.impedance_pu[bus] * state.current_pu[bus]
        state.voltage_pu[bus] += state.coupled_pu[bus]
        state.voltage_pu[bus] += state.tap_source_pu[bus] * _get_direction(mv_flow, bus)
        if state.is_joined[bus]:
            state.path_impedance_pu[bus] += state.path_impedance_pu[start + mv.parent[bus]]
            state.voltage_pu[bus] += state.voltage_pu[start + mv.parent[bus]]
    for cell in range(mv.connection_start[feeder], mv.connection_start[feeder + 1]):
        bus = start + mv.connection_bus[cell]
        own_pu = state.path_impedance_pu[bus] * state.cell_current_pu[cell]
        state.cell_source_pu[cell] = (state.voltage_pu[bus] - own_pu) * _get_direction(
            mv_flow, bus
        ).conjugate()


@inline_kernel
def _get_direction(mv_flow: Flow, bus: int) -> Number:
    """Return the unit phasor of an MV bus, from which the angles in its cells are counted."""
    voltage_pu = mv_flow.voltage_pu[3 * bus]
    return widen_complex(voltage_pu * (1 / compute_sqrt(square_magnitude(voltage_pu) + 1e-12)))


@inline_kernel
def get_cell_sources_pu(imbalance: Imbalance, phasors: Phasors, cell: int) -> Phasors:
    """Return the part of each phase's no-load voltage that the imbalance elsewhere causes."""
    if len(phasors) == 1:
        return NO_IMBALANCE
    negative_pu, negative = imbalance.negative.cell_source_pu[cell], imbalance.negative.cell_phasors
    zero_pu, zero = imbalance.zero.cell_source_pu[cell], imbalance.zero.cell_phasors
    return (
        negative_pu * negative[cell, 0] + zero_pu * zero[cell, 0],
        negative_pu * negative[cell, 1] + zero_pu * zero[cell, 1],
        negative_pu * negative[cell, 2] + zero_pu * zero[cell, 2],
    )


@inline_kernel
def get_omitted_voltage_pu(imbalance: Imbalance, bus: int, phase: int) -> Number:
    """Return what the MV sweeps omit from a conductor's voltage."""
    negative, zero = imbalance.negative, imbalance.zero
    return (
        negative.voltage_pu[bus] * negative.bus_phasors[bus, phase]
        + zero.voltage_pu[bus] * zero.bus_phasors[bus, phase]
    )


@inline_kernel
def add_imbalance_currents(mv: Forest, feeder: int, imbalance: Imbalance, mv_flow: Flow) -> None:
    for bus in range(mv.bus_start[feeder], mv.bus_start[feeder + 1]):
        for phase in range(3 * imbalance.is_polyphase[bus]):
            mv_flow.current_pu[3 * bus + phase] += _get_current_pu(imbalance, bus, phase)


@inline_kernel
def _get_current_pu(imbalance: Imbalance, bus: int, phase: int) -> Number:
    """Return the part of a conductor's current that the MV sweeps omit."""
    negative, zero = imbalance.negative, imbalance.zero
    return widen_complex(
        negative.bus_phasors[bus, phase] * negative.current_pu[bus]
        + zero.bus_phasors[bus, phase] * zero.current_pu[bus]
    )
