"""Directed tests of the lease and recovery rules that need a whole cluster.

The promise checkers watch every test, and raise from inside `run_for`.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.consensus.messages import Append
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.messages import Grants, Summary
from cellvpp.protocol.requests import DerateFeeder, GetFeeder, GetReport, Refusal
from cellvpp.protocol.views import FeederView, Report
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.virtual.network import Packet
from tests.simulator.virtual.clusters import (
    CELL_COUNT,
    CELL_GROUP,
    EXTENSION_S,
    FEEDER_GROUP,
    hold_packets,
    record_messages,
    start_cluster,
)

CUT_HOMES = CutCells(at_s=0, cells=CELL_COUNT, link="devices")
CUT_FEEDER_LINK = CutCells(at_s=0, cells=CELL_COUNT, link="feeder")

parametrize_tiers = pytest.mark.parametrize(
    ("group", "lease_type"),
    [(CELL_GROUP, Envelopes), (FEEDER_GROUP, Grants)],
    ids=["cell", "feeder"],
)


def hold_appends(cluster, group):
    return hold_packets(
        cluster, lambda packet: isinstance(packet.message, Append) and packet.message.group == group
    )


def list_held_spare_mw(cluster):
    """Return how much export each cell's homes hold above their defaults."""
    simulation = cluster.fleet.machine.simulations[0]
    state, first_homes = simulation.homes.leases.state, simulation.grid.lv.connection_start[:-1]
    return np.add.reduceat((state.held_w - state.default_w)[0], first_homes) / 1e6 - 1e-9


def get_spare_export_mw(cluster):
    feeder = cluster.send_request(GetFeeder(0), FeederView)
    return feeder.export_headroom_mw - feeder.default_export_mw


@parametrize_tiers
def test_rule_2_round_is_sent_only_after_its_commit(group, lease_type):
    cluster = start_cluster()
    appends = hold_appends(cluster, group)
    leases = record_messages(cluster, lease_type)
    cluster.run_for(5)
    assert appends
    assert not leases
    cluster.network.drop_rules.clear()
    cluster.wait_until(lambda: leases, timeout_s=4)


@parametrize_tiers
def test_rule_3_slow_round_echoes_the_token_from_before_its_commit(group, lease_type):
    cluster = start_cluster()
    leases = record_messages(cluster, lease_type)
    cluster.wait_until(lambda: leases)
    cluster.run_for(1)
    previous_token_s = leases.pop().token.time_s
    hold_appends(cluster, group)
    cluster.run_for(8)  # the round starts after 3 s, and a newer token arrives after 7 s
    cluster.network.drop_rules.clear()
    cluster.wait_until(lambda: leases, timeout_s=4)
    assert leases[0].token.time_s - previous_token_s == pytest.approx(4, abs=0.1)


def test_rule_7_cell_keeps_its_grant_while_its_homes_hold_old_envelopes():
    cluster = start_cluster(CUT_HOMES)
    spare_mw = list_held_spare_mw(cluster).sum()
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    cluster.run_for(9 + EXTENSION_S)
    assert get_spare_export_mw(cluster) >= spare_mw > 0
    cluster.run_for(12)
    assert get_spare_export_mw(cluster) == 0


def test_rule_7_cut_cell_does_not_delay_the_release_of_other_cells_grants():
    cluster = start_cluster()
    cluster.feeder_links.set_cuts([replace(CUT_FEEDER_LINK, cells=1)])
    ledger = cluster.list_heads(FEEDER_GROUP)[-1].grants.ledger
    previous_w = ledger.limits[EXPORT]
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    cluster.run_for(13)
    charges_w = ledger.compute_charges(cluster.list_heads(FEEDER_GROUP)[-1].context.now_s)[EXPORT]
    assert np.count_nonzero(charges_w >= previous_w) == 1


def test_rule_7_cell_releases_a_grant_only_after_the_commit():
    cluster = start_cluster()
    summaries = record_messages(cluster, Summary)
    cluster.run_for(4)
    appends = hold_appends(cluster, CELL_GROUP)
    cluster.wait_until(lambda: appends)
    envelopes = cluster.list_heads(CELL_GROUP)[0].envelopes
    (before,) = (summary.grant_request for summary in summaries if summary.grant_request)
    after = envelopes.issuer.create_grant_request(envelopes.sample.rows, before.demand)
    np.testing.assert_array_equal(after.held_ids, before.held_ids)


def test_rule_8_envelopes_end_with_the_last_grant_of_a_cut_cell():
    cluster = start_cluster()
    leases = record_messages(cluster, Envelopes)
    cluster.feeder_links.set_cuts([CUT_FEEDER_LINK])
    cluster.run_for(30 + EXTENSION_S)
    assert any(0 < frame.duration_s.max() < 8 for frame in leases)
    assert get_spare_export_mw(cluster) == 0


@pytest.mark.parametrize("group", [CELL_GROUP, FEEDER_GROUP], ids=["cell", "feeder"])
def test_rule_9_new_head_keeps_charging_for_unreachable_homes(group):
    cluster = start_cluster(CUT_HOMES)
    spare_mw = list_held_spare_mw(cluster).sum()
    held_w = cluster.fleet.machine.simulations[0].homes.leases.state.held_w.copy()
    cluster.feeder_links.set_cuts([CUT_FEEDER_LINK] if group == FEEDER_GROUP else [])
    # Without the derate, new grants would cover the old envelopes even if nothing charged them.
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    cluster.kill_node(cluster.find_head_node(group))
    cluster.run_for(12 + EXTENSION_S)
    assert get_spare_export_mw(cluster) >= spare_mw > 0
    # A cell head without telemetry releases no grant, so the feeder's charge does not show its own.
    head = cluster.list_heads(CELL_GROUP)[-1]
    assert (head.envelopes.issuer.ledger.compute_charges(head.context.now_s) >= held_w).all()
    cluster.run_for(16)
    assert get_spare_export_mw(cluster) == 0


def test_rule_9_grant_of_the_previous_head_authorises_nothing():
    cluster = start_cluster()
    grants = hold_packets(cluster, lambda packet: isinstance(packet.message, Grants))
    cluster.wait_until(lambda: grants)
    cluster.feeder_links.set_cuts([CUT_FEEDER_LINK])
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    node_id = cluster.find_head_node(CELL_GROUP)
    leases = record_messages(cluster, Envelopes)
    # The worst case is that the two heads' clocks happen to agree.
    old = grants[0].message
    token = old.token._replace(time_s=cluster.nodes[node_id].process.clock.read_s())
    cluster.network.deliver_packet(Packet(grants[0].source, node_id, replace(old, token=token)))
    cluster.run_for(8)
    assert not leases


def test_late_copy_of_a_derate_does_not_undo_a_newer_one():
    cluster = start_cluster()
    first = DerateFeeder(0, 0.9, rating_version=0)
    assert cluster.send_request(first, FeederView).rating_version == 1
    assert cluster.send_request(first, FeederView).rating_version == 1
    cluster.send_request(DerateFeeder(0, 0.2, rating_version=1), FeederView)
    assert cluster.send_request(first, FeederView).reason == "conflict"
    assert cluster.send_request(GetFeeder(0), FeederView).rating_factor == 0.2


def test_report_survives_a_power_loss_of_every_node():
    cluster = start_cluster()
    report = cluster.post_target(-0.01)
    for node in cluster.nodes:
        node.kill(discard_unsynced=True)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()
    assert cluster.send_request(GetReport(report.sequence), Report) == report


def test_replica_with_an_empty_disk_forms_no_majority_with_one_that_lags():
    cluster = start_cluster()
    head = cluster.find_head_node(DISPATCHER_GROUP)
    erased, lagging = (node_id for node_id in range(3) if node_id != head)
    cluster.network.drop_rules.append(
        lambda packet: (
            packet.destination == lagging
            and isinstance(packet.message, Append)
            and packet.message.group == DISPATCHER_GROUP
        )
    )
    report = cluster.post_target(-0.01)
    cluster.network.drop_rules[:] = [lambda packet: head in (packet.source, packet.destination)]
    cluster.kill_node(erased)
    cluster.nodes[erased].damage_disk("empty")
    cluster.nodes[erased].start()
    cluster.run_for(15)
    assert isinstance(cluster.post_target(-0.02, lagging), Refusal)
    cluster.network.drop_rules.clear()
    cluster.wait_until_ready()
    assert cluster.send_request(GetReport(report.sequence), Report).request_id == report.request_id
