"""The dispatcher's estimate of the offline homes of a shard that is cut off, but renews."""

import numpy as np
import pytest

from cellvpp.control.estimation.offline_homes import MAX_COHORT_COUNT, Cohort, OfflineHomes
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import Summary
from cellvpp.simulator.field_events import FieldLink
from tests.control.estimation.test_estimates import LOAD_NOISE_MW, check_range, measure_change_mw
from tests.control.support import start_cluster


def run_partition(event, cut_s, target_mw=-1.0, is_idle=False, failover_s=None):
    """Return the true and the expected changes in the 72 s after shard 0 is cut off at `cut_s`."""
    cluster = start_cluster([event])
    for _ in range(cut_s // 4):
        cluster.run_for(4)
        if not is_idle:
            cluster.post_target(0)
    cluster.network.drop_rules.append(
        lambda packet: (
            isinstance(packet.message, Summary)
            and (packet.message.shard, packet.message.group) == (0, DISPATCHER_GROUP)
        )
    )
    cluster.run_for(12 * is_idle)
    changes_mw = []
    for time_s in range(0, 72, 4):
        if time_s == failover_s:
            cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP))
            cluster.run_for(3)
        cluster.run_for(0.5)
        report = cluster.post_target(target_mw, cluster.find_head_node(DISPATCHER_GROUP))
        cluster.run_for(3.5)
        changes_mw.append((measure_change_mw(cluster), report.expected_mw))
        check_range(report, changes_mw[-1][0])
    return np.transpose(changes_mw)


@pytest.mark.parametrize("failover_s", [None, 8])
@pytest.mark.parametrize(("offline", "lead_s"), [(0.08, 60), (0.25, 30), (0.5, 10), (0.5, -10)])
def test_plant_meets_its_target_once_offline_homes_have_lapsed(offline, lead_s, failover_s):
    cut_s = 12 if lead_s < 12 else 60
    event = FieldLink(at_s=cut_s - lead_s, offline=offline)
    true_mw, expected_mw = run_partition(event, cut_s, failover_s=failover_s)

    assert true_mw[-2:] == pytest.approx(-1.0, abs=2 * LOAD_NOISE_MW)
    assert expected_mw[-2:] == pytest.approx(true_mw[-2:], abs=2 * LOAD_NOISE_MW)


def test_range_covers_lapses_that_were_pending_before_the_first_target():
    true_mw, _ = run_partition(FieldLink(at_s=2, offline=0.5), 12, is_idle=True)
    assert true_mw.min() > -1.0 - 2 * LOAD_NOISE_MW


@pytest.mark.parametrize(("cut_s", "duration_s"), [(12, 30), (60, 80)], ids=["leased", "lapsed"])
def test_homes_that_return_during_the_partition_are_not_offset(cut_s, duration_s):
    event = FieldLink(at_s=2, duration_s=duration_s, offline=0.5)
    true_mw, _ = run_partition(event, cut_s, target_mw=0)
    assert true_mw[-8:] == pytest.approx(0, abs=LOAD_NOISE_MW)


def test_newest_cohort_returns_first_and_only_with_a_lease():
    homes = OfflineHomes(home_count=100, initial_count=20)
    homes.record_counts(online_count=70, leased_count=70, earliest_s=1, latest_s=11)
    homes.record_counts(online_count=40, leased_count=40, earliest_s=2, latest_s=12)
    homes.record_counts(online_count=100, leased_count=60, earliest_s=3, latest_s=13)
    assert homes.cohorts == [Cohort(10, 1, 11), Cohort(10, 2, 12)]
    assert homes.list_cohort_fractions() == [0.125, 0.125]

    homes.record_counts(online_count=100, leased_count=95, earliest_s=4, latest_s=14)
    assert (homes.cohorts, homes.returned_fraction) == ([], 0.75)


def test_large_cohort_keeps_its_expiry_among_many_small_ones():
    homes, online_count = OfflineHomes(home_count=1000, initial_count=0), 1000
    for expiry_s, count in enumerate([1, 1, 1, 1, 500, 1, 1, 1, 1]):
        online_count -= count
        homes.record_counts(online_count, online_count, expiry_s, expiry_s)

    assert len(homes.cohorts) == MAX_COHORT_COUNT
    assert sum(cohort.home_count for cohort in homes.cohorts) == 508
    assert max(homes.cohorts) == Cohort(500, 4, 4)


def test_new_dispatcher_head_offsets_pending_lapses_when_they_are_due():
    true_mw, _ = run_partition(FieldLink(at_s=2, offline=0.5), 12, failover_s=8)
    assert true_mw[8:] == pytest.approx(-1.0, abs=LOAD_NOISE_MW)


def test_plant_does_not_overshoot_while_a_new_head_awaits_the_lapses():
    true_mw, _ = run_partition(FieldLink(at_s=2, offline=0.5), 12, failover_s=8)
    assert true_mw.min() > -1.0 - 2 * LOAD_NOISE_MW
