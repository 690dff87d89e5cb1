"""The export service report, from samples and from the files of three replicas."""

import csv

import msgspec
import numpy as np
import pytest

from cellvpp.grid.ids import IdList
from cellvpp.history.calls import RenderExportService
from cellvpp.history.files import BLOCK_SIZE, HistoryFiles
from cellvpp.history.store import HistoryStore, get_directory
from cellvpp.history.summation import sum_period
from cellvpp.protocol.export_service import ExportServiceView
from cellvpp.protocol.history import Cause
from checks.harness.processes import run_async
from tests.history.support import HistoryCluster, create_sample, write_rows

DAY_S = 86_400
NODE_IDS = {0, 1, 2}


async def render_body(cluster, ids, until_s=300, axis="homes", names=None, body_format="json"):
    names = names or list(map(str, ids))
    terms = axis, IdList.from_array(np.int32(ids)), names, 0, until_s, body_format, 100
    return await cluster.readers[0].answer_request(
        RenderExportService(*terms, NODE_IDS, [NODE_IDS])
    )


async def read_view(cluster, ids, **options):
    return msgspec.json.decode(await render_body(cluster, ids, **options), type=ExportServiceView)


def write_losses(root, start_s, ids, loss_wh, **columns):
    columns = {"export_cause": "cell_network", "limited_s": 60, "default_s": 0} | columns
    write_rows(root, start_s, ids, curtailed_network_wh=loss_wh, **columns)


@run_async
async def test_each_sample_s_loss_goes_to_its_own_cause(tmp_path):
    """Home 0 loses 1 Wh a second to five causes in turn. Home 1 has a lapse that costs nothing."""
    causes = [Cause.CELL_NETWORK] * 9 + [Cause.FEEDER_BUDGET] * 6 + [Cause.MEASURED_VOLTAGE] * 2
    causes += [Cause.CONTRACT] * 10 + [Cause.LAPSED_LEASE] * 3
    samples = [
        create_sample(
            10 * (index + 1),
            cause=[cause, Cause.LAPSED_LEASE * (index < 15)],
            withheld_w=[3600, 0],
            curtailed_network_w=[3600 * (cause != Cause.LAPSED_LEASE), 0],
            curtailed_lapse_w=[3600 * (cause == Cause.LAPSED_LEASE), 0],
            curtailed_dispatch_w=[0, 360],
        )
        for index, cause in enumerate(causes)
    ]
    cluster = HistoryCluster(tmp_path)
    for axis, table in sum_period(0, samples).items():
        HistoryStore(HistoryFiles(cluster.roots[1])).write_rows(axis, 0, table)

    view = await read_view(cluster, [0, 1])
    first, second = view.elements
    assert (first.cell_network_wh, first.feeder_budget_wh, first.measured_voltage_wh) == (
        90,
        60,
        20,
    )
    assert (first.network_wh, first.contract_wh, first.lapse_wh) == (170, 100, 30)
    assert (first.full_export_s, first.default_s) == (100, 30)
    assert (second.full_export_s, second.default_s, second.dispatch_wh) == (300, 150, 30)
    cells = await read_view(cluster, [0], axis="cells")
    assert cells.total == view.total and (view.total.full_export_s, view.total.default_s) == (
        200,
        90,
    )


@run_async
async def test_row_counts_once_through_copies_merges_moves_days_and_blocks(tmp_path):
    cluster, ids = HistoryCluster(tmp_path), [3, BLOCK_SIZE + 3]
    for root in cluster.roots:
        write_losses(root, 0, [2, *ids], [500, 1, 2], sample_count=30)
        write_losses(root, 0, ids, 999, observed_s=100, sample_count=10)
        write_losses(root, 2 * DAY_S, ids, 999)
    for root in cluster.roots[:2]:  # the third has yet to fetch these
        write_losses(root, 300, ids, [10, 20])
        write_losses(root, DAY_S, ids, [30, 60], observed_s=100, departure_offset_s=100)
        write_losses(root, DAY_S, ids, [70, 140], observed_s=200, arrival_offset_s=100, shard=1)
    HistoryStore(HistoryFiles(cluster.roots[0])).merge_files(get_directory("homes", 3), 9 * DAY_S)

    view = await read_view(cluster, [*ids, 7], until_s=2 * DAY_S)
    figures = [(each.id, each.observed_s, each.network_wh) for each in view.elements]
    assert figures == [(BLOCK_SIZE + 3, 900, 222), (3, 900, 111), (7, 0, None)]
    assert (view.total.network_wh, view.total.observed_s) == (333, 600)


@run_async
async def test_rows_of_0_5_0_have_unknown_times_and_one_cause(tmp_path):
    cluster = HistoryCluster(tmp_path)
    for start_s, cause in (0, "feeder_budget"), (300, "contract"):
        write_rows(cluster.roots[0], start_s, [1], curtailed_network_wh=40, export_cause=cause)
    [home] = (await read_view(cluster, [1], until_s=600)).elements
    assert (home.network_wh, home.feeder_budget_wh, home.contract_wh) == (40, 40, 40)
    assert (home.observed_s, home.timed_s, home.full_export_s, home.default_s) == (
        600,
        0,
        None,
        None,
    )


@pytest.mark.parametrize("failing_ids", [{2}, {1, 2}])
@run_async
async def test_failed_node_is_named_and_a_failed_majority_gives_no_report(tmp_path, failing_ids):
    cluster = HistoryCluster(tmp_path)
    write_losses(cluster.roots[0], 0, [1], 5)
    cluster.failing_ids = failing_ids
    if len(failing_ids) > 1:
        assert await render_body(cluster, [1]) is None
    else:
        assert (await read_view(cluster, [1])).unreachable_nodes == [2]


@run_async
async def test_csv_keeps_a_name_as_text_and_an_unobserved_element_empty(tmp_path):
    body = await render_body(HistoryCluster(tmp_path), [1], names=["=1+1"], body_format="csv")
    [row] = csv.DictReader(body.decode().splitlines())
    assert (row["name"], row["observed_s"], row["network_wh"]) == ("'=1+1", "0", "")
