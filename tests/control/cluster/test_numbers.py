"""With a right clock no number repeats, even after a loss that looks like a restart."""

import dataclasses
from datetime import timedelta

import numpy as np
import pytest

from cellvpp.counters import compute_epoch_floor
from cellvpp.leases.terms import NO_LEASE_ID
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import GatewayFrame, Telemetry
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import ReportPage
from tests.acceptance.comparison import list_fields
from tests.control.cell.test_validation import alter_frames, set_values
from tests.control.cluster.test_recovery import (
    accept_lost_disks,
    forget_gateway_ids,
    isolate_nodes,
    lose_disks,
    start_all_nodes,
)
from tests.control.limits.test_enforcement import list_limits, set_limit
from tests.control.model_change.support import apply_change, get_model, list_faults, start_cluster
from tests.control.support import hold_messages, restart_every_node
from tests.control.support import start_cluster as start_large_cluster

pytestmark = pytest.mark.usefixtures("current_clock")


def list_epochs(cluster):
    return [group.epoch for group in cluster.get_status().groups]


def use_numbers(cluster):
    """Return the new value of each counter."""
    sequence = cluster.post_target(-0.01).sequence
    set_limit(cluster, feeders=(0,), export_limit_mw=sequence % 7 + 1)
    index = apply_change(cluster, added_homes=2)
    numbers = [sequence, list_limits(cluster).version, get_model(cluster).change.id]
    return [*numbers, index.version, max(index.ids.homes) - 1, *list_epochs(cluster)]


def forget_settled_ids(frame):
    """Act as a restarted gateway that kept its homes' lease ids only in memory."""
    if frame.lease_id != NO_LEASE_ID:
        return frame
    return set_values(frame, slice(None), settled_epoch=0, settled_sequence=0)


def test_old_disks_that_go_unnoticed_reuse_no_number():
    cluster = start_cluster(is_watched=False)
    fleet_index = cluster.fleet.machine.index
    for node in cluster.nodes:
        node.back_up_disk()
    lost_numbers = use_numbers(cluster)
    lose_disks(cluster, range(3), "stale")
    cluster.run_for(60)
    cluster.fleet.machine.successor = cluster.fleet.machine.build_successor(
        fleet_index, cluster.loop.now_s
    )
    cluster.fleet.machine.switch_model(cluster.loop.now_s)
    forget_gateway_ids(cluster)
    alter_frames(cluster, Telemetry, forget_settled_ids)
    start_all_nodes(cluster)
    cluster.run_for(20)

    numbers = use_numbers(cluster)

    assert all(lost < new < 2**53 for lost, new in zip(lost_numbers, numbers, strict=True))


def restart_on_old_disks(has_lost_dispatch):
    """Return the cluster, its accepted sequences, and all that its nodes can observe."""
    cluster = start_large_cluster()
    sequences = [cluster.post_target(-0.1).sequence]
    cluster.run_for(1)
    for node in cluster.nodes:
        node.back_up_disk()
    end_s = cluster.loop.now_s + 3
    hold_messages(cluster, GatewayFrame)  # the homes' energy counters would show other leases
    if has_lost_dispatch:
        sequences.append(cluster.post_target(-0.1).sequence)
    cluster.run_for(end_s - cluster.loop.now_s)
    cluster.environment.rng.seed(1)  # so that both restarts have the same delays
    lose_disks(cluster, range(3), "stale")
    forget_gateway_ids(cluster)
    for simulation in cluster.fleet.machine.simulations.values():
        simulation.homes.reboot_homes(
            np.arange(len(simulation.homes.leases.state.is_leased), dtype=np.int32)
        )
    disks = [
        {path: bytes(content) for path, content in node.disk.durable_files.items()}
        for node in cluster.nodes
    ]
    cluster.run_for(15)
    for simulation in cluster.fleet.machine.simulations.values():
        for gateway in simulation.gateways.members.values():
            gateway.meters.change_points = []  # a restarted gateway has no older measurements
    cluster.run_for(25)
    cluster.network.drop_rules.clear()
    frames = hold_messages(cluster, Telemetry)
    start_all_nodes(cluster)
    cluster.run_for(5)
    telemetry = {each.message.shard: list_fields(cluster, each.message) for each in frames[::-1]}
    cluster.network.drop_rules.clear()
    cluster.run_for(10)
    return cluster, sequences, (disks, telemetry)


def test_loss_that_leaves_no_trace_equals_a_restart_and_reuses_no_sequence():
    histories = [restart_on_old_disks(has_lost_dispatch) for has_lost_dispatch in (False, True)]

    (disks, telemetry), (other_disks, other_telemetry) = (history[2] for history in histories)
    assert disks == other_disks
    assert telemetry.keys() == other_telemetry.keys() != set()
    for shard_id, fields in telemetry.items():
        assert [name for name in fields if fields[name] != other_telemetry[shard_id][name]] == []
    for cluster, sequences, _ in histories:
        report = cluster.post_target(-0.2)
        assert report.delivered_mw == pytest.approx(-0.2, rel=0.02)
        stored = cluster.send_request(ListReports(), ReportPage).dispatches
        assert [each.sequence for each in stored] == [sequences[0], report.sequence]
        page = cluster.send_request(ListReports(cursor=sequences[-1]), ReportPage)
        assert page.dispatches == [report]


@pytest.mark.parametrize("offset_years", [-50, 30, 500])
def test_one_wrong_clock_does_not_move_the_epochs(offset_years):
    cluster = start_large_cluster()
    node = cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)]
    node.settings = dataclasses.replace(
        node.settings,
        read_wall_clock=lambda: cluster.read_wall_clock() + timedelta(days=365 * offset_years),
    )
    cluster.run_for(60)
    first_floor = compute_epoch_floor(cluster.read_wall_clock())
    restart_every_node(cluster)
    last_floor = compute_epoch_floor(cluster.read_wall_clock())

    assert all(first_floor <= epoch <= last_floor for epoch in list_epochs(cluster))


def test_change_after_a_restart_keeps_every_lease():
    """Its version jumps, as after a recovery, but no version has been lost."""
    cluster = start_cluster()
    version = apply_change(cluster, moved_cells=1).version
    cluster.run_for(30)
    restart_every_node(cluster)

    assert apply_change(cluster, added_homes=1).version > version + 1
    cluster.run_for(20)
    assert list_faults(cluster) == []


def test_epoch_of_an_unreachable_node_shows_a_loss_that_the_clock_has_skipped():
    cluster = start_large_cluster(nodes=6)
    group = cluster.topology.shards[0].feeder_group  # no gateway and no sequence shows its loss
    lost_nodes = cluster.settings.placement[group]
    lose_disks(cluster, lost_nodes)
    isolate_nodes(cluster, lost_nodes)
    forget_gateway_ids(cluster)
    cluster.network.drop_rules.append(
        lambda packet: not {packet.source, packet.destination} <= set(range(6))
    )
    cluster.run_for(30)
    start_all_nodes(cluster)
    cluster.find_head_node(group)
    del cluster.network.drop_rules[0]

    accept_lost_disks(cluster, group)
    cluster.run_for(5)
    assert {each.state for each in cluster.get_status().groups} == {"healthy"}
