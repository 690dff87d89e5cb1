"""Data stored in format version 1. Never regenerate it: add a migration.

`format_1/` is one node's log. `format_1_optional_fields/` has the fields that this log lacks.
"""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from cellvpp.codec import create_decoder
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol import entries
from cellvpp.protocol.requests import GetFeeder, ListReports
from cellvpp.protocol.views import FeederView, Report, ReportPage
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

FIXTURES = Path(__file__).parent / "format_1"
BASELINES_W = [[900, -200, -30]]


def test_cluster_resumes_from_checkpoints_and_entries_of_format_1():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=2)))
    fingerprint = (FIXTURES / "fingerprint.txt").read_text().strip()
    assert cluster.topology.index.source_fingerprint == fingerprint
    for node in cluster.nodes:
        node.kill()
        node.disk.durable_files = {
            Path("log", path.name): bytearray(path.read_bytes()) for path in FIXTURES.glob("*.wal")
        }
        node.start()
    cluster.wait_until_ready()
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
