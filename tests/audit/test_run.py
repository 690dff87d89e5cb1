"""Each test changes one fact in the records of a correct run, and checks the audit's verdict."""

import dataclasses
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit import records as field
from cellvpp.audit.false_report import find_false_reports
from cellvpp.audit.headroom import compute_pending_time_s
from cellvpp.audit.run import audit_run
from cellvpp.audit.run_records import (
    DerateDelay,
    DeskRecord,
    LoggedShare,
    NodeOutage,
    ReplicaLog,
    RunRecords,
)
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseId
from cellvpp.model.compiler import compile_in_memory
from cellvpp.model.topology import Topology
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import METERED_FIELDS, Report, ShortfallByCause
from cellvpp.simulator.tracking_summary import (
    Deviations,
    ReportAccuracy,
    Statistics,
    summarise_tracking,
)

DISPATCH_COUNT = 10
TARGET_W = -1_000_000
RATING_W = 5_000_000
PENDING_S = compute_pending_time_s(Timing(lease_extension_s=0))  # for reachable homes


def create_struct(struct_type, **fields):
    return struct_type(**dict.fromkeys(struct_type.__struct_fields__, 0) | fields)


def create_sums(export_w, import_w=1000):
    return np.array([[export_w], [import_w]], np.int64)


def create_held(time_s, *sums_w):
    return time_s, field.HeldEnvelopes(0, time_s, 0, create_sums(*sums_w))


def create_ratings(time_s, factor):
    arrays = np.array([RATING_W], float), np.float32([factor]), create_sums(1000)
    return time_s, field.FeederRatings(0, time_s, 0, *arrays)


def create_headroom(time_s, sequence, export_w, epoch=1):
    lease_id = LeaseId(epoch, sequence)
    return time_s, HeadroomRecord(0, lease_id, create_sums(export_w), np.float32([1]))


def create_post(index):
    report = create_struct(
        Report,
        sequence=index + 1,
        issued_at=datetime.fromtimestamp(0, UTC),
        shortfall_by_cause_mw=ShortfallByCause(),
        expected_range_mw=(-1.0, -1.0),
        **dict.fromkeys(METERED_FIELDS),
        **dict.fromkeys(("target_mw", "accepted_mw", "delivered_mw", "expected_mw"), -1.0),
    )
    return DeskRecord(index, 4.0 * index, 4.0 * index + 0.02, -1.0, report)


def create_interval_records(index):
    tracking = create_struct(
        field.Tracking, true_w=TARGET_W, reachable_w=TARGET_W, reachable_minimum_w=2 * TARGET_W
    )
    sample = create_struct(
        field.IntervalSample,
        interval=index,
        sequence=index + 1,
        tracking=tracking,
        devices=create_struct(field.DeviceTotals),
    )
    confirmation = create_struct(field.Confirmation, sequence=index + 1)
    return [(4.0 * index + 0.01, confirmation), (4.0 * index + 3.9, sample)]


@pytest.fixture
def run():
    desk = [create_post(index) for index in range(DISPATCH_COUNT)]
    shares = [LoggedShare(post.report.sequence, TARGET_W) for post in desk]
    source = open_grid(GridSpec(homes=1000, cells=5, feeders=1))
    index, _ = compile_in_memory(source, Planning(), Timing())
    return RunRecords(
        topology=Topology(index),
        timing=Timing(),
        are_homes_reachable=True,
        node_count=3,
        placement=dict.fromkeys(range(3), (0, 1, 2)),
        origin_s=0.0,
        interval_s=4.0,
        dispatch_count=DISPATCH_COUNT,
        desk=desk,
        stored_reports=[replace(post.report, metered_mw=-1.0) for post in desk],
        field=[
            create_ratings(-3.0, 1),
            create_held(-1.0, 4_000_000),
            *(item for index in range(DISPATCH_COUNT) for item in create_interval_records(index)),
            (40.0, create_struct(field.CellSummary)),
        ],
        headroom=[create_headroom(-2.0, 1, 4_000_000)],
        replica_logs=[ReplicaLog(node, 2, (1, 50), shares.copy()) for node in range(3)],
        outages=[],
    )


def count_violations(run):
    return {name: count for name, count in audit_run(run).count_violations().items() if count}


def list_off_target_reasons(run):
    return {
        each.index: each.off_target_reasons for each in audit_run(run).scores if not each.on_target
    }


def list_missed_deadlines(run):
    return [score.index for score in audit_run(run).scores if score.missed_deadline]


def remove_first_record(run, record_type):
    index = [type(record) for _, record in run.field].index(record_type)
    return run.field.pop(index)


def change_first_report(run, **changes):
    run.stored_reports[0] = replace(run.stored_reports[0], **changes)
    run.desk[0] = replace(run.desk[0], report=run.stored_reports[0])


def change_first_tracking(run, **changes):
    time_s, sample = remove_first_record(run, field.IntervalSample)
    run.field.append((time_s, replace(sample, tracking=replace(sample.tracking, **changes))))


def set_true_changes(run, changes_w):
    """Set the true change at the end of each of the first intervals."""
    for index, (time_s, record) in enumerate(run.field):
        if isinstance(record, field.IntervalSample) and record.interval < len(changes_w):
            true_w = changes_w[record.interval]
            tracking = replace(record.tracking, true_w=true_w, reachable_w=true_w)
            run.field[index] = time_s, replace(record, tracking=tracking)


def add_steps(run, errors_w, first_s=0.5):
    for index, error_w in enumerate(errors_w):
        time_s = first_s + index / 2
        run.field.append((time_s, field.StepSample(0, time_s, TARGET_W + error_w, 0)))


def test_correct_run_passes(run):
    result = audit_run(run)
    assert (result.findings, result.missing_records, result.unforced_lapse_count) == ([], [], 0)
    assert [score.on_target for score in result.scores] == [True] * DISPATCH_COUNT
    assert list_missed_deadlines(run) == []


@pytest.mark.parametrize("kind", ["voltage", "expired_lease", "dispatch_order"])
def test_field_violations_are_summed(run, kind):
    run.field.extend((1.0, field.Violation(0, 1.0, kind, count, "")) for count in (2, 3))
    assert count_violations(run) == {kind: 5}


@pytest.mark.parametrize("sums_w", [(4_000_001, 1000), (4_000_000, 1001)])
def test_one_watt_over_headroom_for_one_millisecond_is_found(run, sums_w):
    run.field.extend([create_held(5.0, *sums_w), create_held(5.001, 4_000_000)])
    assert count_violations(run) == {"headroom": 1}


@pytest.mark.parametrize("headroom_w", [3_999_999, RATING_W + 1])
def test_headroom_must_lie_between_held_envelopes_and_rating(run, headroom_w):
    run.headroom.append(create_headroom(5.0, 2, headroom_w))
    assert count_violations(run) == {"headroom": 1}


@pytest.mark.parametrize(("delay_s", "expected"), [(-0.1, set()), (0.1, {"headroom"})])
def test_held_envelopes_must_fit_the_computed_headroom_of_a_live_round(run, delay_s, expected):
    time_s, record = create_headroom(5.0, 2, 4_000_000)
    run.headroom.append((time_s, replace(record, computed_w=create_sums(3_000_000))))
    run.field.append(create_held(time_s + PENDING_S + delay_s, 3_000_000))
    assert set(count_violations(run)) == expected


@pytest.mark.parametrize("unleased_w", [0, 700])
@pytest.mark.parametrize(("excess_w", "expected"), [(0, set()), (1, {"headroom"})])
def test_claim_of_old_defaults_counts_only_for_homes_without_a_lease(
    run, unleased_w, excess_w, expected
):
    time_s, record = create_headroom(5.0, 2, 4_000_000)
    claimed_w = record.headroom_w - create_sums(1_000_000)
    run.headroom.append((time_s, replace(record, old_default_w=claimed_w)))
    time_s, held = create_held(6.0, 1_000_000 + unleased_w + excess_w)
    run.field.append((time_s, replace(held, unleased_w=create_sums(unleased_w))))
    assert set(count_violations(run)) == expected


@pytest.mark.parametrize(("held_w", "expected"), [(4_500_000, set()), (4_500_001, {"headroom"})])
def test_headroom_binds_between_a_model_switch_and_its_first_round(run, held_w, expected):
    switch = 5.0, field.ModelSwitch(0, 5.0, 2, np.int32([0]))
    run.field.extend([switch, create_ratings(5.0, 1), create_held(5.0, held_w)])
    run.field.append(create_held(6.0, 4_500_000))
    time_s, record = create_headroom(7.0, 2, 4_500_000)
    run.headroom.append((time_s, replace(record, model_version=2)))
    assert set(count_violations(run)) == expected


def test_late_record_of_an_old_round_raises_no_headroom(run):
    run.headroom.append(create_headroom(5.0, 0, RATING_W))
    run.field.append(create_held(6.0, RATING_W))
    assert count_violations(run) == {"headroom": 1}


@pytest.mark.parametrize(("clock_error_s", "expected"), [(0, {"headroom": 1}), (0.02, {})])
def test_clock_error_excuses_only_nearby_records(run, clock_error_s, expected):
    run.field.append(create_held(5.0, RATING_W))
    run.headroom.append(create_headroom(5.01, 2, RATING_W))
    assert count_violations(dataclasses.replace(run, clock_error_s=clock_error_s)) == expected


@pytest.mark.parametrize(("delay_s", "expected"), [(-0.1, {}), (0.1, {"headroom": 1})])
def test_derate_binds_after_the_pending_time(run, delay_s, expected):
    run.field.extend([create_ratings(2.0, 0.5), create_held(2 + PENDING_S + delay_s, 2_500_000)])
    assert count_violations(run) == expected


@pytest.mark.parametrize(("delay_s", "expected"), [(5.0, {}), (5.2, {"headroom": 1})])
def test_unreachable_homes_may_hold_a_derated_lease_for_its_extension(run, delay_s, expected):
    run.field.extend([create_ratings(2.0, 0.5), create_held(2 + PENDING_S + delay_s, 2_500_000)])
    run = dataclasses.replace(run, timing=Timing(lease_extension_s=5), are_homes_reachable=False)
    assert count_violations(run) == expected


@pytest.mark.parametrize(
    ("feeder", "delay_s", "expected"),
    [(0, 4.9, {}), (0, 5.1, {"headroom": 1}), (1, 4.9, {"headroom": 1})],
)
def test_late_confirmation_postpones_the_derate_of_its_own_shard(run, feeder, delay_s, expected):
    run.field.extend([create_ratings(2.0, 0.5), create_held(2 + PENDING_S + delay_s, 2_500_000)])
    run = dataclasses.replace(run, derate_delays=[DerateDelay(feeder, 2.0, 7.0)])
    assert count_violations(run) == expected


@pytest.mark.parametrize(
    ("epoch", "held_w", "expected"),
    [(2, 2_500_000, set()), (1, 2_500_000, {"headroom"}), (2, 4_000_000, {"headroom"})],
)
def test_inherited_headroom_may_exceed_a_derate_but_homes_may_not(run, epoch, held_w, expected):
    run.field.extend([create_ratings(2.0, 0.5), create_held(10.0, held_w)])
    run.headroom.append(create_headroom(3 + PENDING_S, 2, 4_000_000, epoch))
    assert set(count_violations(run)) == expected


def test_report_that_the_cluster_forgot_is_lost(run):
    del run.stored_reports[3]
    assert count_violations(run) == {"lost_dispatch": 1}


def test_report_that_the_cluster_changed_is_lost(run):
    run.stored_reports[3] = replace(run.stored_reports[3], delivered_mw=-0.9)
    assert count_violations(run) == {"lost_dispatch": 1}


@pytest.mark.parametrize(
    ("final_mw", "expected"),
    [(-0.9, {}), (-0.8, {"lost_dispatch": 1}), (None, {"lost_dispatch": 1})],
)
def test_final_value_that_changes_is_lost(run, final_mw, expected):
    reread = replace(run.stored_reports[3], final_mw=-0.9)
    run.stored_reports[3] = replace(reread, final_mw=final_mw)
    assert count_violations(dataclasses.replace(run, reread_reports=[reread])) == expected


def test_accepted_power_must_be_logged(run):
    change_first_report(run, accepted_mw=-1.001)
    assert count_violations(run) == {"lost_dispatch": 1}


@pytest.mark.parametrize(
    ("nodes_without_share", "lost_disks", "expected"),
    [
        ([2], [], {}),
        ([1, 2], [], {"lost_dispatch": 1}),
        ([1, 2], [2], {}),
        ([0, 1, 2], [2], {"lost_dispatch": 2}),
    ],
)
def test_applied_share_must_be_on_a_majority(run, nodes_without_share, lost_disks, expected):
    for node in nodes_without_share:
        run.replica_logs[node].shares.pop()
    run.outages.extend(NodeOutage(node, 38.0, 39.0, loses_disk=True) for node in lost_disks)
    assert count_violations(run) == expected


def test_share_logged_out_of_order_is_found(run):
    shares = run.replica_logs[1].shares
    shares[2], shares[3] = shares[3], shares[2]
    assert count_violations(run) == {"dispatch_order": 1}


def test_later_post_with_an_earlier_sequence_is_found(run):
    run.desk[5] = replace(run.desk[5], report=run.desk[3].report)
    assert count_violations(run) == {"dispatch_order": 1}


@pytest.mark.parametrize(
    "changes",
    [
        {"expected_mw": -1.001},
        {"delivered_mw": -0.9},
        {"delivered_mw": -0.9, "shortfall_mw": 0.1},
        {"target_mw": -0.5},
    ],
    ids=[
        "estimate outside its range",
        "hidden shortfall",
        "shortfall without cause",
        "wrong target",
    ],
)
def test_inconsistent_report_is_false_at_once(run, changes):
    change_first_report(run, **changes)
    assert count_violations(run) == {"false_report": 1}


@pytest.mark.parametrize(
    ("changes_w", "expected"),
    [
        ([-900_000] * 4, {}),
        ([-900_000] * 5, {"false_report": 5}),
        ([-900_000] * 7, {"false_report": 7}),
        ([-900_000] * 8, {"false_report": 8}),
        ([-1_100_000] * 8, {"false_report": 8}),
        ([-990_000] * 10, {}),
        ([-900_000] * 4 + [TARGET_W] + [-900_000] * 5, {"false_report": 5}),
        ([-900_000] * 4 + [TARGET_W] + [-900_000] * 4, {"false_report": 8}),
    ],
    ids=["16 s", "20 s", "28 s", "over", "under", "within the tolerance", "twice", "frequent"],
)
def test_persistent_or_frequent_inaccuracy_is_a_false_report(run, changes_w, expected):
    set_true_changes(run, changes_w)
    assert count_violations(run) == expected


@pytest.mark.parametrize(("delivered_mw", "expected"), [(-0.5, {}), (-1.0, {"false_report": 5})])
def test_wide_range_does_not_excuse_a_hidden_shortfall(run, delivered_mw, expected):
    set_true_changes(run, [-500_000] * 5)
    change_first_report(
        run,
        expected_mw=-0.5,
        expected_range_mw=(-1.0, 0.0),
        delivered_mw=delivered_mw,
        shortfall_mw=1 + delivered_mw,
        shortfall_by_cause_mw=ShortfallByCause(capacity=1 + delivered_mw),
    )
    assert count_violations(run) == expected


@pytest.mark.parametrize(("shortfall_w", "is_false"), [(32_000, False), (33_000, True)])
def test_wide_range_excuses_only_13_w_per_home_of_shortfall(run, shortfall_w, is_false):
    set_true_changes(run, [TARGET_W + shortfall_w] * 5)
    change_first_report(run, expected_range_mw=(-1.0, 0.0))
    assert count_violations(run) == ({"false_report": 5} if is_false else {})


@pytest.mark.parametrize(
    ("parts_w", "is_false"),
    [
        ({"undispatched_w": -30_000}, True),
        ({"undispatched_w": -15_000}, False),
        ({"undispatched_w": -30_000, "lapsed_w": 30_000}, False),
        ({"lapsed_w": -30_000}, False),
    ],
)
def test_delivered_power_must_not_include_homes_that_are_cut_off(run, parts_w, is_false):
    for index, (time_s, record) in enumerate(run.field):
        if isinstance(record, field.IntervalSample):
            run.field[index] = time_s, replace(record, tracking=replace(record.tracking, **parts_w))
    assert count_violations(run) == ({"false_report": 10} if is_false else {})


@pytest.mark.parametrize(("unavailable_count", "expected"), [(0, {"false_report": 5}), (1, {})])
def test_old_setpoints_that_oppose_the_target_are_excused_only_if_the_report_admits_them(
    run, unavailable_count, expected
):
    set_true_changes(run, [-900_000] * 5)
    for index, (time_s, record) in enumerate(run.field):
        if isinstance(record, field.IntervalSample):
            tracking = replace(record.tracking, undispatched_w=100_000 * (record.interval < 5))
            run.field[index] = time_s, replace(record, tracking=tracking)
    change_first_report(
        run,
        expected_mw=-0.9,
        expected_range_mw=(-0.9, -0.9),
        shortfall_mw=0.1,
        shortfall_by_cause_mw=ShortfallByCause(unreachable=0.1),
        unavailable_cell_count=unavailable_count,
    )
    assert count_violations(run) == expected


@pytest.mark.parametrize(
    ("true_w", "count", "overshoot_mw", "cut_off_w", "is_false"),
    [
        (-2_000_000, 5, 0, 0, True),
        (-2_000_000, 4, 0, 0, False),
        (-2_000_000, 5, 1, 0, False),
        (-2_000_000, 5, 0.9, 0, True),
        (-1_033_000, 5, 0, 0, False),
        (-1_035_000, 5, 0, 0, True),
        (-2_000_000, 5, 0, -1_000_000, False),
        (-2_000_000, 5, 0, -500_000, True),
    ],
)
def test_wide_range_excuses_a_lasting_overshoot_only_of_cut_off_homes(
    run, true_w, count, overshoot_mw, cut_off_w, is_false
):
    for index, post in enumerate(run.desk[:count]):
        report = replace(post.report, expected_range_mw=(-3.0, 0.0), overshoot_mw=overshoot_mw)
        run.desk[index], run.stored_reports[index] = replace(post, report=report), report
        change_first_tracking(
            run,
            true_w=true_w,
            reachable_w=true_w - cut_off_w,
            cut_off_home_count=-cut_off_w // 5000,
        )
    assert count_violations(run) == ({"false_report": count} if is_false else {})


@pytest.mark.parametrize(
    ("solar_w", "available_w", "expected_mw"),
    [
        pytest.param([4e6, 3e6, 1e6, 4e6], [5e6] * 4, 3, id="lower limits"),
        pytest.param([4e6, 1e6], [5e6, 1e6], 0, id="a cloud"),
        pytest.param([4e6, 4e6], [4e6, 6e6], 0, id="more sun at the limits"),
        pytest.param([1e6, 4e6], [5e6] * 2, 0, id="higher limits"),
    ],
)
def test_summary_shows_a_fall_of_the_baseline_that_limits_cause(
    run, solar_w, available_w, expected_mw
):
    for index, (time_s, record) in enumerate(run.field):
        if isinstance(record, field.IntervalSample):
            step = min(record.interval, len(solar_w) - 1)
            powers_w = {"solar_w": solar_w[step] + TARGET_W, "solar_available_w": available_w[step]}
            run.field[index] = time_s, replace(record, devices=replace(record.devices, **powers_w))
    assert summarise_tracking(run).baseline_fall_mw == expected_mw


def test_short_inaccuracies_overshoots_and_overstated_shortfalls_are_scored(run):
    set_true_changes(run, [TARGET_W, -1_090_000, -1_180_000, TARGET_W, -955_000])
    causes_mw = ShortfallByCause(capacity=0.45)
    change_first_report(run, shortfall_mw=0.45, shortfall_by_cause_mw=causes_mw)
    run.desk[2] = replace(run.desk[2], report=replace(run.desk[2].report, overshoot_mw=0.18))

    assert summarise_tracking(run).report_accuracy == ReportAccuracy(
        inaccurate_count=3,
        inaccurate_run_count=2,
        longest_inaccurate_run_s=8,
        understated_shortfall=Deviations(1, 0.045, 0.00005),
        overstated_shortfall=Deviations(1, 0.45, 0.0005),
        overshoot=Deviations(2, 0.18, 0.0003),
        unreported_overshoot=Deviations(1, 0.09, 0.0001),
    )
    assert list(find_false_reports(run)) == []


@pytest.mark.parametrize(("reported_mw", "inaccurate_counts"), [(-0.5, []), (-1.0, [8])])
def test_newer_dispatch_of_another_client_is_checked_instead(run, reported_mw, inaccurate_counts):
    set_true_changes(run, [-500_000] * 8)
    powers_mw = dict.fromkeys(("target_mw", "delivered_mw", "expected_mw"), reported_mw)
    run.stored_reports.append(
        replace(run.desk[0].report, sequence=11, expected_range_mw=(reported_mw,) * 2, **powers_mw)
    )
    for index, (time_s, record) in enumerate(run.field):
        if isinstance(record, field.IntervalSample) and record.interval < 8:
            run.field[index] = time_s, replace(record, sequence=11)
    assert [finding.count for finding in find_false_reports(run)] == inaccurate_counts


def test_range_coverage_has_no_tolerance_and_excludes_absent_reports(run):
    set_true_changes(run, [-950_000, -999_000])
    change_first_report(run, expected_range_mw=(-1.0, -0.91))
    run.desk[2] = replace(run.desk[2], report=None, error="refused")
    summary = summarise_tracking(run)
    assert (summary.expected_range_coverage, summary.expected_range_width_mw) == (0.8, 0.01)
    assert summary.end_error_mw == Statistics(mean=0.0051, p95=0.05, max=0.05)
    assert summary.near_target_count == 9


@pytest.mark.parametrize("first_s", [0.1, 0.5])
def test_tracking_error_covers_every_physics_step(run, first_s):
    add_steps(run, [0] * 8 + [400_000, -200_000] + [0] * 70, first_s)
    assert [score.true_mean_mw for score in audit_run(run).scores[:3]] == [-1, -0.975, -1]
    assert summarise_tracking(run).tracking_error_mw == Statistics(mean=0.0075, p95=0, max=0.4)


@pytest.mark.parametrize(
    ("errors_w", "expected_s", "unsettled_count"),
    [
        ([17_000] * 10 + [16_000] * 70, 5.5, 0),
        ([17_000] * 10 + [0] * 10 + [-17_000] * 10 + [0] * 50, 15.5, 0),
        ([0] * 30 + [17_000] * 50, 0.5, 0),
        ([17_000] * 80, 40, 1),
    ],
    ids=["monotonic", "overshoot", "later disturbance", "never"],
)
def test_settling_time_ends_when_the_error_stays_small(run, errors_w, expected_s, unsettled_count):
    add_steps(run, errors_w)
    summary = summarise_tracking(run)
    assert summary.settling_time_s.max == expected_s
    assert (summary.step_count, summary.unsettled_step_count) == (1, unsettled_count)


@pytest.mark.parametrize(("target_mw", "is_on_target"), [(0.019, True), (0.021, False)])
def test_absolute_target_has_the_tolerance_of_its_distance_from_the_baseline(
    run, target_mw, is_on_target
):
    run.desk[0] = replace(run.desk[0], target_mw=target_mw, is_absolute=True)
    score = audit_run(run).scores[0]
    assert (score.true_net_export_mw, score.target_mw) == (0, pytest.approx(target_mw - 1))
    assert score.on_target == is_on_target


@pytest.mark.parametrize(
    ("true_w", "expected"),
    [(-981_000, {}), (-979_000, {0: ["tracking_error"]}), (-1_021_000, {0: ["tracking_error"]})],
)
def test_tolerance_is_two_percent(run, true_w, expected):
    change_first_tracking(run, true_w=true_w, reachable_w=true_w)
    assert list_off_target_reasons(run) == expected


def test_infeasible_target_is_off_target_and_shows_the_feasible_power(run):
    change_first_tracking(run, true_w=-594_000, reachable_w=-594_000, reachable_minimum_w=-600_000)
    score, summary = audit_run(run).scores[0], summarise_tracking(run)
    assert (score.on_target, score.feasible_target_met) == (False, True)
    assert (score.feasible_mw, score.true_shortfall_mw) == (-0.6, 0.406)
    assert (summary.infeasible_count, summary.feasible_delivered_fraction) == (1, 0.99)
    assert summary.delivered_fraction == 0.9594


@pytest.mark.parametrize(
    ("posted_change_mw", "is_absolute", "expected_mw"),
    [(None, False, -0.6), (0, False, -0.8), (0, True, -0.9), (-0.3, False, -0.7), (-1, True, -0.6)],
)
def test_feasible_power_includes_what_polled_homes_can_add_to_a_block(
    run, posted_change_mw, is_absolute, expected_mw
):
    change_first_tracking(
        run,
        true_w=-600_000,
        reachable_w=-600_000,
        reachable_minimum_w=-600_000,
        polled_w=-100_000,
        polled_change_minimum_w=-300_000,
        polled_net_export_minimum_w=-400_000,
    )
    run.desk[0] = replace(run.desk[0], posted_change_mw=posted_change_mw)
    if is_absolute:  # the net export is 0, so the baseline is 0.6 MW
        run.desk[0] = replace(run.desk[0], target_mw=-0.4, is_absolute=True)
    assert audit_run(run).scores[0].feasible_mw == expected_mw


@pytest.mark.parametrize(
    ("true_w", "expected"), [(-1_000_000, {}), (-700_000, {0: ["tracking_error"]})]
)
def test_cut_off_homes_count_with_their_true_power(run, true_w, expected):
    change_first_tracking(run, true_w=true_w, reachable_w=-700_000, cut_off_home_count=100)
    assert list_off_target_reasons(run) == expected


def test_only_unforced_lapses_are_counted(run):
    run.field.extend([(5.0, field.Lapses(0, 5.0, 7, 0)), (9.0, field.Lapses(0, 9.0, 0, 2))])
    assert audit_run(run).unforced_lapse_count == 2


@pytest.mark.parametrize("changes", [{"completed_s": 4.01}, {"report": None, "error": "refused"}])
def test_late_or_absent_report_misses_the_deadline(run, changes):
    run.desk[0] = replace(run.desk[0], **changes)
    assert list_missed_deadlines(run) == [0]
    assert list_off_target_reasons(run) == {0: ["no_timely_report"]}


@pytest.mark.parametrize(("down_nodes", "expected"), [([], [0]), ([1], [0]), ([1, 2], [])])
@pytest.mark.parametrize(("time_s", "unaddressed_cell_count"), [(2.01, 0), (0.01, 1)])
def test_cell_with_a_live_majority_must_apply_its_share_by_the_cutoff(
    run, down_nodes, expected, time_s, unaddressed_cell_count
):
    _, confirmation = remove_first_record(run, field.Confirmation)
    run.field.append((time_s, replace(confirmation, unaddressed_cell_count=unaddressed_cell_count)))
    run.outages.extend(NodeOutage(node, 0.0, 3.0) for node in down_nodes)
    assert list_missed_deadlines(run) == expected


@pytest.mark.parametrize(
    "record_type",
    [field.FeederRatings, field.HeldEnvelopes, field.IntervalSample, field.CellSummary],
)
def test_one_missing_field_record_is_reported(run, record_type):
    remove_first_record(run, record_type)
    (message,) = audit_run(run).missing_records
    assert record_type.__name__ in message


@pytest.mark.parametrize(
    "changes", [{"desk": []}, {"stored_reports": None}, {"headroom": []}, {"replica_logs": []}]
)
def test_missing_source_of_records_is_reported(run, changes):
    assert len(audit_run(dataclasses.replace(run, **changes)).missing_records) == 1
