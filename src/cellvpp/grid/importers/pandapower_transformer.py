"""A pandapower two-winding transformer as a branch and a shunt."""

import math

import numpy as np

from cellvpp.grid.importers.network import Branch, Network, Shunt, build_phase_matrix
from cellvpp.grid.importers.pandapower_row import Row, compose_from_ratio


def add_transformer(network: Network, row: Row) -> None:
    get = row.get_number
    primary_v, secondary_v = (_apply_taps(network, row, side) for side in ("hv", "lv"))
    rating_va = 1e6 * get("sn_mva") * get("parallel", 1)
    base_ohm = secondary_v**2 / rating_va
    positive = _compose_complex(get("vkr_percent"), get("vk_percent")) / 100 * base_ohm
    zero = _compose_complex(get("vkr0_percent"), get("vk0_percent")) / 100 * base_ohm
    if not abs(zero) > 0:
        zero = network.assume_zero_sequence(row.name, positive, is_transformer=True)
    vector_group = _read_vector_group(network, row, secondary_v)
    zero = _reduce_zero_sequence(row, zero, has_delta_primary=vector_group == "dyn")
    start, end = row.buses
    network.branches.append(
        Branch(
            row.name,
            start,
            end,
            impedance_ohm=build_phase_matrix(zero, positive, positive),
            rating_a=get("df", 1) * rating_va / (math.sqrt(3) * secondary_v),
            turns_ratio=secondary_v / primary_v,
            blocks_zero_sequence=vector_group != "ynyn",
        )
    )
    core_pu = _compose_complex(get("pfe_kw", 0) / 1000 / get("sn_mva"), get("i0_percent", 0) / 100)
    network.shunts.append(Shunt(end, core_pu.conjugate() / base_ohm))


def _read_vector_group(network: Network, row: Row, secondary_v: float) -> str:
    """Return the vector group, which matters only where unbalanced homes are connected."""
    vector_group = row.values.get("vector_group")
    if network.phase_count == 1 or secondary_v > 1000:
        return "dyn"
    if not isinstance(vector_group, str) or not vector_group:
        network.assumptions.add("no vector group, taken as Dyn", row.name)
        return "dyn"
    windings = vector_group.lower().rstrip("0123456789")
    if windings not in ("dyn", "yzn", "ynyn"):
        network.add_unmodelled(f"vector group {vector_group}", row.name, row.buses[1])
    return windings


def _apply_taps(network: Network, row: Row, side: str) -> float:
    """Return the line-to-line voltage of one winding at its tap positions."""
    voltage_v = 1000 * row.get_number(f"vn_{side}_kv")
    for tap in ("tap", "tap2"):
        if row.values.get(f"{tap}_side") != side:
            continue
        steps = np.nan_to_num(row.get_number(f"{tap}_pos") - row.get_number(f"{tap}_neutral"))
        if row.get_number(f"{tap}_dependency_table", 0):
            network.add_unmodelled("a tap dependency table", row.name, row.buses[1])
        elif row.values.get(f"{tap}_changer_type") in ("Ratio", "Symmetrical"):
            angle = np.radians(row.get_number(f"{tap}_step_degree", 0))
            step_pu = row.get_number(f"{tap}_step_percent", 0) / 100
            voltage_v *= abs(1 + steps * step_pu * np.exp(1j * angle))
        elif steps:
            statement = f"{tap}_pos has no effect with this {tap}_changer_type, as in pandapower"
            network.assumptions.add(statement, row.name)
    return voltage_v


def _reduce_zero_sequence(row: Row, leakage_ohm: complex, has_delta_primary: bool) -> complex:
    """Return a transformer's zero-sequence impedance, seen from the secondary of its T model."""
    series_ohm = leakage_ohm + 3 * complex(row.get_number("rn_ohm", 0), row.get_number("xn_ohm", 0))
    magnitude_ohm = abs(leakage_ohm) * row.get_number("mag0_percent", 0) / 100
    if not (has_delta_primary and magnitude_ohm):
        return series_ohm
    magnetising_ohm = compose_from_ratio(magnitude_ohm, row.get_number("mag0_rx", 0))
    primary_ohm = row.get_number("si0_hv_partial", 0.9) * series_ohm
    return series_ohm - primary_ohm**2 / (primary_ohm + magnetising_ohm)


def _compose_complex(real: float, magnitude: float) -> complex:
    """Return the number with this real part and magnitude, and a non-negative imaginary part."""
    return complex(real, np.sqrt(np.maximum(magnitude**2 - real**2, 0)))
