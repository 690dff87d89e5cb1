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
from cellvpp.grid.importers.pandapower_row import Row, compose_from_ratio
from cellvpp.grid.importers.pandapower_transformer import add_transformer

_BUS_COLUMNS: Final = ("bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus")
_UNMODELLED_DESCRIPTIONS: Final = {"gen": "a generator that regulates voltage"}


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

    def _list_rows(self, table: str) -> Iterator[Row]:
        frame = self._net[table]
        names = _name_elements(self._net, table) if "name" in frame else {}
        if table == "switch":
            frame = frame[(frame.et == "b") & frame.closed]
            frame = frame.rename(columns={"element": "to_bus"})
        for index, values in frame.to_dict("index").items():
            name = names.get(index, f"{table} {index}")
            buses = [self._get_bus_name(values[key]) for key in _BUS_COLUMNS if key in values]
            if values.get("in_service", True) and self._isolated_buses.isdisjoint(buses):
                yield Row(index, name, buses, values)
            else:
                self._network.assumptions.add("out of service, so left out", name)

    def _list_closed_ends(self, row: Row, switch_type: str) -> list[str]:
        ends = [bus for bus in row.buses if (switch_type, row.index, bus) not in self._open_ends]
        if len(ends) < len(row.buses):
            self._network.assumptions.add("behind an open switch, so it carries no load", row.name)
        return ends

    def _read_source(self, row: Row) -> None:
        voltage_v = 1000 * self._net.bus.vn_kv.get(row.values["bus"], math.nan)
        # pandapower holds the positive sequence fixed; the others see the short-circuit impedance.
        magnitude_ohm = 1.1 * voltage_v**2 / (1e6 * row.get_number("s_sc_max_mva", math.inf))
        negative_ohm = compose_from_ratio(magnitude_ohm, row.get_number("rx_max", 0))
        zero_direction = complex(row.get_number("r0x0_max", 0), 1)
        zero_ohm = row.get_number("x0x_max", 1) * negative_ohm.imag * zero_direction
        impedance_ohm = build_phase_matrix(zero_ohm, 0, negative_ohm)
        base_voltage_v = voltage_v / math.sqrt(3)
        self._network.sources.append(
            Source(row.name, row.buses[0], base_voltage_v, row.get_number("vm_pu"), impedance_ohm)
        )

    def _read_line(self, row: Row) -> None:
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
        if not abs(zero) > 0:
            zero = self._network.assume_zero_sequence(row.name, positive, is_transformer=False)
        impedance_ohm = build_phase_matrix(zero, positive, positive) * (length_km / parallel_count)
        rating_a = 1000 * get("max_i_ka", math.inf) * get("df", 1) * parallel_count
        if math.isinf(rating_a):
            self._network.assumptions.add("no rating, so no thermal limit", row.name)
        self._network.branches.append(Branch(row.name, ends[0], ends[1], impedance_ohm, rating_a))

    def _read_switch(self, row: Row) -> None:
        # pandapower's power flow gives a switch an R/X ratio of 2.
        impedance = row.get_number("z_ohm", 0) * (2 + 1j) / math.sqrt(5)
        impedance_ohm = build_phase_matrix(impedance, impedance, impedance)
        start, end = row.buses
        rating_a = 1000 * row.get_number("in_ka", 0) or math.inf
        self._network.branches.append(Branch(row.name, start, end, impedance_ohm, rating_a))

    def _read_transformer(self, row: Row) -> None:
        if len(self._list_closed_ends(row, "t")) == 2:
            add_transformer(self._network, row)

    def _read_three_winding_transformer(self, row: Row) -> None:
        for side, bus in zip(("mv", "lv"), row.buses[1:], strict=True):
            ratio = row.get_number(f"vn_{side}_kv") / row.get_number("vn_hv_kv")
            description = "a three-winding transformer"
            self._network.add_unmodelled_branch(description, row.name, (row.buses[0], bus), ratio)

    def _read_controller(self, row: Row) -> None:
        controller_type = type(row.values["object"]).__name__
        if controller_type == "ConstControl":
            self._network.assumptions.add("time series are ignored", row.name)
        else:
            self._network.add_unmodelled(f"a regulator of type {controller_type}", row.name)

    def _read_load(self, row: Row) -> None:
        self._network.loads.append(Load(row.name, row.buses[0], row.get_power_va()))

    def _read_asymmetric_load(self, row: Row) -> None:
        self._network.loads.append(Load(row.name, row.buses[0], *self._read_phase_powers(row)))

    def _read_generator(self, row: Row) -> None:
        self._add_generator(row, row.get_power_va(), ALL_PHASES)

    def _read_asymmetric_generator(self, row: Row) -> None:
        self._add_generator(row, *self._read_phase_powers(row))

    def _read_phase_powers(self, row: Row) -> tuple[complex, int]:
        """Return the total power, and the mask of the phases that carry any."""
        powers_va = [row.get_power_va(f"{phase}_") for phase in "abc"]
        phases = build_phase_mask(np.flatnonzero(powers_va))
        if not phases:
            self._network.assumptions.add("no power on any phase, taken as three-phase", row.name)
        elif phases != ALL_PHASES and row.values.get("type") == "delta":
            description = "a connection that is not phase to neutral"
            self._network.add_unmodelled(description, row.name, *row.buses)
        elif len(set(powers_va) - {0}) > 1:
            self._network.assumptions.add(
                "each phase is taken at the largest one's power", row.name
            )
            return phases.bit_count() * max(powers_va, key=abs), phases
        return sum(powers_va), phases or ALL_PHASES

    def _add_generator(self, row: Row, power_va: complex, phases: int) -> None:
        rating_w = max(power_va.real, 1e6 * row.get_number("sn_mva", 0))
        self._network.devices.append(Device(row.name, row.buses[0], SOLAR, rating_w, 0, phases))
        if consumed_va := complex(max(-power_va.real, 0), -power_va.imag):
            self._network.fixed_loads.append(Load(row.name, row.buses[0], consumed_va, phases))

    def _read_storage(self, row: Row) -> None:
        rating_w = max(abs(row.get_power_va()), 1e6 * row.get_number("sn_mva", 0))
        energy_wh = 1e6 * row.get_number("max_e_mwh", 0)
        self._network.devices.append(Device(row.name, row.buses[0], BATTERY, rating_w, energy_wh))

    def _read_shunt(self, row: Row) -> None:
        step_count = max(row.get_number("step", 1), row.get_number("max_step", 1))
        admittance_s = row.get_power_va().conjugate() / (1000 * row.get_number("vn_kv")) ** 2
        self._network.assumptions.add("may be on or off", row.name)
        self._network.shunts.append(Shunt(row.buses[0], admittance_s * step_count))
