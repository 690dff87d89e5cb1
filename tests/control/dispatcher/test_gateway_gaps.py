"""Open issues with gateways that send no series by feeder, or whose homes drop setpoints early."""

import pytest
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Acknowledgement, Setpoints
from cellvpp.protocol.requests import ListIntervals
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.simulator.fleet import gateway
from cellvpp.simulator.fleet.meters import Meters
from tests.control.dispatcher.resources.support import (
    hold_targets,
    measure_change_mw,
    start_cluster,
)
from tests.known_issues import mark_known_issue


@mark_known_issue("R62: only a gateway's feeder_series can divide its series between resources")
def test_resource_has_measured_energy_behind_a_shared_gateway_without_feeder_series(monkeypatch):
    list_points = Meters.list_change_points
    monkeypatch.setattr(
        Meters,
        "list_change_points",
        lambda self, time_s, feeder_id=None: list_points(self, time_s) if feeder_id is None else [],
    )
    cluster = start_cluster(
        grid=GridSpec(homes=400, cells=4, feeders=4), resources={"north": [0, 2]}
    )
    cluster.run_for(10)
    hold_targets(cluster, 5, north=-0.05)
    hold_targets(cluster, 1, north=0)
    cluster.run_for(50)

    total = cluster.send_request(ListIntervals("north"), SettlementPage).total
    assert total.measured_mwh == pytest.approx(-0.05 * 20 / 3600, rel=0.05)


@mark_known_issue("R74: valid_for_s ignores the earlier end that a gateway acknowledges")
def test_target_holds_for_its_reported_validity_if_homes_drop_setpoints_early(monkeypatch):
    """As with SunSpec homes, the setpoints end 3.5 s early, and the acknowledgement says so."""
    cluster = start_cluster()
    receive_frame, remaining_s = gateway.ShardGateway.receive_frame, []

    def shorten_setpoints(self, node_id, frame):
        if isinstance(frame, Setpoints):
            frame = replace(frame, duration_s=frame.duration_s - 3.5)
            remaining_s.append(frame.token.time_s + frame.duration_s - cluster.loop.now_s)
        return receive_frame(self, node_id, frame)

    monkeypatch.setattr(gateway.ShardGateway, "receive_frame", shorten_setpoints)
    monkeypatch.setattr(
        gateway, "Acknowledgement", lambda *fields: Acknowledgement(*fields, remaining_s[-1])
    )
    report = cluster.post_target(-0.1)
    cluster.run_for(report.valid_for_s - 2)

    assert measure_change_mw(cluster, "default") == pytest.approx(-0.1, rel=0.05)
