"""Reduction of single-phase, split-phase and renumbered sections to the model's three phases.

The model's phases are at 0, -120 and +120 degrees. Turning a conductor's voltage and current by the
same angle keeps its power, so a conductor at any angle fits a model phase if Z becomes D Z D*, for
the diagonal matrix D of those turns.

A feeder sees a cell's power divided among three phases. A single-phase feeder branch of impedance z
therefore becomes one with 3 z in the positive sequence, none in the others, and a third of the
rating. See journal/single-phase-networks.md.
"""

from collections.abc import Iterator
from typing import TypeVar

import numpy as np

from cellvpp.grid.importers.network import (
    ALL_PHASES,
    Branch,
    Defect,
    Device,
    Load,
    Network,
    Shunt,
    VoltageResponse,
    build_phase_mask,
    build_phase_matrix,
    list_phases,
)
from cellvpp.grid.importers.radial import RadialNetwork, TracedBus
from cellvpp.numerics.arrays import EV_CHARGER, PHASORS, SOLAR, ComplexArray

_Element = TypeVar("_Element", Load, Device, Shunt)
_Injection = TypeVar("_Injection", Load, Device)


def align_phases(network: Network, radial: RadialNetwork) -> list[Defect]:
    """Change both from the file's conductors to model phases. Return what has no reduction."""
    _split_line_to_line_power(network, radial)
    if all(bus.branch.connection is None for bus in radial.buses):
        return []
    defects, orders = [], _trace_model_phases(radial)
    patterns = _sum_current_patterns(network, radial)
    for index, (bus, order) in enumerate(zip(radial.buses, orders, strict=True)):
        is_supplied = bus.phases >> np.arange(3) & 1
        turn = is_supplied * PHASORS[order] * bus.phasors.conj()
        conductors = np.argsort(order)
        used_count = int(np.count_nonzero(patterns[index].diagonal())) or 1
        impedance_ohm = bus.branch.impedance_ohm * np.outer(turn, turn.conj())
        branch = bus.branch._replace(
            impedance_ohm=impedance_ohm[conductors][:, conductors],
            rating_a=min(bus.branch.rating_a, bus.branch.shared_rating_a / used_count),
        )
        if bus.cell_root < 0 and 0 < bus.phases < ALL_PHASES:
            weights, currents = np.linalg.eigh(patterns[index] + 1e-9 * np.diag(is_supplied))
            if weights[1] < 1e-6:
                branch = _reduce_single_phase(bus, branch.rating_a, currents[:, 2])
            elif is_single_phase(bus, bus.phases):
                cause = "load on both halves of a medium-voltage winding is not modelled"
                defects.append(Defect(cause, branch.name, (bus.name,)))
            else:
                branch = _add_third_phase(branch)
        if (control := branch.tap_control) is not None:
            control = control._replace(
                sensed_phase=order[control.sensed_phase],
                compensation_ohm=tuple(np.take(control.compensation_ohm, conductors)),
            )
        radial.buses[index] = bus._replace(
            branch=branch._replace(tap_control=control),
            phases=_renumber_phases(bus.phases, order),
            phasors=bus.phasors[conductors],
        )
    network.loads = list(_renumber_elements(network.loads, radial, orders))
    network.fixed_loads = list(_renumber_elements(network.fixed_loads, radial, orders))
    network.devices = list(_renumber_elements(network.devices, radial, orders))
    network.shunts = list(_renumber_elements(network.shunts, radial, orders))
    return defects


def is_single_phase(bus: TracedBus, phases: int) -> bool:
    """Return whether the no-load voltages of `phases` are all in phase or in antiphase."""
    squares = bus.phasors[list_phases(phases)] ** 2
    return bool((abs(squares - squares[:1]) < 1e-3).all())


def find_primary_phases(buses: list[TracedBus], root: int) -> list[int]:
    """Return the MV phase that carries the power of each phase of the cell that starts at `root`.

    A phase that is in neither phase nor antiphase with an MV phase keeps its number.
    """
    parent = buses[buses[root].parent]
    is_aligned = abs(np.subtract.outer(buses[root].phasors ** 2, parent.phasors**2)) < 1e-3
    is_aligned &= parent.phases >> np.arange(3) & 1 > 0
    return [int(row.argmax()) if row.any() else phase for phase, row in enumerate(is_aligned)]


def compute_imbalance_projectors(bus: TracedBus) -> ComplexArray:
    """Return a cell's phase impedance per unit of upstream impedance in each sequence."""
    zero_order = 2 if is_single_phase(bus, bus.phases) else 1
    responses = PHASORS * bus.phasors.conj() ** np.array([[zero_order], [0], [2]])
    responses *= bus.phases >> np.arange(3) & 1
    return np.asarray(responses[:, :, None] * responses[:, None].conj() / 3)


def _trace_model_phases(radial: RadialNetwork) -> list[list[int]]:
    """Return the model phase of each conductor of each bus."""
    orders: list[list[int]] = []
    for bus in radial.buses:
        connection = bus.branch.connection
        if bus.parent < 0 or (connection is not None and bus.branch.turns_ratio):
            orders.append([0, 1, 2])
        elif connection is None:
            orders.append(orders[bus.parent])
        else:
            orders.append([orders[bus.parent][start] for start in connection.argmax(axis=1)])
    return orders


def _renumber_phases(phases: int, order: list[int]) -> int:
    return build_phase_mask(order[phase] for phase in list_phases(phases))


def _renumber_elements(
    elements: list[_Element], radial: RadialNetwork, orders: list[list[int]]
) -> Iterator[_Element]:
    for element in elements:
        if (bus := radial.find_bus(element.bus)) is None:
            yield element
        else:
            yield element._replace(phases=_renumber_phases(element.phases, orders[bus]))


def _sum_current_patterns(network: Network, radial: RadialNetwork) -> ComplexArray:
    """Return for each branch a 3 x 3 matrix whose range is the currents that it can carry."""
    patterns = np.zeros((len(radial.buses), 3, 3), np.complex128)
    shunts = [shunt for shunt in network.shunts if not shunt.is_line_charging]
    for elements in (network.loads, network.fixed_loads, network.devices, shunts):
        for element in elements:
            if (index := radial.find_bus(element.bus)) is not None:
                phases = list_phases(element.phases & radial.buses[index].phases)
                patterns[index, phases, phases] = 1
    for index, bus in reversed(list(enumerate(radial.buses))):
        if bus.parent >= 0:
            patterns[bus.parent] += bus.transfer.conj().T @ patterns[index] @ bus.transfer
    return patterns


def _reduce_single_phase(bus: TracedBus, rating_a: float, current: ComplexArray) -> Branch:
    """Return the equivalent of a branch whose conductors' currents are multiples of `current`."""
    voltage_pu = max(float(abs(current.conj() @ bus.phasors)), 1e-3)
    loop_ohm = current.conj() @ bus.branch.impedance_ohm @ current / voltage_pu**2
    return bus.branch._replace(
        impedance_ohm=build_phase_matrix(0, 3 * complex(loop_ohm), 0),
        rating_a=rating_a * voltage_pu / abs(current).max() / 3,
        neutral_rating_a=np.inf,
    )


def _add_third_phase(branch: Branch) -> Branch:
    """The added conductor carries no current. The rating allows all power on one phase."""
    self_ohm = branch.impedance_ohm.trace() / 2
    mutual_ohm = branch.impedance_ohm.sum() / 2 - self_ohm
    impedance_ohm = mutual_ohm + (self_ohm - mutual_ohm) * np.eye(3)
    return branch._replace(impedance_ohm=impedance_ohm, rating_a=branch.rating_a / 3)


def _split_line_to_line_power(network: Network, radial: RadialNetwork) -> None:
    """Replace each element between two phases of a three-phase supply with uncontrolled power.

    Its phases carry S / sqrt(3) at -30 and +30 degrees, whereas a home's power divides equally.
    """

    def is_split(element: Load | Device) -> bool:
        bus = radial.find_bus(element.bus) if element.is_line_to_line else None
        return bus is not None and not is_single_phase(radial.buses[bus], element.phases)

    elements: list[Load | Device] = [*network.loads, *network.devices]
    for element in filter(is_split, elements):
        statement = "between two of three phases, so uncontrolled, from 0 to its size in the file"
        network.warnings.add(statement, element.name)
        bus, phases = radial.buses[radial.get_bus(element.bus)], list_phases(element.phases)
        response = element.voltage_response
        factor = response.compute_peak_factor(bus.voltage_v) if response else 1
        for phase, other in (phases, phases[::-1]):
            share = factor * bus.phasors[phase] / (bus.phasors[phase] - bus.phasors[other])
            network.fixed_loads += [
                Load(element.name, element.bus, share * power_va, 1 << phase)
                for power_va in _list_extreme_powers_va(element)
                if power_va
            ]
    network.loads = [_rate_half_winding(load) for load in network.loads if not is_split(load)]
    network.devices = [
        _rate_half_winding(device) for device in network.devices if not is_split(device)
    ]


def _rate_half_winding(element: _Injection) -> _Injection:
    """Across a centre-tapped winding, the line voltage is 2 times the phase's, not sqrt(3)."""
    if not (element.is_line_to_line and element.voltage_response):
        return element
    voltages_v = (voltage_v * 3**0.5 / 2 for voltage_v in element.voltage_response)
    return element._replace(voltage_response=VoltageResponse(*voltages_v))


def _list_extreme_powers_va(element: Load | Device) -> list[complex]:
    if isinstance(element, Load):
        extremes_va = element.power_va, element.opposite_va
        return [part for power in extremes_va for part in (power.real, 1j * power.imag)]
    return [
        element.power_w * (element.kind != SOLAR),
        -element.power_w * (element.kind != EV_CHARGER),
        -1j * element.reactive_var,
        -1j * element.opposite_var,
    ]
