import asyncio
import time

import numpy as np
import pytest

from cellvpp.grid.ids import create_ids
from cellvpp.history.calls import GetRepairAge, ReadChunk
from cellvpp.history.files import BLOCK_SIZE, HistoryFiles
from cellvpp.history.moves import DEPARTURE_DIRECTORY
from cellvpp.protocol.history import RETENTION_S
from checks.harness.processes import run_async, wait_until
from tests.history.support import HistoryCluster, create_sample, list_paths, write_rows

START_S = (int(time.time()) // 86_400 - 2) * 86_400


async def wait_for_repairs(cluster):
    """Return once each writer has completed a repair that began after this call."""
    called_s = time.monotonic()
    while True:
        ages_s = [await writer.answer_request(GetRepairAge()) for writer in cluster.writers]
        if None not in ages_s and max(ages_s) < time.monotonic() - called_s:
            return
        await asyncio.sleep(0.05)


@run_async
async def test_replicas_converge_on_the_union_of_their_rows_and_then_copy_nothing(tmp_path):
    cluster = HistoryCluster(tmp_path)
    for node_id, offset_s, observed_s in ((0, 0, 300), (0, 300, 100), (1, 300, 300), (1, 600, 300)):
        write_rows(
            cluster.roots[node_id], START_S + offset_s, [1, BLOCK_SIZE], observed_s=observed_s
        )
    cluster.start_writers()

    def have_converged():
        first, *others = map(list_paths, cluster.roots)
        return len(first) == 2 and others == [first, first]

    await wait_until(have_converged)
    await wait_for_repairs(cluster)
    cluster.requests.clear()
    await wait_for_repairs(cluster)

    assert not any(isinstance(request, ReadChunk) for request in cluster.requests)
    for home in (1, BLOCK_SIZE):
        view = await cluster.read_view(home, START_S, START_S + 900, node_ids=[2])
        assert view.observed_fraction == 1


@run_async
async def test_file_of_several_chunks_is_copied_but_no_expired_or_unassigned_one(tmp_path):
    cluster = HistoryCluster(tmp_path)
    content = np.random.default_rng(0).bytes(3 << 19)
    path = HistoryFiles(cluster.roots[0]).create_file("cells/0", START_S, START_S + 300, content)
    write_rows(cluster.roots[0], START_S, [5 * BLOCK_SIZE])
    for day in range(2):
        write_rows(cluster.roots[0], START_S - RETENTION_S - 86_400 * day, [1])
    cluster.start_writers()
    await wait_for_repairs(cluster)
    assert (cluster.roots[1] / path).read_bytes() == content
    assert not list_paths(cluster.roots[1])


@run_async
async def test_block_with_no_home_in_the_model_is_repaired_but_not_another_shards(tmp_path):
    cluster = HistoryCluster(tmp_path)
    cluster.model_ids = create_ids([1, 1, 3 * BLOCK_SIZE])
    write_rows(cluster.roots[0], START_S, [2 * BLOCK_SIZE, 5 * BLOCK_SIZE])
    cluster.start_writers()

    await wait_for_repairs(cluster)

    assert [path.parent.name for path in list_paths(cluster.roots[1])] == [str(5 * BLOCK_SIZE)]


@run_async
async def test_truncated_file_is_repaired_although_it_is_never_read(tmp_path):
    cluster = HistoryCluster(tmp_path)
    for root in cluster.roots:
        write_rows(root, START_S, [1])
    [path] = cluster.roots[0].glob("homes/0/*")
    content = path.read_bytes()
    path.write_bytes(content[:-10])
    cluster.start_writers()
    await wait_for_repairs(cluster)
    assert path.read_bytes() == content
    assert not list_paths(cluster.roots[0] / "damaged")


@run_async
async def test_period_is_complete_although_each_replica_missed_a_third_of_it(tmp_path):
    cluster = HistoryCluster(tmp_path)
    for offset_s in range(10, 301, 10):
        for node_id, writer in enumerate(cluster.writers):
            if offset_s // 101 != node_id:
                await writer.store_sample(create_sample(START_S + offset_s))
    cluster.start_writers()
    await wait_until(lambda: list_paths(cluster.roots[0], "samples/0/*.manifest"))
    await wait_for_repairs(cluster)
    for node_id in range(3):
        [row] = (await cluster.read_view(1, START_S, START_S + 300, node_ids=[node_id])).rows
        assert (row.status, row.net_export_wh) == ("complete", 300)


@run_async
async def test_repair_is_not_complete_while_a_peer_fails(tmp_path):
    cluster = HistoryCluster(tmp_path)
    write_rows(cluster.roots[1], START_S, [1])
    cluster.failing_ids = {2}
    cluster.start_writers()
    await wait_until(lambda: list_paths(cluster.roots[0], "homes/0/*.parquet"))
    await asyncio.sleep(0.1)
    assert await cluster.writers[0].answer_request(GetRepairAge()) is None


def test_file_is_refused_under_another_digest_or_directory(tmp_path):
    files = HistoryFiles(tmp_path)
    path = files.create_file("homes/0", 0, 300, b"rows")
    for other_path, content in ((path, b"row"), (path.replace("homes/0", "../0"), b"rows")):
        with pytest.raises(ValueError, match="not the path of a history file"):
            files.store_file(other_path, content)


@run_async
async def test_every_replica_fetches_the_counters_of_homes_that_left_any_shard(tmp_path):
    cluster = HistoryCluster(tmp_path)
    files = HistoryFiles(cluster.roots[1])
    path = files.create_file(DEPARTURE_DIRECTORY, START_S, START_S + 300, b"content", "counters")
    cluster.start_writers()
    await wait_for_repairs(cluster)
    assert all((root / path).exists() for root in cluster.roots)
