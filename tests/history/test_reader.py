import csv
import os
import shutil

import pytest

from cellvpp.history.files import HistoryFiles
from cellvpp.history.spool import IDLE_TIMEOUT_S, SampleSpool
from cellvpp.history.store import HistoryStore
from checks.harness.processes import run_async
from tests.history.support import (
    HistoryCluster,
    create_chain,
    create_sample,
    list_paths,
    write_rows,
)


async def read_csv_column(cluster, name, until_s, **options):
    body = await cluster.render_body(1, 0, until_s, "csv", **options)
    return [row[name] for row in csv.DictReader(body.decode().splitlines())]


@run_async
async def test_both_formats_tell_a_gap_from_a_period_that_could_not_be_read(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(cluster.roots[0], 0, [1])
    write_rows(cluster.roots[1], 300, [1], observed_s=150)

    view = await cluster.read_view(1, 0, 900)
    assert (view.is_complete, view.observed_fraction, view.unreachable_nodes) == (True, 0.5, [])
    assert await read_csv_column(cluster, "status", 900) == ["complete", "partial", "gap"]

    view = await cluster.read_view(1, 0, 900, node_ids=[0, 1])
    assert (view.is_complete, view.unreachable_nodes) == (False, [2])
    assert (await read_csv_column(cluster, "status", 900, node_ids=[0, 1]))[2] == "unavailable"

    await cluster.writers[2].store_sample(create_sample(700))
    assert not (await cluster.read_view(1, 0, 900)).is_complete
    assert (await read_csv_column(cluster, "status", 900))[2] == "pending"
    assert (
        (await cluster.read_view(1, 0, 0)).rows == await read_csv_column(cluster, "status", 0) == []
    )


@run_async
async def test_partial_row_is_not_complete_while_a_fuller_one_may_be_unreachable(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(cluster.roots[0], 0, [1])
    write_rows(cluster.roots[2], 0, [1], observed_s=40)

    assert not (await cluster.read_view(1, 0, 300, node_ids=[2])).is_complete
    assert (await cluster.read_view(1, 0, 300, node_ids=[0])).is_complete


@run_async
async def test_read_fails_unless_most_connected_replicas_answer(tmp_path):
    cluster = HistoryCluster(tmp_path)
    cluster.failing_ids = {1}
    assert (await cluster.read_view(1, 0, 300)).unreachable_nodes == [1]
    cluster.failing_ids = {1, 2}
    assert await cluster.read_view(1, 0, 300) is None


@run_async
async def test_damage_that_is_valid_parquet_is_never_returned(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(tmp_path / "other", 0, [1], net_export_wh=999)
    [other_path] = tmp_path.glob("other/homes/0/*")
    for root in cluster.roots[:2]:
        write_rows(root, 0, [1], observed_s=290)
    [path] = list_paths(cluster.roots[0])

    for root, expected in zip(cluster.roots, [("partial", 1), ("unavailable", None)], strict=False):
        (root / path).write_bytes(other_path.read_bytes())
        [row] = (await cluster.read_view(1, 0, 300)).rows
        assert (row.status, row.net_export_wh) == expected


@run_async
async def test_rows_of_two_shards_are_added_and_a_limit_name_stays_text(tmp_path):
    cluster, name = HistoryCluster(tmp_path), '=1+1,"x"'
    write_rows(cluster.roots[0], 0, [1], observed_s=100, export_operator_limit=name)
    write_rows(cluster.roots[1], 0, [1], observed_s=200, shard=1, voltage_max_mpu=1009)
    [row] = (await cluster.read_view(1, 0, 300)).rows
    assert (row.status, row.net_export_wh, row.voltage_max_pu) == ("complete", 2, 1.009)
    assert row.export_operator_limit == name
    assert await read_csv_column(cluster, "export_operator_limit", 300) == [f"'{name}"]


@run_async
async def test_damage_that_keeps_the_modification_time_of_a_verified_file_is_found(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(tmp_path / "other", 0, [1], net_export_wh=999)
    [other_path] = tmp_path.glob("other/homes/0/*")
    write_rows(cluster.roots[0], 0, [1])
    [path] = cluster.roots[0].glob("homes/0/*")
    assert (await cluster.read_view(1, 0, 300)).is_complete
    status = path.stat()

    path.write_bytes(other_path.read_bytes())
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    [row] = (await cluster.read_view(1, 0, 300)).rows
    assert (row.status, row.net_export_wh) == ("unavailable", None)


def store_samples(root, times_s, now_s=None, shard=0, **columns):
    spool = SampleSpool(HistoryFiles(root))
    for time_s in times_s:
        spool.store_sample(create_sample(time_s, shard=shard, **columns))
    for each_s in () if now_s is None else (0, now_s):
        spool.finish_periods(f"samples/{shard}", each_s)


@run_async
async def test_row_is_pending_until_the_samples_after_an_outage_are_summed(tmp_path):
    cluster = HistoryCluster(tmp_path)
    store_samples(cluster.roots[0], range(10, 101, 10), now_s=IDLE_TIMEOUT_S + 1)
    for times_s in (), range(200, 301, 10):
        store_samples(cluster.roots[0], times_s)
        view = await cluster.read_view(1, 0, 300)
        assert (view.is_complete, view.rows[0].status) == (False, "pending")

    store_samples(cluster.roots[0], (), now_s=0)

    view = await cluster.read_view(1, 0, 300)
    assert (view.is_complete, view.rows[0].observed_s) == (True, 210)


@run_async
async def test_only_a_partial_row_waits_for_another_shard(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(cluster.roots[0], 0, [1], observed_s=50)
    write_rows(cluster.roots[0], 0, [2])
    store_samples(cluster.roots[1], [290], shard=1)

    assert [(await cluster.read_view(home, 0, 300)).is_complete for home in (1, 2)] == [False, True]


@run_async
async def test_row_that_lacks_a_sample_is_pending_and_then_replaced_everywhere(tmp_path):
    cluster = HistoryCluster(tmp_path)
    roots = cluster.roots
    store_samples(roots[2], [*range(10, 290, 10), 300], now_s=0)
    store_samples(roots[0], [*range(10, 290, 10), 300])
    store_samples(roots[0], [290], net_export_w=39_600)
    assert not (await cluster.read_view(1, 0, 300)).is_complete

    store_samples(roots[0], (), now_s=0)

    assert [row.net_export_wh for row in (await cluster.read_view(1, 0, 300)).rows] == [400]
    for directory in "homes/0", "cells/0", "feeders/0":
        for path in roots[2].glob(f"{directory}/*"):
            (roots[0] / directory / path.name).write_bytes(path.read_bytes())
        store = HistoryStore(HistoryFiles(roots[0]))
        store.merge_files(directory, until_s=3600)
        [energy_wh] = store.read_rows(directory[:-2], 0, range(0, 300, 300))["net_export_wh"]
        assert energy_wh == (400 if directory == "homes/0" else 800)


def sum_samples(root, samples):
    spool = SampleSpool(HistoryFiles(root))
    for sample in samples:
        spool.store_sample(sample)
    for now_s in 0, IDLE_TIMEOUT_S + 1:
        spool.finish_periods("samples/0", now_s)
        if list_paths(root):
            break


@pytest.mark.parametrize("span_s", [(275, 280), (295, 299), (295, 302)])
@run_async
async def test_complete_row_ignores_the_unlogged_sample_of_a_returning_head(tmp_path, span_s):
    cluster, logged = HistoryCluster(tmp_path), create_chain([0, *range(5, 316, 10)])
    sum_samples(cluster.roots[0], logged)
    before = await cluster.read_view(1, 0, 300, node_ids=[0, 1])
    assert before.is_complete and before.rows[0].status == "complete"
    earlier = [sample for sample in logged if sample.time_s <= span_s[0]]

    sum_samples(cluster.roots[2], earlier + create_chain(span_s, net_export_w=36_000))
    assert (await cluster.read_view(1, 0, 300)).rows[0].net_export_wh == 300
    sum_samples(cluster.roots[2], logged)

    assert (await cluster.read_view(1, 0, 300)).rows == before.rows


@run_async
async def test_period_is_pending_until_its_closing_sample_is_known_to_be_logged(tmp_path):
    cluster = HistoryCluster(tmp_path)
    sum_samples(cluster.roots[0], create_chain([0, *range(5, 306, 10)]))
    assert (await cluster.read_view(1, 0, 300)).rows[0].status == "pending"


@run_async
async def test_manifest_without_its_rows_is_no_gap(tmp_path):
    cluster = HistoryCluster(tmp_path)
    sum_samples(cluster.roots[0], create_chain([0, *range(5, 316, 10)]))
    shutil.rmtree(cluster.roots[0] / "homes")
    assert (await cluster.read_view(1, 0, 300)).rows[0].status == "pending"


@pytest.mark.parametrize(("newest_s", "expected"), [(330, "pending"), (420, "complete")])
@run_async
async def test_old_samples_of_a_returning_node_do_not_reopen_a_complete_row(
    tmp_path, newest_s, expected
):
    cluster = HistoryCluster(tmp_path)
    for root in cluster.roots[:2]:
        write_rows(root, 0, [1])
    for node_id, times_s in (0, [newest_s - 20, newest_s]), (2, [0, 20, 40]):
        for sample in create_chain(times_s):
            await cluster.writers[node_id].store_sample(sample)

    assert await read_csv_column(cluster, "status", 300) == [expected]


@run_async
async def test_period_after_the_newest_sample_is_pending_and_an_earlier_one_is_a_gap(tmp_path):
    cluster = HistoryCluster(tmp_path)
    await cluster.writers[0].store_sample(create_sample(400))

    assert await read_csv_column(cluster, "status", 900) == ["gap", "pending", "pending"]
    assert not (await cluster.read_view(1, 600, 900)).is_complete


@pytest.mark.parametrize(
    ("is_clipped", "newest_s", "expected"),
    [(True, 640, False), (True, 590, True), (False, 640, True)],
)
@run_async
async def test_view_that_a_slow_clock_has_cut_short_is_not_complete(
    tmp_path, is_clipped, newest_s, expected
):
    cluster = HistoryCluster(tmp_path)
    write_rows(cluster.roots[0], 0, [1])
    await cluster.writers[0].store_sample(create_sample(newest_s))

    view = await cluster.read_view(1, 0, 300, is_clipped=is_clipped)

    assert view.is_complete == expected


@pytest.mark.parametrize("offsets_s", [{"arrival_offset_s": 295}, {}])
@run_async
async def test_complete_row_ignores_a_later_part_from_another_shard(tmp_path, offsets_s):
    cluster = HistoryCluster(tmp_path)
    limits = {"export_limit_w": 1500, "import_limit_w": 7000, "export_cause": "none"}
    write_rows(cluster.roots[0], 0, [1], shard=1, net_export_wh=300, voltage_min_mpu=1051, **limits)
    before = await cluster.read_view(1, 0, 300)
    assert before.rows[0].status == "complete"

    part = {"observed_s": 5, "net_export_wh": 50, "voltage_min_mpu": 1047} | offsets_s
    write_rows(cluster.roots[1], 0, [1], shard=0, **part)

    assert (await cluster.read_view(1, 0, 300)).rows == before.rows
