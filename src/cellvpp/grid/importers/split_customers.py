"""A customer on a centre-tapped winding that a file writes as one 120 V load on each half.

Two equal loads on opposite halves of one bus draw what one 240 V load draws, and share one meter.
"""

import os
from collections import defaultdict
from collections.abc import Callable, Hashable
from typing import TypeVar

from cellvpp.grid.importers.network import Device, Load, Network, list_phases
from cellvpp.grid.importers.radial import RadialNetwork

_Element = TypeVar("_Element", Load, Device)


def list_joined_names(first: str, second: str) -> tuple[str, str]:
    """Return the name of a joined home, and the one that it gets if that is empty or in use."""
    prefix = os.path.commonprefix([first, second])  # noqa: RUF071 (not paths)
    return prefix.rstrip("_-"), f"{first}+{second}"


def join_split_customers(network: Network, radial: RadialNetwork) -> None:
    """Replace each such pair of loads with one load, and likewise the devices at its bus."""
    names = {load.name for load in network.loads}
    joined_buses: set[int] = set()

    def join_loads(first: Load, second: Load) -> Load:
        name, long_name = list_joined_names(first.name, second.name)
        if not name or name in names:
            name = long_name
        names.add(name)
        joined_buses.add(radial.get_bus(first.bus))
        statement = "equal loads on both halves of a winding are one home"
        network.assumptions.add(statement, f"{name} ({first.name} and {second.name})")
        profile_va = first.profile_va
        return first._replace(
            name=name,
            power_va=2 * first.power_va,
            phases=first.phases | second.phases,
            opposite_va=2 * first.opposite_va,
            profile_va=None if profile_va is None else 2 * profile_va,
        )

    network.loads = _join_pairs(network.loads, radial, _describe_load, join_loads)
    devices_by_join = defaultdict(list)
    for device in network.devices:
        devices_by_join[radial.find_bus(device.bus) in joined_buses].append(device)
    joined_devices = _join_pairs(devices_by_join[True], radial, _describe_device, _join_devices)
    network.devices = devices_by_join[False] + joined_devices


def _describe_load(load: Load) -> Hashable:
    profile = None if load.profile_va is None else load.profile_va.tobytes()
    return load.power_va, load.opposite_va, load.voltage_response, profile


def _describe_device(device: Device) -> Hashable:
    return device._replace(name="", bus="", phases=0)


def _join_devices(first: Device, second: Device) -> Device:
    return first._replace(
        name=f"{first.name} + {second.name}",
        power_w=2 * first.power_w,
        energy_wh=2 * first.energy_wh,
        phases=first.phases | second.phases,
        reactive_var=2 * first.reactive_var,
        opposite_var=2 * first.opposite_var,
        fixed_var=(2 * first.fixed_var[0], 2 * first.fixed_var[1]),
    )


def _join_pairs(
    elements: list[_Element],
    radial: RadialNetwork,
    describe_element: Callable[[_Element], Hashable],
    join_elements: Callable[[_Element, _Element], _Element],
) -> list[_Element]:
    """Join each element to the earliest unpaired one with its description on the opposite half."""
    results: list[_Element] = []
    unpaired_indices: dict[Hashable, list[int]] = defaultdict(list)
    for element in elements:
        if (bus := radial.find_bus(element.bus)) is not None and (
            opposite_phases := _find_opposite_half(radial, bus, element.phases)
        ):
            description = describe_element(element)
            if indices := unpaired_indices[bus, opposite_phases, description]:
                index = indices.pop(0)
                results[index] = join_elements(results[index], element)
                continue
            unpaired_indices[bus, element.phases, description].append(len(results))
        results.append(element)
    return results


def _find_opposite_half(radial: RadialNetwork, index: int, phases: int) -> int:
    """Return the mask of the LV conductor in antiphase with the only one in `phases`, or 0."""
    bus = radial.buses[index]
    if bus.cell_root < 0 or phases.bit_count() != 1:
        return 0
    phasor = bus.phasors[phases.bit_length() - 1]
    opposites = (each for each in list_phases(bus.phases) if abs(bus.phasors[each] + phasor) < 1e-3)
    return next((1 << phase for phase in opposites), 0)
