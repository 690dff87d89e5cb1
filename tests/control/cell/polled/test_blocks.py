"""Blocks that need polled homes, judged by true power with every promise checked."""

from datetime import timedelta
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.false_report import list_outcomes
from cellvpp.audit.run import audit_run
from cellvpp.audit.tracking import TrackingMeter
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import (
    AVAILABILITY_READING,
    BLOCK_CONTROL,
    BLOCK_FIELDS,
    Envelopes,
    Telemetry,
)
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_events import CloudEdge, EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.cell.test_validation import alter_frames
from tests.control.dispatcher.schedule.support import cancel_block, list_reports, measure_power_mw
from tests.simulator.virtual.clusters import CELL_GROUP, record_messages

POLL_INTERVAL_S = 32
START_S = 60
# The baseline is 1.39 MW, and direct homes offer about 1.1 MW less.
BLOCK = ScenarioBlock(START_S, net_export_mw=0.0)
TOLERANCE_MW = 0.028  # 2% of that change


class Outcomes(NamedTuple):
    """Arrays by interval."""

    times_s: np.ndarray  # of the posts
    change_mw: np.ndarray
    net_export_mw: np.ndarray
    reports: list

    def select_period(self, from_s, until_s=np.inf):
        indices = np.flatnonzero((from_s <= self.times_s) & (self.times_s < until_s))
        assert len(indices)
        return Outcomes(*(each[indices] for each in self[:3]), [self.reports[i] for i in indices])

    def list_field(self, name):
        return np.array([getattr(report, name) for report in self.reports])

    def list_uncovered_times_s(self):
        low_mw, high_mw = self.list_field("expected_range_mw").T
        is_covered = (low_mw - 1e-3 <= self.change_mw) & (self.change_mw <= high_mw + 1e-3)
        return self.times_s[~is_covered].tolist()


def check_terms(frame):
    for _, _, *names, _ in BLOCK_FIELDS:
        for name, limit_w in zip(names, (frame.export_limit_w, frame.import_limit_w), strict=True):
            if (block_w := getattr(frame, name)) is not None:
                assert (block_w <= limit_w.clip(0))[limit_w != UNKNOWN].all()


def start_run(blocks, duration_s, *events, targets=(), **field):
    field = {"polled_fraction": 0.7, "poll_interval_s": POLL_INTERVAL_S} | field
    scenario = Scenario(
        duration_s=duration_s,
        grid=GridSpec(homes=600, ev_chargers=200, cells=3, feeders=1),
        field=FieldSettings(**field),
        desk=DeskTable(blocks=tuple(blocks), targets=targets),
        events=events,
    )
    cluster = VirtualCluster(scenario, physics_step_s=1, shard_count=1)
    checker, run = watch_promises(cluster), VirtualRun(cluster)
    run.desk.observers.append(checker.check_report)
    cluster.network.add_observer(Envelopes, lambda packet: check_terms(packet.message))
    return run


def finish_run(run):
    records = run.play_to_end()
    result = audit_run(records)
    assert result.findings == []
    pairs = [(post, result.scores[post.index]) for post, _ in records.list_received_reports()]
    return Outcomes(
        np.array([4 * post.index for post, _ in pairs]),
        np.array([score.true_mw for _, score in pairs]),
        np.array([score.true_net_export_mw for _, score in pairs]),
        [post.report for post, _ in pairs],
    )


def get_homes(run):
    return run.cluster.fleet.machine.simulations[0].homes


def get_polled_setpoints_w(run):
    homes = get_homes(run)
    return homes.leases.state.setpoint_w[:, homes.polled.is_polled]


def drop_packets(run, is_dropped):
    run.cluster.network.drop_rules.append(is_dropped)


def is_gateway_packet(packet):
    return GATEWAY in (packet.source, packet.destination)


def assert_on_target(outcomes, from_s, until_s=np.inf, net_export_mw=0.0):
    period = outcomes.select_period(from_s, until_s)
    assert period.net_export_mw == pytest.approx(net_export_mw, abs=TOLERANCE_MW)


def test_block_beyond_the_direct_homes_is_met_from_its_start_to_its_end():
    run = start_run([BLOCK], 380)
    run.cluster.run_for(START_S - 1)
    capacity = run.cluster.send_request(GetCapacity(), Capacity)
    assert capacity.down_mw < capacity.baseline_mw < capacity.down_mw + capacity.polled_down_mw

    outcomes = finish_run(run)

    assert not outcomes.select_period(0, START_S).change_mw.any()
    assert_on_target(outcomes, START_S, BLOCK.end_s - 4)
    # The rebound of the few batteries that the block has taken into their taper remains.
    assert outcomes.select_period(BLOCK.end_s).change_mw == pytest.approx(0, abs=1e-4)
    assert outcomes.list_uncovered_times_s() == []
    steady = outcomes.select_period(START_S + 2 * POLL_INTERVAL_S, BLOCK.end_s - 8)
    assert (steady.list_field("polled_mw") < -0.4).all()
    assert np.diff(steady.list_field("expected_range_mw")).max() < 0.2 * 1.39
    run.cluster.run_for(15)
    assert measure_power_mw(run.cluster, has_rebound=False)[0] == 0


def test_block_releases_no_capacity():
    limits_w = []
    for blocks in ([], [BLOCK]):
        cluster = start_run(blocks, 140).cluster
        frames = record_messages(cluster, Envelopes)
        cluster.run_for(140)
        is_polled = cluster.fleet.machine.simulations[0].homes.polled.is_polled
        limits_w.append(frames[-1].export_limit_w[is_polled].sum())
    assert frames[-1].block_export_limit_w[is_polled].sum() < 0.7 * limits_w[1]
    assert limits_w[1] == pytest.approx(limits_w[0], rel=0.03)


def test_change_is_served_by_polled_batteries_but_by_no_limit():
    block = ScenarioBlock(START_S, -9.0)
    run = start_run([block], 100, polled_battery_fraction=0.8)
    run.cluster.run_for(90)
    setpoints_w = get_polled_setpoints_w(run)
    assert setpoints_w[BATTERY].sum() < -100_000
    assert not setpoints_w[[EV_CHARGER, SOLAR]].any()
    outcomes = finish_run(run)
    assert outcomes.list_uncovered_times_s() == []
    assert outcomes.reports[-1].shortfall_by_cause_mw.capacity > 8


def test_polled_homes_alone_ramp_between_adjacent_blocks_that_they_fetched_together():
    blocks = ScenarioBlock(0, net_export_mw=0.5), ScenarioBlock(300, ramp_s=40, net_export_mw=0.1)
    run = start_run(blocks, 348, polled_fraction=1, polled_battery_fraction=1)
    run.cluster.run_for(298)
    drop_packets(run, lambda packet: isinstance(packet.message, Envelopes))
    expected_mw = [0.5, 0.4, 0.3, 0.2, 0.1]

    run.cluster.run_for(2)
    true_mw = [measure_power_mw(run.cluster)[1]]
    for _ in expected_mw[1:]:
        run.cluster.run_for(10)
        true_mw.append(measure_power_mw(run.cluster)[1])

    assert true_mw == pytest.approx(expected_mw, abs=0.04)


def test_chargers_serve_a_higher_net_export_but_keep_the_charging_for_their_departure():
    surge = EvSurge(at_s=0, ev_chargers=60, ramp_s=0)
    run = start_run([ScenarioBlock(100, net_export_mw=1.5)], 140, surge, polled_fraction=1)
    run.cluster.run_for(130)
    powers = get_homes(run).equipment.powers
    assert get_polled_setpoints_w(run)[EV_CHARGER].sum() > 250_000
    assert (powers.actual_w <= powers.maximum_w)[EV_CHARGER].all()
    period = finish_run(run).select_period(104)
    assert period.list_field("expected_mw") == pytest.approx(period.change_mw, rel=0.02)


@pytest.mark.parametrize(
    "event",
    [
        KillNode(at_s=101, node="cell_head", duration_s=20),
        KillNode(at_s=101, node="dispatcher_head", duration_s=20),
        ApplyModelEvent(at_s=70, added_homes=5, added_solar_systems=5),
    ],
    ids=["cell head", "dispatcher", "model"],
)
def test_block_continues_through_a_failover_or_a_model_change(event):
    run = start_run([BLOCK], 200, event)
    outcomes = finish_run(run)
    assert run.cluster.fleet.machine.index.version == 1 + isinstance(event, ApplyModelEvent)
    assert_on_target(outcomes, START_S)
    assert outcomes.select_period(START_S).list_field("polled_mw").max() < -0.4
    assert outcomes.list_uncovered_times_s() == []


def test_homes_that_poll_during_a_failover_of_both_heads_keep_their_terms():
    run = start_run([BLOCK], 140)
    run.cluster.run_for(101)
    held_count = np.count_nonzero(get_polled_setpoints_w(run)[SOLAR])
    for node_id, node in enumerate(run.cluster.nodes):
        run.cluster.kill_node(node_id)
        node.start()
    run.cluster.run_for(20)
    assert np.count_nonzero(get_polled_setpoints_w(run)[SOLAR]) > 0.85 * held_count > 200


def test_block_continues_through_a_gateway_that_restarts_without_its_state():
    run = start_run([BLOCK], 200)
    cluster, restarted_s = run.cluster, run.cluster.origin_s + 109
    cluster.run_for(101)
    drop_packets(run, is_gateway_packet)
    for gateway in cluster.fleet.machine.simulations[0].gateways.members.values():
        gateway.polled_envelopes = None
    cluster.loop.run_until(restarted_s)
    cluster.network.drop_rules.clear()

    def remove_old_fetches(frame):
        is_old = frame.fetch_age_ms > 1000 * (cluster.loop.now_s - restarted_s)
        return replace(frame, fetch_age_ms=np.where(is_old, UNKNOWN, frame.fetch_age_ms))

    alter_frames(cluster, Telemetry, remove_old_fetches)
    outcomes = finish_run(run)

    assert_on_target(outcomes, 120)
    assert outcomes.list_uncovered_times_s() == []


@pytest.mark.parametrize("has_failover", [False, True])
def test_reports_hold_the_terms_of_homes_behind_a_silent_gateway(has_failover):
    kills = [KillNode(at_s=111, node="cell_head", duration_s=20)] * has_failover
    run = start_run([BLOCK], 148, *kills)
    run.cluster.run_for(101)
    drop_packets(run, is_gateway_packet)
    outcomes = finish_run(run).select_period(116)
    assert outcomes.list_uncovered_times_s() == []
    # Homes that last polled 32 s before the silence began lose their leases of 70 s from 139 s on.
    leased = outcomes.select_period(116, 139)
    assert leased.list_field("capped_mw") == pytest.approx(-0.46, abs=0.03)
    assert leased.list_field("expected_mw") == pytest.approx(leased.change_mw, abs=0.1)


@pytest.mark.parametrize("override_mw", [None, 1.37, 1.38])
def test_direct_homes_offset_a_removed_block_and_the_rest_is_overshoot(override_mw):
    """1.38 MW is within 2 kW of the baseline, so that `target_mw` may have either sign."""
    if override_mw:
        run = start_run([BLOCK], 172, targets=(Target(120, net_export_mw=override_mw),))
    else:
        run = start_run([replace(BLOCK, cancel_at_s=119.75)], 172)

    outcomes = finish_run(run)

    # From 156 s no home has terms. `test_targets.py` has the known issue of an override then.
    until_s = 156 if override_mw else np.inf
    assert outcomes.select_period(0, until_s).list_uncovered_times_s() == []
    first = outcomes.select_period(120)
    report, change_mw = first.reports[0], first.change_mw[0]
    assert report.polled_mw < -0.4 < change_mw < -0.1
    error_mw = report.target_mw - change_mw
    if override_mw == 1.38 and report.target_mw > 0:  # the change then opposes the target
        assert report.expected_mw == pytest.approx(change_mw, abs=TOLERANCE_MW)
        assert report.shortfall_mw >= error_mw - TOLERANCE_MW
        assert report.overshoot_mw == 0
    else:
        assert report.overshoot_mw == pytest.approx(error_mw, abs=TOLERANCE_MW)
    assert report.committed_until > report.issued_at + timedelta(seconds=70)
    assert_on_target(outcomes, 140, net_export_mw=override_mw or 1.38)
    assert not get_polled_setpoints_w(run).any()


def test_cancelled_block_is_offset_without_a_desk():
    run = start_run([BLOCK], 100)
    run.cluster.run_for(120)
    cancel_block(run.cluster)
    run.cluster.run_for(1)
    report = list_reports(run.cluster)[-1]
    run.cluster.run_for(3)  # direct homes can add only 0.28 MW of the 0.46 MW
    assert report.overshoot_mw == pytest.approx(-measure_power_mw(run.cluster)[0], abs=TOLERANCE_MW)
    run.cluster.run_for(20)
    assert get_polled_setpoints_w(run).sum() < -100_000
    assert measure_power_mw(run.cluster)[0] == pytest.approx(0, abs=TOLERANCE_MW)
    assert list_reports(run.cluster)[-1].is_scheduled


def test_no_home_holds_a_cancelled_block_after_its_commitment():
    """The cell head misses the cancellation, and its gateway then serves the last lease."""
    run = start_run([BLOCK], 100)
    cluster = run.cluster
    cluster.run_for(100)
    (head,) = cluster.list_heads(CELL_GROUP)
    head.envelopes.offering.blocks.handle_order = lambda _: None
    committed_until = cancel_block(cluster).committed_until
    cluster.run_for(8)
    drop_packets(run, is_gateway_packet)
    remaining_s = (committed_until - cluster.read_wall_clock()).total_seconds()
    cluster.run_for(cluster.scenario.timing.polled.lease_s - 12)
    assert get_polled_setpoints_w(run).any()
    cluster.run_for((committed_until - cluster.read_wall_clock()).total_seconds())
    assert remaining_s < 2 * cluster.scenario.timing.polled.lease_s
    assert not get_polled_setpoints_w(run).any()


def test_cell_head_without_orders_stops_sending_terms():
    run = start_run([BLOCK], 100)
    cluster = run.cluster
    cluster.run_for(100)
    (head,) = cluster.list_heads(CELL_GROUP)
    head.envelopes.offering.blocks.handle_order = lambda _: None
    cluster.run_for(cluster.scenario.timing.target_validity_s + 4 + POLL_INTERVAL_S + 1)
    assert get_homes(run).leases.state.is_leased.all()
    assert not get_polled_setpoints_w(run).any()


def test_gateway_without_block_control_gets_no_terms():
    run = start_run([BLOCK], 80)
    mask = np.uint8(255 - BLOCK_CONTROL)
    alter_frames(
        run.cluster, Telemetry, lambda frame: replace(frame, capabilities=frame.capabilities & mask)
    )
    outcomes = finish_run(run)
    assert not get_polled_setpoints_w(run).any()
    assert outcomes.reports[-1].shortfall_by_cause_mw.capacity > 0.2
    assert outcomes.list_uncovered_times_s() == []


def test_block_is_met_through_a_cloud_although_limits_hide_the_available_power():
    cloud = CloudEdge(at_s=130, solar_systems=480, ramp_s=20, irradiance=0.8)
    run = start_run([BLOCK], 220, cloud)
    homes = get_homes(run)
    table, ratings_w = homes.equipment.table, run.cluster.fleet.machine.simulations[0].grid.homes
    kinds = (np.arange(len(table.band_start) - 1) % 3).repeat(np.diff(table.band_start))
    is_polled_solar = homes.polled.is_polled[table.home] & (kinds == SOLAR)

    def hide_powers(frame):
        is_hidden = is_polled_solar & (frame.measured_w < frame.preferred_w)
        preferred_w = np.where(is_hidden, ratings_w.solar_w[table.home], frame.preferred_w)
        return replace(
            frame,
            capabilities=frame.capabilities & np.uint8(255 - AVAILABILITY_READING),
            preferred_w=preferred_w,
            maximum_w=np.maximum(frame.maximum_w, preferred_w),
        )

    alter_frames(run.cluster, Telemetry, hide_powers)
    outcomes = finish_run(run)

    assert_on_target(outcomes, START_S, 128)
    assert_on_target(outcomes, 152 + POLL_INTERVAL_S)
    assert outcomes.list_uncovered_times_s() == []


def test_homes_that_ignore_their_terms_are_not_counted_once_they_have_reported():
    run = start_run([BLOCK], 220, unresponsive_fraction=0.3)
    run.cluster.run_for(219)
    homes = get_homes(run)
    meter = TrackingMeter(homes.equipment.powers, homes.leases.state, homes.polled.is_polled)
    meter.set_cut_off_homes(homes.polled.is_direct)
    polled_w = meter.measure_interval().reachable_w
    outcomes = run.play_to_end().list_received_reports()
    assert outcomes[-1][1].polled_mw == pytest.approx(polled_w / 1e6, rel=0.05)


@pytest.mark.parametrize("seed", range(2))
def test_reports_of_a_few_slow_polled_homes_are_accurate_while_their_limits_move(seed):
    field = FieldSettings(
        "realistic",
        unresponsive_fraction=0.3,
        polled_fraction=1.0,
        polled_battery_fraction=0.7,
        poll_interval_s=16,
    )
    scenario = Scenario(
        seed=seed,
        duration_s=100,
        grid=GridSpec(homes=36, cells=2, feeders=1),
        field=field,
        desk=DeskTable(blocks=(ScenarioBlock(40, net_export_mw=0.0),)),
    )
    outcomes = list_outcomes(VirtualRun(VirtualCluster(scenario)).play_to_end())
    assert [each.inaccuracy for each in outcomes if each.inaccuracy] == []
    assert min(each.report.delivered_mw for each in outcomes) < -0.005


def test_block_is_met_while_the_envelopes_rise():
    limit = OperatorLimitEvent(
        at_s=0, duration_s=120, name="storm", feeders=(0,), export_limit_mw=0.9
    )
    block = ScenarioBlock(80, net_export_mw=-0.1)
    outcomes = finish_run(start_run([block], 220, limit))
    assert outcomes.change_mw[-1] < outcomes.select_period(112).change_mw[0] - 0.3
    assert_on_target(outcomes, 80, net_export_mw=-0.1)


@pytest.mark.parametrize("outage_s", [16, 6 * POLL_INTERVAL_S])
def test_first_round_after_an_outage_of_the_gateway_has_the_terms_of_the_running_block(outage_s):
    run = start_run([BLOCK], 380)
    run.cluster.run_for(START_S + POLL_INTERVAL_S + 8)
    drop_packets(run, is_gateway_packet)
    run.cluster.run_for(outage_s)
    frames = record_messages(run.cluster, Envelopes)
    run.cluster.network.drop_rules.clear()
    run.cluster.run_for(12)

    assert frames and all(frame.block_export_limit_w is not None for frame in frames)
