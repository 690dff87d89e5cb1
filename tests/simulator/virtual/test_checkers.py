"""Each checker must fail when its promise is broken."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.run import audit_run
from cellvpp.audit.run_records import DeskRecord
from cellvpp.control.cell.tracking.compliance import ComplianceMonitor
from cellvpp.errors import SafetyError
from cellvpp.numerics.arrays import EV_CHARGER, IMPORT, SOLAR
from cellvpp.protocol.gateway_frames import NO_LEASE, Envelopes, Setpoints, Telemetry
from cellvpp.protocol.requests import DerateFeeder
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import FeederView
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet import telemetry
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock, Target
from cellvpp.simulator.virtual.checkers.device_bounds import measure_uncontrollable_w
from cellvpp.simulator.virtual.checkers.live_envelopes import LiveEnvelopes
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.checkers.recovery import PendingLeaseMonitor, find_recovery_failures
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.disk import VirtualDisk
from cellvpp.simulator.virtual.network import GATEWAY, Packet
from cellvpp.simulator.virtual.run import VirtualRun
from tests.simulator.fleet.scripted_head import ScriptedHead
from tests.simulator.virtual.clusters import (
    CELL_COUNT,
    CELL_GROUP,
    EXTENSION_S,
    GRID,
    record_messages,
    start_cluster,
)


def capture_frame(cluster, frame_type):
    frames = record_messages(cluster, frame_type)
    cluster.post_target(-0.01)
    cluster.wait_until(lambda: frames)
    return frames[0]


def test_home_that_outlives_its_lease_breaks_p1():
    cluster = start_cluster()
    frame = capture_frame(cluster, Envelopes)
    cluster.network.deliver_packet(
        Packet(0, GATEWAY, replace(frame, duration_s=frame.duration_s + 3))
    )
    cluster.network.drop_rules.append(lambda packet: packet.destination == GATEWAY)
    for node in cluster.nodes:
        node.kill()
    with pytest.raises(SafetyError, match="P1"):
        cluster.run_for(15 + EXTENSION_S)


def test_default_that_is_only_in_flight_breaks_p2_after_a_derate():
    cluster = start_cluster()
    frame = capture_frame(cluster, Envelopes)
    cluster.network.drop_rules.append(lambda packet: packet.destination == GATEWAY)
    raised = replace(
        frame, default_export_w=frame.export_limit_w, default_import_w=frame.import_limit_w
    )
    cluster.network.send_packet(Packet(0, GATEWAY, raised))
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    with pytest.raises(SafetyError, match="P2: live envelopes exceed the headroom"):
        cluster.run_for(30 + EXTENSION_S)


@pytest.mark.parametrize("has_defaults", [False, True])
def test_old_default_is_live_until_a_lease_with_defaults_has_settled(has_defaults):
    cluster = start_cluster()
    telemetry, frame = capture_frame(cluster, Telemetry), capture_frame(cluster, Envelopes)
    live = LiveEnvelopes(cluster, cluster.topology.shards[0])
    stored_w, zero_w = live.homes.leases.state.default_w, np.zeros_like(frame.export_limit_w)
    original_w, sequence = stored_w.copy(), frame.lease_id.sequence + 10
    lease = replace(frame, export_limit_w=zero_w, import_limit_w=zero_w)
    lowering_lease = replace(lease, default_export_w=zero_w, default_import_w=zero_w)
    for offset, sent in enumerate((lowering_lease if has_defaults else lease, lowering_lease)):
        lease_id = frame.lease_id._replace(sequence=sequence + offset)
        cluster.network.send_packet(Packet(0, GATEWAY, replace(sent, lease_id=lease_id)))
    stored_w[:] = 0  # both leases arrive
    np.testing.assert_array_equal(live.compute_limits_w(), original_w)

    settled = replace(telemetry, settled_sequence=np.full_like(zero_w, sequence))
    cluster.network.send_packet(Packet(GATEWAY, 0, settled))

    np.testing.assert_array_equal(live.compute_limits_w(), 0 if has_defaults else original_w)


def test_home_that_reports_a_lower_default_as_settled_and_keeps_the_old_one_breaks_p1():
    cluster = start_cluster()
    telemetry, frame = capture_frame(cluster, Telemetry), capture_frame(cluster, Envelopes)
    cluster.network.drop_rules.append(lambda packet: True)
    zero_w, sequence = np.zeros_like(frame.export_limit_w), frame.lease_id.sequence + 10
    names = "export_limit_w", "import_limit_w", "default_export_w", "default_import_w"
    lease = replace(frame, **dict.fromkeys(names, zero_w))
    lease = replace(lease, lease_id=frame.lease_id._replace(sequence=sequence))
    cluster.network.send_packet(Packet(0, GATEWAY, lease))
    state = cluster.fleet.machine.simulations[0].homes.leases.state
    state.applied_w[:] = state.held_w[:] = state.default_w
    state.default_w[:] = 0
    settled = replace(telemetry, settled_sequence=np.full_like(zero_w, sequence))
    cluster.network.send_packet(Packet(GATEWAY, 0, settled))

    with pytest.raises(SafetyError, match="P1"):
        cluster.run_for(1)


@pytest.mark.parametrize("is_new_model", [False, True])
@pytest.mark.parametrize(("has_lease", "expected_var_per_kw"), [(False, 500), (True, 0)])
def test_absorption_lasts_until_its_lease_ends_or_another_is_sent(
    has_lease, expected_var_per_kw, is_new_model
):
    cluster = VirtualCluster(Scenario(grid=replace(GRID, phases=3)), gateway_count=CELL_COUNT)
    cluster.wait_until_ready()
    frame, shard = capture_frame(cluster, Envelopes), cluster.topology.shards[0]
    cluster.network.drop_rules.append(lambda packet: True)
    live = LiveEnvelopes(cluster, shard)
    first = replace(frame, absorbed_var_per_kw=np.full_like(frame.export_limit_w, 500))
    cluster.network.send_packet(Packet(0, GATEWAY, first))
    if is_new_model:
        live = LiveEnvelopes(cluster, shard, [live])
    export_w = frame.export_limit_w if has_lease else np.full_like(frame.export_limit_w, NO_LEASE)

    second = replace(frame, export_limit_w=export_w, absorbed_var_per_kw=None)
    cluster.network.send_packet(Packet(0, GATEWAY, second))

    is_sent = np.zeros(GRID.homes, np.bool_)
    is_sent[cluster.fleet.machine.simulations[0].gateways.scopes[frame.gateway].homes] = True
    assert not is_sent.all()
    np.testing.assert_array_equal(live.compute_absorbed_var_per_kw(), expected_var_per_kw * is_sent)
    cluster.loop.now_s += 100
    assert not live.compute_absorbed_var_per_kw().any()


def test_polled_lease_that_outlasts_its_charge_breaks_p2():
    cluster = start_cluster(
        field=FieldSettings(polled_fraction=1.0, poll_interval_s=8),
        timing=Timing(lease_extension_s=0),
    )
    frame = capture_frame(cluster, Envelopes)
    cluster.network.drop_rules.append(lambda packet: packet.destination == GATEWAY)
    longer = replace(frame, polled_duration_s=frame.polled_duration_s + 30)
    cluster.network.send_packet(Packet(0, GATEWAY, longer))
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    cluster.run_for(25)
    with pytest.raises(SafetyError, match="P2: live envelopes exceed the headroom"):
        cluster.run_for(23)


def test_envelope_that_is_only_in_flight_breaks_p2():
    cluster = start_cluster()
    frame = capture_frame(cluster, Envelopes)
    cluster.network.drop_rules.append(lambda packet: True)
    oversized = replace(frame, export_limit_w=np.full_like(frame.export_limit_w, 20_000))
    with pytest.raises(SafetyError, match="P2: live envelopes exceed the headroom of feeder 0"):
        cluster.network.send_packet(Packet(0, GATEWAY, oversized))


def test_share_that_is_not_durable_breaks_p3(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(VirtualDisk, "sync_file", lambda disk, path: None)
    with pytest.raises(SafetyError, match=r"P3: .* on 0 disks"):
        cluster.post_target(-0.01)


def test_replica_that_loses_an_accepted_share_breaks_p3():
    cluster = start_cluster()
    cluster.post_target(-0.01)
    cluster.list_heads(CELL_GROUP)[0].state.history.clear()
    with pytest.raises(SafetyError, match=r"P3: .* in place of"):
        cluster.post_target(-0.02)


def test_setpoint_that_outlives_its_target_breaks_p4():
    cluster = start_cluster()
    frame = capture_frame(cluster, Setpoints)
    extended = replace(frame, duration_s=frame.duration_s + 2)
    with pytest.raises(SafetyError, match="P4: setpoints outlive target 1"):
        cluster.network.send_packet(Packet(0, GATEWAY, extended))


def test_overstated_or_changed_report_breaks_p4():
    cluster = VirtualCluster(Scenario(grid=GRID))
    checker = watch_promises(cluster)
    cluster.wait_until_ready()
    report = cluster.post_target(-0.01)
    with pytest.raises(SafetyError, match="but homes had confirmed"):
        checker.check_report(DeskRecord(0, 0, 1, -0.01, replace(report, delivered_mw=-0.011)))
    with pytest.raises(SafetyError, match="two different reports"):
        checker.check_report(DeskRecord(0, 0, 1, -0.01, report))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"rebound_mw": -0.002, "delivered_mw": -0.011}, "but the batteries allow"),
        ({"target_mw": 0.0}, "is_zero_target = False"),
    ],
)
def test_false_rebound_or_zero_flag_breaks_p4(fields, message):
    cluster = VirtualCluster(Scenario(grid=GRID))
    checker = watch_promises(cluster)
    cluster.wait_until_ready()
    report = replace(cluster.post_target(-0.01), request_id="other", **fields)
    with pytest.raises(SafetyError, match=message):
        checker.check_report(DeskRecord(0, 0, 1, -0.01, report))


def test_polled_power_beyond_the_sent_terms_breaks_p4():
    field = FieldSettings(polled_fraction=1, polled_battery_fraction=1, poll_interval_s=8)
    block = ScenarioBlock(at_s=0, duration_s=28, export_change_mw=-0.01)
    desk = DeskTable(targets=(Target(0, 0),), blocks=(block,))
    cluster = VirtualCluster(Scenario(grid=GRID, field=field, desk=desk, duration_s=48))
    checker = watch_promises(cluster)
    posts = VirtualRun(cluster).play_to_end().desk

    def check_claim(index, polled_mw):
        report = replace(posts[index].report, request_id=f"{index} {polled_mw}")
        report = replace(report, polled_mw=polled_mw, delivered_mw=polled_mw)
        checker.check_report(replace(posts[index], report=report))

    assert posts[6].report.polled_mw < -0.002
    check_claim(6, posts[6].report.polled_mw)
    for index, polled_mw in ((6, -0.5), (6, 0.001), (-1, -0.001)):
        with pytest.raises(SafetyError, match="but homes had block terms for"):
            check_claim(index, polled_mw)


def test_final_value_that_changes_after_a_read_in_the_run_breaks_p3():
    run = VirtualRun(VirtualCluster(Scenario(grid=GRID, duration_s=20)))
    records = run.play_to_end()
    assert audit_run(records).findings == []

    records.stored_reports[0] = replace(records.stored_reports[0], final_mw=1.0)

    assert [finding.counter for finding in audit_run(records).findings] == ["lost_dispatch"]


def test_cluster_without_a_majority_has_not_recovered():
    events = (KillNode(at_s=1, node=[0, 1]),)
    cluster = VirtualCluster(Scenario(grid=GRID, duration_s=16, events=events))
    run = VirtualRun(cluster)
    cluster.run_for(5)
    status, records = cluster.get_status(), run.play_to_end()
    failures = " ".join(find_recovery_failures(records, audit_run(records).scores, status))
    assert "post 3 has no report" in failures
    assert "none of the last 3 intervals" in failures
    assert "group 0 is still waiting" in failures


def is_recovered_on_target(run, monitor):
    records = run.play_to_end()
    failures = find_recovery_failures(
        records,
        audit_run(records).scores,
        run.cluster.get_status(),
        uncontrollable_w=monitor.uncontrollable_w,
    )
    return not any("intervals is on target" in each for each in failures)


@pytest.mark.parametrize("has_setpoints", [True, False])
def test_recovery_requires_the_power_of_every_responsive_device(monkeypatch, has_setpoints):
    field, desk = FieldSettings(unresponsive_fraction=0.3), DeskTable(targets=(Target(0, -9),))
    cluster = VirtualCluster(Scenario(grid=GRID, field=field, desk=desk, duration_s=100))
    run, monitor = VirtualRun(cluster), PendingLeaseMonitor(cluster)
    run.desk.observers.append(monitor.record_post)
    if not has_setpoints:
        monkeypatch.setattr(
            ComplianceMonitor, "add_test_setpoints", lambda _, row: row[::4].fill(0)
        )
    assert is_recovered_on_target(run, monitor) == has_setpoints


@pytest.mark.parametrize("has_terms", [True, False])
@pytest.mark.parametrize("quantity", ["export_change_mw", "net_export_mw"])
def test_recovery_requires_the_power_of_polled_homes_in_a_block(monkeypatch, quantity, has_terms):
    field = FieldSettings(polled_fraction=1, polled_battery_fraction=0.7, poll_interval_s=8)
    desk = DeskTable(targets=(Target(0, 0),), blocks=(ScenarioBlock(at_s=0, **{quantity: -9}),))
    cluster = VirtualCluster(Scenario(grid=GRID, field=field, desk=desk, duration_s=40))
    if not has_terms:
        monkeypatch.setattr(telemetry, "BLOCK_CONTROL", 0)
    run = VirtualRun(cluster)
    assert is_recovered_on_target(run, PendingLeaseMonitor(cluster)) == has_terms


@pytest.mark.parametrize(("import_limit_w", "is_excused"), [(1379, True), (1380, False)])
def test_charger_is_excused_only_if_its_least_current_exceeds_the_envelope(
    import_limit_w, is_excused
):
    homes = ScriptedHead().homes
    powers = homes.equipment.powers
    for power_w in (powers.minimum_w, powers.maximum_w, powers.actual_w):
        power_w.fill(0)
    powers.minimum_w[EV_CHARGER, 0] = -7000
    homes.leases.state.applied_w[IMPORT, 0] = import_limit_w
    assert measure_uncontrollable_w(homes, True) == is_excused * import_limit_w
    assert measure_uncontrollable_w(homes, False) == 0
    powers.maximum_w[SOLAR, 0] = 1
    assert measure_uncontrollable_w(homes, True) == 0
