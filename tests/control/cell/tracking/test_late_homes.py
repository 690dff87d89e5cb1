import numpy as np
import pytest

from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.control.cell.tracking.late_homes import (
    AnswerSample,
    compute_late_fraction,
    compute_prompt_fraction,
)
from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.dispatcher.test_reporting import start_small_cluster
from tests.control.estimation.test_estimates import measure_change_mw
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


@pytest.mark.parametrize(
    ("ages_s", "home_count", "expected_fraction"),
    [
        ((1.8, 1.8), 1000, 1),
        ((1.8, 1.8), 10, 0),  # too few homes to bound the longest delay
        ((1.8, 2.4), 1000, 0),
        ((1.8, np.nan), 1000, 0.5),
    ],
)
def test_young_readings_prove_that_homes_are_prompt(ages_s, home_count, expected_fraction):
    counts = np.full(2, home_count)
    reading = ShardReading(0, None, None, counts, np.array(ages_s), *[None] * 5)
    assert compute_prompt_fraction(reading, counts, 4.0) == expected_fraction


def post_targets_over_slow_links(validity_s=20):
    """With the default validity, a late home's earlier setpoints expire within the interval."""
    timing = Timing(target_validity_s=validity_s)
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=6.0)], timing=timing)
    for _ in range(2):
        cluster.post_target(-0.1)
        cluster.run_for(3.6)
    return cluster


def test_delivered_power_opposes_the_target_while_homes_hold_earlier_setpoints():
    cluster = post_targets_over_slow_links()
    report = cluster.post_target(0.02)
    cluster.run_for(3.5)
    true_mw = measure_change_mw(cluster)
    assert -0.1 < report.delivered_mw <= true_mw < 0
    assert describe_inaccuracy(report, true_mw, 60) is None


@pytest.mark.parametrize("target_mw", [0.02, 0.04])
def test_range_holds_late_homes_whose_earlier_setpoints_have_expired(target_mw):
    cluster = post_targets_over_slow_links(Timing().target_validity_s)
    low_mw, high_mw = cluster.post_target(target_mw).expected_range_mw
    cluster.run_for(3.6)
    assert low_mw <= measure_change_mw(cluster) <= high_mw


def test_head_that_has_not_measured_the_delay_allows_for_earlier_setpoints():
    cluster = post_targets_over_slow_links()
    tracker = cluster.list_heads(CELL_GROUP)[-1].tracker
    tracker._answer_samples.clear()  # as after a failover, which keeps only the mean delay
    report = cluster.post_target(0.04)
    cluster.run_for(3.6)
    assert report.delivered_mw < -0.01
    assert report.expected_mw == pytest.approx(measure_change_mw(cluster), abs=0.005)


@pytest.mark.parametrize(("pulse_fraction", "lowest_mw"), [(0, -0.96), (1, -0.98)])
def test_steady_target_is_short_while_setpoints_expire_on_slow_links(pulse_fraction, lowest_mw):
    """A home with its own controller counts their validity from a request that it sent earlier."""
    grid = GridSpec(homes=1200, cells=6, feeders=1, ev_chargers=1200)
    field, events = FieldSettings(pulse_fraction=pulse_fraction), [FieldLink(at_s=0, delay_s=4.5)]
    cluster = VirtualCluster(Scenario(grid=grid, field=field, events=events))
    cluster.wait_until_ready()
    cluster.run_for(30)
    cluster.start_scenario()
    cluster.run_for(1)
    for _ in range(8):
        cluster.run_for(0.05)
        end_s = cluster.loop.now_s + 3.95
        report = cluster.post_target(-1.0)
        cluster.run_for(end_s - cluster.loop.now_s)
    assert lowest_mw < measure_change_mw(cluster) < report.delivered_mw < -0.7


def test_steady_target_over_slow_links_reports_its_true_power():
    cluster = start_small_cluster([FieldLink(at_s=1, delay_s=4.5)])
    for _ in range(6):
        report = cluster.post_target(-0.05)
        cluster.run_for(2)
    assert report.delivered_mw == pytest.approx(measure_change_mw(cluster), rel=0.1)
