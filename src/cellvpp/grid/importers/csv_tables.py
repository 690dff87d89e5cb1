"""The reader of a directory with `buses.csv`, `branches.csv` and `homes.csv`."""

import math
import re
from collections.abc import Collection, Iterable
from difflib import get_close_matches
from pathlib import Path
from typing import Final, TypeVar

import msgspec
import numpy as np

from cellvpp.grid.equipment import SiteRatings
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    Branch,
    Contract,
    Defect,
    Device,
    Load,
    Network,
    Source,
    TapControl,
    build_phase_mask,
    build_phase_matrix,
)
from cellvpp.grid.model import DIRECT_CLASS, LEASE_CLASS_NAMES, NO_CAP, NO_GATEWAY
from cellvpp.grid.tables import compute_max_cap_kw, read_table
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, SOLAR

_DEFAULT_PHASES: Final = "abc"
_PHASE_BY_LABEL: Final = {"a": 0, "b": 1, "c": 2, "1": 0, "2": 1, "3": 2}
_PHASE_LIST: Final = re.compile(r"(?:\W*+(?:[abc]|(?:l\W*+)?[123]))++\W*")
_PHASE_RANGE: Final = re.compile(r"(?:a|l? ?1) ?(?:[-\u2010-\u2015~]|\.\.+) ?(?:c|l? ?3)")
# An unknown column is refused if it may hold the values of an optional column that is absent.
_ELECTRICAL_UNITS: Final = ("_kw", "_kva", "_kvar", "_mw", "_mva", "_mvar", "_ohm", "_a", "_ka")
_MISSPELLING_SIMILARITY: Final = 0.7
# Most tables lack these columns, so a unit alone does not suggest one of them.
_RARE_COLUMNS: Final = {
    "export_limit_kw",
    "import_limit_kw",
    "site_import_limit_kw",
    "inverter_kw",
    "opt_out",
    "lease_class",
    "gateway",
    "reverse_rating_kva",
    "regulator_min_pu",
    "regulator_max_pu",
    "tap_step_percent",
    "tap_range_percent",
    "tap_delay_s",
}
_RARE_SIMILARITY: Final = 0.6
# These columns have many names, and a lost one gives unsafe limits. In order of precedence:
_SYNONYM_PATTERNS: Final = (
    ("export|feed_?in|inject", ("export_limit_kw",)),
    ("import|offtake", ("import_limit_kw",)),
    ("limit|approved|(^|_)(cap|max)", ("export_limit_kw", "import_limit_kw")),
    ("(?<!en)phas(e|ing)|^ph$", ("phases",)),
    (
        "(?<!ope)(?<!voltage_)rating|rated_current|thermal_limit|ampacity|capacity|^kva$",
        ("rating_kva",),
    ),
    ("(load|demand)(_summer|_winter|_peak)?$", ("load_kw",)),
    ("generation$", ("generation_kw",)),
)
_POWER_UNIT: Final = re.compile(r"(^|_)([km]?(w|va)|watts)$")
_FLAG_BY_LABEL: Final = {
    **dict.fromkeys(("yes", "y", "true", "1", "1.0"), True),
    **dict.fromkeys(("no", "n", "false", "0", "0.0"), False),
}
_MAX_GATEWAY_ID: Final = 1_000_000


class _NamedRow(msgspec.Struct):
    name: str


class _BusRow(_NamedRow):
    voltage_kv: float  # line to line
    source_voltage_pu: float | None = None
    load_kw: float = 0.0
    load_kvar: float = 0.0
    generation_kw: float = 0.0

    @property
    def phase_voltage_v(self) -> float:
        return 1000 * self.voltage_kv / math.sqrt(3)


class _BranchRow(_NamedRow):
    from_bus: str
    to_bus: str
    resistance_ohm: float
    reactance_ohm: float
    rating_kva: float | None = None
    zero_sequence_resistance_ohm: float | None = None
    zero_sequence_reactance_ohm: float | None = None
    reverse_rating_kva: float | None = None
    regulator_min_pu: float | None = None  # of `voltage_kv` at the lower voltage, or else `to_bus`
    regulator_max_pu: float | None = None
    tap_step_percent: float = 1.25
    tap_range_percent: float = 10.0
    tap_delay_s: float = 15.0


class _HomeRow(_NamedRow):
    bus: str
    phases: str = _DEFAULT_PHASES
    solar_kw: float = 0.0
    battery_kw: float = 0.0
    battery_kwh: float = 0.0
    ev_charger_kw: float = 0.0
    export_limit_kw: float | None = None
    import_limit_kw: float | None = None
    site_import_limit_kw: float | None = None
    inverter_kw: float | None = None
    opt_out: str = "no"
    lease_class: str = LEASE_CLASS_NAMES[DIRECT_CLASS]
    gateway: float | None = None


_Row = TypeVar("_Row", bound=_NamedRow)


def read_network(path: Path, open_branches: Collection[str] = ()) -> Network:
    """Read the tables in directory `path`, or beside file `path`."""
    directory = path if path.is_dir() else path.parent
    network = Network()
    buses = {row.name: row for row in _read_rows(network, directory / "buses.csv", _BusRow)}
    for bus in buses.values():
        _add_bus(network, bus)
    homes = _read_rows(network, directory / "homes.csv", _HomeRow)
    for home in homes:
        _add_home(network, home)
        _add_contract(network, home)
    _report_phase_counts(network, homes)
    if any(load.phases != ALL_PHASES for load in network.loads):
        network.phase_count = 3
    for branch in _read_rows(network, directory / "branches.csv", _BranchRow):
        ends = branch.from_bus, branch.to_bus
        if unknown := [f"{bus} ({branch.name})" for bus in ends if bus not in buses]:
            network.defects += [
                Defect("not in buses.csv", name, ends, is_skippable=False) for name in unknown
            ]
        elif branch.name in open_branches:
            network.opened_branches.append(branch.name)
        else:
            _add_branch(network, branch, [buses[bus] for bus in ends])
    _report_isolated_buses(network, buses.values())
    return network


def _report_isolated_buses(network: Network, buses: Iterable[_BusRow]) -> None:
    """Report rows that no other table references, such as a spreadsheet's row of totals."""
    referenced = {load.bus for load in network.loads}
    referenced.update(*((branch.from_bus, branch.to_bus) for branch in network.branches))
    for bus in buses:
        if bus.name in referenced:
            continue
        if bus.source_voltage_pu is None:
            network.warnings.add("no branch or home at this bus, so left out", bus.name)
        else:
            cause = "source in buses.csv with no branch or home (delete any summary row)"
            network.defects.append(Defect(cause, bus.name, ()))


def _report_phase_counts(network: Network, homes: list[_HomeRow]) -> None:
    """A column that has 3, and otherwise only 1, probably counts each home's phases."""
    if {home.phases for home in homes} - {"1", _DEFAULT_PHASES} == {"3"}:
        cause = "phases = 3 in homes.csv could mean phase C or three phases; write C or ABC"
        network.defects += [Defect(cause, home.name, ()) for home in homes if home.phases == "3"]


def _read_rows(network: Network, path: Path, row_type: type[_Row]) -> list[_Row]:
    table = read_table(path, row_type)
    if table.ignored_columns:
        network.warnings.add(f"unknown columns of {path.name} are ignored", *table.ignored_columns)
    absent = set(row_type.__struct_fields__) - set(table.columns)
    for column in table.ignored_columns:
        if name := _find_intended_column(column, absent):
            cause = f"unknown column of {path.name}; rename it, or else delete it"
            network.defects.append(Defect(cause, f"{column} (the table has no {name})", ()))
    names = set()
    for row, line_number in zip(table.rows, table.line_numbers, strict=True):
        if row.name in names:
            element = f"{row.name} (line {line_number})"
            network.defects.append(Defect(f"repeated name in {path.name}", element, ()))
        names.add(row.name)
    return table.rows


def _find_intended_column(column: str, absent: set[str]) -> str | None:
    """Return the absent column whose values the unknown `column` may hold."""
    for pattern, targets in _SYNONYM_PATTERNS:
        if re.search(pattern, column) and (names := [name for name in targets if name in absent]):
            return " or ".join(names)
    cutoff = _MISSPELLING_SIMILARITY
    if column.endswith(_ELECTRICAL_UNITS):
        cutoff, absent = 0.0, absent - {"phases"}
    is_rare = get_close_matches(column, absent & _RARE_COLUMNS, 1, _RARE_SIMILARITY)
    matches = is_rare and get_close_matches(column, absent, 1, _RARE_SIMILARITY)
    if matches := matches or get_close_matches(column, absent - _RARE_COLUMNS, 1, cutoff):
        return matches[0]
    return "export_limit_kw" if _POWER_UNIT.search(column) and "export_limit_kw" in absent else None


def _add_bus(network: Network, bus: _BusRow) -> None:
    if bus.voltage_kv <= 0:
        network.defects.append(Defect("voltage_kv must be positive", bus.name, ()))
    network.nominal_voltages_v[bus.name] = bus.phase_voltage_v
    if bus.generation_kw < 0:
        cause = "generation_kw in buses.csv must be at least 0; give generation as a positive value"
        network.defects.append(Defect(cause, f"{bus.name} ({bus.generation_kw:g})", ()))
    if bus.source_voltage_pu is not None:
        impedance_ohm = np.zeros((3, 3), np.complex128)
        network.sources.append(
            Source(bus.name, bus.name, bus.phase_voltage_v, bus.source_voltage_pu, impedance_ohm)
        )
    for power_kva in (complex(bus.load_kw, bus.load_kvar), -bus.generation_kw):
        if power_kva:
            network.fixed_loads.append(Load(bus.name, bus.name, 1000 * power_kva))


def _read_phases(network: Network, home: _HomeRow) -> int:
    text = home.phases.lower()
    if text == "all":
        return ALL_PHASES
    if _PHASE_RANGE.fullmatch(text):
        cause = "phases in homes.csv could be a pair or a range; write AC or ABC"
    elif not _PHASE_LIST.fullmatch(text):
        cause = "phases must be letters from A, B and C, or the phase numbers 1, 2 and 3"
    else:
        labels = "".join(filter(_PHASE_BY_LABEL.__contains__, text))
        if labels.isdigit():
            network.assumptions.add("a digit in phases is a phase number, not a count", home.name)
        return build_phase_mask(_PHASE_BY_LABEL[label] for label in labels)
    network.defects.append(Defect(cause, f"{home.name} ({home.phases})", ()))
    return ALL_PHASES


def _add_home(network: Network, home: _HomeRow) -> None:
    phases = _read_phases(network, home)
    if home.battery_kwh and not home.battery_kw:
        network.defects.append(Defect("battery_kwh in homes.csv needs battery_kw", home.name, ()))
    network.loads.append(Load(home.name, home.bus, 0, phases))
    for kind, column, power_kw, energy_kwh in (
        (BATTERY, "battery_kw", home.battery_kw, home.battery_kwh),
        (EV_CHARGER, "ev_charger_kw", home.ev_charger_kw, 0.0),
        (SOLAR, "solar_kw", home.solar_kw, 0.0),
    ):
        if power_kw:
            name, size = f"{column} of {home.name}", (1000 * power_kw, 1000 * energy_kwh)
            network.devices.append(Device(name, home.bus, kind, *size, phases, home.name))


def _add_contract(network: Network, home: _HomeRow) -> None:
    opt_out, lease_class = home.opt_out.lower(), home.lease_class.lower()
    caps_kw, gateway = (home.export_limit_kw, home.import_limit_kw), home.gateway or 0
    max_kw = compute_max_cap_kw(home.solar_kw + home.battery_kw + home.ev_charger_kw)
    limits = f"from 0 to {max_kw:g} for this home, in kW, not W; leave it blank for no cap"
    ratings_kw = {name: getattr(home, name) for name in SiteRatings._fields}
    positive = f"above 0 and at most {max_kw:g} for this home, in kW, not W; or blank for none"
    for column, is_valid, expected in (
        *((name, kw is None or 0 < kw <= max_kw, positive) for name, kw in ratings_kw.items()),
        ("export_limit_kw", 0 <= (home.export_limit_kw or 0) <= max_kw, limits),
        ("import_limit_kw", 0 <= (home.import_limit_kw or 0) <= max_kw, limits),
        ("opt_out", opt_out in _FLAG_BY_LABEL, "yes or no"),
        ("lease_class", lease_class in LEASE_CLASS_NAMES, " or ".join(LEASE_CLASS_NAMES)),
        ("gateway", 0 <= gateway <= _MAX_GATEWAY_ID and not gateway % 1, "a gateway's id"),
    ):
        if not is_valid:
            element = f"{home.name} ({getattr(home, column)})"
            network.defects.append(Defect(f"{column} must be {expected}", element, ()))
            return
    contract = Contract(
        cap_w=tuple(NO_CAP if cap_kw is None else round(1000 * cap_kw) for cap_kw in caps_kw),
        is_opted_out=_FLAG_BY_LABEL[opt_out],
        lease_class=LEASE_CLASS_NAMES.index(lease_class),
        gateway=NO_GATEWAY if home.gateway is None else int(home.gateway),
    )
    if contract != Contract():
        network.contracts[home.name] = contract
    if any(ratings_kw.values()):
        network.site_ratings_kw[home.name] = [kw or 0.0 for kw in ratings_kw.values()]


def _add_branch(network: Network, row: _BranchRow, ends: list[_BusRow]) -> None:
    """Add a line, or a delta-wye transformer if the two buses differ in voltage."""
    high, low = sorted(ends, key=lambda bus: -bus.voltage_kv)
    if low.voltage_kv <= 0:
        return
    positive = complex(row.resistance_ohm, row.reactance_ohm)
    resistance_ohm = row.zero_sequence_resistance_ohm
    reactance_ohm = row.zero_sequence_reactance_ohm
    is_transformer, zero = high.voltage_kv != low.voltage_kv, 0j
    if None in (resistance_ohm, reactance_ohm):
        zero = network.assume_zero_sequence(row.name, positive, is_transformer)
    zero = complex(
        zero.real if resistance_ohm is None else resistance_ohm,
        zero.imag if reactance_ohm is None else reactance_ohm,
    )
    if row.rating_kva is None:
        network.assumptions.add("no rating, so no thermal limit", row.name)
    rating_va = math.inf if row.rating_kva is None else 1000 * row.rating_kva
    reverse_derating = 0.0
    if row.reverse_rating_kva is not None:
        if 0 < row.reverse_rating_kva <= (row.rating_kva or 0):
            reverse_derating = 1 - 1000 * row.reverse_rating_kva / rating_va
        else:
            cause = "reverse_rating_kva must be above 0 and at most rating_kva"
            network.defects.append(Defect(cause, row.name, ()))
    network.branches.append(
        Branch(
            row.name,
            high.name,
            low.name,
            impedance_ohm=build_phase_matrix(zero, positive, positive),
            rating_a=rating_va / (3 * low.phase_voltage_v),
            turns_ratio=low.voltage_kv / high.voltage_kv if is_transformer else None,
            blocks_zero_sequence=is_transformer,
            reverse_derating=reverse_derating,
            tap_control=_read_tap_control(row, low.phase_voltage_v),
        )
    )


def _read_tap_control(row: _BranchRow, base_v: float) -> TapControl | None:
    if row.regulator_min_pu is None and row.regulator_max_pu is None:
        return None
    max_tap = row.tap_range_percent / (row.tap_step_percent or math.nan)
    return TapControl(
        tap_step=row.tap_step_percent / 100,
        min_voltage_v=(row.regulator_min_pu or math.nan) * base_v,
        max_voltage_v=(row.regulator_max_pu or math.nan) * base_v,
        min_tap=-max_tap,
        max_tap=max_tap,
        delay_s=row.tap_delay_s,
    )
