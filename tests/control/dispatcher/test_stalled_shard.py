"""Reports and plans while a shard commits nothing."""

import numpy as np

from cellvpp.audit.scoring import score_intervals
from cellvpp.consensus.messages import GroupMessage
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

TIMING = Timing(lease_extension_s=0)


def test_reports_expect_the_lapse_of_heads_that_cannot_commit_and_allow_for_their_return():
    grid, desk = GridSpec(homes=1800, cells=9, feeders=3), DeskTable(targets=(Target(0, -0.5),))
    cluster = VirtualCluster(Scenario(duration_s=28, grid=grid, desk=desk, timing=TIMING))
    cluster.wait_until_ready()
    cluster.run_for(12)
    run, shard = VirtualRun(cluster), cluster.topology.shards[0]
    cluster.run_for(1)
    groups = shard.cell_group, shard.feeder_group
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, GroupMessage) and packet.message.group in groups
    )
    cluster.loop.call_later(25.5, cluster.network.drop_rules.pop)
    records = run.play_to_end()
    true_mw = np.array([score.true_mw for score in score_intervals(records)])
    expected_mw = np.array([post.report.expected_mw for post in records.desk])
    low_mw, high_mw = np.array([post.report.expected_range_mw for post in records.desk]).T
    np.testing.assert_allclose(expected_mw[:-1], true_mw[:-1], atol=0.1)
    np.testing.assert_allclose(true_mw.clip(low_mw, high_mw), true_mw, atol=0.01)
