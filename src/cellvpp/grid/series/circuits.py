"""Refuses a long table in which the load that is read may be only one circuit of a home."""

import re
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.channels import (
    find_channel_kind,
    is_channel_title,
    is_controlled_load,
    is_output,
)
from cellvpp.grid.series.columns import Column
from cellvpp.grid.series.readings import HOUR_S, WATTS_BY_UNIT, infer_interval_s
from cellvpp.grid.tables import normalise_name
from cellvpp.numerics.arrays import Float64Array, Int64Array

_TOTAL_TITLE: Final = re.compile(
    "(?:total|sum)(?:_(?:([km]?wh?)|load|consumption|usage|demand|import|power|energy))?"
)
_PLAIN_TITLE: Final = re.compile("|value|reading|power|energy")
_ROUNDING_FRACTION: Final = 0.05
_ROUNDING_W: Final = 100


def check_circuits(
    cells: Cells,
    columns: list[Column],
    values: Float64Array,
    times_s: Float64Array,
    groups: list[Int64Array],
) -> None:
    """`values` are the readings of `columns`, and `groups` are the rows of each series."""
    is_load = [
        each.unit in ("", *WATTS_BY_UNIT) and not is_output(normalise_name(each.name))
        for each in columns
    ]
    loads = [each for each, is_selected in zip(columns, is_load, strict=True) if is_selected]
    _check_units(cells, loads)
    if not loads or any(_is_whole_load(normalise_name(each.name)) for each in loads):
        return
    interval_h = (infer_interval_s(np.unique(times_s)) or HOUR_S) / HOUR_S

    def get_scale_w(unit: str) -> float:
        return WATTS_BY_UNIT[unit] / (interval_h if unit.endswith("h") else 1)

    for total in cells.columns:
        if total not in columns and (match := _TOTAL_TITLE.fullmatch(normalise_name(total.title))):
            unit = match[1] or loads[0].unit or "kwh"  # without any unit, both have the same
            sums_w = np.array([get_scale_w(each.unit or unit) for each in loads]) @ values[is_load]
            [totals_w] = cells.parse_columns([total]) * get_scale_w(unit)
            is_above = totals_w > sums_w * (1 + _ROUNDING_FRACTION) + _ROUNDING_W
            if is_above.any() and not (unit.endswith("h") and _is_register(totals_w, groups)):
                raise InputError(
                    f"{cells.path}: {loads[0].title} may be only a part of {total.title}; keep "
                    "the column that has each home's whole load, and title it load, with its unit"
                )


def _is_whole_load(title: str) -> bool:
    return bool(_PLAIN_TITLE.fullmatch(title)) or (
        is_channel_title(title) and not is_controlled_load(title)
    )


def _is_register(totals: Float64Array, groups: list[Int64Array]) -> bool:
    """A running total rises, and falls only when it is reset, as at midnight."""
    steps = np.concatenate([np.diff(totals[rows]) for rows in groups])
    return bool(10 * (steps < 0).sum() < (steps > 0).sum())


def _check_units(cells: Cells, loads: list[Column]) -> None:
    """Registers such as E1 and E2 are summed, so none may take the default beside another unit."""
    registers = [each for each in loads if find_channel_kind(normalise_name(each.name))]
    other_units = {each.unit for each in registers} - {"", "kw"}
    for column in registers if other_units else ():
        if not column.unit:
            raise InputError(
                f"{cells.path}: {column.title} has no unit, but another column has "
                f"{min(other_units)}; add its unit to its title"
            )
