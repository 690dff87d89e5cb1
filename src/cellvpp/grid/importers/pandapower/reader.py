"""The pandapower reader. A network with asymmetric loads or generators is three-phase."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from functools import partial
from pathlib import Path
from typing import Any, Final

import numpy as np

from cellvpp.grid.importers.network import (
    RATED_SWITCH_OHM,
    Branch,
    Network,
    Shunt,
    Source,
    build_phase_matrix,
)
from cellvpp.grid.importers.pandapower.decoding import load_net, translate_errors
from cellvpp.grid.importers.pandapower.engine import Engine
from cellvpp.grid.importers.pandapower.injections import InjectionReader
from cellvpp.grid.importers.pandapower.regulators import RegulatorReader
from cellvpp.grid.importers.pandapower.row import Row, compose_from_ratio
from cellvpp.grid.importers.pandapower.schema import (
    BUS_COLUMNS,
    UNMODELLED_COLUMNS,
    is_element_table,
    report_unknown_content,
)
from cellvpp.grid.importers.pandapower.transformer import read_transformer
from cellvpp.grid.importers.validation import has_valid_values

_IDEAL_SOURCE_MVA: Final = 1e7
# The elements of each group become one kind of model element, so they need distinct names.
_NAME_GROUPS: Final = (("load", "asymmetric_load"), ("ext_grid", "gen"))
_SWITCHING_COLUMNS: Final = {"line": "in_service", "trafo": "in_service", "switch": "closed"}
_REFERENCE_CELSIUS: Final = 20
_DEFAULT_ALPHA: Final = 4.03e-3  # the temperature coefficient of aluminium, per kelvin


def read_network(path: Path, open_branches: Collection[str] = ()) -> Network:
    """Missing values become NaN, which validation reports."""
    with translate_errors(path), np.errstate(all="ignore"):
        net = load_net(path)
        opened_names = _open_branches(net, open_branches)
        network = _NetReader(net).read_tables()
    network.opened_branches = opened_names
    return network


def _open_branches(net: Any, names: Collection[str]) -> list[str]:
    """Open the elements of `net` that have one of `names`, and return the names that it has."""
    opened_names = []
    for table, column in _SWITCHING_COLUMNS.items() if names else ():
        for index, name in _name_elements(net, table).items():
            if name in names:
                net[table].loc[index, column] = False
                opened_names.append(name)
    return opened_names


def _name_elements(net: Any, table: str) -> dict[int, str]:
    """Return unique names by index. A missing or repeated name gets the table and index."""
    names, is_active = {}, {}
    for member in next((group for group in _NAME_GROUPS if table in group), (table,)):
        frame = net[member]
        stated = frame["name"].astype("string").fillna("")
        counts = Counter(stated)
        for index, name in stated.items():
            is_unique = name and counts[name] == 1
            names[member, index] = name if is_unique else f"{name} {member} {index}".lstrip()
            is_active[member, index] = member == "bus" or frame.get("in_service", {}).get(
                index, True
            )
    while True:
        counts = Counter(name for key, name in names.items() if is_active[key])
        if not (repeated := [key for key, name in names.items() if counts[name] > 1]):
            return {index: name for (member, index), name in names.items() if member == table}
        names |= {key: f"{names[key]} {key[0]} {key[1]}" for key in repeated}


def _has_mv_zero_sequence(net: Any) -> bool:
    """Return whether zero-sequence current can flow above low voltage."""
    for table in (net.asymmetric_load, net.asymmetric_sgen):
        if (net.bus.vn_kv.reindex(table.bus[table.in_service]) > 1).any():
            return True
    groups = net.trafo[net.trafo.in_service & (net.trafo.vn_lv_kv <= 1)].get("vector_group", ())
    return any(str(group).lower().startswith("ynyn") for group in groups)


class _NetReader:
    def __init__(self, net: Any) -> None:
        self._net = net
        is_asymmetric = net.asymmetric_load.in_service.any() or net.asymmetric_sgen.in_service.any()
        self._network = Network(phase_count=3 if is_asymmetric else 1)
        self._bus_names = _name_elements(net, "bus")
        self._network.nominal_voltages_v = {
            name: 1000 / math.sqrt(3) * net.bus.vn_kv[bus] for bus, name in self._bus_names.items()
        }
        self._isolated_buses = {self._bus_names[bus] for bus in net.bus.index[~net.bus.in_service]}
        self._engine = Engine(net, self._bus_names, self._network.phase_count)
        self._network.engine = self._engine
        self._regulators = RegulatorReader(self._network, net)
        # Of switches at the ends of lines and transformers, by element type, index and bus.
        self._open_ends: set[tuple[str, int, str]] = set()
        self._end_ratings_a: dict[tuple[str, int, str], float] = defaultdict(lambda: math.inf)
        self._has_mv_zero_sequence = is_asymmetric and _has_mv_zero_sequence(net)

    def read_tables(self) -> Network:
        report_unknown_content(self._net, self._network)
        injections = InjectionReader(self._network, self._net.user_pf_options)
        readers: dict[str, Callable[[Row], None]] = {
            "ext_grid": self._read_source,
            "gen": partial(self._read_generator, injections),
            "controller": partial(self._read_controller, injections),
            "switch": self._read_switch,
            "line": self._read_line,
            "trafo": self._read_transformer,
            "trafo3w": self._read_three_winding_transformer,
            "shunt": self._read_shunt,
            "load": injections.read_load,
            "sgen": injections.read_generator,
            "asymmetric_load": injections.read_asymmetric_load,
            "asymmetric_sgen": injections.read_asymmetric_generator,
            "storage": injections.read_storage,
            "motor": injections.read_motor,
        }
        for table, read_row in readers.items():
            for row in self._list_rows(table):
                for column in UNMODELLED_COLUMNS.get(table, ()):
                    if row.get_number(column, 0):
                        report = self._network.add_unmodelled
                        if table in ("sgen", "shunt"):  # the column's table gives its power
                            report = self._network.add_unmodelled_power
                        report(f"{table}.{column}", row.name, row.buses[-1])
                    if column in row.values:
                        row.values[column] = False
                read_row(row)
        for table, frame in self._net.items():
            if table != "bus" and table not in readers and is_element_table(frame):
                description = f"an element of table {table}"
                for row in self._list_rows(table):
                    self._network.add_unmodelled_power(description, row.name, *row.buses)
        self._report_mixed_voltages()
        return self._network

    def _read_controller(self, injections: InjectionReader, row: Row) -> None:
        if not self._regulators.try_read_controller(row):
            injections.read_controller(row)

    def _report_mixed_voltages(self) -> None:
        """pandapower solves a line or switch between unequal `vn_kv` as an ideal transformer."""
        voltages_kv = dict(zip(self._bus_names.values(), self._net.bus.vn_kv, strict=True))
        for branch in self._network.branches:
            ends = branch.from_bus, branch.to_bus
            start_kv, end_kv = (voltages_kv.get(bus, math.nan) for bus in ends)
            if branch.turns_ratio is None and abs(start_kv - end_kv) > 1e-5 * start_kv:
                description = "a line or switch between buses of different vn_kv"
                self._network.add_unmodelled(description, branch.name, *ends)

    def _get_bus_name(self, bus: int) -> str:
        return self._bus_names.get(bus, f"missing bus {bus}")

    def _list_rows(self, table: str) -> Iterator[Row]:
        frame = self._net[table]
        if frame.empty:
            return
        names = _name_elements(self._net, table) if "name" in frame else {}
        for index, values in frame.to_dict("index").items():
            name = names.get(index, f"{table} {index}")
            buses = [self._get_bus_name(values[key]) for key in BUS_COLUMNS if key in values]
            # A line remains energised if only one of its buses is out of service.
            is_isolated = (all if table == "line" else any)(
                b in self._isolated_buses for b in buses
            )
            if values.get("in_service", True) and not is_isolated:
                yield Row(index, name, buses, values)
            else:
                self._network.assumptions.add("out of service, so left out", name)

    def _list_closed_ends(self, row: Row, switch_type: str) -> list[str]:
        ends = [bus for bus in row.buses if (switch_type, row.index, bus) not in self._open_ends]
        ends = [bus for bus in ends if bus not in self._isolated_buses]
        if len(ends) < len(row.buses):
            self._network.assumptions.add("behind an open switch, so it carries no load", row.name)
        return ends

    def _read_generator(self, injections: InjectionReader, row: Row) -> None:
        if row.get_number("slack", 0):
            self._read_source(row)
        else:
            injections.read_regulating_generator(row)

    def _read_source(self, row: Row) -> None:
        voltage_v = 1000 * self._net.bus.vn_kv.get(row.values["bus"], math.nan)
        # pandapower holds the positive sequence fixed; the others see the short-circuit impedance.
        magnitude_ohm = 1.1 * voltage_v**2 / (1e6 * row.get_number("s_sc_max_mva", math.inf))
        row.fill_number("s_sc_max_mva", _IDEAL_SOURCE_MVA)
        row.values |= {"va_degree": 0.0, "slack_weight": 1.0}
        self._engine.rows["ext_grid"].append(row)
        negative_ohm = compose_from_ratio(magnitude_ohm, row.fill_number("rx_max", 0))
        zero_direction = complex(row.fill_number("r0x0_max", 0), 1)
        zero_ohm = row.fill_number("x0x_max", 1) * negative_ohm.imag * zero_direction
        impedance_ohm = build_phase_matrix(zero_ohm, 0, negative_ohm)
        base_voltage_v = voltage_v / math.sqrt(3)
        self._network.sources.append(
            Source(row.name, row.buses[0], base_voltage_v, row.get_number("vm_pu"), impedance_ohm)
        )

    def _read_line(self, row: Row) -> None:
        fill = row.fill_number
        length_km, parallel_count = row.get_number("length_km"), fill("parallel", 1)
        zero, positive = self._read_line_impedances(row)
        impedance_ohm = build_phase_matrix(zero, positive, positive) * (length_km / parallel_count)
        rating_a = 1000 * fill("max_i_ka", math.inf) * row.get_derating_factor() * parallel_count
        rating_a = min(rating_a, *(self._end_ratings_a["l", row.index, bus] for bus in row.buses))
        branch = Branch(row.name, row.buses[0], row.buses[1], impedance_ohm, rating_a)
        susceptance_s_km = 2 * math.pi * self._net.f_hz * 1e-9 * fill("c_nf_per_km", 0)
        shunt_s = complex(1e-6 * fill("g_us_per_km", 0), susceptance_s_km) * length_km
        fill("c0_nf_per_km", 0)
        ends = self._list_closed_ends(row, "l")
        self._network.shunts += [
            Shunt(bus, shunt_s * parallel_count / len(ends), is_line_charging=True) for bus in ends
        ]
        self._add_branch("line", row, branch, ends)

    def _read_line_impedances(self, row: Row) -> tuple[complex, complex]:
        """Return the zero and the positive sequence, in ohms per km."""
        get = row.get_number
        rise_k = get("temperature_degree_celsius", _REFERENCE_CELSIUS) - _REFERENCE_CELSIUS
        if rise_k and not self._net.user_pf_options.get("consider_line_temperature"):
            statement = "resistance at 20 degrees C, as consider_line_temperature is not set"
            self._network.assumptions.add(statement, row.name)
            rise_k = 0
        factor = 1 + row.fill_number("alpha", _DEFAULT_ALPHA) * rise_k
        positive = complex(factor * get("r_ohm_per_km"), get("x_ohm_per_km"))
        zero = complex(factor * get("r0_ohm_per_km"), get("x0_ohm_per_km"))
        if not abs(zero) > 0:
            zero = self._network.assume_zero_sequence(row.name, positive, is_transformer=False)
        row.values |= {
            "temperature_degree_celsius": _REFERENCE_CELSIUS + rise_k,
            "r0_ohm_per_km": zero.real,
            "x0_ohm_per_km": zero.imag,
        }
        return zero, positive

    def _add_branch(self, table: str, row: Row, branch: Branch, closed_ends: list[str]) -> None:
        if closed_ends and has_valid_values(branch):
            self._engine.rows[table].append(row)
        if len(closed_ends) == 2:
            self._network.branches.append(branch)
            if math.isinf(branch.rating_a):
                self._network.assumptions.add("no rating, so no thermal limit", row.name)

    def _read_switch(self, row: Row) -> None:
        end = element_type, element, bus = row.values["et"], row.values["element"], row.buses[0]
        rating_a = 1000 * row.get_number("in_ka", 0) or math.inf
        magnitude_ohm = row.get_number("z_ohm", 0)
        if not row.values["closed"]:
            self._open_ends.add(end)
        elif element_type != "b":
            self._end_ratings_a[end] = min(self._end_ratings_a[end], rating_a)
            if magnitude_ohm:
                self._network.add_unmodelled("z_ohm of a line or transformer switch", row.name, bus)
        elif (other_bus := self._get_bus_name(element)) not in self._isolated_buses:
            magnitude_ohm = magnitude_ohm or RATED_SWITCH_OHM * math.isfinite(rating_a)
            rx_ratio = self._net.user_pf_options.get("switch_rx_ratio", 2)
            impedance_ohm = compose_from_ratio(magnitude_ohm, rx_ratio) * np.eye(3, dtype=complex)
            self._network.branches.append(Branch(row.name, bus, other_bus, impedance_ohm, rating_a))

    def _read_transformer(self, row: Row) -> None:
        if not (ends := self._list_closed_ends(row, "t")):
            return
        control = self._regulators.take_control(row)
        branch, core_s, min_ratio_fraction = read_transformer(
            self._network, row, self._has_mv_zero_sequence
        )
        ratio = branch.turns_ratio or math.nan
        primary_a, secondary_a = (self._end_ratings_a["t", row.index, bus] for bus in row.buses)
        branch = branch._replace(
            rating_a=min(branch.rating_a, primary_a / ratio, secondary_a), tap_control=control
        )
        self._add_branch("trafo", row, branch, ends)
        core_s *= 1 if branch.to_bus in ends else ratio**2
        self._network.shunts.append(Shunt(ends[-1], core_s))
        if len(ends) == 2 and min_ratio_fraction < 1:
            self._network.ambiguous_taps.append((branch, min_ratio_fraction))

    def _read_three_winding_transformer(self, row: Row) -> None:
        for side, bus in zip(("mv", "lv"), row.buses[1:], strict=True):
            ratio = row.get_number(f"vn_{side}_kv") / row.get_number("vn_hv_kv")
            description = "a three-winding transformer"
            self._network.add_unmodelled_branch(description, row.name, (row.buses[0], bus), ratio)

    def _read_shunt(self, row: Row) -> None:
        get = row.get_number
        step_count = row.values["step"] = max(get("step", 1), get("max_step", 1), key=abs)
        voltage_kv = row.fill_number("vn_kv", self._net.bus.vn_kv.get(row.values["bus"], math.nan))
        admittance_s = complex(get("p_mw"), -row.fill_number("q_mvar", 0)) * voltage_kv**-2
        self._network.assumptions.add("may be on or off", row.name)
        self._network.shunts.append(Shunt(row.buses[0], admittance_s * step_count))
        self._engine.rows["shunt"].append(row)
