"""The network as it really is, which the control system knows only from its records."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.network import MAX_VOLTAGE_PU
from cellvpp.grid.metered_power import (
    divide_bus_power,
    list_home_buses,
    mark_home_phases,
    separate_owned_power,
)
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    Forest,
    Grid,
)
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array, UInt8Array
from cellvpp.numerics.compiler import kernel
from cellvpp.simulator.field_settings import FieldSettings

FIXED_SHARES: Final = (0.5, 0.5)  # of the load and the generation in `Forest.fixed_power`
_CAPACITOR_SHARE: Final = MAX_VOLTAGE_PU**-2  # a feeder's capacitors are on, at their rated power


class FixedPower(NamedTuple):
    """Arrays of shape (homes,)."""

    load_w: Float32Array
    export_w: Float32Array
    export_var: Float32Array


def build_true_grid(records: Grid, field: FieldSettings, generator: np.random.Generator) -> Grid:
    """Return a grid that shares every array of `records` that `field` leaves unchanged."""
    mv, lv, grounding = records.mv, records.lv, records.grounding
    if mv.fixed_power.size:
        mv = mv._replace(fixed_power=mv.fixed_power.copy())
        mv.fixed_power[FIXED_GENERATION_VAR] *= _CAPACITOR_SHARE / FIXED_SHARES[1]
    if field.impedance_error:
        factor = 1 + field.impedance_error
        mv, lv = (_scale_impedances(forest, factor) for forest in (mv, lv))
        grounding = grounding._replace(
            zero_sequence_resistance_pu=np.float32(factor) * grounding.zero_sequence_resistance_pu,
            zero_sequence_reactance_pu=np.float32(factor) * grounding.zero_sequence_reactance_pu,
        )
    if field.phase_error_fraction:
        lv = _move_phases(lv, field.phase_error_fraction, generator)
    return records._replace(mv=mv, lv=lv, grounding=grounding)


def separate_metered_power(grid: Grid) -> tuple[Forest, FixedPower]:
    """Return `grid.lv` without the fixed power that meters measure, and each home's part of it."""
    lv = grid.lv
    if not lv.metered_power.size:
        return lv, divide_fixed_power(lv._replace(fixed_power=lv.metered_power))
    owned_power, shared_power = separate_owned_power(grid)
    metered = divide_fixed_power(lv._replace(fixed_power=shared_power), owned_power)
    return lv._replace(fixed_power=lv.fixed_power - lv.metered_power), metered


def remove_reserved_load(lv: Forest, has_profile: BoolArray) -> Forest:
    """Remove the fixed power that stands for the load of homes whose profile states all of it."""
    if not (lv.fixed_power.size and has_profile.any()):
        return lv
    homes, phases = np.nonzero(mark_home_phases(lv) & has_profile[:, None])
    fixed_power = lv.fixed_power.copy()
    for row in (FIXED_LOAD_W, FIXED_LOAD_VAR, FIXED_GENERATION_VAR):
        fixed_power[row, list_home_buses(lv)[homes], phases] = 0
    return lv._replace(fixed_power=fixed_power)


def divide_fixed_power(lv: Forest, owned_power: Float32Array | float = 0.0) -> FixedPower:
    """Return each home's part of the fixed power at its bus and phases, with its `owned_power`."""
    if not lv.fixed_power.size:
        return FixedPower(*np.zeros((3, len(lv.connection_bus)), np.float32))
    power = divide_bus_power(lv.fixed_power, list_home_buses(lv), mark_home_phases(lv))
    load, generation = (np.float32(share) * (power + owned_power) for share in FIXED_SHARES)
    return FixedPower(
        load[FIXED_LOAD_W],
        generation[FIXED_GENERATION_W] - load[FIXED_LOAD_W],
        generation[FIXED_GENERATION_VAR] - load[FIXED_LOAD_VAR],
    )


def _scale_impedances(forest: Forest, factor: float) -> Forest:
    return forest._replace(
        resistance_pu=np.float32(factor) * forest.resistance_pu,
        reactance_pu=np.float32(factor) * forest.reactance_pu,
    )


def _move_phases(lv: Forest, fraction: float, generator: np.random.Generator) -> Forest:
    """Move `fraction` of the single-phase homes to another phase, where their supply has one.

    A single-phase lateral moves as a whole, with its conductors and everything connected to it.
    """
    has_phase = (abs(lv.resistance_pu) + abs(lv.reactance_pu)).diagonal(0, 1, 2) > 0
    branch_phases = np.packbits(has_phase, axis=1, bitorder="little")[:, 0]
    supply_phases, lateral = _find_laterals(lv.bus_start, lv.parent, branch_phases)
    buses, bus_count = list_home_buses(lv), len(lv.parent)

    # The buses and then the homes, each with the index of the draw that it follows.
    draws = np.concatenate([lateral, lateral[buses]])
    is_movable = np.concatenate([lateral >= 0, np.isin(lv.connection_phases, (1, 2, 4))])
    draws = np.where(draws < 0, np.arange(len(draws)), draws)
    phases = np.concatenate([branch_phases, lv.connection_phases])[draws]
    supply_phases = np.concatenate([supply_phases, supply_phases[buses]])
    shifts = generator.integers(1, 3, len(draws))[draws]
    shifts = np.where(_rotate_phases(phases, shifts) & supply_phases, shifts, 3 - shifts)
    is_movable &= _rotate_phases(phases, shifts) & supply_phases > 0
    shifts *= is_movable & (generator.random(len(draws)) < fraction)[draws]

    rows = np.arange(bus_count)[:, None]
    order = (np.arange(3) - shifts[:bus_count, None]) % 3
    elements = rows[..., None], order[:, :, None], order[:, None, :]
    fixed_power, metered_power = (
        power[:, rows, order].copy() if power.size else power
        for power in (lv.fixed_power, lv.metered_power)
    )
    return lv._replace(
        resistance_pu=lv.resistance_pu[elements],
        reactance_pu=lv.reactance_pu[elements],
        connection_phases=_rotate_phases(lv.connection_phases, shifts[bus_count:]),
        fixed_power=fixed_power,
        metered_power=metered_power,
    )


def _rotate_phases(masks: UInt8Array, shifts: Int64Array) -> UInt8Array:
    return ((masks << shifts | masks >> (3 - shifts)) & 7).astype(np.uint8)


@kernel
def _find_laterals(
    bus_start: Int32Array, parent: Int32Array, branch_phases: UInt8Array
) -> tuple[UInt8Array, Int64Array]:
    """Return the phases that could supply each bus, and its single-phase lateral's first bus or -1.

    A branch with no impedance has no `branch_phases`, and has the phases of its parent.
    """
    supply_phases = np.empty_like(branch_phases)
    lateral = np.full(len(parent), -1, np.int64)
    for tree in range(len(bus_start) - 1):
        for bus in range(bus_start[tree], bus_start[tree + 1]):
            supply_phases[bus] = phases = branch_phases[bus] if branch_phases[bus] else 7
            if parent[bus] < 0:
                continue
            upstream = bus_start[tree] + parent[bus]
            supply_phases[bus], lateral[bus] = supply_phases[upstream], lateral[upstream]
            if lateral[bus] < 0 and phases in (1, 2, 4):
                lateral[bus] = bus
            elif lateral[bus] < 0:
                supply_phases[bus] &= phases
    return supply_phases, lateral
