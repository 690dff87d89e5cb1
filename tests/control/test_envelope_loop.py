import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.errors import ProtocolError
from cellvpp.protocol.gateway_frames import ChangeNotice, Envelopes, Poll, Telemetry
from cellvpp.protocol.requests import DerateFeeder, GetCell, GetFeeder, GetHome, ListFeeders
from cellvpp.protocol.views import CellView, FeederTable, FeederView, HomeView
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.virtual.network import GATEWAY, Packet
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import record_messages


def test_views_agree_with_the_frames_that_homes_received():
    cluster = start_cluster()
    frames = record_messages(cluster, Envelopes)
    cluster.run_for(4)
    cluster.post_target(-3.0)
    frame = [frame for frame in frames if frame.shard == 0][-1]
    cell = cluster.send_request(GetCell(0), CellView)
    limits_w = [home.envelope.export_limit_w for home in cell.homes]
    assert limits_w == frame.export_limit_w[: len(limits_w)].tolist()
    assert sum(limits_w) <= cell.export_charged_w
    assert sum(sum(home.setpoints_w.values()) for home in cell.homes) == cell.share_w < 0
    home = cluster.send_request(GetHome(5), HomeView)
    assert replace(home, lease=None) == replace(cell.homes[5], lease=None)
    assert (home.lease.epoch, home.lease.sequence) == frame.lease_id
    table = cluster.send_request(ListFeeders(), FeederTable)
    assert np.all(np.less_equal(table.export_leased_mw, table.export_headroom_mw))


@pytest.mark.parametrize("query", [GetHome(1800), GetHome(-1), GetCell(9), GetFeeder(3)])
def test_unknown_id_is_not_found(query):
    assert start_cluster().send_request(query, HomeView).reason == "not_found"


def test_derate_is_pending_until_the_live_grants_fit():
    cluster = start_cluster()
    pending = cluster.send_request(DerateFeeder(0, 0.3), FeederView)
    assert pending.pending_export_headroom_mw < pending.export_headroom_mw
    cluster.run_for(22)
    derated = cluster.send_request(GetFeeder(0), FeederView)
    assert derated.pending_export_headroom_mw is None
    assert derated.export_headroom_mw < pending.export_headroom_mw


def test_flood_of_changes_at_most_doubles_the_polls():
    cluster = start_cluster()
    shard = cluster.topology.shards[0]
    notice = ChangeNotice(0, 0, 1, np.full(len(shard.cells), 200, np.int32))
    packet = Packet(GATEWAY, cluster.find_head_node(shard.cell_group), notice)
    polls = record_messages(cluster, Poll)
    for _ in range(800):
        cluster.network.deliver_packet(packet)
        cluster.run_for(0.01)
    assert sum(poll.shard == 0 for poll in polls) == 4


def test_repeated_polls_of_slow_homes_share_one_exchange():
    cluster = start_cluster([FieldLink(at_s=0, delay_s=0.4)])
    cluster.run_for(4)
    polls, answers = record_messages(cluster, Poll), record_messages(cluster, Telemetry)
    cluster.run_for(8)
    assert len(polls) == 2 * len(answers) == 12


@pytest.mark.parametrize(
    ("gateway_id", "changes", "expected"),
    [
        (0, {"shard": 9}, "no shard 9"),
        (1, {}, "gateway 1 sent a frame of gateway 0"),
        (1, {"gateway": 1}, "gateway 1 has no home in shard"),
    ],
)
def test_telemetry_for_foreign_cells_is_refused(gateway_id, changes, expected):
    cluster = start_cluster()
    frames = record_messages(cluster, Telemetry)
    cluster.wait_until(lambda: frames)
    shard = cluster.topology.shards[frames[0].shard]
    process = cluster.nodes[cluster.find_head_node(shard.cell_group)].process
    frame = replace(frames[0], **changes)
    with pytest.raises(ProtocolError, match=expected):
        process.machine.receive_from_gateway(gateway_id, frame, process.clock.read_s())
