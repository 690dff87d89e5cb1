"""Three leaders append at the same moment, one on each node. All times are virtual."""

import pytest

from cellvpp.consensus.group_commit import MAX_WRITE_DELAY_S, GroupCommit
from checks.harness.consensus import start_cluster

CELL_GROUPS = (2, 4, 6)


def start_idle_cluster(expected_groups):
    cluster = start_cluster(shard_count=3)
    cluster.run_for(1.0)
    for node in cluster.processes:
        cluster.call_host(node, lambda host: host.expect_entries(expected_groups, cluster.now_s))
    return cluster


@pytest.mark.parametrize(("expected_groups", "fsync_count"), [((), 2), (CELL_GROUPS, 1)])
def test_expected_entries_share_one_fsync(expected_groups, fsync_count):
    cluster = start_idle_cluster(expected_groups)
    initial_count = cluster.disks[0].sync_count
    for group in CELL_GROUPS:
        cluster.propose_command(group)
    cluster.run_for(MAX_WRITE_DELAY_S * 0.9)
    assert all(cluster.histories[group].commands for group in CELL_GROUPS)
    assert cluster.disks[0].sync_count == initial_count + fsync_count


def test_entry_that_never_arrives_delays_a_commit_by_the_limit():
    latency_s = start_idle_cluster(CELL_GROUPS).commit_command(CELL_GROUPS[0])
    assert MAX_WRITE_DELAY_S < latency_s < 1.5 * MAX_WRITE_DELAY_S


def test_repeated_expectation_does_not_extend_the_delay():
    group_commit = GroupCommit()
    group_commit.expect_entries(CELL_GROUPS, 0.0)
    group_commit.expect_entries(CELL_GROUPS, MAX_WRITE_DELAY_S / 2)
    assert not group_commit.admit_write([], MAX_WRITE_DELAY_S / 2)
    assert group_commit.admit_write([], MAX_WRITE_DELAY_S)
