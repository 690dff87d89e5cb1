"""A gateway's false ids do not pass for proof of old disks, and hide no real loss."""

import pytest
from msgspec.structs import replace

from cellvpp.leases.terms import LeaseId
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE, Telemetry
from cellvpp.protocol.views import Report
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.test_validation import (
    TARGET_MW,
    alter_frames,
    list_alarms,
    set_values,
    start_cluster,
)
from tests.control.cluster.test_recovery import (
    accept_lost_disks,
    forget_gateway_ids,
    lose_disks,
    start_all_nodes,
)
from tests.control.support import restart_every_node
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP, GRID

pytestmark = pytest.mark.usefixtures("current_clock")


def falsify_id(cluster, name, epoch_offset=0, **fields):
    """Make gateway 0 report an id of the present epoch, or a later one, that was never issued."""
    false_id = LeaseId(cluster.get_status().groups[CELL_GROUP].epoch + epoch_offset, 2**31 - 1)
    if name == "setpoints_id":
        false_id = false_id._replace(sequence=2**52)
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, **{name: false_id}, **fields))
    return false_id


NO_CHECKSUMS = {"lease_checksum": 0, "setpoints_checksum": 0}


def lose_next_dispatch(cluster):
    """Restart every node on a copy of its disk from before a dispatch; return that sequence."""
    for node in cluster.nodes:
        node.back_up_disk()
    sequence = cluster.post_target(TARGET_MW).sequence
    lose_disks(cluster, range(3), "stale")
    start_all_nodes(cluster)
    return sequence


@pytest.mark.parametrize(("status", "is_waiting"), [(OFFLINE, False), (LAPSED, True)])
def test_only_an_online_home_shows_that_a_new_cluster_has_lost_its_logs(status, is_waiting):
    cluster = VirtualCluster(Scenario(grid=GRID), gateway_count=3)
    alter_frames(
        cluster, Telemetry, lambda frame: set_values(frame, 0, status=status, settled_epoch=7)
    )
    cluster.run_for(30)
    assert {group.state == "waiting" for group in cluster.get_status().groups} == {is_waiting}


@pytest.mark.parametrize("name", ["setpoints_id", "lease_id"])
@pytest.mark.parametrize("has_checksums", [True, False])
def test_id_that_was_false_before_a_restart_does_not_stop_the_cluster(name, has_checksums):
    cluster = start_cluster()
    sequence = cluster.post_target(TARGET_MW).sequence
    options = {} if has_checksums else {"epoch_offset": 10**6, **NO_CHECKSUMS}
    false_id = falsify_id(cluster, name, **options)
    cluster.run_for(8)
    assert list_alarms(cluster)[0].startswith(f"gateway 0 reports {name} = {list(false_id)}")
    for _ in range(2):
        restart_every_node(cluster)
        assert sequence < (sequence := cluster.post_target(TARGET_MW).sequence)
    assert cluster.get_status().groups[CELL_GROUP].epoch < false_id.epoch + 100 * has_checksums


@pytest.mark.parametrize("name", ["setpoints_id", "lease_id"])
def test_id_that_is_first_false_after_a_restart_does_not_stop_the_cluster(name):
    cluster = start_cluster()
    falsify_id(cluster, name)
    for node in cluster.nodes:
        node.kill(False)
    start_all_nodes(cluster)
    cluster.run_for(30)
    assert {group.state for group in cluster.get_status().groups} == {"healthy"}


def test_other_gateways_show_old_disks_beside_one_with_false_ids():
    cluster = start_cluster()
    falsify_id(cluster, "setpoints_id")
    cluster.run_for(8)
    lose_next_dispatch(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)


def test_gateway_without_checksums_shows_old_disks():
    cluster = start_cluster(gateway_count=1)
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, **NO_CHECKSUMS))
    restart_every_node(cluster)
    assert list_alarms(cluster) == []
    lose_next_dispatch(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)


def test_homes_show_old_disks_if_their_gateways_have_restarted():
    cluster = start_cluster()
    for node in cluster.nodes:
        node.back_up_disk()
    cluster.post_target(TARGET_MW)
    cluster.run_for(3 * cluster.settings.timing.renewal_s)
    lose_disks(cluster, range(3), "stale")
    forget_gateway_ids(cluster)
    start_all_nodes(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)


@pytest.mark.parametrize("false_home_count", [0, 1, 3])
def test_few_false_homes_of_a_restarted_gateway_do_not_stop_the_cluster(false_home_count):
    cluster = start_cluster()
    homes = slice(false_home_count)
    alter_frames(
        cluster, Telemetry, lambda frame: set_values(frame, homes, settled_sequence=2**31 - 1)
    )
    for node in cluster.nodes:
        node.kill(False)
    forget_gateway_ids(cluster)
    start_all_nodes(cluster)
    cluster.run_for(30)
    assert {group.state for group in cluster.get_status().groups} == {"healthy"}


def test_gateway_with_false_ids_alone_cannot_cause_the_reuse_of_a_sequence():
    cluster = start_cluster(gateway_count=1)
    falsify_id(cluster, "setpoints_id")
    cluster.run_for(8)
    lost_sequence = lose_next_dispatch(cluster)
    cluster.run_for(10)
    report = cluster.post_target(TARGET_MW)
    assert isinstance(report, Report) and report.sequence > lost_sequence


@mark_known_issue("without a checksum it equals the proof of a real loss")
def test_false_id_without_a_checksum_does_not_stop_the_cluster():
    cluster = start_cluster()
    falsify_id(cluster, "setpoints_id", **NO_CHECKSUMS)
    restart_every_node(cluster)
    assert {group.state for group in cluster.get_status().groups} == {"healthy"}
