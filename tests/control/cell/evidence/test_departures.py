import numpy as np
import pytest

from cellvpp.control.cell.evidence.arrays import create_evidence
from cellvpp.control.cell.evidence.departures import Departures
from cellvpp.grid.spec import GridSpec
from cellvpp.market.flexibility import HomeLimits
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

LEASE_S = 12
DEFAULT_W = 1500


def restore_lease(home_counts):
    """Return the expiry and export limit of a home whose last answer was to the poll at 4 s.

    Rounds at 1, 5 and 9 s send it 2, 3 and 4 kW. `home_counts` are metered each second from 0 s.
    """
    departures, default_w = Departures(renewal_s=4), np.full((2, 1), DEFAULT_W, np.int32)
    for time_s, limit_w in ((1, 2000), (5, 3000), (9, 4000)):
        limits = HomeLimits(np.ones(1, np.bool_), None, np.full((2, 1), limit_w), default_w)
        departures.record_round(limits, np.array([time_s + LEASE_S]), np.array([4.0]), time_s)
    for time_s, count in enumerate(home_counts):
        departures.record_counts(np.array([count], float), np.array([1.0]), time_s)
    evidence = create_evidence(default_w)
    evidence.leases.latest_expiry_s[:] = 9 + LEASE_S
    departures.restore_leases(np.array([0]), np.array([0]), evidence)
    return evidence.leases.expected_expiry_s[0], DEFAULT_W + evidence.leases.margin_w[EXPORT, 0]


@pytest.mark.parametrize(
    ("home_counts", "expected"),
    [
        ([10] * 6 + [9] * 6, (1 + LEASE_S, 2000)),
        ([10] * 8 + [9] * 4, (5 + LEASE_S, 3000)),
        ([10, 0] + [10] * 6 + [9] * 4, (5 + LEASE_S, 3000)),
        ([10] * 11 + [9], (5 + LEASE_S, 3000)),
        ([10] * 12, (5 + LEASE_S, 3000)),
        ([], (5 + LEASE_S, 3000)),
    ],
    ids=["before a round", "after it", "lost frame", "late count", "frozen meter", "no reading"],
)
def test_offline_home_holds_the_last_lease_before_its_departure(home_counts, expected):
    assert restore_lease(home_counts) == expected


@pytest.mark.parametrize("at_s", [21.0, 23.4], ids=["after a round", "between poll and round"])
def test_expected_expiries_of_cut_off_homes_are_within_a_second_at_any_phase(at_s):
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=1),
        field=FieldSettings(model="realistic"),
        events=(FieldLink(at_s=at_s, offline=0.5),),
    )
    cluster = VirtualCluster(scenario)
    cluster.wait_until_ready()
    cluster.start_scenario()
    for _ in range(8):
        cluster.post_target(-0.05)
        cluster.run_for(4)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    record, leases = (
        head.envelopes.offering.record,
        cluster.fleet.machine.simulations[0].homes.leases,
    )
    true_s = leases._envelopes.expiry_s - cluster.loop.now_s
    expected_s = record.evidence.leases.expected_expiry_s - head.context.now_s
    is_cut_off = ~record.is_offering & (true_s > -20)
    assert is_cut_off.sum() > 200
    assert np.abs(expected_s[is_cut_off] - true_s[is_cut_off]).mean() < 1
