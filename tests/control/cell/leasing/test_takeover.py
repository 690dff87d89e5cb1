"""The first round of a new cell head."""

from cellvpp.control.cell.planning.planner import EnvelopePlanner
from cellvpp.protocol.gateway_frames import Envelopes, Poll
from tests.control.model_change.support import compile_change, start_change, start_cluster


def plan_forever(*_):
    while True:
        yield


def test_renewal_of_inherited_leases_does_not_wait_for_a_slow_optimisation(monkeypatch):
    cluster = start_cluster(is_watched=False)
    sent_s = {}

    def record_frame(packet):
        frame = packet.message
        if frame.model_version == 2:
            monkeypatch.setattr(EnvelopePlanner, "plan_cells", plan_forever)
            sent_s.setdefault((type(frame), frame.shard), cluster.loop.now_s)

    for frame_type in (Poll, Envelopes):
        cluster.network.add_observer(frame_type, record_frame)
    start_change(cluster, compile_change(cluster, added_homes=12))  # in both shards
    cluster.wait_until(lambda: len(sent_s) == 4)
    assert max(sent_s.values()) - min(sent_s.values()) < 0.25
