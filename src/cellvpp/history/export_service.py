"""Sums the history's rows of many elements over a period, into the export service report.

Invariant: a row counts once. Each node sums one block and day of its own files at a time, and of
the nodes' sums for an element, the one that has observed the longest counts.
"""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from typing import Final

import msgspec
import numpy as np
import polars as pl

from cellvpp.grid.ids import IdList
from cellvpp.history.calls import RenderExportService, SumExportService
from cellvpp.history.files import BLOCK_SIZE
from cellvpp.history.rows import add_rows, round_rows
from cellvpp.history.store import HistoryStore
from cellvpp.protocol.export_service import ElementService, ExportService, ExportServiceView
from cellvpp.spreadsheets import escape_formula

_DAY_S: Final = 86_400
_NETWORK_PARTS: Final = {  # the stored parts of `curtailed_network_wh`, by cause
    "feeder_budget": "network_budget_wh",
    "measured_voltage": "network_voltage_wh",
    "contract": "network_contract_wh",
}
_SUMS: Final = pl.col("^.*_(wh|s)$")


def list_parts(request: RenderExportService) -> Iterator[SumExportService]:
    """Yield a request for each block and UTC day, which is at most one merged file."""
    ids, since_s, until_s = np.sort(np.asarray(request.ids)), request.since_s, request.until_s
    for block_ids in np.split(ids, np.flatnonzero(np.diff(ids // BLOCK_SIZE)) + 1):
        for day_s in range(since_s - since_s % _DAY_S, until_s, _DAY_S):
            span_s = max(day_s, since_s), min(day_s + _DAY_S, until_s)
            yield SumExportService(request.axis, IdList.from_array(block_ids), *span_s)


def sum_part(store: HistoryStore, part: SumExportService) -> pl.DataFrame:
    """Return the sums of this node's rows, by id."""
    ids = np.asarray(part.ids)
    tables = store.iterate_rows(part.axis, ids, range(part.since_s, part.until_s))
    return pl.concat(map(_sum_rows, tables))


def _sum_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Rows up to 0.5.0 have no times, and their network loss goes to their main cause."""
    keys = pl.col("id", "start")
    is_moved = pl.all_horizontal(keys.eq_missing(keys.shift(1))) | pl.all_horizontal(
        keys.eq_missing(keys.shift(-1))
    )
    if len(moved := rows.filter(is_moved)):
        rows = pl.concat([rows.filter(~is_moved), round_rows(add_rows(moved))])
    network_wh, observed_s = pl.col("curtailed_network_wh"), pl.col("observed_s")
    parts = {
        f"{cause}_wh": pl.col(column).fill_null(network_wh * (pl.col("export_cause") == cause))
        for cause, column in _NETWORK_PARTS.items()
    }
    columns = rows.select(
        "id",
        "observed_s",
        "default_s",
        "voltage_max_mpu",
        network_wh=network_wh - parts["contract_wh"],
        **parts,
        operator_wh="curtailed_operator_wh",
        lapse_wh="curtailed_lapse_wh",
        dispatch_wh="curtailed_dispatch_wh",
        timed_s=observed_s * pl.col("limited_s").is_not_null(),
        full_export_s=observed_s - pl.col("limited_s"),
    )
    return _add_sums(columns.with_columns(_SUMS.cast(pl.Int64)))


def _add_sums(sums: pl.DataFrame) -> pl.DataFrame:
    return sums.group_by("id").agg(_SUMS.sum(), pl.max("voltage_max_mpu"))


def add_part(totals: pl.DataFrame | None, replies: Iterable[bytes]) -> pl.DataFrame:
    """Add each element's longest sum among `replies`, which are in the Arrow IPC format."""
    sums = pl.concat(map(pl.read_ipc, replies)).sort("observed_s").unique("id", keep="last")
    return _add_sums(sums if totals is None else pl.concat([totals, sums]))


def render_report(
    request: RenderExportService, totals: pl.DataFrame, unreachable_ids: list[int]
) -> bytes:
    elements = pl.DataFrame({"id": np.asarray(request.ids), "name": request.names})
    timed_s = pl.col("timed_s")
    table = (
        elements.join(totals, "id", "left")
        .with_columns(
            pl.col("observed_s").fill_null(0),
            pl.when(timed_s > 0).then(pl.col("full_export_s", "default_s")),
            cell_network_wh=(
                pl.col("network_wh") - pl.col("feeder_budget_wh") - pl.col("measured_voltage_wh")
            ),
            voltage_max_pu=(pl.col("voltage_max_mpu") / 1000).round(3),
        )
        .select("id", "name", *ExportService.__struct_fields__)
        .sort("network_wh", "id", descending=[True, False], nulls_last=True)
    )
    if request.format == "csv":
        names = pl.col("name").map_elements(escape_formula, pl.String)
        return table.with_columns(names).write_csv(line_terminator="\r\n").encode()
    times_s, energies_wh = pl.col("^.*_s$"), pl.col("^.*_wh$")
    total = table.select(
        pl.when(times_s.count() > 0).then((times_s.sum() / pl.len()).round().cast(pl.Int64)),
        pl.when(energies_wh.count() > 0).then(energies_wh.sum()),
        pl.max("voltage_max_pu"),
    )
    view = ExportServiceView(
        datetime.fromtimestamp(request.since_s, UTC),
        datetime.fromtimestamp(request.until_s, UTC),
        len(table),
        ExportService(**total.row(0, named=True)),
        [ElementService(**row) for row in table.head(request.limit).iter_rows(named=True)],
        unreachable_ids,
    )
    return msgspec.json.encode(view)
