"""A pandapower two-winding transformer as a branch and a shunt."""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.network import Branch, Network, build_phase_matrix
from cellvpp.grid.importers.pandapower.row import Row, compose_from_ratio

_NO_MAGNETISING_PERCENT: Final = 1e9  # a `mag0_percent` that draws no current


class Transformer(NamedTuple):
    branch: Branch
    core_admittance_s: complex  # on the low-voltage side
    min_ratio_fraction: float  # below 1 if the file leaves open whether a tap applies


def read_transformer(network: Network, row: Row, has_mv_zero_sequence: bool) -> Transformer:
    """Model the highest ratio that the taps can mean."""
    get = row.get_number
    if get("oltc", 0) or get("autoTap", 0):
        network.warnings.add("an on-load tap with no controller stays at its position", row.name)
    (primary_v, max_primary_v), (min_secondary_v, secondary_v) = _apply_taps(network, row)
    rating_va = 1e6 * get("sn_mva") * row.fill_number("parallel", 1)
    base_ohm, turns_ratio = secondary_v**2 / rating_va, secondary_v / primary_v
    positive = _compose_complex(get("vkr_percent"), get("vk_percent")) / 100 * base_ohm
    is_unbalanced = network.phase_count == 3 and (secondary_v <= 1000 or has_mv_zero_sequence)
    row.values["vector_group"] = _read_vector_group(network, row) if is_unbalanced else "dyn"
    for column in ("rn_ohm", "xn_ohm"):
        # `runpp_3ph` counts a third of this impedance, and neither value bounds the other.
        if is_unbalanced and get(column, 0):
            network.add_unmodelled(f"trafo.{column}", row.name, row.buses[1])
    zero = _compute_zero_sequence(network, row, base_ohm)
    # Each winding's rated current is that of its neutral tap.
    rated_v = 1000 * max(get("vn_lv_kv"), get("vn_hv_kv") * turns_ratio)
    branch = Branch(
        row.name,
        row.buses[0],
        row.buses[1],
        impedance_ohm=build_phase_matrix(zero, positive, positive),
        rating_a=row.get_derating_factor() * rating_va / (math.sqrt(3) * rated_v),
        turns_ratio=turns_ratio,
        blocks_zero_sequence=row.values["vector_group"] != "ynyn",
        phase_shift_deg=row.fill_number("shift_degree", 0),
        rated_voltage_v=1000 * get("vn_lv_kv") / math.sqrt(3),
    )
    core_loss_pu = row.fill_number("pfe_kw", 0) / 1000 / get("sn_mva")
    core_pu = _compose_complex(core_loss_pu, row.fill_number("i0_percent", 0) / 100)
    # Any core current from none to all behind the leakage impedance is reserved, which covers the
    # T model. The engine solves the second extreme; it divides by zero at a ratio of 1.
    row.values |= {f"leakage_{part}_ratio_hv": 0.999 for part in ("resistance", "reactance")}
    min_ratio_fraction = min_secondary_v / max_primary_v / turns_ratio
    return Transformer(branch, core_pu.conjugate() / base_ohm, min_ratio_fraction)


def _read_vector_group(network: Network, row: Row) -> str:
    vector_group = row.values.get("vector_group")
    if not isinstance(vector_group, str) or not vector_group:
        network.assumptions.add("no vector group, taken as Dyn", row.name)
        return "dyn"
    windings = vector_group.lower().rstrip("0123456789")
    if windings not in ("dyn", "yzn", "ynyn"):
        network.add_unmodelled(f"vector group {vector_group}", row.name, row.buses[1])
        return "dyn"
    # With no magnetising data, a zigzag winding grounds the secondary as a delta primary does.
    return "dyn" if windings == "yzn" and not row.get_number("mag0_percent", 0) else windings


def _apply_taps(network: Network, row: Row) -> list[list[float]]:
    """Return the least and the greatest line-to-line voltage of the primary and the secondary."""
    voltages_v = {side: np.full(2, 1000 * row.get_number(f"vn_{side}_kv")) for side in ("hv", "lv")}
    for tap in ("tap", "tap2"):
        side, changer_type = row.values.get(f"{tap}_side"), row.values.get(f"{tap}_changer_type")
        position, neutral = row.get_number(f"{tap}_pos"), row.get_number(f"{tap}_neutral", 0)
        change_pu = (
            np.nan_to_num(position - neutral) * row.get_number(f"{tap}_step_percent", 0) / 100
        )
        if not change_pu or changer_type == "Ideal":
            continue
        if side not in voltages_v or math.isnan(row.get_number(f"{tap}_neutral")):
            description = f"{tap}_pos without {tap}_side and {tap}_neutral"
            network.add_unmodelled(description, row.name, row.buses[1])
            continue
        angle = np.radians(row.fill_number(f"{tap}_step_degree", 0))
        factor = abs(1 + change_pu * np.exp(1j * angle))
        if changer_type in ("Ratio", "Symmetrical"):
            voltages_v[side] *= factor
            continue
        network.warnings.add(
            f"pandapower ignores {tap}_pos unless {tap}_changer_type is set, so limits hold with "
            "and without the tap; set it to Ratio for more capacity",
            row.name,
        )
        voltages_v[side] *= sorted((1, factor))
        raises_ratio = (factor > 1) == (side == "lv")
        row.values[f"{tap}_changer_type"] = "Ratio" if raises_ratio else None
    return [list(voltage_v) for voltage_v in voltages_v.values()]


def _compute_zero_sequence(network: Network, row: Row, base_ohm: float) -> complex:
    """Return the zero-sequence impedance, seen from the secondary of pandapower's T model."""
    get = row.get_number
    if network.phase_count == 3 and not get("vk0_percent", 0):
        network.assumptions.add("zero-sequence impedance = 1 x positive-sequence", row.name)
    for prefix in ("vk", "vkr"):
        row.values[f"{prefix}0_percent"] = get(f"{prefix}0_percent", 0) or get(f"{prefix}_percent")
    row.values["mag0_percent"] = get("mag0_percent", 0) or _NO_MAGNETISING_PERCENT
    leakage_ohm = np.complex128(_compose_complex(get("vkr0_percent"), get("vk0_percent")))
    leakage_ohm *= base_ohm / 100
    magnitude_ohm = abs(leakage_ohm) * get("mag0_percent") / 100
    magnetising_ohm = compose_from_ratio(magnitude_ohm, row.fill_number("mag0_rx", 0))
    primary_ohm = row.fill_number("si0_hv_partial", 0.9) * leakage_ohm
    secondary_ohm = leakage_ohm - primary_ohm
    if row.values["vector_group"] == "ynyn":
        return complex(leakage_ohm)
    product_sum = primary_ohm * secondary_ohm + magnetising_ohm * leakage_ohm
    if row.values["vector_group"] == "dyn":
        return complex(product_sum / (primary_ohm + magnetising_ohm))
    parallel_ohm = secondary_ohm * magnetising_ohm / (secondary_ohm + magnetising_ohm)
    return complex(math.sqrt(3) / 2 * product_sum / (primary_ohm + parallel_ohm))


def _compose_complex(real: float, magnitude: float) -> complex:
    """Return the number with this real part and magnitude, and a non-negative imaginary part."""
    return complex(real, np.sqrt(np.maximum(magnitude**2 - real**2, 0)))
