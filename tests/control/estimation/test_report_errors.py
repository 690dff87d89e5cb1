"""Reports that a shard's late outcome makes wrong."""

from cellvpp.protocol.messages import Outcome
from cellvpp.simulator.field_events import FieldLink
from tests.control.dispatcher.test_reporting import start_small_cluster
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages


def test_delivered_power_opposes_the_target_when_the_outcome_misses_the_report():
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=6.0)])
    for _ in range(2):
        cluster.post_target(-0.1)
        cluster.run_for(3.6)
    hold_messages(cluster, Outcome)
    end_s = cluster.loop.now_s + 3.9
    report = cluster.post_target(0.02)
    cluster.loop.run_until(end_s)
    assert report.delivered_mw <= measure_change_mw(cluster) + 0.001
