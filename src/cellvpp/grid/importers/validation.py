"""Validation of an imported network. One error lists its defects by element name."""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import permutations
from typing import Final

import numpy as np

from cellvpp.grid.importers.comparison import find_disagreements
from cellvpp.grid.importers.equipment import MAX_NOMINAL_DEVIATION_PU, choose_nominal_voltages_v
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    Branch,
    Defect,
    Device,
    Findings,
    Load,
    Network,
)
from cellvpp.grid.importers.phases import align_phases
from cellvpp.grid.importers.radial import RadialNetwork
from cellvpp.grid.importers.refusal import build_refusal
from cellvpp.grid.importers.regulator_banks import join_regulator_banks

_MAX_DEVICE_W: Final = 1e12
SKIP_HINT: Final = (
    "To continue without the affected cells, use --skip-invalid-cells "
    "(grid.skip_invalid_cells in a scenario)."
)


def validate_network(
    network: Network, nominal_voltage_v: float, skip_invalid_cells: bool
) -> tuple[RadialNetwork, set[int]]:
    """Return the traced network and the root buses of the cells to skip, or raise `InputError`."""
    defects = [*_find_invalid_values(network), *_find_invalid_powers(network)]
    network.branches = [_replace_invalid_values(branch) for branch in network.branches]
    radial = RadialNetwork(network)
    if join_regulator_banks(network, radial):
        radial = RadialNetwork(network)
    defects = [*network.defects, *defects]
    traced_defects = [
        *radial.defects,
        *_find_unsupplied_elements(network, radial),
        *_find_voltage_level_defects(radial, nominal_voltage_v),
        *_find_reversed_ambiguous_taps(network, radial),
        *_find_invalid_regulators(network, radial),
        *_find_open_phase_transformers(radial),
    ]
    defects, traced_defects = (
        _remove_harmless_defects(network, radial, each) for each in (defects, traced_defects)
    )
    affected_buses = _find_affected_buses(network, radial, defects)
    follow_on_defects: list[Defect] = []
    for defect in traced_defects:
        is_independent = network.sources and affected_buses.isdisjoint(defect.buses)
        (defects if is_independent else follow_on_defects).append(defect)
    skipped_roots = _skip_cells(network, radial, defects, skip_invalid_cells, follow_on_defects)
    _remove_unsupplied_shunt_phases(network, radial)
    disagreements = find_disagreements(network, radial, skipped_roots)
    defects = disagreements + align_phases(network, radial)
    return radial, skipped_roots | _skip_cells(network, radial, defects, skip_invalid_cells)


def _remove_harmless_defects(
    network: Network, radial: RadialNetwork, defects: list[Defect]
) -> list[Defect]:
    elements: list[Load | Device] = [*network.loads, *network.fixed_loads, *network.devices]
    used_roots = {-1, *(radial.find_cell_root(element.bus) for element in elements)}
    return [
        defect
        for defect in defects
        if not defect.affects_only_connections
        or not used_roots.isdisjoint(map(radial.find_cell_root, defect.buses))
    ]


def _remove_unsupplied_shunt_phases(network: Network, radial: RadialNetwork) -> None:
    network.shunts = [
        shunt._replace(phases=phases)
        for shunt in network.shunts
        if (bus := radial.find_bus(shunt.bus)) is not None
        and (phases := shunt.phases & radial.buses[bus].phases)
    ]


def _find_open_phase_transformers(radial: RadialNetwork) -> Iterator[Defect]:
    """A delta winding on two phases leaves two of its secondary phases at half their voltage."""
    for bus in radial.buses:
        branch = bus.branch
        is_delta = branch.turns_ratio and branch.connection is None and branch.blocks_zero_sequence
        if is_delta and branch.phases == ALL_PHASES and bus.phases.bit_count() == 2:
            cause = "a three-phase transformer is supplied on only two phases"
            yield Defect(cause, branch.name, (bus.name,))


def _find_invalid_regulators(network: Network, radial: RadialNetwork) -> Iterator[Defect]:
    for branch in network.branches:
        control = branch.tap_control
        if control is None or (index := radial.find_bus(branch.to_bus)) is None:
            continue
        bus, tap_range = (
            radial.buses[index],
            (control.min_tap, control.max_tap, control.initial_tap),
        )
        if index < radial.get_bus(branch.from_bus):
            yield Defect("a regulator of its own supply side is not modelled", branch.name, ())
        elif bus.cell_root >= 0:
            yield Defect("a regulator at low voltage is not modelled", branch.name, (bus.name,))
        elif not (
            0.8 <= bus.tap_ratio <= 1.2
            and 0 < 0.9 * control.max_voltage_v < control.min_voltage_v < control.max_voltage_v
            and control.max_voltage_v - control.min_voltage_v
            >= abs(control.tap_step) * bus.voltage_v
            and control.min_tap < control.max_tap
            and 0 < abs(control.tap_step) * max(map(abs, tap_range)) <= 0.5
            and min(control.delay_s, control.step_delay_s) >= 0
        ):
            cause = (
                "a regulator needs a target within 20% of its rated voltage, a band from one "
                "tap step to 10%, taps within 50% and delays >= 0"
            )
            yield Defect(cause, branch.name, ())


def _skip_cells(
    network: Network,
    radial: RadialNetwork,
    defects: list[Defect],
    skip_invalid_cells: bool,
    follow_on_defects: Sequence[Defect] = (),
) -> set[int]:
    """Return the root buses of the cells with `defects`, or raise if they cannot be skipped."""
    all_defects = [*defects, *follow_on_defects]
    cell_roots = {radial.find_cell_root(bus) for defect in all_defects for bus in defect.buses}
    is_skippable = -1 not in cell_roots and all(
        defect.buses and defect.is_skippable for defect in all_defects
    )
    if defects and not (is_skippable and skip_invalid_cells):
        findings = Findings()
        for cause, element in dict.fromkeys(defect[:2] for defect in defects):
            findings.add(cause, element)
        raise build_refusal("invalid network:", findings, *[SKIP_HINT] * is_skippable)
    for defect in all_defects:
        network.warnings.add(f"skipped, {defect.cause}", defect.element)
    return {root for root in cell_roots if root is not None}


def _find_affected_buses(
    network: Network, radial: RadialNetwork, defects: list[Defect]
) -> set[str]:
    """Return the buses of `defects`, those below them, and unsupplied ones connected to them."""
    pending, affected = [bus for defect in defects for bus in defect.buses], set()
    downstream = defaultdict(list)
    for branch in network.branches if pending else ():
        for start, end in permutations((branch.from_bus, branch.to_bus)):
            if (radial.find_bus(start) or 0) <= (radial.find_bus(end) or 0):
                downstream[start].append(end)
    while pending:
        affected.add(bus := pending.pop())
        pending += downstream.pop(bus, ())
    return affected


def _find_reversed_ambiguous_taps(network: Network, radial: RadialNetwork) -> Iterator[Defect]:
    for branch, _ in network.ambiguous_taps:
        if (radial.find_bus(branch.from_bus) or 0) > (radial.find_bus(branch.to_bus) or 0):
            cause = "a transformer supplied from its low-voltage side needs a tap changer type"
            yield Defect(cause, branch.name, ())


def has_valid_values(branch: Branch) -> bool:
    return bool(
        np.isfinite(branch.impedance_ohm).all()
        and branch.impedance_ohm.real.diagonal().min() >= -1e-9
        and branch.rating_a > 0
        and (branch.turns_ratio is None or 0 < branch.turns_ratio < math.inf)
    )


def _replace_invalid_values(branch: Branch) -> Branch:
    """Keep the connection of an invalid branch, so that tracing finds the remaining defects."""
    if has_valid_values(branch):
        return branch
    ratio = branch.turns_ratio
    return branch._replace(
        impedance_ohm=np.eye(3, dtype=np.complex128),
        rating_a=math.inf,
        turns_ratio=ratio if ratio and 0 < ratio < math.inf else None,
    )


def _find_invalid_values(network: Network) -> Iterator[Defect]:
    if not network.sources:
        yield Defect("missing element", "a voltage source", ())
    if not network.loads:
        yield Defect("missing element", "a load", ())
    for source in network.sources:
        is_finite = np.isfinite(source.impedance_ohm).all()
        if not (is_finite and source.base_voltage_v > 0 and 0.8 <= source.voltage_pu <= 1.2):
            cause = "a source needs a base voltage, a finite impedance and 0.8 to 1.2 pu"
            yield Defect(cause, source.name, ())
    for branch in network.branches:
        if not has_valid_values(branch):
            cause = "a branch needs a finite impedance, resistance >= 0, rating > 0 and ratio > 0"
            yield Defect(cause, branch.name, (branch.to_bus,))


def _find_invalid_powers(network: Network) -> Iterator[Defect]:
    for load in (*network.loads, *network.fixed_loads):
        if not cmath.isfinite(load.power_va):
            yield Defect("power is not finite", load.name, ())
    for shunt in network.shunts:
        if not cmath.isfinite(shunt.admittance_s):
            yield Defect("shunt admittance is not finite at bus", shunt.bus, ())
    for device in network.devices:
        if not (0 <= device.power_w < _MAX_DEVICE_W and 0 <= device.energy_wh < math.inf):
            yield Defect(
                "device size is negative or not finite, or above 1,000 GW", device.name, ()
            )


def _find_unsupplied_elements(network: Network, radial: RadialNetwork) -> Iterator[Defect]:
    elements: list[Load | Device] = [*network.loads, *network.fixed_loads, *network.devices]
    for element in elements:
        bus = radial.find_bus(element.bus)
        name = f"{element.name} (bus {element.bus})"
        if bus is None:
            yield Defect("no supply", name, (element.bus,))
        elif element.phases & ~radial.buses[bus].phases:
            yield Defect("no supply on a connected phase", name, (element.bus,))


def _find_voltage_level_defects(
    radial: RadialNetwork, nominal_voltage_v: float
) -> Iterator[Defect]:
    if radial.buses and all(bus.cell_root < 0 for bus in radial.buses):
        lowest = min(radial.buses, key=lambda bus: bus.voltage_v)
        cause = (
            f"homes need a low-voltage network near --nominal-voltage-v ({nominal_voltage_v:g} V), "
            f"but the lowest level is {lowest.voltage_v:,.0f} V line to neutral, at bus"
        )
        yield Defect(cause, lowest.name, ())
    nominal_v = choose_nominal_voltages_v(radial.buses, nominal_voltage_v)
    for index, bus in enumerate(radial.buses):
        if bus.cell_root not in (-1, index) and bus.branch.turns_ratio is not None:
            cause = "a transformer supplied from low voltage is not modelled"
            yield Defect(cause, bus.branch.name, (bus.name,))
        if bus.cell_root >= 0 and bus.branch.reverse_derating:
            cause = "a reverse rating at low voltage is not modelled"
            yield Defect(cause, bus.branch.name, (bus.name,))
        deviation_pu = abs(bus.voltage_v / nominal_v[index] - 1)
        if bus.cell_root == index and deviation_pu > MAX_NOMINAL_DEVIATION_PU:
            cause = (
                f"the supply is {bus.voltage_v:,.0f} V line to neutral, far from the nominal "
                f"{nominal_voltage_v:g} V; set --nominal-voltage-v "
                "(planning.nominal_voltage_v in a scenario)"
            )
            yield Defect(cause, bus.branch.name, (bus.name,), affects_only_connections=True)
