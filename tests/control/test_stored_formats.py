"""`format_1/` is one node's log in format version 1. Never regenerate it: add a migration."""

from pathlib import Path

import msgspec

from cellvpp.control.requests import GetFeeder, ListReports
from cellvpp.control.views import FeederView, Report, ReportPage
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

FIXTURES = Path(__file__).parent / "format_1"


def test_cluster_resumes_from_checkpoints_and_entries_of_format_1():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=2)))
    fingerprint = (FIXTURES / "fingerprint.txt").read_text().strip()
    assert cluster.settings.grid_source.fingerprint == fingerprint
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
