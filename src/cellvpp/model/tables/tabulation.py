"""Turns a grid into tables, from which `assembly.py` restores it exactly."""

from typing import Any, Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from cellvpp.grid.ids import AXES
from cellvpp.grid.model import LEASE_CLASS_NAMES, NO_CAP, NO_GATEWAY, UNRATED_VA, Forest, Grid
from cellvpp.grid.names import NameArray
from cellvpp.model.tables import schema
from cellvpp.model.tables.schema import ModelTables
from cellvpp.numerics.arrays import Int32Array

_FLOAT32_DIGIT_COUNT: Final = 9  # identifies every float32


def tabulate_grid(grid: Grid) -> ModelTables:
    feeders, cells, homes = (_decode_names(grid.list_names(axis)) for axis in AXES)
    names, contracts = grid.names, grid.get_contracts()
    mv_buses = _tabulate_buses(grid.mv, feeders.alias("feeder"), names.mv_buses, names.mv_branches)
    lv_buses = _tabulate_buses(grid.lv, cells.alias("cell"), names.lv_buses, names.lv_branches)
    feeder_table = pl.DataFrame({"name": feeders}).with_columns(
        source_voltage_pu=_scale_values(grid.source_voltage_pu),
        voltage_ratio=_scale_values(grid.mv.voltage_ratio),
    )
    cell_table = _tabulate_connections(grid.mv, cells, mv_buses).with_columns(
        voltage_ratio=_scale_values(grid.lv.voltage_ratio)
    )
    devices = zip(schema.DEVICE_NAMES, grid.homes, strict=True)
    caps = zip(schema.CAP_NAMES, contracts.cap_w, strict=True)
    home_table = _tabulate_connections(grid.lv, homes, lv_buses).with_columns(
        **{name: _scale_values(ratings, 1e-3, blank=0) for name, ratings in devices},
        **{name: _scale_values(cap_w, 1e-3, blank=NO_CAP) for name, cap_w in caps},
        opt_out=pl.Series(["no", "yes"]).gather(contracts.is_opted_out.astype(np.int32)),
        lease_class=pl.Series(LEASE_CLASS_NAMES).gather(contracts.lease_class),
        gateway=pl.Series(contracts.gateway).replace(NO_GATEWAY, None),
    )
    tables = ModelTables(feeder_table, mv_buses, cell_table, lv_buses, home_table)._asdict()
    for field, (table, _) in schema.EQUIPMENT_COLUMNS.items():
        tables[table] = tables[table].with_columns(
            _scale_values(values, schema.get_equipment_factor(name), blank=0).alias(name)
            for name, values in getattr(grid, field)._asdict().items()
            if values.size
        )
    return ModelTables(**tables)


def _decode_names(names: NameArray) -> pl.Series:
    return pl.Series(names.tolist(), dtype=pl.Binary).cast(pl.String)


def _scale_values(values: NDArray[Any], factor: float = 1, blank: float = np.nan) -> pl.Series:
    scaled = np.where(values == blank, np.nan, values.astype(np.float64) * factor)
    return pl.Series(scaled, nan_to_null=True).round_sig_figs(_FLOAT32_DIGIT_COUNT)


def _list_trees(start: Int32Array) -> Int32Array:
    return np.arange(len(start) - 1, dtype=np.int32).repeat(np.diff(start))


def _tabulate_buses(
    forest: Forest, tree_names: pl.Series, bus_names: NameArray, branch_names: NameArray
) -> pl.DataFrame:
    trees = _list_trees(forest.bus_start)
    first_buses, (bus_count, phase_count, _) = forest.bus_start[trees], forest.resistance_pu.shape
    names = schema.DEFAULT_BUS_PREFIX + pl.Series(np.arange(bus_count) - first_buses).cast(
        pl.String
    )
    if len(bus_names):
        stored = _decode_names(bus_names)
        is_key = pl.select(pl.struct(tree=trees, name=stored).is_first_distinct()).to_series()
        names = stored.zip_with(is_key & (stored != ""), names)
    parents = pl.Series(np.where(forest.parent < 0, -1, first_buses + forest.parent))
    columns = {
        tree_names.name: tree_names.gather(trees),
        "name": names,
        "parent": names.gather(parents.replace(-1, None)),
    }
    if len(branch_names):
        columns["branch"] = _decode_names(branch_names).replace("", None)
    columns["rating_kva"] = _scale_values(forest.rating_va, phase_count / 1e3, UNRATED_VA)
    for quantity, matrix in (
        ("resistance", forest.resistance_pu),
        ("reactance", forest.reactance_pu),
    ):
        for index, name in enumerate(schema.list_matrix_columns(quantity, phase_count)):
            columns[name] = _scale_values(matrix.reshape(bus_count, -1)[:, index], schema.PER_MVA)
    if forest.neutral_rating_va.size:
        columns["neutral_rating_kva"] = _scale_values(forest.neutral_rating_va, 1e-3, UNRATED_VA)
    for prefix, field in schema.POWER_FIELDS.items():
        power = getattr(forest, field)
        for index, name in enumerate(schema.list_power_columns(prefix, phase_count)):
            if power.size:
                row, phase = divmod(index, phase_count)
                columns[name] = _scale_values(power[row, :, phase], 1e-3, blank=0)
    return pl.DataFrame(columns)


def _tabulate_connections(forest: Forest, names: pl.Series, buses: pl.DataFrame) -> pl.DataFrame:
    rows = forest.bus_start[_list_trees(forest.connection_start)] + forest.connection_bus
    phase_names = (
        schema.PHASE_NAMES if forest.resistance_pu.shape[1] > 1 else schema.PHASE_NAMES[-1:]
    )
    tree_column = buses.columns[0]
    return pl.DataFrame(
        {
            "name": names,
            tree_column: buses[tree_column].gather(rows),
            "bus": buses["name"].gather(rows),
            "phases": pl.Series(phase_names).gather(forest.connection_phases - 1),
        }
    )
