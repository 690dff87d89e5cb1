import numpy as np
import pytest

from cellvpp.audit.scoring import count_unforced_lapses, score_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.messages import Shares
from cellvpp.simulator.field_events import DerateFeeders, FieldLink
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import run_virtual
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages, start_cluster
from tests.simulator.virtual.clusters import record_messages


def test_reported_power_stays_in_force_through_a_derate():
    scenario = Scenario(
        duration_s=40,
        grid=GridSpec(homes=9000, cells=45, feeders=3),
        desk=DeskTable(targets=(Target(0, -2.4),)),
        events=(DerateFeeders(at_s=20.1, feeders=3, factor=0.4),),
    )
    records = run_virtual(scenario, None, lambda _: None)
    scores = score_intervals(records)
    assert [(score.at_s, score.true_mw) for score in scores if not score.on_target] == []
    delivered_mw = [post.report.delivered_mw for post in records.desk]
    np.testing.assert_allclose(delivered_mw, [score.true_mw for score in scores], rtol=0.02)
    assert count_unforced_lapses(records) == 0


def test_steady_envelopes_cause_no_revision():
    cluster = start_cluster()
    frames = record_messages(cluster, Setpoints)
    cluster.post_target(-0.1)
    cluster.run_for(12)
    assert {frame.revision for frame in frames} == {0}


def test_head_without_a_dispatcher_does_not_replace_the_setpoints_of_unreachable_homes():
    cluster = start_cluster([FieldLink(at_s=0.1, offline=0.5)])
    cluster.post_target(-0.5)
    hold_messages(cluster, Shares)
    frames = record_messages(cluster, Setpoints)
    cluster.run_for(6)
    newest_w = {frame.shard: frame.change_w.sum() for frame in frames}
    assert sum(newest_w.values()) == pytest.approx(-250_000, rel=0.2)
    assert measure_change_mw(cluster) == pytest.approx(-0.5, rel=0.02)
