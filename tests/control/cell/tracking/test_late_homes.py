import pytest

from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.control.cell.tracking.late_homes import AnswerSample, compute_late_fraction
from cellvpp.simulator.field_events import FieldLink
from tests.control.dispatcher.test_reporting import start_small_cluster
from tests.control.estimation.test_estimates import measure_change_mw
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP


@pytest.mark.parametrize(
    ("samples", "expected_fraction"),
    [
        ([], 0),
        ([AnswerSample(0, 0, 1.8)], 0),
        ([AnswerSample(5, 5, 0.0)], 0),
        ([AnswerSample(100_000, 45_000, 1.8)], 0),  # delays of up to 2 s
        ([AnswerSample(100_000, 15_000, 1.8)], 1 / 3),  # of up to 6 s
        ([AnswerSample(50_000, 15_000, 1.8), AnswerSample(50_000, 0, 1.8)], 1 / 3),
        ([AnswerSample(20, 0, 1.8)], 1),
    ],
)
def test_late_fraction_follows_the_answers_of_all_gateways(samples, expected_fraction):
    assert compute_late_fraction(samples, 4.0) == pytest.approx(expected_fraction, abs=0.02)


def test_small_sample_has_a_higher_bound_that_excludes_the_homes_that_answered():
    assert 0.7 < compute_late_fraction([AnswerSample(20, 3, 1.8)], 4.0) <= 0.85


def test_delivered_power_opposes_the_target_while_homes_hold_earlier_setpoints():
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=6.0)])
    for _ in range(2):
        cluster.post_target(-0.1)
        cluster.run_for(3.6)
    report = cluster.post_target(0.02)
    cluster.run_for(3.5)
    true_mw = measure_change_mw(cluster)
    assert -0.1 < report.delivered_mw <= true_mw < 0
    assert describe_inaccuracy(report, true_mw, 60) is None


def test_head_that_has_not_measured_the_delay_allows_for_earlier_setpoints():
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=6.0)])
    for _ in range(2):
        cluster.post_target(-0.1)
        cluster.run_for(3.6)
    tracker = cluster.list_heads(CELL_GROUP)[-1].dispatch._tracker
    tracker._answer_samples.clear()  # as after a failover, which keeps only the mean delay
    tracker._link_delays_s.clear()
    report = cluster.post_target(0.04)
    assert report.delivered_mw < -0.01 < 0 < report.expected_mw


@mark_known_issue("a late home counts as holding no setpoints, although it holds equal ones")
def test_steady_target_over_slow_links_has_no_shortfall():
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=4.5)])
    for _ in range(6):
        report = cluster.post_target(-0.05)
        cluster.run_for(2)
    assert report.delivered_mw == pytest.approx(measure_change_mw(cluster), rel=0.1)
