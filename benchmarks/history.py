"""Measure the history's accuracy, cost, size and read time: python -m benchmarks.history

It plays the hour after noon in virtual time, and repeats its rows for a month. Set
POLARS_MAX_THREADS=2, as a node does for its history processes.
"""

import argparse
import tempfile
import time
import timeit
from pathlib import Path

import numpy as np
import polars as pl
from msgspec.structs import replace

from cellvpp.audit.scoring import score_intervals
from cellvpp.codec import create_decoder
from cellvpp.grid.spec import GridSpec
from cellvpp.history.files import BLOCK_SIZE, SAMPLE_KIND, HistoryFiles
from cellvpp.history.rows import convert_to_start
from cellvpp.history.store import HistoryStore
from cellvpp.history.summation import sum_period
from cellvpp.protocol.history import PERIOD_S, HistorySample, compress_values
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.summary import list_cell_summaries
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import VirtualRun, create_cluster
from checks.harness.history import VirtualHistory

DAY_S = 86_400
CELL_GROUP = 2


def measure_accuracy(cluster, directory):
    """Print the totals beside the true ones, and return the rows of the homes."""
    run = VirtualRun(cluster)
    start, history = cluster.read_wall_clock(), VirtualHistory(cluster, directory)
    records = run.play_to_end()
    scores, wh_per_mw = score_intervals(records), 1e6 * records.interval_s / 3600
    curtailed_wh = sum(part.curtailed_wh.sum() for part in list_cell_summaries(records))
    cluster.run_for(30)
    rows = history.read_rows("homes").filter(pl.col("start") >= start)
    for columns, true_wh in (
        (
            "^(backfill_)?net_export_wh$",
            wh_per_mw * sum(score.true_net_export_mw for score in scores),
        ),
        ("^(backfill_)?dispatched_wh$", wh_per_mw * sum(score.true_mw for score in scores)),
        ("^curtailed_.*$", curtailed_wh),
    ):
        stored_wh = rows.select(pl.sum_horizontal(columns).cast(pl.Int64).sum()).item()
        print(f"{columns}: {stored_wh / 1e6:.3f} MWh, true {true_wh / 1e6:.3f} MWh", flush=True)
    return rows


def measure_cost(cluster, directory):
    """Time the first shard's sample on its head, and the sum of its last period on a replica."""
    [head], files = cluster.list_heads(CELL_GROUP), HistoryFiles(directory)
    contents = list(
        map(
            files.read_file,
            (
                file
                for file in files.list_files(f"{SAMPLE_KIND}/0")
                if file.path.endswith(".sample")
            ),
        )
    )
    samples = list(map(create_decoder(HistorySample).decode, contents))
    home_count, start_s = len(head.model.shard.homes), samples[0].time_s // PERIOD_S * PERIOD_S
    cells, store = range(head.model.grid.cell_count), HistoryStore(files)
    for name, work in (
        ("sample", lambda: compress_values(head._inspector.create_sampler()(cells))),
        (
            "period",
            lambda: store.write_rows("homes", start_s, sum_period(start_s, samples)["homes"]),
        ),
    ):
        duration_s = min(timeit.repeat(work, timer=time.process_time, number=1, repeat=20))
        print(f"{1e9 * duration_s / home_count:.0f} ns of CPU per home and {name}")
    print(f"{len(contents[0]) / home_count:.1f} bytes per home and sample")


def measure_month(rows, directory):
    """The size is that of one merged hour, because its repetitions compress too well."""
    rows = rows.filter(pl.col("start").dt.hour() == 12, pl.col("id") < BLOCK_SIZE)
    store, offset_s = HistoryStore(HistoryFiles(directory)), pl.col("start").dt.epoch("s") % 3600
    path = directory / store._write_file("cells/0", 0, 3600, rows)
    print(f"{path.stat().st_size / len(rows):.2f} bytes per home and period", flush=True)
    for day_s in range(0, 30 * DAY_S, DAY_S):
        hours = (
            rows.with_columns(convert_to_start(offset_s + hour_s))
            for hour_s in range(day_s, day_s + DAY_S, 3600)
        )
        store._write_file("homes/0", day_s, DAY_S, pl.concat(hours).sort("id", "start"))
    for home in np.random.default_rng(0).choice(rows["id"].to_numpy(), 5).tolist():
        started_s = time.perf_counter()
        row_count = len(store.read_rows("homes", home, range(30 * DAY_S)))
        print(f"home {home}: {row_count} rows in {time.perf_counter() - started_s:.3f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=BLOCK_SIZE, help="one block by default")
    parser.add_argument("--field", choices=FIELD_MODELS, default="realistic")
    options = parser.parse_args()
    targets = (Target(0, 0.0), Target(900, -options.homes / 4000), Target(2700, 0.0))
    scenario = replace(
        load_scenario("day"),
        grid=GridSpec(seed=71, homes=options.homes, size_skew=1.0),
        field=FieldSettings(options.field),
        start_time="12:00:00",
        duration_s=3600,
        desk=DeskTable(targets=targets),
        events=(),
    )
    cluster = create_cluster(scenario)
    with tempfile.TemporaryDirectory() as directory:
        rows = measure_accuracy(cluster, Path(directory, "hour"))
        measure_cost(cluster, Path(directory, "hour"))
        measure_month(rows, Path(directory, "month"))


if __name__ == "__main__":
    main()
