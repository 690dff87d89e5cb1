import pytest

from cellvpp.consensus.link_latency import LinkLatency
from cellvpp.consensus.messages import NodeLoad


@pytest.mark.parametrize(
    ("load", "duration_s", "is_slow"),
    [
        (NodeLoad(True), 2, True),
        (NodeLoad(False), 8, False),
        (NodeLoad(False), 11, True),
        (NodeLoad(False, 1), 11, False),
    ],
)
def test_link_to_a_busy_node_is_slow_only_once_it_could_have_reported_an_overload(
    load, duration_s, is_slow
):
    latency = LinkLatency()
    for index in range(20 * duration_s):
        latency.record_round_trip(0.5, index / 20, NodeLoad(True), load)
    assert latency.is_slow == is_slow
