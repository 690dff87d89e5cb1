"""OpenDSS transformers as branches."""

import math
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.arrays import PHASORS
from cellvpp.grid.importers.network import Branch, Network, Shunt, build_phase_matrix
from cellvpp.grid.importers.opendss.elements import GROUND, PHASE_NODES, Element, ReturnPaths
from cellvpp.grid.importers.radial import MAX_LOW_VOLTAGE_V

# A delta's line current over its balanced value, at power angles that differ by 24 degrees.
_DELTA_CURRENT_RATIO: Final = 1.1


class _Winding(NamedTuple):
    terminal: int
    bus: str
    nodes: list[int]  # the phases, then the star point
    voltage_v: float  # line to neutral, at its tap
    tap_pu: float
    rating_va: float
    resistance_percent: float
    is_delta: bool


def read_transformer(network: Network, paths: ReturnPaths, element: Element) -> None:
    transformer = element.engine.Transformers
    transformer.Name(element.name.partition(".")[2])
    windings = [_read_winding(transformer, element, index) for index in range(len(element.buses))]
    primary, *secondaries = sorted(windings, key=lambda winding: -winding.voltage_v)
    if description := _describe_unmodelled_windings(primary, secondaries):
        for winding in secondaries:
            ratio = winding.voltage_v / (primary.voltage_v or math.nan)
            ends = primary.bus, winding.bus
            network.add_unmodelled_branch(description, element.name, ends, ratio)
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
        )
    )
    core_percent = complex(element.get_number("%noloadloss"), -element.get_number("%imag"))
    network.shunts.append(Shunt(secondary.bus, core_percent / 100 / base_ohm))
    if not secondary.is_delta and secondary.nodes[-1] != GROUND:
        paths.neutral_by_bus[secondary.bus] = secondary.nodes[-1]


def _read_winding(transformer: Any, element: Element, terminal: int) -> _Winding:
    transformer.Wdg(terminal + 1)
    nodes = element.nodes[terminal]
    is_line_to_line = sum(node in PHASE_NODES for node in nodes) > 1
    return _Winding(
        terminal=terminal,
        bus=element.buses[terminal],
        nodes=nodes,
        voltage_v=1000 * transformer.kV() * transformer.Tap() / math.sqrt(3) ** is_line_to_line,
        tap_pu=transformer.Tap(),
        rating_va=1000 * transformer.kVA(),
        resistance_percent=transformer.R(),
        is_delta=transformer.IsDelta(),
    )


def _describe_unmodelled_windings(primary: _Winding, secondaries: list[_Winding]) -> str | None:
    windings = [primary, *secondaries]
    if len(windings) > 2 or any(sorted(each.nodes[:-1]) != list(PHASE_NODES) for each in windings):
        return "a transformer other than three-phase with two windings"
    if not all(winding.voltage_v > 0 and winding.rating_va > 0 for winding in windings):
        return "a winding whose kV, kVA or tap is not positive"
    has_neutral = not secondaries[0].is_delta and (primary.is_delta or primary.nodes[-1] == GROUND)
    if secondaries[0].voltage_v <= MAX_LOW_VOLTAGE_V and not has_neutral:
        return "a distribution transformer other than delta-wye or grounded wye-wye"
    return None


def _compute_rating_va(element: Element, windings: list[_Winding]) -> float:
    """Return the power at which a winding first reaches its rated current, or `NormAmps`."""
    normal_va: float = 3 * windings[0].voltage_v * element.engine.CktElement.NormalAmps()
    if windings[0].is_delta:
        normal_va /= _DELTA_CURRENT_RATIO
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
