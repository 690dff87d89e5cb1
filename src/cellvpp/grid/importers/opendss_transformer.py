"""OpenDSS transformers as branches."""

import math
from typing import Any, Final, NamedTuple

from cellvpp.grid.importers.network import Branch, Network, Shunt, build_phase_matrix
from cellvpp.grid.importers.radial import MAX_LOW_VOLTAGE_V

# Node numbers on a bus. A higher one is an explicit neutral.
GROUND: Final = 0
PHASE_NODES: Final = (1, 2, 3)


class _Winding(NamedTuple):
    bus: str
    phase_count: int
    voltage_v: float  # line to neutral, at its tap
    rating_va: float
    resistance_percent: float
    is_delta: bool
    is_grounded: bool


def add_transformer(
    network: Network, engine: Any, name: str, buses: list[str], nodes: list[list[int]]
) -> list[str]:
    """Add the engine's active transformer, and return the buses where its neutral is explicit."""
    transformer = engine.Transformers
    transformer.Name(name.partition(".")[2])
    windings = [_read_winding(transformer, i, bus, nodes[i]) for i, bus in enumerate(buses)]
    primary, *secondaries = sorted(windings, key=lambda winding: -winding.voltage_v)
    secondary = secondaries[0]
    if description := _describe_unmodelled_windings(primary, secondaries):
        for winding in secondaries:
            ratio = winding.voltage_v / primary.voltage_v
            ends = primary.bus, winding.bus
            network.add_unmodelled_branch(description, name, ends, ratio)
        return []
    base_ohm = 3 * secondary.voltage_v**2 / windings[0].rating_va
    resistance_percent = primary.resistance_percent + secondary.resistance_percent
    leakage_ohm = complex(resistance_percent, transformer.Xhl()) / 100 * base_ohm
    network.branches.append(
        Branch(
            name,
            primary.bus,
            secondary.bus,
            impedance_ohm=build_phase_matrix(leakage_ohm, leakage_ohm, leakage_ohm),
            rating_a=min(primary.rating_va, secondary.rating_va) / (3 * secondary.voltage_v),
            turns_ratio=secondary.voltage_v / primary.voltage_v,
            blocks_zero_sequence=primary.is_delta or secondary.is_delta,
        )
    )
    loss_pu, magnetising_pu = (
        float(engine.Properties.Value(key)) / 100 for key in ("%noloadloss", "%imag")
    )
    network.shunts.append(Shunt(secondary.bus, complex(loss_pu, -magnetising_pu) / base_ohm))
    return [] if secondary.is_delta or secondary.is_grounded else [secondary.bus]


def _read_winding(transformer: Any, index: int, bus: str, nodes: list[int]) -> _Winding:
    transformer.Wdg(index + 1)
    is_line_to_line = sum(node in PHASE_NODES for node in nodes) > 1
    return _Winding(
        bus=bus,
        phase_count=len(nodes) - 1,
        voltage_v=1000 * transformer.kV() * transformer.Tap() / math.sqrt(3) ** is_line_to_line,
        rating_va=1000 * transformer.kVA(),
        resistance_percent=transformer.R(),
        is_delta=transformer.IsDelta(),
        is_grounded=nodes[-1] == GROUND,
    )


def _describe_unmodelled_windings(primary: _Winding, secondaries: list[_Winding]) -> str | None:
    if primary.phase_count != 3 or len(secondaries) > 1:
        return "a transformer other than three-phase with two windings"
    has_neutral = not secondaries[0].is_delta and (primary.is_delta or primary.is_grounded)
    if secondaries[0].voltage_v <= MAX_LOW_VOLTAGE_V and not has_neutral:
        return "a distribution transformer other than delta-wye or grounded wye-wye"
    return None
