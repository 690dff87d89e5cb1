"""OpenDSS transformers as branches."""

import math
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.network import (
    DELTA_CURRENT_RATIO,
    Branch,
    Defect,
    Network,
    Shunt,
    build_phase_mask,
    build_phase_matrix,
)
from cellvpp.grid.importers.opendss.elements import (
    GROUND,
    PHASE_NODES,
    Element,
    ReturnPaths,
    invert_admittance,
)
from cellvpp.grid.importers.radial import MAX_LOW_VOLTAGE_V
from cellvpp.numerics.arrays import PHASORS

_MAX_LEVEL_RATIO: Final = 0.8  # with a ratio nearer to 1, both windings are at one voltage level


class _Winding(NamedTuple):
    terminal: int
    bus: str
    nodes: list[int]  # the phases, then the star point
    voltage_v: float  # at its tap; line to neutral if it has three phases
    tap_pu: float
    rating_va: float
    resistance_percent: float
    is_delta: bool
    neutral_ohm: complex  # from the star point to the ground; a negative resistance is open


def read_transformer(network: Network, paths: ReturnPaths, element: Element) -> None:
    transformer = element.engine.Transformers
    transformer.Name(element.name.partition(".")[2])
    windings = [_read_winding(transformer, element, index) for index in range(len(element.buses))]
    primary, *secondaries = sorted(windings, key=lambda winding: -winding.voltage_v)
    if len(windings) == len(primary.nodes) == 2 and _is_isolating_input(secondaries[0], primary):
        primary, secondaries = secondaries[0], [primary]
    if description := _describe_unmodelled_windings(primary, secondaries):
        for winding in secondaries:
            ratio = winding.voltage_v / (primary.voltage_v or math.nan)
            ends = primary.bus, winding.bus
            network.add_unmodelled_branch(description, element.name, ends, ratio)
        return
    _record_nominal_voltages(network, primary, secondaries[0])
    if len(primary.nodes) == 2:
        _add_single_phase_transformer(network, paths, element, primary, secondaries)
        return
    secondary = secondaries[0]
    base_ohm = 3 * secondary.voltage_v**2 / windings[0].rating_va
    resistance_percent = primary.resistance_percent + secondary.resistance_percent
    leakage_ohm = complex(resistance_percent, transformer.Xhl()) / 100 * base_ohm
    network.branches.append(
        Branch(
            element.name,
            primary.bus,
            secondary.bus,
            impedance_ohm=build_phase_matrix(leakage_ohm, leakage_ohm, leakage_ohm),
            rating_a=_compute_rating_va(element, windings) / (3 * secondary.voltage_v),
            turns_ratio=secondary.voltage_v / primary.voltage_v,
            blocks_zero_sequence=primary.is_delta or secondary.is_delta,
            phase_shift_deg=_compute_phase_shift_deg(element, primary, secondary),
            rated_voltage_v=secondary.voltage_v / secondary.tap_pu,
        )
    )
    network.shunts.append(Shunt(secondary.bus, element.get_core_admittance_pu() / base_ohm))
    has_neutral = not secondary.is_delta and (primary.is_delta or primary.nodes[-1] == GROUND)
    if secondary.voltage_v <= MAX_LOW_VOLTAGE_V and not has_neutral:
        cause = "a distribution transformer other than delta-wye or grounded wye-wye"
        defect = Defect(f"{cause} is not modelled", element.name, (secondary.bus,))
        network.defects.append(defect._replace(affects_only_connections=True))
    if not secondary.is_delta:
        _record_star_point(paths, element, secondary)


def _record_nominal_voltages(network: Network, primary: _Winding, secondary: _Winding) -> None:
    """A transformer between two levels above low voltage gives each its untapped voltage."""
    primary_v, secondary_v = (each.voltage_v / each.tap_pu for each in (primary, secondary))
    if len(primary.nodes) == 2 and _is_line_to_line(primary):
        primary_v /= math.sqrt(3)
    if secondary_v <= MAX_LOW_VOLTAGE_V:
        network.distribution_voltages_v.append(primary_v)
    if MAX_LOW_VOLTAGE_V < secondary_v < _MAX_LEVEL_RATIO * primary_v:
        network.nominal_voltages_v[secondary.bus] = secondary_v
        network.nominal_voltages_v.setdefault(primary.bus, primary_v)


def _is_isolating_input(winding: _Winding, other: _Winding) -> bool:
    """Return whether `winding` is between two MV phases, and `other` drives a single wire."""
    is_medium_voltage = winding.voltage_v > MAX_LOW_VOLTAGE_V
    return is_medium_voltage and _is_line_to_line(winding) and not _is_line_to_line(other)


def _is_line_to_line(winding: _Winding) -> bool:
    return set(winding.nodes) <= set(PHASE_NODES)


def _record_star_point(paths: ReturnPaths, element: Element, winding: _Winding) -> None:
    for node in set(winding.nodes) - {GROUND, *PHASE_NODES}:
        paths.neutral_by_bus[winding.bus] = node
    _record_own_electrode(paths, element, winding)


def _record_own_electrode(paths: ReturnPaths, element: Element, winding: _Winding) -> None:
    if winding.neutral_ohm.real >= 0 and (node := winding.nodes[-1]) > max(PHASE_NODES):
        admittance_s = 1 / (winding.neutral_ohm or 1e-6)
        paths.electrodes.append((element.name, winding.bus, node, admittance_s))


def _add_single_phase_transformer(
    network: Network,
    paths: ReturnPaths,
    element: Element,
    primary: _Winding,
    secondaries: list[_Winding],
) -> None:
    """Each secondary winding drives one phase. The impedance is that with the primary shorted."""
    first, second, *_ = sorted([primary, *secondaries])
    bus, voltage_v = secondaries[0].bus, secondaries[0].voltage_v
    # A winding on another bus is open, so anything connected to it has no supply.
    incidence = np.array(
        [np.multiply(_compute_polarities(each), each.bus == bus) for each in secondaries]
    )
    conductors = [2 * winding.terminal for winding in secondaries]
    winding_ohm = invert_admittance(element.get_admittance_s()[conductors][:, conductors])
    secondaries = [winding for winding in secondaries if winding.bus == bus]
    rating_va = primary.rating_va * min(primary.tap_pu, 1)
    if (normal_va := first.voltage_v * element.engine.CktElement.NormalAmps()) > 0:
        rating_va = min(rating_va, normal_va)
    phases = incidence.nonzero()[1]
    network.branches.append(
        Branch(
            element.name,
            primary.bus,
            bus,
            impedance_ohm=incidence.T @ winding_ohm @ incidence,
            rating_a=min(each.rating_va * min(each.tap_pu, 1) for each in secondaries) / voltage_v,
            phases=build_phase_mask(phases),
            turns_ratio=voltage_v / primary.voltage_v,
            blocks_zero_sequence=_is_line_to_line(primary),
            connection=np.outer(incidence.sum(axis=0), _compute_polarities(primary)),
            shared_rating_a=rating_va / voltage_v,
            rated_voltage_v=voltage_v / secondaries[0].tap_pu,
        )
    )
    core_s = element.get_core_admittance_pu() * first.rating_va / voltage_v**2
    core_phase = phases[-1] if second is secondaries[-1] else phases[0]
    network.shunts.append(Shunt(bus, core_s, build_phase_mask([core_phase])))
    for winding in secondaries:
        _record_star_point(paths, element, winding)
    if (node := max(primary.nodes)) > max(PHASE_NODES):
        paths.node_by_primary[element.name] = node
        _record_own_electrode(paths, element, primary)


def _compute_polarities(winding: _Winding) -> list[float]:
    """Return the sign of each phase's voltage in that of a single-phase winding."""
    start, end = winding.nodes
    return [float(node == start) - float(node == end) for node in PHASE_NODES]


def _read_winding(transformer: Any, element: Element, terminal: int) -> _Winding:
    transformer.Wdg(terminal + 1)
    nodes = element.nodes[terminal]
    is_line_to_line = len(nodes) > 2
    return _Winding(
        terminal=terminal,
        bus=element.buses[terminal],
        nodes=nodes,
        voltage_v=1000 * transformer.kV() * transformer.Tap() / math.sqrt(3) ** is_line_to_line,
        tap_pu=transformer.Tap(),
        rating_va=1000 * transformer.kVA(),
        resistance_percent=transformer.R(),
        is_delta=transformer.IsDelta(),
        neutral_ohm=complex(transformer.Rneut(), transformer.Xneut()),
    )


def _describe_unmodelled_windings(primary: _Winding, secondaries: list[_Winding]) -> str | None:
    windings = [primary, *secondaries]
    if not all(winding.voltage_v > 0 and winding.rating_va > 0 for winding in windings):
        return "a winding whose kV, kVA or tap is not positive"
    if not all(0.7 <= winding.tap_pu <= 1.3 for winding in windings):
        return "a tap outside 0.7 to 1.3"  # it could pass for another nominal voltage
    if len(primary.nodes) == 2:
        return _describe_unmodelled_single_phase(primary, secondaries)
    if len(windings) > 2 or any(sorted(each.nodes[:-1]) != list(PHASE_NODES) for each in windings):
        return "a polyphase transformer other than three-phase with two windings"
    return None


def _describe_unmodelled_single_phase(primary: _Winding, secondaries: list[_Winding]) -> str | None:
    if not any(_compute_polarities(primary)):
        return "a single-phase primary with no phase voltage across it"
    secondaries = [winding for winding in secondaries if winding.bus == secondaries[0].bus]
    is_driven = np.array([_compute_polarities(winding) for winding in secondaries]) != 0
    if (is_driven.sum(axis=1) != 1).any() or is_driven.sum(axis=0).max() > 1:
        return "a single-phase secondary other than from its own phase to the neutral"
    if len({winding.voltage_v for winding in secondaries}) > 1:
        return "a transformer whose secondaries differ in voltage"
    return None


def _compute_rating_va(element: Element, windings: list[_Winding]) -> float:
    """Return the power at which a winding first reaches its rated current, or `NormAmps`."""
    normal_va: float = 3 * windings[0].voltage_v * element.engine.CktElement.NormalAmps()
    if windings[0].is_delta:
        normal_va /= DELTA_CURRENT_RATIO
    rated_va = min(winding.rating_va * min(winding.tap_pu, 1) for winding in windings)
    return min(rated_va, normal_va) if normal_va > 0 else rated_va


def _compute_phase_shift_deg(element: Element, primary: _Winding, secondary: _Winding) -> float:
    """Return the lag of the open-circuit secondary voltage, from the admittance matrix."""
    admittance_s = element.get_admittance_s().reshape(2, 4, 2, 4)[secondary.terminal, :3, :, :3]
    mutual_s, self_s = (
        admittance_s[0, winding.terminal] @ PHASORS[np.subtract(winding.nodes[:3], 1)]
        for winding in (primary, secondary)
    )
    return float(np.angle(-self_s * mutual_s.conjugate(), deg=True))
