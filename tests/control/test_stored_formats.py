"""Data stored in format version 1. Never regenerate it: add a migration.

`format_1/` is one node's log. `format_1_optional_fields/` has the fields that this log lacks.
`format_0_6_0/` has a log that ends 1 s after the deletion of `north`, and from another plant the
dispatcher's snapshot and entry of a model change that moves homes between resources.
"""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from cellvpp.codec import create_decoder
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol import entries
from cellvpp.protocol.requests import GetFeeder, ListIntervals, ListReports
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.protocol.views import FeederView, Report, ReportPage
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

FIXTURES = Path(__file__).parent / "format_1"
BASELINES_W = [[900, -200, -30]]


def resume_cluster(directory, **fields):
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=2), **fields))
    fingerprint = (FIXTURES / "fingerprint.txt").read_text().strip()
    assert cluster.topology.index.source_fingerprint == fingerprint
    for node in cluster.nodes:
        node.kill()
        node.disk.durable_files = {
            Path("log", path.name): bytearray(path.read_bytes()) for path in directory.glob("*.wal")
        }
        node.start()
    cluster.wait_until_ready()
    return cluster


def test_resource_that_0_6_0_deleted_gets_its_last_final_value_and_row():
    directory = FIXTURES.with_name("format_0_6_0")
    stored = msgspec.json.decode((directory / "reports.json").read_bytes(), type=list[Report])
    cluster = resume_cluster(directory, start_time="12:11")
    cluster.run_for(330)

    reports = cluster.send_request(ListReports(resource="north"), ReportPage).dispatches
    assert reports[:-1] == stored[:-1] and stored[-1].final_mw is None
    assert reports[-1].final_range_mw[0] < -0.005 < reports[-1].final_range_mw[1]
    query = ListIntervals("north", since=stored[0].issued_at)
    row, *later_rows = cluster.send_request(query, SettlementPage).intervals
    assert (row.status, row.report_count, row.measured_s) == ("partial", 12, 40)
    assert later_rows[0].status == "missing"


def test_snapshot_and_entry_of_0_6_0_with_moved_homes_open_whole():
    directory, state = FIXTURES.with_name("format_0_6_0"), DispatcherState()
    state.restore_snapshot(msgspec.msgpack.decode((directory / "snapshot.msgpack").read_bytes()))
    north = state.resources["north"]
    assert len(north.archive.list_page(ListReports()).dispatches) == 12
    assert (north.settlement.end_s, north.min_resend_sequence) == (946728030, 12)
    entry = create_decoder(entries.DispatcherEntry).decode(
        (directory / "ActivateModel.msgpack").read_bytes()
    )
    assert entry.feeder_moves == ((0, 1), (1, 3), (2, 0), (5, 0))


def test_cluster_resumes_from_checkpoints_and_entries_of_format_1():
    cluster = resume_cluster(FIXTURES)
    expected = msgspec.json.decode((FIXTURES / "reports.json").read_bytes(), type=ReportPage)
    assert cluster.send_request(ListReports(), ReportPage) == expected
    feeders = [cluster.send_request(GetFeeder(index), FeederView) for index in range(2)]
    assert [feeder.rating_factor for feeder in feeders] == [0.5, 0.75]
    assert cluster.post_target(-0.01) == expected.dispatches[0]  # it has the same request_id
    new_target = cluster.create_target(-0.01, client_id="other")
    assert cluster.send_request(new_target, Report).sequence == 5


@pytest.mark.parametrize(
    ("struct_type", "field", "expected"),
    [
        (entries.AcceptedShares, "retired_digest", (3, 1.5)),
        (entries.Plan, "retired_allowance_w", -250),
        (entries.Metered, "net_export_mw", np.nan),
        (entries.Reported, "baselines_w", BASELINES_W),
        (entries.UnreachableCells, "baselines_w", BASELINES_W),
        (entries.FeederSnapshot, "baselines_w", BASELINES_W),
        (entries.DispatcherSnapshot, "baselines_w", BASELINES_W),
    ],
)
def test_stored_optional_field_keeps_its_value(struct_type, field, expected):
    name = struct_type.__name__.replace("Unreachable", "Silent")
    path = FIXTURES.with_name("format_1_optional_fields") / f"{name}.msgpack"
    stored = create_decoder(struct_type).decode(path.read_bytes())
    np.testing.assert_array_equal(getattr(stored, field), expected)
