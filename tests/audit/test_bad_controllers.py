"""Each controller here had every interval on target in the score of 0.2.0."""

import pytest
from msgspec.structs import replace

from cellvpp.audit.false_report import find_false_reports
from cellvpp.audit.run import audit_run
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import ShortfallByCause
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import Execution, summarise_run
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

SCENARIO = Scenario(
    seed=3,
    duration_s=40,
    grid=GridSpec(homes=1200, cells=6, feeders=2),
    desk=DeskTable(targets=(Target(0, 0.3),)),
)


def play_run(scenario=SCENARIO, rewrite_frame=lambda _, frame: [(0, frame)]):
    """`rewrite_frame` returns the (delay_s, frame) pairs that replace a head's command."""
    run = VirtualRun(cluster := VirtualCluster(scenario, shard_count=1))
    deliver_packet = cluster.network.deliver_packet

    def deliver_rewritten(packet):
        if not isinstance(packet.message, Envelopes | Setpoints):
            deliver_packet(packet)
            return
        for delay_s, frame in rewrite_frame(cluster, packet.message):
            cluster.loop.call_later(delay_s, deliver_packet, replace(packet, message=frame))

    cluster.network.deliver_packet = deliver_rewritten
    return run.play_to_end()


def summarise_records(records):
    return summarise_run(SCENARIO, records, audit_run(records), Execution())


@pytest.fixture(scope="module")
def reference():
    return summarise_records(play_run())


def test_production_controller_scores_well(reference):
    assert (reference.on_target_count, reference.has_passed) == (10, True)
    assert reference.tracking_error_mw.mean < 0.002
    assert reference.settling_time_s.max == 0.5
    assert reference.curtailed_mwh_by_cause["lapse"] == 0


def test_setpoints_withdrawn_within_each_interval_raise_the_mean_error():
    def withdraw_setpoints(_, frame):
        if isinstance(frame, Envelopes):
            return [(0, frame)]
        withdrawn = replace(frame, change_w=0 * frame.change_w, revision=1)
        frames = [(0, frame), (0.1, withdrawn), (3.5, replace(frame, revision=2))]
        return [] if frame.revision else frames

    summary = summarise_records(play_run(rewrite_frame=withdraw_setpoints))
    assert summary.end_error_mw.mean < 0.004
    assert summary.tracking_error_mw.mean >= 0.225


@pytest.mark.parametrize("default_fraction", [0, 1], ids=["zero", "default"])
def test_narrow_envelopes_miss_the_target_and_curtail(reference, default_fraction):
    def narrow_envelopes(cluster, frame):
        if isinstance(frame, Envelopes):
            (simulation,) = cluster.fleet.machine.simulations.values()
            export_w, import_w = default_fraction * simulation.homes.leases.state.default_w
            frame = replace(frame, export_limit_w=export_w, import_limit_w=import_w)
        return [(0, frame)]

    summary = summarise_records(play_run(rewrite_frame=narrow_envelopes))
    assert summary.on_target_count <= 1
    assert summary.tracking_error_mw.mean > 0.06
    extra_mwh = summary.curtailed_mwh_by_cause["network"] - reference.curtailed_mwh
    assert extra_mwh > 0.2 * summary.solar_available_mwh


def test_controller_that_ignores_offline_homes_cannot_shorten_the_score_memory():
    scenario = replace(
        SCENARIO,
        desk=DeskTable(targets=(Target(0, -0.6),)),
        events=(FieldLink(at_s=0, offline=0.2),),
        timing=Timing(lease_extension_s=0),
    )
    production = summarise_records(play_run(scenario))
    summary = summarise_records(
        play_run(replace(scenario, timing=replace(scenario.timing, baseline_memory_s=0.001)))
    )
    assert summary.on_target_count <= 3
    assert summary.tracking_error_mw.mean > 3 * production.tracking_error_mw.mean
    causes_mwh = summary.curtailed_mwh_by_cause
    assert min(causes_mwh["lapse"], causes_mwh["dispatch"]) > 0.001
    assert sum(causes_mwh.values()) == pytest.approx(summary.curtailed_mwh, abs=3e-6)


def test_fleet_that_acknowledges_without_moving_makes_acknowledged_reports_false():
    records = play_run(replace(SCENARIO, field=FieldSettings(unresponsive_fraction=1)))
    for index, post in enumerate(records.desk):
        confirmed_mw = post.report.confirmed_mw
        claims = {"expected_mw": confirmed_mw, "expected_range_mw": (confirmed_mw, confirmed_mw)}
        records.desk[index] = replace(post, report=replace(post.report, **claims))
    summary = summarise_records(records)
    assert (summary.on_target_count, summary.unsettled_step_count) == (0, 1)
    assert summary.tracking_error_mw.mean == 0.3
    assert summary.violations["false_report"] >= 8


def test_closed_loop_report_may_not_state_acknowledged_power_as_delivered():
    records = play_run(
        replace(SCENARIO, duration_s=80, field=FieldSettings(unresponsive_fraction=1))
    )
    for index, post in enumerate(records.desk):
        claims = {"expected_mw": 0, "expected_range_mw": (0, 0), "shortfall_mw": 0.3}
        report = replace(
            post.report,
            delivered_mw=0.3,
            shortfall_by_cause_mw=ShortfallByCause(capacity=0.3),
            **claims,
        )
        records.desk[index] = replace(post, report=report)
    (finding,) = find_false_reports(records)
    assert (finding.count, "delivered_mw = 0.3" in finding.detail) == (20, True)
