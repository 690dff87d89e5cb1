"""Measure the history's accuracy, size and read time: python -m benchmarks.history

It plays the `day` scenario in virtual time, stores one node's rows, and repeats them for a month.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.api.routes.history import merge_replies
from cellvpp.audit.scoring import score_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.history.store import BLOCK_SIZE, HistoryStore
from cellvpp.protocol.history import PERIOD_S, Column, HistoryQuery
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.summary import list_cell_summaries
from cellvpp.simulator.virtual.run import VirtualRun, create_cluster

DAY_S = 86_400


def play_day(home_count):
    """Print the totals beside the true ones, and return each period's rows of homes."""
    cluster = create_cluster(
        replace(load_scenario("day"), grid=GridSpec(seed=71, homes=home_count, size_skew=1.0))
    )
    run, parts = VirtualRun(cluster), {}

    def observe_step(address, output):
        for rows in output.history if address == 0 else ():
            if rows.axis == "homes":
                parts.setdefault(rows.start_s, []).append(rows)

    cluster.environment.step_observers.append(observe_step)
    records = run.play_to_end()
    cluster.run_for(10)
    periods = [
        replace(
            rows[0],
            ids=np.hstack([part.ids for part in rows]),
            values=np.hstack([part.values for part in rows]),
        )
        for rows in parts.values()
    ]
    totals_wh = sum(rows.values.sum(axis=1) for rows in periods)
    scores, wh_per_mw = score_intervals(records), 1e6 * records.interval_s / 3600
    summaries = list_cell_summaries(records)
    for name, stored_wh, true_wh in (
        (
            "net export",
            totals_wh[Column.NET_EXPORT_WH],
            wh_per_mw * sum(score.true_net_export_mw for score in scores),
        ),
        (
            "dispatched",
            totals_wh[Column.DISPATCHED_WH],
            wh_per_mw * sum(score.true_mw for score in scores),
        ),
        (
            "curtailed",
            totals_wh[Column.CURTAILED_NETWORK_WH :].sum(),
            sum(part.curtailed_wh.sum() for part in summaries),
        ),
    ):
        print(f"{name}: {stored_wh / 1e6:.3f} MWh, true {true_wh / 1e6:.3f} MWh", flush=True)
    return periods


def measure_month(periods, directory):
    store = HistoryStore(directory)
    for day in range(30):
        for rows in periods:
            store.write_rows(replace(rows, start_s=rows.start_s + day * DAY_S))
        until_s = periods[-1].start_s + day * DAY_S
        store.compact_files(until_s)
    size = sum(path.stat().st_size for path in directory.rglob("*.parquet"))
    print(f"{size / 30 / sum(len(rows.ids) for rows in periods):.2f} bytes per home and period")
    starts_s = range(periods[0].start_s, until_s, PERIOD_S)
    for home in np.random.default_rng(0).choice(periods[0].ids, 5).tolist():
        start_s = time.perf_counter()
        reply = store.read_rows(HistoryQuery(0, "homes", home, starts_s.start, starts_s.stop))
        row_count = sum(row.observed_s > 0 for row in merge_replies([reply], starts_s))
        print(f"home {home}: {row_count} rows in {time.perf_counter() - start_s:.3f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=BLOCK_SIZE, help="one block by default")
    with tempfile.TemporaryDirectory() as directory:
        measure_month(play_day(parser.parse_args().homes), Path(directory))


if __name__ == "__main__":
    main()
