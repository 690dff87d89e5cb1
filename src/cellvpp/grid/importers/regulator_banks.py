"""Joins single-phase regulators that follow each other along one line into a bank.

The model regulates all phases of a bus together. Utilities often put a bank's units on successive
poles, each with the other phases bypassed. A unit then changes places with the bypass of its phase
at the first pole. Whatever that phase supplied in between moves above the bank.
"""

from collections.abc import Iterator
from itertools import accumulate, takewhile
from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.network import Branch, Defect, Network, build_phase_mask
from cellvpp.grid.importers.radial import RadialNetwork, TracedBus

# Drops along the line between the units, at its rating.
_MAX_DROP_PU: Final = 0.02  # the later units' ratios scale it, by up to a tenth
_MAX_OMITTED_DROP_PU: Final = 0.003  # which a moved lateral does not see


class _Unit(NamedTuple):
    bus: int  # the traced bus that it supplies
    phases: int
    indices: list[int]  # in `Network.branches`: the regulator, and then its bypasses


def join_regulator_banks(network: Network, radial: RadialNetwork) -> bool:
    """Change `network` in place, and return whether `radial` must be traced again."""
    units, is_changed = _list_bypassed_units(network, radial), False
    while units:
        bank = [units.pop(0)]
        for unit in list(units):
            is_new_phase = not any(unit.phases & other.phases for other in bank)
            if is_new_phase and _list_path(radial, bank[-1].bus, unit.bus):
                bank.append(unit)
                units.remove(unit)
        is_changed |= _try_join_units(network, radial, bank)
    return is_changed


def _list_bypassed_units(network: Network, radial: RadialNetwork) -> list[_Unit]:
    """Return the regulators that have a bypass on each other phase, upstream first."""
    units = []
    for index, branch in enumerate(network.branches):
        if branch.tap_control and (bus := radial.find_bus(branch.to_bus)) is not None:
            ends = {branch.from_bus, branch.to_bus}
            bypasses = [
                other_index
                for other_index, other in enumerate(network.branches)
                if {other.from_bus, other.to_bus} == ends and not other.tap_control
            ]
            masks = [network.branches[each].phases for each in (index, *bypasses)]
            is_single_phase = all(mask.bit_count() == 1 for mask in masks)
            if bypasses and is_single_phase and sum(masks) == radial.buses[bus].phases:
                units.append(_Unit(bus, branch.phases, [index, *bypasses]))
    return sorted(units)


def _list_path(radial: RadialNetwork, first: int, last: int) -> list[int]:
    """Return the buses from `first` to the parent of `last`, or none unless that is below it."""
    path = [radial.buses[last].parent]
    while path[-1] > first:
        path.append(radial.buses[path[-1]].parent)
    return path[::-1] if path[-1] == first else []


def _try_join_units(network: Network, radial: RadialNetwork, bank: list[_Unit]) -> bool:
    first, buses = bank[0], radial.buses
    if sum(unit.phases for unit in bank) != buses[first.bus].phases:
        return False
    path = _list_path(radial, first.bus, bank[-1].bus)
    lines = [buses[bus].branch for bus in path[1:]]
    current_pu = min((line.rating_a for line in lines), default=0) / buses[first.bus].voltage_v
    drops_pu = [current_pu * abs(line.impedance_ohm.diagonal()).max() for line in lines]
    drop_pu = dict(zip(path, accumulate(drops_pu, initial=0.0), strict=True))
    unregulated = {bus: sum(unit.phases for unit in bank if unit.bus > bus) for bus in path}
    laterals = [
        (bus.parent, phases, index)
        for index, bus in enumerate(buses)
        if bus.parent in unregulated and index not in (*path, bank[-1].bus)
        if (phases := _get_supply_phases(bus)) & unregulated[bus.parent]
    ]
    is_mixed = any(phases & ~unregulated[bus] for bus, phases, _ in laterals)
    is_mixed |= any(
        phases & unregulated.get(bus, 0) for bus, phases in _list_powers(network, radial)
    )
    if is_mixed or not drop_pu[path[-1]] <= _MAX_DROP_PU:
        return False
    _move_units(network, bank)
    supply_bus = network.branches[first.indices[0]].from_bus
    for bus, _, lateral in laterals:
        _move_lateral(network, radial, lateral, supply_bus)
        if drop_pu[bus] > _MAX_OMITTED_DROP_PU:
            cause = "a cell between the regulators of one bank is not modelled"
            cells = _list_cell_roots(radial, lateral)
            network.defects += [Defect(cause, cell.branch.name, (cell.name,)) for cell in cells]
    return True


def _get_supply_phases(bus: TracedBus) -> int:
    if (connection := bus.branch.connection) is None:
        return bus.phases
    return build_phase_mask(np.flatnonzero(connection[bus.phases >> np.arange(3) & 1 > 0].any(0)))


def _list_powers(network: Network, radial: RadialNetwork) -> Iterator[tuple[int, int]]:
    """Yield the bus and the phases of each load, device and switched shunt."""
    shunts = [shunt for shunt in network.shunts if not shunt.is_line_charging]
    for elements in network.loads, network.fixed_loads, network.devices, shunts:
        for element in elements:
            if (bus := radial.find_bus(element.bus)) is not None:
                yield bus, element.phases


def _move_units(network: Network, bank: list[_Unit]) -> None:
    """Exchange each later unit with the first bypass of its phase. The longest delay counts."""
    branches, (first, *bypasses) = network.branches, bank[0].indices
    bypass_by_phase = {branches[index].phases: index for index in bypasses}
    indices = [unit.indices[0] for unit in bank]
    controls = [control for index in indices if (control := branches[index].tap_control)]
    delay_s = max(control.delay_s for control in controls)
    for index, control in zip(indices, controls, strict=True):
        if (bypass := bypass_by_phase.get(branches[index].phases)) is not None:
            branches[bypass] = _copy_ends(branches[index], branches[bypass])
        moved = _copy_ends(branches[first], branches[index])
        branches[index] = moved._replace(tap_control=control._replace(delay_s=delay_s))
    units = sorted((branches[index] for index in indices), key=lambda unit: unit.phases)
    for index, unit in zip(sorted(indices), units, strict=True):  # its name lists them by phase
        branches[index] = unit
    names = " + ".join(unit.name for unit in units)
    network.assumptions.add("regulators on successive poles are one bank at the first", names)


def _copy_ends(source: Branch, target: Branch) -> Branch:
    return target._replace(from_bus=source.from_bus, to_bus=source.to_bus)


def _move_lateral(network: Network, radial: RadialNetwork, lateral: int, supply_bus: str) -> None:
    bus, names = radial.buses[lateral].parent, radial.buses[lateral].branch.name.split(" + ")
    for index, branch in enumerate(network.branches):
        if branch.name in names:
            ends = branch.from_bus, branch.to_bus
            from_bus, to_bus = (supply_bus if radial.find_bus(end) == bus else end for end in ends)
            network.branches[index] = branch._replace(from_bus=from_bus, to_bus=to_bus)
            network.assumptions.add("connected above the bank of its regulator", branch.name)


def _list_cell_roots(radial: RadialNetwork, first: int) -> list[TracedBus]:
    """Return the first bus of each cell at or below `first`."""
    below = takewhile(lambda bus: bus.parent >= first, radial.buses[first + 1 :])
    buses = enumerate([radial.buses[first], *below], start=first)
    return [bus for index, bus in buses if bus.cell_root == index]
