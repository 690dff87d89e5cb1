"""Joins the nodes' rows of one element into the JSON or CSV body of a response."""

import msgspec
import polars as pl

from cellvpp.history.calls import RenderView, StoredRows
from cellvpp.history.rows import SCHEMA, add_rows, convert_to_start, deduplicate_rows, round_rows
from cellvpp.history.spool import IDLE_TIMEOUT_S
from cellvpp.protocol.history import PERIOD_S, HistoryRow, HistoryView
from cellvpp.spreadsheets import escape_formula


def render_view(
    request: RenderView, replies: list[StoredRows], unreachable_ids: list[int]
) -> bytes:
    table = _list_periods(request.query.starts_s, replies, bool(unreachable_ids))
    # An unreachable node may have a fuller copy of a partial row.
    incomplete_statuses = ["pending", "unavailable"] + ["partial"] * bool(unreachable_ids)
    if request.format == "csv":
        names = pl.col("^.*_operator_limit$").map_elements(escape_formula, pl.String)
        return table.with_columns(names).write_csv(line_terminator="\r\n").encode()
    query = request.query
    lacks_period = query.is_clipped and _find_newest_time_s(replies) >= query.until_s + PERIOD_S
    view = HistoryView(
        [HistoryRow(*row) for row in table.iter_rows()],
        unreachable_ids,
        is_complete=not (lacks_period or table["status"].is_in(incomplete_statuses).any()),
        observed_fraction=int(table["observed_s"].sum()) / max(PERIOD_S * len(table), 1),
    )
    return msgspec.json.encode(view)


def _find_newest_time_s(replies: list[StoredRows], shard_id: int | None = None) -> int:
    """Return the time of the newest sample of one shard or of all, or 0 if there is none."""
    items = (item for reply in replies for item in reply.newest_sample_times_s.items())
    return max((time_s for each, time_s in items if shard_id in (None, each)), default=0)


def _list_periods(
    starts_s: range, replies: list[StoredRows], has_unreachable_nodes: bool
) -> pl.DataFrame:
    """Return a row for each of `starts_s`, with the columns of `HistoryRow`."""
    tables = [SCHEMA.to_frame(), *(pl.read_ipc(reply.table) for reply in replies)]
    stored = deduplicate_rows(pl.concat(tables))
    pending = {period for reply in replies for period in reply.pending_periods}
    # A whole row can change only with its own shards' samples. Any shard may add to another.
    own_periods = zip(stored["shard"], stored["start"].dt.epoch("s"), strict=True)
    # Once its shard has moved on, such samples are the leftovers of a node that was down.
    changing_starts_s = {
        start_s
        for shard_id, start_s in pending.intersection(own_periods)
        if _find_newest_time_s(replies, shard_id) <= start_s + PERIOD_S + IDLE_TIMEOUT_S
    }
    if stored["start"].is_duplicated().any():
        stored = round_rows(add_rows(stored))
    start_s, observed_s = pl.col("start_s"), pl.col("observed_s").fill_null(0)
    damaged_starts_s = {
        each
        for reply in replies
        for span_s in reply.damaged_spans_s
        for each in range(*span_s, PERIOD_S)
    }
    pending_starts_s = {start_s for _, start_s in pending}
    if newest_s := _find_newest_time_s(replies):  # this node's clock may be ahead
        pending_starts_s.update(each for each in starts_s if each >= newest_s)
    status = (
        pl.when(start_s.is_in(changing_starts_s))
        .then(pl.lit("pending"))
        .when(observed_s == PERIOD_S)
        .then(pl.lit("complete"))
        .when((observed_s > 0) & start_s.is_in(pending_starts_s))
        .then(pl.lit("pending"))
        .when(observed_s > 0)
        .then(pl.lit("partial"))
        .when(start_s.is_in(damaged_starts_s) | has_unreachable_nodes)
        .then(pl.lit("unavailable"))
        .when(start_s.is_in(pending_starts_s))
        .then(pl.lit("pending"))
        .otherwise(pl.lit("gap"))
    )
    periods = pl.DataFrame({"start_s": starts_s}, {"start_s": pl.Int64})
    return (
        periods.with_columns(convert_to_start(start_s))
        .join(stored, "start", "left", maintain_order="left")
        .with_columns(
            pl.col("start").dt.strftime("%Y-%m-%dT%H:%M:%SZ"),
            observed_s,
            voltage_min_pu=(pl.col("voltage_min_mpu") / 1000).round(3),
            voltage_max_pu=(pl.col("voltage_max_mpu") / 1000).round(3),
            status=status,
        )
        .select(HistoryRow.__struct_fields__)
    )
