"""Builds a grid from a model's tables, and refuses tables that describe no radial network."""

from collections.abc import Mapping
from typing import Any, Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from cellvpp.errors import InputError
from cellvpp.grid import model
from cellvpp.grid.equipment import (
    Charging,
    Compensation,
    Grounding,
    MeteredLoads,
    Primaries,
    Regulators,
    SiteRatings,
    Substations,
    Supplies,
    VoltageMargins,
)
from cellvpp.grid.ids import create_ids
from cellvpp.grid.model import Contracts, Forest, Grid, Homes, accumulate_starts
from cellvpp.grid.names import NO_NAMES, NameArray, Names
from cellvpp.model.tables import schema
from cellvpp.model.tables.schema import ModelTables
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, Float32Array, Float64Array, Int32Array

_PHASE_MASKS: Final = {name.lower(): mask for mask, name in enumerate(schema.PHASE_NAMES, start=1)}
_BOOLEANS: Final = {"no": 0, "yes": 1, "false": 0, "true": 1, "0": 0, "1": 1}
_LEASE_CLASSES: Final = {name: code for code, name in enumerate(model.LEASE_CLASS_NAMES)}
_SOURCE: Final = -1  # the parent of a tree's first bus


class _Table(NamedTuple):
    name: str
    rows: pl.DataFrame

    def check_rows(self, is_invalid: pl.Series | NDArray[np.bool_], problem: str) -> None:
        """Raise `InputError` for the first marked row, whose values fill in `problem`."""
        if len(invalid := np.flatnonzero(is_invalid)):
            row = self.rows.row(int(invalid[0]), named=True)
            key = "/".join(row[column] or "" for column in schema.KEY_COLUMNS[self.name])
            others = f" (and {len(invalid) - 1:,} more rows)" if len(invalid) > 1 else ""
            raise InputError(f"{self.name}.csv: {key} {problem.format_map(row)}{others}")

    def find_rows(self, other: "_Table", *columns: str) -> Int32Array:
        """Return the row of `other` that each row names in `columns`, or -1 where one is blank."""
        keys = other.rows.select(schema.KEY_COLUMNS[other.name])
        keys.columns = list(columns)
        rows = self.rows.select(columns).join(
            keys.with_row_index(), columns, how="left", maintain_order="left"
        )["index"]
        values = " and ".join(f"{column} = {{{column}}}" for column in columns)
        is_unknown = rows.is_null() & self.rows[columns[-1]].is_not_null()
        self.check_rows(is_unknown, f"has {values}, which is not in {other.name}.csv")
        return rows.cast(pl.Int32).fill_null(-1).to_numpy()

    def read_numbers(self, name: str, factor: float = 1, blank: float = 0) -> Float64Array:
        if name not in self.rows:
            return np.full(len(self.rows), blank, np.float64)
        return (self.rows[name].cast(pl.Float64) * factor).fill_null(blank).to_numpy()

    def read_codes(self, name: str, codes: Mapping[str, int], blank: str) -> NDArray[np.uint8]:
        if name not in self.rows:
            return np.full(len(self.rows), codes[blank], np.uint8)
        words = self.rows[name].fill_null(blank).str.to_lowercase()
        values = words.replace_strict(codes, default=None, return_dtype=pl.UInt8)
        self.check_rows(values.is_null(), f"has {name} = {{{name}}}; use one of {', '.join(codes)}")
        return values.to_numpy(writable=True)

    def read_names(self, name: str = "name") -> NameArray:
        if name not in self.rows or self.rows[name].null_count() == len(self.rows):
            return NO_NAMES
        return np.array(self.rows[name].fill_null("").cast(pl.Binary).to_list(), np.bytes_)

    def sort_by_tree(self, trees: "_Table", column: str) -> tuple["_Table", Int32Array]:
        """Return the rows in the order of `trees`, and the first row of each tree."""
        tree_rows = self.find_rows(trees, column)
        counts = np.bincount(tree_rows, minlength=len(trees.rows))
        trees.check_rows(counts == 0, f"has no row in {self.name}.csv")
        order = tree_rows.argsort(kind="stable")
        return self._replace(rows=self.rows[order]), accumulate_starts(counts)


def assemble_grid(tables: ModelTables) -> Grid:
    """Return a grid whose elements are identified by their names. The rows may be in any order."""
    parts = [_Table(*item) for item in tables._asdict().items()]
    for table in parts:
        is_repeated = table.rows.select(schema.KEY_COLUMNS[table.name]).is_duplicated()
        table.check_rows(is_repeated, "appears more than once")
    feeders, mv_buses, cells, lv_buses, homes = parts
    mv, mv_buses, cells = _assemble_forest(feeders, mv_buses, cells, "feeder")
    lv, lv_buses, homes = _assemble_forest(cells, lv_buses, homes, "cell")
    grounding, primaries = _read_grounding(mv, mv_buses, cells)
    return Grid(
        ids=create_ids([len(table.rows) for table in (feeders, cells, homes)]),
        mv=mv,
        lv=lv,
        homes=_read_devices(homes),
        source_voltage_pu=feeders.read_numbers("source_voltage_pu").astype(np.float32),
        names=Names(
            feeders=feeders.read_names(),
            cells=cells.read_names(),
            homes=homes.read_names(),
            mv_buses=mv_buses.read_names(),
            lv_buses=lv_buses.read_names(),
            mv_branches=mv_buses.read_names("branch"),
            lv_branches=lv_buses.read_names("branch"),
        ),
        contracts=_read_contracts(homes),
        supplies=Supplies(**_read_equipment(cells, "supplies")),
        regulators=_read_regulators(mv_buses),
        charging=Charging(**_read_equipment(mv_buses, "charging")),
        substations=Substations(**_read_equipment(mv_buses, "substations")),
        compensation=Compensation(**_read_equipment(mv_buses, "compensation")),
        voltage_margins=VoltageMargins(**_read_equipment(mv_buses, "voltage_margins")),
        grounding=grounding,
        primaries=primaries,
        site_ratings=SiteRatings(**_read_equipment(homes, "site_ratings")),
        metered_loads=MeteredLoads(**_read_equipment(homes, "metered_loads")),
    )


def _read_equipment(table: _Table, field: str) -> dict[str, Float32Array]:
    return {
        name: table.read_numbers(name, 1 / schema.get_equipment_factor(name)).astype(np.float32)
        for name in schema.EQUIPMENT_COLUMNS[field][1]
        if name in table.rows
    }


def _read_grounding(mv: Forest, buses: _Table, cells: _Table) -> tuple[Grounding, Primaries]:
    grounding = Grounding(**_read_equipment(buses, "grounding"))
    primaries = Primaries(**_read_equipment(cells, "primaries"))
    bus_count = len(buses.rows)
    is_grounded = grounding.mark_grounded(bus_count)
    buses.check_rows(
        is_grounded & ("resistance_pu" in buses.rows),
        "has is_grounded = 1, but the model is balanced",
    )
    buses.check_rows(
        (grounding.get_impedance_pu(bus_count) != 0) & ~is_grounded,
        "has a zero-sequence impedance, which needs is_grounded = 1",
    )
    parents = mv.bus_start[:-1].repeat(np.diff(mv.bus_start)) + mv.parent
    buses.check_rows(
        (mv.parent != _SOURCE) & grounding.mark_joined(bus_count) & ~is_grounded[parents],
        "has is_grounded = 1 below a bus that has not, which needs has_delta_winding = 1",
    )
    cell_buses = mv.bus_start[:-1].repeat(np.diff(mv.connection_start)) + mv.connection_bus
    cells.check_rows(
        primaries.mark_grounded(len(cells.rows)) & ~is_grounded[cell_buses],
        "has has_grounded_primary = 1, which needs is_grounded = 1 at bus {bus}",
    )
    return grounding, primaries


def _read_regulators(buses: _Table) -> Regulators:
    if not (arrays := _read_equipment(buses, "regulators")):
        return Regulators()
    blanks = np.zeros(len(buses.rows), np.float32)
    regulators = Regulators(*(arrays.get(name, blanks) for name in Regulators._fields))
    taps = np.array([regulators.min_tap, regulators.max_tap, regulators.initial_tap])
    has_parent = buses.rows["parent"].is_not_null().to_numpy()
    for is_valid, requirement in (
        (regulators.tap_step * regulators.neutral_ratio != 0, "tap_step and neutral_ratio"),
        (has_parent | (buses.read_numbers("supply_busbar") > 0), "a parent"),
        (regulators.min_voltage_pu > 0, "min_voltage_pu"),
        (regulators.min_voltage_pu < regulators.max_voltage_pu, "min_voltage_pu < max_voltage_pu"),
        (regulators.min_tap < regulators.max_tap, "min_tap < max_tap"),
        (abs(taps * regulators.tap_step).max(axis=0) < 1, "|tap * tap_step| < 1"),
        (regulators.is_input_tapped % 1 == 0, "is_input_tapped of 0 or 1"),
    ):
        is_invalid = np.any(regulators, axis=0) & ~is_valid
        buses.check_rows(is_invalid, f"has a regulator, which needs {requirement}")
    return regulators


def _assemble_forest(
    trees: _Table, buses: _Table, connections: _Table, column: str
) -> tuple[Forest, _Table, _Table]:
    """Also return the sorted buses, with blanks for default names, and the sorted connections."""
    if "parent" not in buses.rows:
        raise InputError(f"{buses.name}.csv: the header row lacks the column parent")
    buses, bus_start = buses.sort_by_tree(trees, column)
    connections, connection_start = connections.sort_by_tree(trees, column)
    first_buses, positions = bus_start[:-1].repeat(np.diff(bus_start)), np.arange(bus_start[-1])
    parents = buses.find_rows(buses, column, "parent")
    if (parents >= positions).any():
        order = np.lexsort([_compute_depths(buses, parents), first_buses])
        buses = buses._replace(rows=buses.rows[order])
        parents = buses.find_rows(buses, column, "parent")
    is_second_root = (parents == _SOURCE) & (positions > first_buses)
    root = "transformer" if column == "cell" else "first bus; give its lines a common parent"
    buses.check_rows(is_second_root, f"has no parent, but a {column} has only one {root}")
    connection_buses = connections.find_rows(buses, column, "bus")
    branches = _read_branches(buses)
    forest = Forest(
        bus_start=bus_start,
        parent=np.where(parents == _SOURCE, _SOURCE, parents - first_buses),
        voltage_ratio=trees.read_numbers("voltage_ratio").astype(np.float32),
        connection_start=connection_start,
        connection_bus=connection_buses - first_buses[connection_buses],
        connection_phases=_read_phases(connections, connection_buses, branches),
        **branches,
    )
    default_names = schema.DEFAULT_BUS_PREFIX + pl.Series(positions - first_buses).cast(pl.String)
    names = pl.when(pl.col("name") != default_names).then("name")
    return forest, buses._replace(rows=buses.rows.with_columns(names)), connections


def _compute_depths(buses: _Table, parents: Int32Array) -> Int32Array:
    """Return each bus's number of ancestors, by pointer jumping."""
    depths, ancestors = (parents != _SOURCE).astype(np.int32), parents
    for _ in range(len(parents).bit_length()):
        has_ancestor = ancestors != _SOURCE
        depths = depths + depths[ancestors] * has_ancestor
        ancestors = np.where(has_ancestor, ancestors[ancestors], _SOURCE)
    buses.check_rows(ancestors != _SOURCE, "has no supply, because its parents form a loop")
    return np.asarray(depths)


def _read_branches(buses: _Table) -> dict[str, Any]:
    phase_count = 1 if "resistance_pu" in buses.rows else 3
    arrays = {"rating_va": buses.read_numbers("rating_kva", 1e3 / phase_count, model.UNRATED_VA)}
    for quantity in ("resistance", "reactance"):
        names = schema.list_matrix_columns(quantity, phase_count)
        elements = np.column_stack([buses.read_numbers(name, 1 / schema.PER_MVA) for name in names])
        arrays[f"{quantity}_pu"] = elements.reshape(-1, phase_count, phase_count)
    if "neutral_rating_kva" in buses.rows:
        arrays["neutral_rating_va"] = buses.read_numbers(
            "neutral_rating_kva", 1e3, model.UNRATED_VA
        )
    for prefix, field in schema.POWER_FIELDS.items():
        names = schema.list_power_columns(prefix, phase_count)
        if any(name in buses.rows for name in names):
            power = np.array([buses.read_numbers(name, 1e3) for name in names])
            arrays[field] = power.reshape(model.FIXED_ROW_COUNT, phase_count, -1).swapaxes(1, 2)
            arrays.setdefault("fixed_power", np.zeros_like(arrays[field]))
            for name, part in zip(names, power, strict=True):
                whole_name = name.removeprefix(prefix)
                is_above = part > buses.read_numbers(whole_name, 1e3) * (1 + 1e-5) + 1  # rounding
                problem = f"has {name} = {{{name}}}, above {whole_name}, of which it is a part"
                buses.check_rows(is_above, problem)
    return {field: np.ascontiguousarray(array, np.float32) for field, array in arrays.items()}


def _read_phases(
    connections: _Table, buses: Int32Array, branches: dict[str, Any]
) -> NDArray[np.uint8]:
    phases = connections.read_codes("phases", _PHASE_MASKS, blank="abc")
    if branches["resistance_pu"].shape[1] == 1:
        problem = "has phases = {phases}, but the model is balanced"
        connections.check_rows(phases != _PHASE_MASKS["abc"], problem)
        return np.ones_like(phases)
    impedances = np.hypot(branches["resistance_pu"][buses], branches["reactance_pu"][buses])
    supplied = (impedances.diagonal(axis1=1, axis2=2) > 0) @ np.array([1, 2, 4])
    is_unsupplied = (supplied > 0) & (phases & ~supplied > 0)  # a closed switch has no impedance
    connections.check_rows(is_unsupplied, "has phases = {phases}, one of which bus {bus} lacks")
    return phases


def _read_devices(homes: _Table) -> Homes:
    devices = Homes(
        *(homes.read_numbers(name, 1e3).round().astype(np.int32) for name in schema.DEVICE_NAMES)
    )
    is_incomplete = (devices.battery_w > 0) != (devices.battery_wh > 0)
    homes.check_rows(is_incomplete, "needs both battery_kw and battery_kwh, or neither")
    homes.check_rows(
        devices.solar_w + devices.ev_charger_w + 2 * devices.battery_w > MAX_HOME_POWER_W,
        f"has solar_kw + ev_charger_kw + 2 battery_kw above {MAX_HOME_POWER_W / 1000:g}",
    )
    return devices


def _read_contracts(homes: _Table) -> Contracts:
    cap_w = [homes.read_numbers(name, 1e3, model.NO_CAP).round() for name in schema.CAP_NAMES]
    gateways = homes.read_numbers("gateway", blank=model.NO_GATEWAY)
    homes.check_rows(gateways % 1 != 0, "has gateway = {gateway}, which is not an integer")
    return Contracts(
        np.array(cap_w, np.int32),
        homes.read_codes("opt_out", _BOOLEANS, blank="no").astype(np.bool_),
        homes.read_codes("lease_class", _LEASE_CLASSES, blank="direct"),
        gateways.astype(np.int32),
    )
