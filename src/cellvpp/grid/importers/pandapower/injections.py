"""pandapower's loads, generators and storage, over the whole range that the file gives them."""

import json
from collections import defaultdict
from typing import Any, Final

import numpy as np

from cellvpp.grid.importers.network import (
    ALL_PHASES,
    Device,
    Load,
    Network,
    build_phase_mask,
    list_phases,
)
from cellvpp.grid.importers.pandapower.decoding import decode_table, get_class_name, unwrap_value
from cellvpp.grid.importers.pandapower.row import Row
from cellvpp.numerics.arrays import BATTERY, SOLAR

_MAX_VOLTAGE_PU: Final = 1.2  # at which a voltage-dependent load is sized
_LIMIT_OPTION_BY_COLUMN: Final = {"p_mw": "enforce_p_lims", "q_mvar": "enforce_q_lims"}


class InjectionReader:
    """Controllers must be read first, because their time series widen the ranges."""

    def __init__(self, network: Network, options: dict[str, Any]) -> None:
        self._network, self._options = network, options
        # By table, index and column.
        self._series_extremes: dict[tuple[str, int, str], list[float]] = defaultdict(list)

    def read_controller(self, row: Row) -> None:
        if (class_name := get_class_name(row.values["object"])) != "ConstControl":
            self._network.add_unmodelled(f"a regulator of type {class_name}", row.name)
            return
        state = json.loads(row.values["object"]["_object"])
        table, column, source = state["element"], state["variable"], state["data_source"]
        if source is None:
            return
        is_power = table in ("load", "sgen", "storage") and column in _LIMIT_OPTION_BY_COLUMN
        if not is_power or get_class_name(source) != "DFData":
            description = f"a time series of {table}.{column} from {get_class_name(source)}"
            self._network.add_unmodelled(description, row.name)
            return
        profiles = decode_table(json.loads(source["_object"])["df"])
        profiles = profiles[_decode_list(state["profile_name"])]
        profiles = profiles * unwrap_value(state["scale_factor"])
        indices = _decode_list(state["element_index"])
        for index, *extremes in np.broadcast(indices, profiles.min(), profiles.max()):
            self._series_extremes[table, index, column] += extremes
        self._network.assumptions.add("a time series counts at its extremes", row.name)

    def read_load(self, row: Row) -> None:
        (low_w, high_w), (low_var, high_var) = (
            np.multiply(self._get_range("load", row, column), _compute_voltage_factor(row, part))
            for column, part in (("p_mw", "p"), ("q_mvar", "q"))
        )
        power_va = complex(high_w or low_w, high_var or low_var)
        self._network.loads.append(Load(row.name, row.buses[0], power_va))
        self._add_fixed_load(row, complex(low_w + high_w, low_var + high_var) - power_va)

    def read_generator(self, row: Row) -> None:
        low_w, high_w = self._get_range("sgen", row, "p_mw")
        low_var, high_var = self._get_range("sgen", row, "q_mvar")
        self._add_device(row, SOLAR, high_w)
        self._add_fixed_load(row, -complex(low_w, low_var))
        self._add_fixed_load(row, -1j * high_var)

    def read_regulating_generator(self, row: Row) -> None:
        """Record the defect, and the power to reserve if its cell is skipped."""
        description, rating_mva = "a generator that regulates voltage", row.get_number("sn_mva")
        limits_mvar = [row.get_number("min_q_mvar", -rating_mva)]
        limits_mvar += [row.get_number("max_q_mvar", rating_mva)]
        for power_w in self._get_range("gen", row, "p_mw"):
            self._add_fixed_load(row, -power_w)
        if np.isfinite(limits_mvar).all():
            self._network.add_unmodelled(description, row.name, *row.buses)
            for limit_mvar in limits_mvar:
                self._add_fixed_load(row, -1e6j * limit_mvar)
        else:
            self._network.add_unmodelled_power(
                description, row.name, *row.buses, has_active_power=False
            )

    def read_motor(self, row: Row) -> None:
        """Record the defect, and the power to reserve if its cell is skipped."""
        get = row.get_number
        loading = max(get("scaling", 1) * get("loading_percent", 100) / 100, 1)
        power_w = 1e6 * get("pn_mech_mw") * loading / (get("efficiency_percent", 100) / 100)
        self._network.add_unmodelled("an element of table motor", row.name, *row.buses)
        self._add_fixed_load(row, power_w * complex(1, np.tan(np.arccos(get("cos_phi")))))

    def read_storage(self, row: Row) -> None:
        low_w, high_w = self._get_range("storage", row, "p_mw")
        self._add_device(row, BATTERY, max(high_w, -low_w))
        for reactive_var in self._get_range("storage", row, "q_mvar"):
            self._add_fixed_load(row, 1j * reactive_var)

    def read_asymmetric_load(self, row: Row) -> None:
        self._network.loads.append(Load(row.name, row.buses[0], *self._balance_phases(row, 1)))

    def read_asymmetric_generator(self, row: Row) -> None:
        power_va, phases = self._balance_phases(row, -1)
        phase_rating_w = 1e6 * max(row.get_number(f"sn_{phase}_mva", 0) for phase in "abc")
        rating_w = max(-power_va.real, phases.bit_count() * phase_rating_w)
        self._add_device(row, SOLAR, rating_w, phases)
        self._add_fixed_load(row, complex(max(power_va.real, 0), power_va.imag), phases)

    def _get_range(self, table: str, row: Row, column: str) -> tuple[float, float]:
        """Return the least and the greatest watts or var. The range includes zero.

        `scaling` selects one study case, so the range covers the values with and without it.
        """
        values = [row.get_number(column) if column == "p_mw" else row.get_number(column, 0)]
        values += self._series_extremes.get((table, row.index, column), ())
        is_clipped = table == "sgen" and self._options.get(_LIMIT_OPTION_BY_COLUMN[column])
        is_rating = table in ("sgen", "storage") and column == "p_mw"
        if is_clipped or is_rating or row.get_number("controllable", 0):
            values += [row.get_number(f"{end}_{column}", 0) for end in ("min", "max")]
        scaling = row.get_number("scaling", 1)
        values = [*(scaling * value for value in values), *values, 0]
        return 1e6 * min(values), 1e6 * max(values)

    def _balance_phases(self, row: Row, sign: int) -> tuple[complex, int]:
        """Return the total consumed power and its phases. Fix each phase's offset from the mean."""
        scaling = row.get_number("scaling", 1)
        scale = sign * 1e6 * max(scaling, 1)
        powers_mva = [
            complex(row.get_number(f"p_{phase}_mw"), row.get_number(f"q_{phase}_mvar", 0))
            for phase in "abc"
        ]
        if not (phases := build_phase_mask(np.flatnonzero(powers_mva))):
            self._network.assumptions.add("no power on any phase, taken as three-phase", row.name)
            return 0j, ALL_PHASES
        if row.values.get("type") == "delta" and len(set(powers_mva)) > 1:
            description = "a connection that is not phase to neutral"
            self._network.add_unmodelled(description, row.name, *row.buses)
        if len(set(powers_mva) - {0}) > 1:
            mean_mva = sum(powers_mva) / phases.bit_count()
            for phase in list_phases(phases):
                self._add_fixed_load(row, scale * (powers_mva[phase] - mean_mva), 1 << phase)
        for phase in list_phases(phases):
            self._add_fixed_load(row, sign * 1e6 * min(scaling, 0) * powers_mva[phase], 1 << phase)
        return scale * sum(powers_mva), phases

    def _add_device(self, row: Row, kind: int, power_w: float, phases: int = ALL_PHASES) -> None:
        rating_w = max(power_w, 1e6 * row.get_number("sn_mva", 0))
        energy_wh = 1e6 * row.get_number("max_e_mwh", 0)
        device = Device(row.name, row.buses[0], kind, rating_w, energy_wh, phases)
        self._network.devices.append(device)

    def _add_fixed_load(self, row: Row, power_va: complex, phases: int = ALL_PHASES) -> None:
        if power_va:
            self._network.fixed_loads.append(Load(row.name, row.buses[0], power_va, phases))


def _compute_voltage_factor(row: Row, part: str) -> float:
    """Return the most that a load's `part`, p or q, can be as a multiple of its nominal value."""
    impedance_share = abs(row.get_number(f"const_z_{part}_percent", 0)) / 100
    current_share = abs(row.get_number(f"const_i_{part}_percent", 0)) / 100
    return 1 + impedance_share * (_MAX_VOLTAGE_PU**2 - 1) + current_share * (_MAX_VOLTAGE_PU - 1)


def _decode_list(encoded: Any) -> list[Any]:
    """Return the items of an encoded sequence, or a scalar as the only item."""
    if get_class_name(encoded) == "Series":
        return list(json.loads(encoded["_object"])["data"])
    value = unwrap_value(encoded)
    return list(map(unwrap_value, value)) if isinstance(value, list) else [value]
