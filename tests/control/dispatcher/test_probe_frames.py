"""The lease probe reads telemetry that no cell head has validated."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import LAPSED, Telemetry
from cellvpp.protocol.messages import Summary
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import hold_packets, record_messages


@pytest.mark.parametrize(("gateway_id", "length_factor"), [(7, 1), (0, 2)])
def test_foreign_or_misshapen_telemetry_shows_no_lapse(gateway_id, length_factor):
    cluster = start_cluster()
    frames = record_messages(cluster, Telemetry)
    hold_packets(
        cluster,
        lambda packet: (
            isinstance(packet.message, Summary) and packet.message.group == DISPATCHER_GROUP
        ),
    )
    cluster.run_for(12)
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    shard, offers = cluster.topology.shards[frames[-1].shard], head.market.offers
    status = np.full(length_factor * len(shard.homes), LAPSED, np.uint8)
    expected_s = offers.latest_expiry_s.copy()

    head.lease_probe.handle_telemetry(shard, gateway_id, replace(frames[-1], status=status))
    assert np.array_equal(offers.latest_expiry_s, expected_s)

    status = status[: len(shard.homes)]
    head.lease_probe.handle_telemetry(shard, 0, replace(frames[-1], status=status))
    assert (offers.latest_expiry_s < expected_s).any()
