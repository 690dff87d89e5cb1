"""`release_0_3_0/` has the files of a live 0.3.0 cluster, one of them merged, and its export."""

import csv
import shutil
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from cellvpp.grid.ids import IdList, create_ids
from cellvpp.history.calls import Query, RenderView, StoredRows
from cellvpp.history.files import HistoryFiles
from cellvpp.history.rows import deduplicate_rows
from cellvpp.history.spool import IDLE_TIMEOUT_S, SampleSpool
from cellvpp.history.store import HistoryStore
from cellvpp.history.summation import sum_period
from cellvpp.history.views import render_view
from cellvpp.protocol.history import HistoryView
from checks.harness.processes import run_async
from tests.history.support import HistoryCluster, create_sample, list_paths, write_rows

RELEASE_DIRECTORY = Path(__file__).with_name("release_0_3_0")
START_S = 1_799_431_800


@run_async
async def test_files_open_unchanged_and_merge_with_new_ones(tmp_path):
    cluster = HistoryCluster(tmp_path)
    root = shutil.copytree(RELEASE_DIRECTORY, cluster.roots[0])
    expected_lines = list(csv.reader((root / "home-1.csv").read_text().splitlines()))
    old_rows = pl.read_parquet(root / "homes/0/*").sort("id", "start")

    body = await cluster.render_body(1, START_S, START_S + 900, "csv")
    lines = list(csv.reader(body.decode().splitlines()))
    assert [line[:13] for line in lines] == expected_lines
    assert lines[-1][13:] == ["", "", "", "", "complete", "", "", ""]

    write_rows(root, START_S + 900, [1])
    HistoryStore(HistoryFiles(root)).merge_files("homes/0", START_S + 86_400)
    [merged] = map(pl.read_parquet, root.glob("homes/0/*"))
    assert len(merged) == len(old_rows) + 1 == 121
    assert merged.filter(pl.col("shard").is_null()).select(old_rows.columns).equals(old_rows)


def test_copy_without_a_sample_count_yields_only_to_one_that_covers_as_much_time():
    copies = [(1, 237, None), (1, 43, 11), (2, 237, None), (2, 237, 60), (3, 90, 20), (3, 80, 30)]
    table = pl.DataFrame(copies, ["id", "observed_s", "sample_count"], orient="row")

    rows = deduplicate_rows(table.with_columns(start=0, shard=0))

    assert rows.drop("start", "shard").rows() == [(1, 237, None), (2, 237, 60), (3, 80, 30)]


@pytest.mark.parametrize(("times_s", "expected_wh"), [([250], 100), (range(10, 301, 10), 600)])
def test_cell_and_its_homes_come_from_the_same_summation(tmp_path, times_s, expected_wh):
    files = HistoryFiles(tmp_path)
    store, spool = HistoryStore(files), SampleSpool(files)
    old_samples = [
        create_sample(time_s, is_observed=[1, 0], net_export_w=[3600, 0])
        for time_s in range(10, 101, 10)
    ]
    for axis, table in sum_period(0, old_samples).items():
        store.write_rows(axis, 0, table.drop("sample_count", "^.*_offset_s$"))
    for time_s in times_s:
        spool.store_sample(create_sample(time_s))
    for now_s in 0, IDLE_TIMEOUT_S + 1:
        spool.finish_periods("samples/0", now_s)

    homes = pl.concat(store.read_rows("homes", home, range(300)) for home in (0, 1))
    cell = store.read_rows("cells", 0, range(300))
    assert homes["net_export_wh"].sum() == cell["net_export_wh"].item() == expected_wh


def write_two_copies(root, home_ids):
    """Store two summations of 0.4.0. Cells 0 and 1 have two of `home_ids` each, in order."""
    store = HistoryStore(HistoryFiles(root))
    for observed_ids, end_s in ([0, 2], 100), ([0, 3], 50):
        is_observed = np.isin(home_ids, observed_ids)
        layout = {
            "ids": create_ids([1, 2, 4])._replace(homes=IdList.from_array(np.int32(home_ids))),
            "cell_start": np.int32([0, 2]),
            "home_start": np.int32([0, 2, 4]),
        }
        columns = {"is_observed": is_observed, "net_export_w": 3600 * is_observed}
        samples = [
            replace(create_sample(time_s, 4, **columns), **layout)
            for time_s in range(10, end_s + 1, 10)
        ]
        for axis, table in sum_period(0, samples).items():
            store.write_rows(axis, 0, table.drop("sample_count", "^.*_offset_s$").sort("id"))
    return store


def test_equal_copies_of_0_4_0_can_hide_different_sums_so_each_row_is_only_partial(tmp_path):
    """The files do not say which homes a cell had, so no reader can compute the sum of its homes.

    In both histories every stored row stays, is true for its `observed_s`, and is not complete.
    """
    paths, sums_wh = [], []
    for home_ids in [0, 1, 2, 3], [2, 3, 0, 1]:
        store = write_two_copies(root := tmp_path / str(home_ids[0]), home_ids)
        paths.append(list_paths(root, "*/*/*.parquet"))  # a path has its content's digest
        homes = pl.concat(store.read_rows("homes", home, range(300)) for home in range(4))
        assert homes.select("id", "observed_s", "net_export_wh").rows() == [
            (0, 100, 100),
            (2, 100, 100),
            (3, 50, 50),
        ]
        sums_wh.append(homes.filter(pl.col("id").is_in(home_ids[:2]))["net_export_wh"].sum())
        cell = store.read_rows("cells", 0, range(300))
        reply = StoredRows(cell.write_ipc(None).getvalue(), [], set(), {})
        request = RenderView(Query("cells", 0, 0, 300), "json", {0}, {0}, set())
        [row] = msgspec.json.decode(render_view(request, [reply], []), type=HistoryView).rows
        # Each of its two homes exports 1 Wh in every observed second.
        assert (row.status, row.net_export_wh) == ("partial", 2 * row.observed_s)
    assert paths[0] == paths[1] and sums_wh == [100, 150]


@pytest.mark.parametrize("written_axes", [["feeders"], ["feeders", "cells"]])
def test_summation_that_the_earlier_release_did_not_finish_is_repeated(tmp_path, written_axes):
    files = HistoryFiles(tmp_path)
    store, spool = HistoryStore(files), SampleSpool(files)
    samples = [create_sample(time_s) for time_s in range(10, 301, 10)]
    for axis in written_axes:
        table = sum_period(0, samples)[axis]
        store.write_rows(axis, 0, table.drop("sample_count", "^.*_offset_s$"))
    for sample in samples:
        spool.store_sample(sample)
    for now_s in 0, IDLE_TIMEOUT_S + 1:
        spool.finish_periods("samples/0", now_s)

    for axis in "cells", "homes":
        assert store.read_rows(axis, 0, range(300))["observed_s"].to_list() == [300]
