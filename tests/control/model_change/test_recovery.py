"""`recover` after a model change."""

import numpy as np
import pytest

from cellvpp.counters import SEQUENCE_SKIP
from cellvpp.model.index import load_index
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import DecideChange, RecoverGroups
from cellvpp.protocol.views import Status
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.virtual.model_player import upload_model
from tests.control.model_change.support import (
    apply_change,
    compile_change,
    get_model,
    start_change,
    start_cluster,
    wait_for_stage,
)


def wait_for_proposed_index(cluster):
    for _ in range(1000):
        for head in cluster.list_heads(DISPATCHER_GROUP):
            if change := head.state.change:
                return load_index(head.context.settings.store, change.model.digest)
        cluster.run_for(0.01)
    raise AssertionError("the recovered dispatcher has proposed no model")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_recovery_uses_the_lease_duration_of_the_active_model(is_restarted):
    cluster = start_cluster(is_watched=False)
    apply_change(cluster, timing={"envelope_lease_s": 200, "grant_lease_s": 220})
    for node_id in (0, 1, 2) if is_restarted else (1, 2):
        cluster.kill_node(node_id)
    cluster.nodes[0].start()
    cluster.run_for(65)
    refusal = cluster.send_request(RecoverGroups([1, 2]), Status, node_id=0)
    assert "its leases may be live for 262 s" in refusal.message


def recover_past_change(cluster, is_survivor_empty=False, **edits):
    """Return the index that only the lost nodes had, and the one that replaces it."""
    lease_expiry_s = cluster.scenario.timing.lease_expiry_s
    cluster.kill_node(0)
    lost_index = apply_change(cluster, **edits)
    cluster.run_for(60)
    for node_id in (1, 2):
        cluster.kill_node(node_id)
    if is_survivor_empty:
        cluster.nodes[0].damage_disk("empty")
    cluster.nodes[0].start()
    cluster.run_for(lease_expiry_s + 2)
    assert isinstance(cluster.send_request(RecoverGroups([1, 2]), Status, node_id=0), Status)
    for node_id in (1, 2):
        cluster.nodes[node_id].damage_disk("empty")
        cluster.nodes[node_id].start()
    cluster.run_for(lease_expiry_s - 1)
    proposed = wait_for_proposed_index(cluster)
    upload_model(cluster, proposed)  # a virtual fleet does not fetch models
    cluster.run_for(20)
    return lost_index, proposed


def test_survivor_that_missed_a_change_continues_above_its_version():
    cluster = start_cluster(is_watched=False)
    lost_index, proposed = recover_past_change(cluster, moved_cells=1, added_homes=2)

    assert get_model(cluster).version == cluster.fleet.machine.index.version > lost_index.version
    assert cluster.post_target(-0.01).unavailable_cell_count == 0
    index = apply_change(cluster, added_homes=2)
    assert min(set(index.ids.homes) - set(proposed.ids.homes)) >= lost_index.next_ids.homes


@pytest.mark.parametrize("is_survivor_empty", [False, True])
def test_lease_that_a_missed_change_lengthened_stays_charged(is_survivor_empty):
    cluster = start_cluster(FieldLink(at_s=60, cells=2, offline=1), is_watched=False)
    recover_past_change(
        cluster, is_survivor_empty, timing={"envelope_lease_s": 600, "grant_lease_s": 700}
    )
    cluster.run_for(2 * cluster.scenario.timing.lease_expiry_s)

    old_lease_count = 0
    for shard in cluster.topology.shards:
        leases = cluster.fleet.machine.simulations[shard.id].homes.leases.state
        [head] = cluster.list_heads(shard.cell_group)
        charges_w = head.envelopes.issuer.ledger.compute_charges(head.context.now_s)
        assert (charges_w.clip(0) >= leases.held_w.clip(0, head.model.register.installed_w)).all()
        old_lease_count += np.count_nonzero(leases.is_leased[head.telemetry.status == OFFLINE])
    assert old_lease_count > 0
    report = cluster.post_target(-0.01)
    assert report.unavailable_cell_count == 2
    assert report.sequence > SEQUENCE_SKIP


def recover_during_held_change(is_confirmed):
    cluster = start_cluster(is_watched=False)
    index = compile_change(cluster, moved_cells=1)
    change = start_change(cluster, index, activation="on_confirmation").change
    wait_for_stage(cluster, "prepared")
    cluster.run_for(2)
    cluster.kill_node(0)
    cluster.run_for(5)
    if is_confirmed:
        cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
        wait_for_stage(cluster, "active")
    for node_id in (1, 2):
        cluster.kill_node(node_id)
    cluster.nodes[0].start()
    cluster.run_for(cluster.scenario.timing.lease_expiry_s + 2)
    cluster.send_request(RecoverGroups([1, 2]), Status, node_id=0)
    cluster.run_for(cluster.scenario.timing.lease_expiry_s + 30)
    return cluster


def test_homes_get_leases_after_a_recovery_that_loses_the_confirmation_of_a_held_change():
    cluster = recover_during_held_change(is_confirmed=True)

    assert cluster.post_target(-0.01).unavailable_cell_count == 0


def test_change_that_was_never_confirmed_stays_held_after_a_recovery():
    cluster = recover_during_held_change(is_confirmed=False)

    assert get_model(cluster).change.stage == "prepared"
    assert cluster.post_target(-0.01).unavailable_cell_count == 0


def test_empty_cluster_waits_for_recover_after_a_model_change():
    cluster = start_cluster(is_watched=False)
    apply_change(cluster, moved_cells=1)
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        node.damage_disk("empty")
    for node in cluster.nodes:
        node.start()
    cluster.run_for(45)

    assert {group.state for group in cluster.get_status().groups} == {"waiting"}
