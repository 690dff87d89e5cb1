"""Further losses in a cluster that was restored, in virtual time."""

from datetime import UTC, datetime, timedelta

import pytest

from cellvpp.model.index import load_index
from cellvpp.protocol.requests import ListReports, RecoverGroups
from cellvpp.protocol.views import ReportPage, Status
from cellvpp.simulator.virtual import cluster as cluster_module
from cellvpp.simulator.virtual.model_player import upload_model
from tests.backup.test_later_changes import Backup, check_dispatch, get_group_states
from tests.control.model_change.support import apply_change, get_model, start_cluster
from tests.control.model_change.test_recovery import wait_for_proposed_index


@pytest.fixture
def cluster(monkeypatch):
    """The nodes' wall clock is the one that `Backup` gives to `restore`."""
    cluster = start_cluster(is_watched=False)
    now = datetime(2030, 1, 1, tzinfo=UTC) + timedelta(seconds=cluster.loop.now_s)
    start_date = cluster_module._START_DATE + (now - cluster.read_wall_clock())
    monkeypatch.setattr(cluster_module, "_START_DATE", start_date)
    return cluster


def restore_and_copy_disks(cluster):
    """Keep the output of `restore` as each node's stale disk, and return the model."""
    Backup(cluster).replace_every_disk()
    for node in cluster.nodes:
        node.back_up_disk()
    cluster.run_for(cluster.scenario.timing.lease_expiry_s)
    cluster.wait_until_ready()
    cluster.run_for(8)
    return load_index(cluster.nodes[0].settings.store, get_model(cluster).digest)


def deploy_copies(cluster, node_ids, index):
    for node_id in node_ids:
        cluster.kill_node(node_id)
        cluster.nodes[node_id].damage_disk("stale")
    upload_model(cluster, index)
    for node in cluster.nodes:
        node.start()
    cluster.run_for(cluster.scenario.timing.lease_expiry_s + 10)


def recover_groups(cluster, lost_nodes):
    assert isinstance(cluster.send_request(RecoverGroups(lost_nodes), Status, node_id=0), Status)
    for node in cluster.nodes:
        node.start()
    cluster.run_for(cluster.scenario.timing.lease_expiry_s - 1)
    upload_model(cluster, wait_for_proposed_index(cluster))  # a virtual fleet does not fetch models
    cluster.run_for(20)


def test_majority_that_returns_with_the_output_of_restore_waits_for_recover(cluster):
    index = restore_and_copy_disks(cluster)
    kept_sequence = check_dispatch(cluster)
    cluster.run_for(2)
    cluster.kill_node(0)
    cluster.run_for(10)
    lost_sequence = check_dispatch(cluster)
    deploy_copies(cluster, [1, 2], index)

    assert {state for state, _ in get_group_states(cluster)} == {"waiting"}
    recover_groups(cluster, [])
    assert check_dispatch(cluster) > lost_sequence
    reports = cluster.send_request(ListReports(), ReportPage).dispatches
    assert kept_sequence in [report.sequence for report in reports]


def test_one_node_that_returns_with_the_output_of_restore_needs_no_recover(cluster):
    index = restore_and_copy_disks(cluster)
    sequence = check_dispatch(cluster)
    for node_id in (0, 1):
        cluster.kill_node(node_id)
    deploy_copies(cluster, [2], index)

    assert check_dispatch(cluster) > sequence
    reports = cluster.send_request(ListReports(), ReportPage).dispatches
    assert sequence in [report.sequence for report in reports]


def test_output_of_restore_that_is_deployed_again_on_every_node_reuses_no_sequence(cluster):
    index = restore_and_copy_disks(cluster)
    lost_sequence = check_dispatch(cluster)
    deploy_copies(cluster, range(3), index)

    assert cluster.post_target(-0.01).sequence > lost_sequence


def restore_and_recover(cluster):
    """Return the backup. Node 0 has missed a model change, whose version is also returned."""
    backup = Backup(cluster)
    backup.restore_until_ready()
    cluster.kill_node(0)
    lost_version = apply_change(cluster, moved_cells=1).version
    for node_id in (1, 2):
        cluster.kill_node(node_id)
        cluster.nodes[node_id].damage_disk("empty")
    cluster.nodes[0].start()
    cluster.run_for(cluster.scenario.timing.lease_expiry_s + 2)
    recover_groups(cluster, [1, 2])
    return backup, lost_version


def test_restore_after_a_recovery_starts_above_its_model_version(cluster):
    backup, lost_version = restore_and_recover(cluster)
    recovered_version = get_model(cluster).version
    backup.restore_until_ready()

    assert lost_version < recovered_version < get_model(cluster).version
    check_dispatch(cluster)


def test_restore_after_a_recovery_starts_above_its_ids(cluster):
    def get_next_home_id():
        digest = get_model(cluster).digest
        return load_index(cluster.nodes[0].settings.store, digest).next_ids.homes

    backup, _ = restore_and_recover(cluster)
    recovered_id = get_next_home_id()
    backup.restore_until_ready()

    assert get_next_home_id() >= recovered_id
