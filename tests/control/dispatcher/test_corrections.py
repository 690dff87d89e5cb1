"""Corrections of a target between dispatches."""

import math

import pytest
from msgspec.structs import replace

from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.dispatcher import corrections
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.messages import MeteredBaseline, Shares, Summary
from cellvpp.protocol.requests import DerateFeeder, GetCapacity
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import Capacity, FeederView, Report
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages, start_cluster
from tests.simulator.virtual.clusters import hold_packets, record_messages


def test_head_survives_correcting_a_dispatch_that_addressed_no_shard():
    cluster = start_cluster()
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    head.resources.dispatchers["default"].market.store_baseline(
        MeteredBaseline(DISPATCHER_GROUP, 0, 0, 0.0, 1.0)
    )
    hold_messages(cluster, Summary)
    head.market.offers.withdraw_offers(slice(None))
    target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
    assert cluster.send_request(target, Report).accepted_mw == 0
    cluster.run_for(2)
    assert cluster.list_heads(DISPATCHER_GROUP) == [head]


def test_corrections_of_a_new_head_follow_those_of_the_previous_one():
    cluster = start_cluster([CloudEdge(at_s=0, solar_systems=1400, ramp_s=30)])
    messages, numbers = record_messages(cluster, Shares), []
    for _ in range(2):
        node_id = cluster.find_head_node(DISPATCHER_GROUP)
        messages.clear()
        target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
        cluster.send_request(target, Report, node_id)
        cluster.run_for(6)
        numbers.append({message.terms.correction for message in messages} - {0})
        cluster.kill_node(node_id)
        cluster.nodes[node_id].start()
        cluster.run_for(4)
    assert max(numbers[0]) < min(numbers[1])


def test_infeasible_target_takes_new_capacity_before_its_next_report():
    cluster = start_cluster()
    feeder_ids = range(len(cluster.topology.index.ids.feeders))
    for feeder_id in feeder_ids:
        cluster.send_request(DerateFeeder(feeder_id, 0.2, 0), FeederView)
    cluster.run_for(40)
    report = cluster.post_target(-100)
    for feeder_id in feeder_ids:
        cluster.send_request(DerateFeeder(feeder_id, 1.0, 1), FeederView)
    cluster.run_for(10)
    true_mw = measure_change_mw(cluster)
    assert true_mw < 1.1 * report.expected_mw
    assert cluster.post_target(-100).delivered_mw < 1.1 * report.delivered_mw


class ShrinkingShard:
    """A dispatch of half of the capacity, during which one shard's offers fall and recover."""

    def __init__(self, monkeypatch):
        field = FieldSettings(battery_state_of_charge=0.5)  # so the setpoints offset no rebound
        self.cluster = cluster = start_cluster(timing=Timing(target_validity_s=30), field=field)
        self.shard, self.offer_fraction = cluster.topology.shards[1], 1.0
        update_offers = CellOffering.update_offers

        def scale_offers(offering, leases):
            if offering._context.group == self.shard.cell_group:
                offering.offer_fractions = offering.offer_fractions * self.offer_fraction
            update_offers(offering, leases)

        monkeypatch.setattr(CellOffering, "update_offers", scale_offers)
        self._frames = record_messages(cluster, Setpoints)
        capacity_mw = cluster.send_request(GetCapacity(), Capacity).up_mw
        self.target_w = 1e6 * cluster.post_target(round(capacity_mw / 2, 3)).target_mw

    def list_totals_in_force_w(self):
        """Return the sum of all shards' setpoints after each frame, once each has had one."""
        newest_w, totals_w = {}, []
        for frame in self._frames:
            newest_w[frame.shard] = int(frame.change_w.sum())
            totals_w += [sum(newest_w.values())] * (len(newest_w) == 3)
        return totals_w


@pytest.mark.parametrize("has_failover", [False, True])
def test_setpoints_never_pass_the_target_if_a_shard_misses_its_corrections(
    monkeypatch, has_failover
):
    dispatch = ShrinkingShard(monkeypatch)
    cluster, group = dispatch.cluster, dispatch.shard.cell_group
    hold_packets(
        cluster, lambda packet: isinstance(packet.message, Shares) and packet.message.group == group
    )
    dispatch.offer_fraction = 0.3
    if has_failover:
        cluster.kill_node(node_id := cluster.find_head_node(DISPATCHER_GROUP))
        cluster.nodes[node_id].start()
    cluster.run_for(10)
    dispatch.offer_fraction = 1.0
    cluster.run_for(12)

    totals_w = dispatch.list_totals_in_force_w()
    assert min(totals_w) < 0.99 * dispatch.target_w
    assert max(totals_w) <= dispatch.target_w + 10


@pytest.mark.parametrize("has_failover", [False, True])
def test_other_shards_take_over_the_power_that_a_shard_has_released(monkeypatch, has_failover):
    dispatch = ShrinkingShard(monkeypatch)
    cluster, dispatch.offer_fraction = dispatch.cluster, 0.3
    if has_failover:
        cluster.kill_node(node_id := cluster.find_head_node(DISPATCHER_GROUP))
        cluster.nodes[node_id].start()
    cluster.run_for(10)

    totals_w = dispatch.list_totals_in_force_w()
    assert min(totals_w) < 0.99 * dispatch.target_w
    assert max(totals_w) <= dispatch.target_w + 10
    assert totals_w[-1] == pytest.approx(dispatch.target_w, rel=0.01)


def test_backlog_of_offers_causes_one_clearing_now_and_one_after_it(monkeypatch):
    monkeypatch.setattr(corrections, "_MAX_UNLIMITED_SHARD_COUNT", 2)
    cluster = start_cluster()
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    cluster.send_request(cluster.create_target(-0.5), Report)
    cluster.run_for(0.3)
    corrector, clearings = head.resources.dispatchers["default"].sequencer.corrector, []
    cluster.wait_until(lambda: not corrector._is_in_gap)
    corrector._unscheduled_s = -math.inf
    scheduler = head.context._scheduler

    def clear_slowly():
        clearings.append(scheduler.now_s)
        scheduler.now_s += 0.01  # longer than the gap
        return False

    monkeypatch.setattr(corrector, "_correct_plan", clear_slowly)
    for _ in range(10):
        corrector.handle_new_offers()
    assert len(clearings) == 1
    scheduler.fire_timers()
    assert len(clearings) == 1
    scheduler.now_s += 0.002
    scheduler.fire_timers()
    assert len(clearings) == 2
