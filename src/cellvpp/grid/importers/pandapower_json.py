"""The pandapower reader. A network with asymmetric loads or generators is three-phase."""

import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
import pandapower

from cellvpp.arrays import BATTERY, SOLAR
from cellvpp.errors import InputError
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    Branch,
    Device,
    Load,
    Network,
    Shunt,
    Source,
    build_phase_mask,
    build_phase_matrix,
)

_BUS_COLUMNS: Final = ("bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus")
_UNMODELLED_DESCRIPTIONS: Final = {"gen": "a generator that regulates voltage"}


class _Row:
    """One in-service element."""

    def __init__(self, index: int, name: str, buses: list[str], values: dict[str, Any]) -> None:
        self.index, self.name, self.buses, self.values = index, name, buses, values

    def get_number(self, column: str, default: float = math.nan) -> float:
        value = self.values.get(column)
        return np.float64(default if value is None or math.isnan(float(value)) else value)

    def get_power_va(self, infix: str = "") -> complex:
        power_mva = complex(self.get_number(f"p_{infix}mw"), self.get_number(f"q_{infix}mvar", 0))
        return 1e6 * power_mva * self.get_number("scaling", 1)


def read_network(path: Path) -> Network:
    # pandapower has no error type of its own: a bad file raises whatever its parser hits.
    try:
        with path.open(encoding="utf-8-sig") as file:
            net = pandapower.from_json(file)
    except Exception as error:
        raise InputError(f"pandapower cannot read {path}: {error}") from error
    return convert_net(net)


def convert_net(net: Any) -> Network:
    """Convert a `pandapowerNet`. Missing values become NaN, which validation reports."""
    with np.errstate(all="ignore"):
        return _NetReader(net).read_tables()


def _name_elements(net: Any, table: str) -> dict[int, str]:
    """Return unique names by index. A missing or repeated name gets the table and index."""
    names = net[table]["name"].astype("string").fillna("")
    counts = Counter(names)
    return {
        index: name if name and counts[name] == 1 else f"{name} {table} {index}".lstrip()
        for index, name in names.items()
    }


class _NetReader:
    def __init__(self, net: Any) -> None:
        self._net = net
        is_asymmetric = net.asymmetric_load.in_service.any() or net.asymmetric_sgen.in_service.any()
        self._network = Network(phase_count=3 if is_asymmetric else 1)
        self._bus_names = _name_elements(net, "bus")
        self._isolated_buses = {self._bus_names[bus] for bus in net.bus.index[~net.bus.in_service]}
        self._open_ends = {
            (switch.et, switch.element, self._get_bus_name(switch.bus))
            for switch in net.switch[~net.switch.closed].itertuples()
        }

    def read_tables(self) -> Network:
        readers = {
            "ext_grid": self._read_source,
            "line": self._read_line,
            "trafo": self._read_transformer,
            "trafo3w": self._read_three_winding_transformer,
            "switch": self._read_switch,
            "load": self._read_load,
            "asymmetric_load": self._read_asymmetric_load,
            "sgen": self._read_generator,
            "asymmetric_sgen": self._read_asymmetric_generator,
            "storage": self._read_storage,
            "shunt": self._read_shunt,
            "controller": self._read_controller,
        }
        for table, frame in self._net.items():
            if table in readers:
                for row in self._list_rows(table):
                    readers[table](row)
            elif table != "bus" and "in_service" in getattr(frame, "columns", ()):
                description = _UNMODELLED_DESCRIPTIONS.get(table, f"an element of table {table}")
                for row in self._list_rows(table):
                    self._network.add_unmodelled(description, row.name, *row.buses)
        return self._network

    def _get_bus_name(self, bus: int) -> str:
        return self._bus_names.get(bus, f"missing bus {bus}")

    def _list_rows(self, table: str) -> Iterator[_Row]:
        frame = self._net[table]
        names = _name_elements(self._net, table) if "name" in frame else {}
        if table == "switch":
            frame = frame[(frame.et == "b") & frame.closed]
            frame = frame.rename(columns={"element": "to_bus"})
        for index, values in frame.to_dict("index").items():
            name = names.get(index, f"{table} {index}")
            buses = [self._get_bus_name(values[key]) for key in _BUS_COLUMNS if key in values]
            if values.get("in_service", True) and self._isolated_buses.isdisjoint(buses):
                yield _Row(index, name, buses, values)
            else:
                self._network.assumptions.add("out of service, so left out", name)

    def _list_closed_ends(self, row: _Row, switch_type: str) -> list[str]:
        ends = [bus for bus in row.buses if (switch_type, row.index, bus) not in self._open_ends]
        if len(ends) < len(row.buses):
            self._network.assumptions.add("behind an open switch, so it carries no load", row.name)
        return ends

    def _read_source(self, row: _Row) -> None:
        voltage_v = 1000 * self._net.bus.vn_kv.get(row.values["bus"], math.nan)
        # pandapower holds the positive sequence fixed; the others see the short-circuit impedance.
        magnitude_ohm = 1.1 * voltage_v**2 / (1e6 * row.get_number("s_sc_max_mva", math.inf))
        negative_ohm = _compose_from_ratio(magnitude_ohm, row.get_number("rx_max", 0))
        zero_direction = complex(row.get_number("r0x0_max", 0), 1)
        zero_ohm = row.get_number("x0x_max", 1) * negative_ohm.imag * zero_direction
        impedance_ohm = build_phase_matrix(zero_ohm, 0, negative_ohm)
        base_voltage_v = voltage_v / math.sqrt(3)
        self._network.sources.append(
            Source(row.name, row.buses[0], base_voltage_v, row.get_number("vm_pu"), impedance_ohm)
        )

    def _resolve_zero_sequence(self, row: _Row, zero: complex, positive: complex) -> complex:
        if abs(zero) > 0:
            return zero
        if self._network.phase_count == 3:
            self._network.assumptions.add("zero-sequence impedance = positive-sequence", row.name)
        return positive

    def _read_line(self, row: _Row) -> None:
        get = row.get_number
        length_km, parallel_count = get("length_km"), get("parallel", 1)
        susceptance_s_km = 2 * math.pi * self._net.f_hz * 1e-9 * get("c_nf_per_km", 0)
        shunt_s = complex(1e-6 * get("g_us_per_km", 0), susceptance_s_km) * length_km
        ends = self._list_closed_ends(row, "l")
        self._network.shunts += [
            Shunt(bus, shunt_s * parallel_count / len(ends), is_line_charging=True) for bus in ends
        ]
        if len(ends) < 2:
            return
        positive = complex(get("r_ohm_per_km"), get("x_ohm_per_km"))
        zero = complex(get("r0_ohm_per_km"), get("x0_ohm_per_km"))
        zero = self._resolve_zero_sequence(row, zero, positive)
        impedance_ohm = build_phase_matrix(zero, positive, positive) * (length_km / parallel_count)
        rating_a = 1000 * get("max_i_ka", math.inf) * get("df", 1) * parallel_count
        if math.isinf(rating_a):
            self._network.assumptions.add("no rating, so no thermal limit", row.name)
        self._network.branches.append(Branch(row.name, ends[0], ends[1], impedance_ohm, rating_a))

    def _read_switch(self, row: _Row) -> None:
        # pandapower's power flow gives a switch an R/X ratio of 2.
        impedance = row.get_number("z_ohm", 0) * (2 + 1j) / math.sqrt(5)
        impedance_ohm = build_phase_matrix(impedance, impedance, impedance)
        start, end = row.buses
        self._network.branches.append(Branch(row.name, start, end, impedance_ohm, math.inf))

    def _read_transformer(self, row: _Row) -> None:
        if len(self._list_closed_ends(row, "t")) < 2:
            return
        get = row.get_number
        primary_v, secondary_v = (self._apply_taps(row, side) for side in ("hv", "lv"))
        rating_va = 1e6 * get("sn_mva") * get("parallel", 1)
        base_ohm = secondary_v**2 / rating_va
        positive = _compose_complex(get("vkr_percent"), get("vk_percent")) / 100 * base_ohm
        zero = _compose_complex(get("vkr0_percent"), get("vk0_percent")) / 100 * base_ohm
        zero = self._resolve_zero_sequence(row, zero, positive)
        vector_group = self._read_vector_group(row, secondary_v)
        zero = _reduce_zero_sequence(row, zero, has_delta_primary=vector_group == "dyn")
        start, end = row.buses
        self._network.branches.append(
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
        core_pu = _compose_complex(
            get("pfe_kw", 0) / 1000 / get("sn_mva"), get("i0_percent", 0) / 100
        )
        self._network.shunts.append(Shunt(end, core_pu.conjugate() / base_ohm))

    def _read_vector_group(self, row: _Row, secondary_v: float) -> str:
        """Return the vector group, which matters only where unbalanced homes are connected."""
        vector_group = row.values.get("vector_group")
        if self._network.phase_count == 1 or secondary_v > 1000:
            return "dyn"
        if not isinstance(vector_group, str) or not vector_group:
            self._network.assumptions.add("no vector group, taken as Dyn", row.name)
            return "dyn"
        windings = vector_group.lower().rstrip("0123456789")
        if windings not in ("dyn", "yzn", "ynyn"):
            self._network.add_unmodelled(f"vector group {vector_group}", row.name, row.buses[1])
        return windings

    def _apply_taps(self, row: _Row, side: str) -> float:
        """Return the line-to-line voltage of one winding at its tap positions."""
        voltage_v = 1000 * row.get_number(f"vn_{side}_kv")
        for tap in ("tap", "tap2"):
            if row.values.get(f"{tap}_side") != side:
                continue
            steps = np.nan_to_num(row.get_number(f"{tap}_pos") - row.get_number(f"{tap}_neutral"))
            if row.get_number(f"{tap}_dependency_table", 0):
                self._network.add_unmodelled("a tap dependency table", row.name, row.buses[1])
            elif row.values.get(f"{tap}_changer_type") in ("Ratio", "Symmetrical"):
                angle = np.radians(row.get_number(f"{tap}_step_degree", 0))
                step_pu = row.get_number(f"{tap}_step_percent", 0) / 100
                voltage_v *= abs(1 + steps * step_pu * np.exp(1j * angle))
            elif steps:
                statement = (
                    f"{tap}_pos has no effect with this {tap}_changer_type, as in pandapower"
                )
                self._network.assumptions.add(statement, row.name)
        return voltage_v

    def _read_three_winding_transformer(self, row: _Row) -> None:
        for side, bus in zip(("mv", "lv"), row.buses[1:], strict=True):
            ratio = row.get_number(f"vn_{side}_kv") / row.get_number("vn_hv_kv")
            description = "a three-winding transformer"
            self._network.add_unmodelled_branch(description, row.name, (row.buses[0], bus), ratio)

    def _read_controller(self, row: _Row) -> None:
        controller_type = type(row.values["object"]).__name__
        if controller_type == "ConstControl":
            self._network.assumptions.add("time series are ignored", row.name)
        else:
            self._network.add_unmodelled(f"a regulator of type {controller_type}", row.name)

    def _read_load(self, row: _Row) -> None:
        self._network.loads.append(Load(row.name, row.buses[0], row.get_power_va()))

    def _read_asymmetric_load(self, row: _Row) -> None:
        self._network.loads.append(Load(row.name, row.buses[0], *self._read_phase_powers(row)))

    def _read_generator(self, row: _Row) -> None:
        self._add_generator(row, row.get_power_va(), ALL_PHASES)

    def _read_asymmetric_generator(self, row: _Row) -> None:
        self._add_generator(row, *self._read_phase_powers(row))

    def _read_phase_powers(self, row: _Row) -> tuple[complex, int]:
        """Return the total power, and the mask of the phases that carry any."""
        powers_va = [row.get_power_va(f"{phase}_") for phase in "abc"]
        phases = build_phase_mask(np.flatnonzero(powers_va))
        if not phases:
            self._network.assumptions.add("no power on any phase, taken as three-phase", row.name)
        elif phases != ALL_PHASES and row.values.get("type") == "delta":
            description = "a connection that is not phase to neutral"
            self._network.add_unmodelled(description, row.name, *row.buses)
        elif len(set(powers_va) - {0}) > 1:
            self._network.assumptions.add("power divides equally among its phases", row.name)
        return sum(powers_va), phases or ALL_PHASES

    def _add_generator(self, row: _Row, power_va: complex, phases: int) -> None:
        rating_w = max(power_va.real, 1e6 * row.get_number("sn_mva", 0))
        self._network.devices.append(Device(row.name, row.buses[0], SOLAR, rating_w, 0, phases))
        if consumed_va := complex(max(-power_va.real, 0), -power_va.imag):
            self._network.fixed_loads.append(Load(row.name, row.buses[0], consumed_va, phases))

    def _read_storage(self, row: _Row) -> None:
        rating_w = max(abs(row.get_power_va()), 1e6 * row.get_number("sn_mva", 0))
        energy_wh = 1e6 * row.get_number("max_e_mwh", 0)
        self._network.devices.append(Device(row.name, row.buses[0], BATTERY, rating_w, energy_wh))

    def _read_shunt(self, row: _Row) -> None:
        step_count = max(row.get_number("step", 1), row.get_number("max_step", 1))
        admittance_s = row.get_power_va().conjugate() / (1000 * row.get_number("vn_kv")) ** 2
        self._network.assumptions.add("may be on or off", row.name)
        self._network.shunts.append(Shunt(row.buses[0], admittance_s * step_count))


def _reduce_zero_sequence(row: _Row, leakage_ohm: complex, has_delta_primary: bool) -> complex:
    """Return a transformer's zero-sequence impedance, seen from the secondary of its T model."""
    series_ohm = leakage_ohm + 3 * complex(row.get_number("rn_ohm", 0), row.get_number("xn_ohm", 0))
    magnitude_ohm = abs(leakage_ohm) * row.get_number("mag0_percent", 0) / 100
    if not (has_delta_primary and magnitude_ohm):
        return series_ohm
    magnetising_ohm = _compose_from_ratio(magnitude_ohm, row.get_number("mag0_rx", 0))
    primary_ohm = row.get_number("si0_hv_partial", 0.9) * series_ohm
    return series_ohm - primary_ohm**2 / (primary_ohm + magnetising_ohm)


def _compose_from_ratio(magnitude_ohm: float, rx_ratio: float) -> complex:
    return magnitude_ohm * complex(rx_ratio, 1) / math.hypot(rx_ratio, 1)


def _compose_complex(real: float, magnitude: float) -> complex:
    """Return the number with this real part and magnitude, and a non-negative imaginary part."""
    return complex(real, np.sqrt(np.maximum(magnitude**2 - real**2, 0)))
