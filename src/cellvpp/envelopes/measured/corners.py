"""Solves the corners of a three-phase cell's live envelopes in AC, for the linear model's error.

In a corner, the homes of one or two phases import at their limits, on top of their load and drift.
The other homes export at their limits. In an idle corner, no home exports or supplies its own load.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, ComplexArray
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.ac.power_flow import AcTree, solve_power_flow, sweep_tree
from cellvpp.envelopes.measured import loads
from cellvpp.envelopes.measured.readings import SELF_SUPPLY_W, HomeState
from cellvpp.envelopes.safety.bounds import get_larger
from cellvpp.envelopes.safety.network import PHASE_SHARE, RecordArray
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_VAR, FIXED_LOAD_W

# The first axis of `error`, `exporting_va` and `importing_va`.
CREDITED: Final = 0
IDLE: Final = 1

CORNER_BUS: Final = np.dtype(
    [
        # By phase and direction: the worst AC deviation of any corner, minus the worst linear one.
        ("error", np.float64, (2, 3, 2)),
        ("idle_shift_pu", np.float64, (3,)),  # the furthest that an idle corner moves a phasor
        # Scratch space:
        ("exporting_va", np.complex128, (2, 3)),
        ("importing_va", np.complex128, (2, 3)),
        ("linear_deviation", np.float64, (3, 2)),
        ("solved_deviation", np.float64, (3, 2)),
    ]
)


class CellFlow(NamedTuple):
    """One cell's AC model. The arrays have shape (buses, P)."""

    tree: AcTree
    no_load_pu: float
    power_va: ComplexArray
    voltage_pu: ComplexArray
    current_va: ComplexArray


@inline_kernel
def square_magnitude(value: complex) -> float:
    return value.real**2 + value.imag**2


@inner_kernel
def try_solve_corners(
    bounds: loads.LoadBounds,
    cell: int,
    homes: HomeState,
    absorption: float,
    flow: CellFlow,
    buses: RecordArray,
) -> bool:
    """Set `error` and `idle_shift_pu`, unless a corner diverges. This overwrites `flow`."""
    buses = buses[: len(flow.power_va)]
    _set_unmetered_power(bounds.planned[bounds.network.bus_start[cell] :], buses)
    _add_home_power(bounds, cell, homes, absorption, buses)
    for kind in range(2):
        for bus in buses:
            for phase in range(3):
                bus.idle_shift_pu[phase] = 0.0
                for direction in range(2):
                    node = phase, direction
                    bus.linear_deviation[node] = bus.solved_deviation[node] = -np.inf
        for exporting_bits in range(1, 7):
            if not _try_solve_corner(flow, buses, kind, exporting_bits):
                return False
        for bus in buses:
            for phase in range(3):
                bus.idle_shift_pu[phase] = np.sqrt(bus.idle_shift_pu[phase])
                for direction in range(2):
                    node = phase, direction
                    error = bus.solved_deviation[node] - bus.linear_deviation[node]
                    bus.error[kind, phase, direction] = error
    return True


@inner_kernel
def _set_unmetered_power(branches: RecordArray, buses: RecordArray) -> None:
    for index in range(len(buses)):
        branch, bus = branches[index], buses[index]
        for phase in range(len(branch.flow)):
            flow, metered = branch.flow[phase], branch.metered_flow[phase]
            generation_w = flow[FIXED_GENERATION_W] - metered[FIXED_GENERATION_W]
            load_va = complex(
                flow[FIXED_LOAD_W] - metered[FIXED_LOAD_W],
                flow[FIXED_LOAD_VAR] - metered[FIXED_LOAD_VAR],
            )
            for kind in range(2):
                bus.exporting_va[kind, phase] = generation_w
                bus.importing_va[kind, phase] = -load_va
                if index:
                    buses[branch.parent].exporting_va[kind, phase] -= generation_w
                    buses[branch.parent].importing_va[kind, phase] += load_va


@inner_kernel
def _add_home_power(
    bounds: loads.LoadBounds, cell: int, homes: HomeState, absorption: float, buses: RecordArray
) -> None:
    network, power = bounds.network, homes.uncontrolled
    for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
        load_w = power[loads.LOAD_W, home] + bounds.change.drift_w
        load_var = bounds.reactive_ratio * load_w + power[loads.LAGGING_VAR, home]
        drawn_va = complex(load_w + homes.charges_w[IMPORT, home], load_var)
        export_va = homes.charges_w[EXPORT, home] * complex(1.0, -absorption)
        excess_w, bus = power[loads.GENERATION_W, home], buses[network.connection_bus[home]]
        for phase in range(3):
            share = PHASE_SHARE[network.connection_set[home], phase]
            bus.exporting_va[IDLE, phase] += share * excess_w
            bus.importing_va[IDLE, phase] -= share * drawn_va
            bus.exporting_va[CREDITED, phase] += share * (excess_w + export_va)
            bus.importing_va[CREDITED, phase] -= share * (
                drawn_va - homes.credited[SELF_SUPPLY_W, home]
            )


@inner_kernel
def _try_solve_corner(flow: CellFlow, buses: RecordArray, kind: int, exporting_bits: int) -> bool:
    """The first sweep from no load is the linear model."""
    tree, no_load_pu, power_va, voltage_pu, current_va = flow
    for index, bus in enumerate(buses):
        for phase in range(3):
            ends_va = bus.exporting_va if exporting_bits >> phase & 1 else bus.importing_va
            power_va[index, phase] = ends_va[kind, phase]
            current_va[index, phase] = np.conj(ends_va[kind, phase]) * (1.0 / no_load_pu)
    sweep_tree(tree, no_load_pu, current_va, voltage_pu)
    for index, bus in enumerate(buses):
        for phase in range(3):
            rise = 2.0 * no_load_pu * (voltage_pu[index, phase].real - no_load_pu)
            _record_rise(bus.linear_deviation, phase, rise)
    is_solved = solve_power_flow(tree, power_va, no_load_pu, voltage_pu, current_va)
    for index, bus in enumerate(buses):
        for phase in range(3):
            rise = square_magnitude(voltage_pu[index, phase]) - no_load_pu**2
            _record_rise(bus.solved_deviation, phase, rise)
            squared_shift = square_magnitude(voltage_pu[index, phase] - no_load_pu)
            bus.idle_shift_pu[phase] = get_larger(bus.idle_shift_pu[phase], squared_shift)
    return is_solved


@inline_kernel
def _record_rise(deviation: RecordArray, phase: int, rise: float) -> None:
    deviation[phase, EXPORT] = get_larger(deviation[phase, EXPORT], rise)
    deviation[phase, IMPORT] = get_larger(deviation[phase, IMPORT], -rise)
