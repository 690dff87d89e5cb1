"""The stored row, and the two ways in which rows of one element and period are joined."""

from typing import Any, Final

import polars as pl

from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S, PERIOD_S, Cause

CAUSE_TYPE: Final = pl.Enum([cause.name.lower() for cause in Cause])
SCHEMA: Final = pl.Schema(
    dict[str, Any](
        {
            "id": pl.Int32,
            "start": pl.Datetime("ms", "UTC"),
            "observed_s": pl.Int32,
            "export_limit_w": pl.Int64,  # files up to 0.6.0 have both limits as Int32
            "import_limit_w": pl.Int64,
            "export_cause": CAUSE_TYPE,
            "import_cause": CAUSE_TYPE,
            "voltage_min_mpu": pl.Int32,
            "voltage_max_mpu": pl.Int32,
            "net_export_wh": pl.Int32,
            "dispatched_wh": pl.Int32,
            "curtailed_network_wh": pl.Int32,
            "curtailed_dispatch_wh": pl.Int32,
            "curtailed_lapse_wh": pl.Int32,
            # Files of 0.3.0 lack these, which are then null:
            "curtailed_operator_wh": pl.Int32,
            "export_operator_limit": pl.String,
            "import_operator_limit": pl.String,
            "estimated_s": pl.Int32,
            "shard": pl.Int32,  # an element that moves has a row from each shard for that period
            "sample_count": pl.Int32,  # that its shard's rows were summed from; null from 0.4.0
            # For an element that changes shard, where this row's time starts or ends in the period:
            "arrival_offset_s": pl.Int32,
            "departure_offset_s": pl.Int32,
            # Files up to 0.5.0 lack these:
            "backfill_net_export_wh": pl.Int32,
            "backfill_dispatched_wh": pl.Int32,
            "offline_dispatched_wh": pl.Int32,  # null for a home
            # Parts of `curtailed_network_wh`. The rest is due to the cell's network.
            "network_budget_wh": pl.Int32,
            "network_voltage_wh": pl.Int32,
            "network_contract_wh": pl.Int32,
            # The homes' mean time in which a limit below the contract's curtailed solar power.
            "limited_s": pl.Int32,
            "default_s": pl.Int32,  # their mean time online without a lease
        }
    )
)


def convert_to_start(time_s: pl.Expr) -> pl.Expr:
    return (time_s.cast(pl.Int64) * 1000).cast(SCHEMA["start"]).alias("start")


def round_rows(table: pl.DataFrame) -> pl.DataFrame:
    names = table.select(pl.selectors.float()).columns
    rounded = (pl.col(name).round().cast(SCHEMA[name]) for name in names if name in SCHEMA)
    return table.with_columns(rounded).select(SCHEMA.names())


def deduplicate_rows(table: pl.DataFrame) -> pl.DataFrame:
    """Sort by id and time. Of the copies of a row, keep that from the most samples.

    That count is the same for all rows of one summation, so cells still sum their homes. If a
    copy from 0.4.0 has no count, keep the copy that covers the most time.
    """
    key, count = pl.col("id", "start", "shard"), pl.col("sample_count")
    if table["sample_count"].has_nulls():
        count = pl.when(~count.has_nulls().over("id", "start", "shard")).then(count)
    table = table.sort("id", "start", "shard", count, "observed_s", "sample_count")
    return table.filter(pl.any_horizontal(key.ne_missing(key.shift(-1))))


def add_rows(table: pl.DataFrame) -> pl.DataFrame:
    """Add the rows that cover different parts of one period, as around a model change.

    A row that covers the whole period is final, so no other part is added to it. Two shards'
    parts can overlap by one sample, so the total is scaled down by that time.
    """
    observed_s = pl.col("observed_s")
    is_whole = observed_s >= PERIOD_S
    table = table.filter(is_whole == is_whole.any().over("id", "start"))
    total_s = observed_s.sum()
    arrivals_s, departures_s = pl.col("arrival_offset_s"), pl.col("departure_offset_s")
    is_moved = (pl.col("shard").n_unique() > 1) & (arrivals_s.count() == departures_s.count())
    overlap_s = (departures_s.sum() - arrivals_s.sum()).clip(0, MAX_SAMPLE_INTERVAL_S) * is_moved
    covered_s = (total_s - overlap_s).clip(observed_s.max().clip(upper_bound=PERIOD_S), PERIOD_S)
    sums, causes = (
        pl.col("^(observed_s|estimated_s|limited_s|default_s|.*_wh)$"),
        pl.col("^.*_cause$"),
    )
    names = pl.col("^.*_operator_limit$")
    table = (
        table.sort("observed_s", maintain_order=True)
        .group_by("id", "start")
        .agg(
            pl.when(sums.count() > 0).then(sums.sum() * (covered_s / total_s)),
            (pl.col("^.*_limit_w$") * (observed_s / total_s)).sum(),
            causes.filter(causes != "none").last().fill_null("none"),
            names.drop_nulls().last(),
            pl.min("voltage_min_mpu"),
            pl.max("voltage_max_mpu"),
            pl.max("arrival_offset_s", "departure_offset_s"),
            pl.last("shard", "sample_count"),
        )
    )
    return table.sort("id", "start")
