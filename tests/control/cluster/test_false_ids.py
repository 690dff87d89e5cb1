"""A gateway's false ids do not pass for proof of old disks, and hide no real loss."""

import pytest
from msgspec.structs import replace

from cellvpp.control.cell.state import CellState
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
from tests.control.cluster.test_recovery import accept_lost_disks, lose_disks, start_all_nodes
from tests.control.support import restart_every_node
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP, GRID

FALSE_ID = LeaseId(9, 900)


def report_false_id(cluster, name):
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, **{name: FALSE_ID}))
    cluster.run_for(8)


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
def test_id_that_was_false_before_a_restart_does_not_stop_the_cluster(name):
    cluster = start_cluster()
    sequence = cluster.post_target(TARGET_MW).sequence
    report_false_id(cluster, name)
    assert list_alarms(cluster)[0].startswith(f"gateway 0 reports {name} = [9, 900]")
    for restart_count in (1, 2):
        restart_every_node(cluster)
        assert cluster.post_target(TARGET_MW).sequence == sequence + restart_count


def test_other_gateways_show_old_disks_beside_one_with_false_ids():
    cluster = start_cluster()
    report_false_id(cluster, "setpoints_id")
    lose_next_dispatch(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)


def test_gateway_with_false_ids_alone_cannot_cause_the_reuse_of_a_sequence():
    cluster = start_cluster(gateway_count=1)
    report_false_id(cluster, "setpoints_id")
    lost_sequence = lose_next_dispatch(cluster)
    cluster.run_for(cluster.settings.timing.envelope_lease_s + 10)
    report = cluster.post_target(TARGET_MW)
    assert isinstance(report, Report) and report.sequence > lost_sequence


def test_snapshot_names_a_gateway_with_false_ids_until_it_is_corrected():
    cluster = start_cluster()

    def load_false_fields():
        (head,) = cluster.list_heads(CELL_GROUP)
        state = CellState(head.model.shard)
        state.restore_snapshot(head.state.create_snapshot())
        return state.false_ids.fields

    report_false_id(cluster, "setpoints_id")
    assert load_false_fields() == ((0, "setpoints_id"),)
    cluster.network.drop_rules.clear()
    cluster.run_for(20)
    assert load_false_fields() == ()


@mark_known_issue("it equals the proof of a real loss")
def test_id_that_is_first_false_after_a_restart_does_not_stop_the_cluster():
    cluster = start_cluster()
    for node in cluster.nodes:
        node.kill(False)
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, setpoints_id=FALSE_ID))
    start_all_nodes(cluster)
    cluster.run_for(30)
    assert "waiting" not in {group.state for group in cluster.get_status().groups}
