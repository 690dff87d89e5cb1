"""Open bugs of full disks, old disks and `recover`."""

import errno
from unittest.mock import patch

import pytest

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import GatewayFrame
from cellvpp.protocol.model_change import ChangeOptions, ModelView
from cellvpp.protocol.requests import (
    ApplyModel,
    DecideChange,
    ListReports,
    RecoverGroups,
)
from cellvpp.protocol.views import ReportPage, Status
from cellvpp.simulator.virtual.model_player import upload_model
from tests.control.cluster.test_recovery import forget_gateway_ids, lose_disks, start_all_nodes
from tests.control.model_change import support
from tests.control.model_change.support import compile_change, get_model, start_change
from tests.control.support import hold_messages
from tests.known_issues import mark_known_issue

pytestmark = pytest.mark.usefixtures("current_clock")


@pytest.fixture
def cluster(current_clock):
    return support.start_cluster(is_watched=False)


def wait_for_stage(cluster, *stages):
    cluster.wait_until(lambda: get_model(cluster).change.stage in stages, 200)


def apply_change(cluster, **edits):
    index = compile_change(cluster, **edits)
    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    return index


def recover_first_node(cluster):
    """Continue from node 0, which is down, with empty disks on the others."""
    lease_expiry_s = cluster.settings.timing.lease_expiry_s
    lose_disks(cluster, (1, 2))
    cluster.run_for(lease_expiry_s + 2)
    if not isinstance(response := cluster.send_request(RecoverGroups([1, 2]), Status), Status):
        raise RuntimeError(f"RecoverGroups was refused: {response}")
    start_all_nodes(cluster)
    cluster.run_for(lease_expiry_s + 10)


@mark_known_issue("full-disk-blocks-model-changes: a head keeps its group without the new files")
def test_model_change_activates_while_the_disk_of_one_head_is_full(cluster):
    dispatcher_node = cluster.find_head_node(DISPATCHER_GROUP)
    full_node = max({group.head for group in cluster.get_status().groups} - {dispatcher_node})
    other_nodes = [node for node in cluster.nodes if node.settings.node_id != full_node]
    index = compile_change(cluster, replaced_transformers=6)
    error = OSError(errno.ENOSPC, "No space left on device")
    options = ChangeOptions("at_once", timeout_s=30)
    with patch.object(cluster.environment.rng, "sample", return_value=other_nodes):
        upload_model(cluster, index)

    with patch.object(cluster.nodes[full_node].settings.store, "put", side_effect=error):
        cluster.send_request(ApplyModel(index.digest, "change", options), ModelView)
        wait_for_stage(cluster, "active", "aborted")

    change = get_model(cluster).change
    assert (change.stage, change.error) == ("active", None)


@mark_known_issue("K1: with restarted gateways, nothing shows a loss that has no round of leases")
def test_old_disks_with_restarted_gateways_do_not_lose_a_dispatch_silently(cluster):
    sequence = cluster.post_target(-0.01).sequence
    lose_disks(cluster, range(3), "stale")
    forget_gateway_ids(cluster)
    start_all_nodes(cluster)
    cluster.run_for(15)

    is_waiting = cluster.get_status().groups[DISPATCHER_GROUP].state == "waiting"
    assert is_waiting or sequence in [
        report.sequence for report in cluster.send_request(ListReports(10), ReportPage).dispatches
    ]


@mark_known_issue("K24: new ids rise by only one in 2 s of the clock")
def test_home_ids_do_not_repeat_after_old_disks_have_lost_a_change(cluster):
    first_ids = set(cluster.topology.index.ids.homes)
    lost_ids = set(apply_change(cluster, added_homes=60).ids.homes) - first_ids
    hold_messages(cluster, GatewayFrame)
    lose_disks(cluster, range(3), "stale")
    start_all_nodes(cluster)
    cluster.run_for(5)

    assert not lost_ids & set(compile_change(cluster, added_homes=1).ids.homes)


@mark_known_issue("K26: recover compares only the version of a held change")
def test_recovery_does_not_activate_a_change_that_the_lost_nodes_aborted(cluster):
    held = compile_change(cluster, replaced_transformers=1)
    other = compile_change(cluster, replaced_transformers=2)  # with the same version
    change_id = start_change(cluster, held, activation="on_confirmation").change.id
    wait_for_stage(cluster, "prepared")
    cluster.kill_node(0)
    cluster.run_for(3)
    cluster.send_request(DecideChange(change_id, is_confirmed=False), ModelView)
    wait_for_stage(cluster, "aborted")
    start_change(cluster, other)
    wait_for_stage(cluster, "active")
    cluster.run_for(5)

    recover_first_node(cluster)

    assert get_model(cluster).digest != held.digest
