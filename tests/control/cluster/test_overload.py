import numpy as np
import pytest

from cellvpp.audit.records import Lapses, Violation
from cellvpp.cli.status import format_load_shedding
from cellvpp.control.host.shedding import LoadShedder, Priority
from cellvpp.control.warm_up import create_node
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Acknowledgement, Envelopes, MeterReading
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S
from cellvpp.protocol.requests import DerateFeeder, GetCapacity, GetCell
from cellvpp.protocol.views import Capacity, Report
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import compile_change, list_faults, start_change
from tests.control.support import start_cluster
from tests.known_issues import mark_known_issue

INTERVAL_S = 4


def count_lapse_records(cluster):
    return sum(isinstance(record, Lapses) for _, record in cluster.environment.field_records)


def test_leases_are_renewed_by_a_node_that_finds_a_post_in_each_short_burst():
    cluster = start_cluster()
    node_id = cluster.find_head_node(DISPATCHER_GROUP)
    process, request = cluster.nodes[node_id].process, cluster.create_target(-0.1)
    assert any(process.machine.get_head(shard.cell_group) for shard in cluster.topology.shards)
    for _ in range(100):
        process.pause()
        cluster.submit_request(node_id, request, lambda _: None)
        cluster.run_for(0.2)
        process.resume()
        cluster.run_for(0.02)
    assert cluster.find_head_node(DISPATCHER_GROUP) == node_id
    assert count_lapse_records(cluster) == 0


def test_head_that_cannot_renew_hands_off_before_a_lease_lapses(monkeypatch):
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(group)
    with monkeypatch.context() as patch:
        patch.setattr("cellvpp.simulator.virtual.process._BACKGROUND_SLICE_S", 0.005)
        patch.setattr(cluster.nodes[node_id].process.machine, "run_background", lambda now_s: None)
        cluster.run_for(20)
    assert count_lapse_records(cluster) == 0
    assert cluster.find_head_node(group) != node_id
    cluster.run_for(55)
    assert cluster.find_head_node(group) == node_id


def start_twelve_shards(field_model):
    grid = GridSpec(homes=1200, cells=24, feeders=12)
    cluster = VirtualCluster(Scenario(grid=grid, field=FieldSettings(field_model)), shard_count=12)
    cluster.wait_until_ready()
    cluster.run_for(12)
    cluster.start_scenario()
    return cluster


def post_targets(cluster, count):
    """Return the reports, each of which must arrive within its interval."""
    reports = []
    for index in range(count):
        end_s = cluster.loop.now_s + INTERVAL_S
        reports.append(cluster.post_target(-0.2 - 0.1 * (index % 2)))
        assert isinstance(reports[-1], Report)
        assert cluster.loop.now_s < end_s
        cluster.loop.run_until(end_s)
    return reports


def set_load(cluster, processes, load):
    """Slow `processes` until their usual work would take `load` times all of their time."""
    initial_counts = [process.pass_count for process in processes]
    post_targets(cluster, 3)
    for process, initial_count in zip(processes, initial_counts, strict=True):
        process.pass_duration_s = load * 3 * INTERVAL_S / (process.pass_count - initial_count)


def check_recovery(cluster):
    """Check that no lease has lapsed, and that the service is normal after 28 s."""
    assert post_targets(cluster, 7)[-1].unavailable_cell_count == 0
    status = cluster.get_status()
    assert status.load_shedding == {0: [], 1: [], 2: []}
    assert all(group.state == "healthy" for group in status.groups)
    assert not any(record.unforced_count for record in list_faults(cluster, Lapses))
    assert list_faults(cluster, Violation) == []


@pytest.mark.parametrize("field_model", ["ideal", "realistic"])
@pytest.mark.parametrize("part", ["every node", "one node", "fleet"])
def test_twice_the_capacity_costs_no_lease_and_no_report(part, field_model):
    cluster = start_twelve_shards(field_model)
    nodes = [node.process for node in cluster.nodes]
    processes = {"every node": nodes, "one node": nodes[1:2], "fleet": [cluster.fleet]}[part]
    initial_groups = cluster.get_status().groups
    set_load(cluster, processes, 2.0)
    post_targets(cluster, 15)
    status = cluster.get_status()
    if part == "every node":
        assert format_load_shedding(status).count("sheds history_and_views, replanning") == 3
    if part != "one node":
        assert status.groups == initial_groups
    for process in processes:
        process.pass_duration_s = 0.0
    check_recovery(cluster)


def create_three_phase_cluster():
    grid = GridSpec(homes=1200, cells=24, feeders=12, phases=3)
    return VirtualCluster(Scenario(grid=grid, field=FieldSettings("realistic")), shard_count=12)


def test_cluster_that_starts_overloaded_raises_its_limits():
    reference, cluster = create_three_phase_cluster(), create_three_phase_cluster()
    reference.wait_until_ready()
    reference.run_for(30)
    reference.start_scenario()
    set_load(reference, [node.process for node in reference.nodes], 3.0)
    expected_mw = reference.send_request(GetCapacity(), Capacity).baseline_mw
    cluster.run_for(0.5)
    for node, reference_node in zip(cluster.nodes, reference.nodes, strict=True):
        node.process.pass_duration_s = reference_node.process.pass_duration_s

    cluster.run_for(180)

    assert cluster.send_request(GetCapacity(), Capacity).baseline_mw > 0.75 * expected_mw > 0
    assert not any(record.unforced_count for record in list_faults(cluster, Lapses))


def test_twice_the_capacity_leaves_no_gap_in_history():
    cluster, samples = start_twelve_shards("realistic"), []
    set_load(cluster, [node.process for node in cluster.nodes], 2.0)
    cluster.environment.step_observers.append(
        lambda _, output: samples.extend(getattr(output, "history", ()))
    )
    post_targets(cluster, 15)
    for shard in cluster.topology.shards:
        spans_s = {(each.since_s, each.time_s) for each in samples if each.shard == shard.id}
        assert len(spans_s) >= 2
        assert all(end_s - start_s <= MAX_SAMPLE_INTERVAL_S for start_s, end_s in spans_s)


def test_loss_of_a_node_in_an_overloaded_cluster_costs_no_lease():
    cluster = start_twelve_shards("realistic")
    set_load(cluster, [node.process for node in cluster.nodes], 1.5)
    post_targets(cluster, 5)
    cluster.kill_node(max({1, 2} - {cluster.find_head_node(DISPATCHER_GROUP)}))
    post_targets(cluster, 10)
    assert not any(record.unforced_count for record in list_faults(cluster, Lapses))


def test_reads_at_twice_the_capacity_cost_no_lease_and_no_report():
    cluster = start_twelve_shards("ideal")
    processes = [node.process for node in cluster.nodes]
    set_load(cluster, processes, 0.4)
    gap_s = processes[0].pass_duration_s / 2 / len(processes)
    cluster.loop.call_at_each(
        [cluster.loop.now_s + index * gap_s for index in range(round(24 / gap_s))],
        lambda index: cluster.submit_request(index % 3, GetCell(index % 23), lambda _: None),
    )
    assert not any(report.unavailable_cell_count for report in post_targets(cluster, 6))
    assert list(cluster.get_status().load_shedding.values()) == [["history_and_views"]] * 3
    check_recovery(cluster)


def shed_all_work(cluster, monkeypatch):
    monkeypatch.setattr(LoadShedder, "is_shed", lambda *_: True)
    cluster.run_for(2 * INTERVAL_S)
    return cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]


def test_offers_of_an_overloaded_head_outlast_its_longest_period(monkeypatch):
    monkeypatch.setattr("cellvpp.control.cell.polling._SHED_PERIOD_FACTORS", (2.0, 2.0))
    cluster = start_cluster()
    shed_all_work(cluster, monkeypatch)
    for _ in range(32):
        cluster.run_for(0.25)
        assert cluster.send_request(GetCapacity(), Capacity).unavailable_cell_count == 0


def test_overloaded_head_raises_limits_only_in_the_round_after_a_plan(monkeypatch):
    cluster = start_cluster()
    envelopes = shed_all_work(cluster, monkeypatch).envelopes
    ledger, planner = envelopes.issuer.ledger, envelopes.planner
    planned_s = planner.planned_s
    cluster.wait_until(lambda: planner.planned_s > planned_s, 30)
    cluster.run_for(7)
    lowered_w = ledger.limits = np.maximum(ledger.limits // 2, ledger.defaults)
    lease_id = ledger.lease_id
    cluster.run_for(6)
    assert ledger.lease_id > lease_id
    assert (ledger.limits <= lowered_w).all()
    cluster.run_for(12)
    assert ledger.limits.sum() > 1.2 * lowered_w.sum()


def list_cell_head_groups(cluster, node_id):
    node = cluster.nodes[node_id].process.machine
    return {each.cell_group for each in cluster.topology.shards if node.get_head(each.cell_group)}


def test_successor_sends_its_output_between_the_large_heads_that_it_builds(monkeypatch):
    monkeypatch.setattr("cellvpp.control.node._TAKEOVER_S_PER_HOME", 0.01)
    cluster = start_twelve_shards("ideal")
    groups, node = list_cell_head_groups(cluster, 0), cluster.nodes[0].process.machine
    for replica in map(node.role_replicas.get, groups):  # as if one read had brought every vote
        replica.stop_head()
        replica.start_head()
    assert len(list_cell_head_groups(cluster, 0)) == 1
    cluster.wait_until(lambda: list_cell_head_groups(cluster, 0) == groups, 0.2)


def test_late_outcome_of_an_overloaded_shard_restores_its_offers(monkeypatch):
    cluster, packets = start_cluster(), []
    head = shed_all_work(cluster, monkeypatch)
    offering, offered_s = head.envelopes.offering, head.context.now_s
    cluster.wait_until(lambda: offering.offered_s > offered_s)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Acknowledgement) and not packets.append(packet)
    )
    with monkeypatch.context() as patch:
        patch.setattr(head.dispatch, "_send_outcome", lambda _: None)
        assert cluster.post_target(-0.1).unavailable_cell_count >= len(head.model.shard.cells)
    cluster.network.drop_rules.clear()
    for packet in packets:
        cluster.network.deliver_packet(packet)
    monkeypatch.setattr(head.envelopes, "_send_summary", lambda: None)
    cluster.run_for(0.2)
    dispatcher = cluster.list_heads(DISPATCHER_GROUP)[-1]
    assert dispatcher.market.offers.find_reachable(dispatcher.context.now_s)[0]


def test_busy_node_reads_meters_at_once_and_queues_only_a_flood(monkeypatch):
    monkeypatch.setattr(LoadShedder, "has_spare_capacity", False)
    node, queued_counts = create_node(1), []
    for now_s in (0.0, 1.0, 1.01, 1.02):
        node.receive_from_gateway(0, MeterReading(0, 0, 1, None, *np.zeros((4, 1), "i4")), now_s)
        queued_counts.append(node.frame_queue.queued_count)
    assert queued_counts == [0, 0, 1, 2]


def test_leases_of_late_rounds_have_their_full_duration(monkeypatch):
    monkeypatch.setattr("cellvpp.control.cell.polling._SHED_PERIOD_FACTORS", (2.5, 2.5))
    cluster, frames = start_cluster(), []
    head = shed_all_work(cluster, monkeypatch)
    cluster.run_for(10)
    cluster.network.drop_rules.append(lambda packet: frames.append(packet.message))
    cluster.run_for(10)
    (frame,) = (each for each in frames if isinstance(each, Envelopes) and each.shard == 0)
    np.testing.assert_allclose(frame.duration_s, head.envelopes.issuer.direct_lease_s, rtol=1e-6)


def test_large_heads_return_to_a_restarted_node_one_at_a_time(monkeypatch):
    monkeypatch.setattr("cellvpp.control.node._TAKEOVER_S_PER_HOME", 0.01)
    cluster = start_twelve_shards("ideal")
    cluster.kill_node(1)
    cluster.run_for(2)
    cluster.nodes[1].start()
    cluster.wait_until(lambda: list_cell_head_groups(cluster, 1))
    cluster.run_for(0.9)
    assert len(list_cell_head_groups(cluster, 1)) <= 2  # one from each other node
    cluster.wait_until(lambda: len(list_cell_head_groups(cluster, 1)) == 4)


def count_unforced_lapses(cluster):
    return sum(record.unforced_count for record in list_faults(cluster, Lapses))


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_shortfall_names_overload_for_at_most_the_withheld_power(monkeypatch, is_overloaded):
    cluster = start_cluster()
    capacity_mw = cluster.send_request(GetCapacity(), Capacity).down_mw
    for feeder in range(3):
        cluster.submit_request(0, DerateFeeder(feeder, 0.1), lambda _: None)
    cluster.run_for(20)
    monkeypatch.setattr(
        LoadShedder,
        "is_shed",
        lambda _, priority: is_overloaded and priority >= Priority.REPLANNING,
    )
    cluster.run_for(8)
    feasible, infeasible = (cluster.post_target(mw) for mw in (-capacity_mw, -100))
    causes = feasible.shortfall_by_cause_mw
    assert (causes.overload if is_overloaded else causes.capacity) > 0.9 * feasible.shortfall_mw > 1
    assert infeasible.shortfall_by_cause_mw.capacity > 100 - 2 * capacity_mw


def test_requests_for_a_queued_round_add_no_other():
    cluster = start_cluster()
    envelopes = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1].envelopes
    ledger = envelopes.issuer.ledger
    lease_id = ledger.lease_id
    cluster.wait_until(lambda: ledger.lease_id > lease_id)
    cluster.run_for(0.5)
    lease_id = ledger.lease_id
    for _ in range(2):
        envelopes.refresh.request()
    cluster.run_for(1)
    assert ledger.lease_id.sequence == lease_id.sequence + 1


SHORT_OF_TIME = mark_known_issue("shedding cannot free enough time for the renewals")


@pytest.mark.parametrize(
    ("load", "event"),
    [
        (3, "no event"),
        (2, "model change"),
        (2, "node loss"),
        pytest.param(4, "no event", marks=SHORT_OF_TIME),
    ],
)
def test_heavy_overload_costs_no_lease(load, event):
    cluster = start_twelve_shards("realistic")
    index = compile_change(cluster, replaced_transformers=1)
    set_load(cluster, [node.process for node in cluster.nodes], load)
    if event == "model change":
        start_change(cluster, index)
    elif event == "node loss":
        cluster.kill_node(2)
    for _ in range(25):
        cluster.submit_request(0, cluster.create_target(-0.2), lambda _: None)
        cluster.run_for(INTERVAL_S)
    assert count_unforced_lapses(cluster) == 0
