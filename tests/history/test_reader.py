import csv

from checks.harness.processes import run_async
from tests.history.support import HistoryCluster, create_sample, list_paths, write_rows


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
