import numpy as np
import pytest

from cellvpp.control.cell.evidence.record import SentLeases
from cellvpp.grid.spec import GridSpec
from cellvpp.market.offers import DOWN
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE, Telemetry
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.support import hold_messages, start_cluster


def create_head_with_lapsed_homes():
    field = FieldSettings(polled_fraction=1.0, poll_interval_s=60)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.run_for(30)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    homes = np.flatnonzero(head.model.register.is_polled)
    head.telemetry.status[homes] = LAPSED
    return head, homes


def test_home_that_lapses_between_polls_returns_one_poll_after_its_last_fetch():
    head, homes = create_head_with_lapsed_homes()
    list(head.envelopes._publish_offers())
    is_polled, now_s = head.model.register.is_polled, head.context.now_s
    holders, _ = head.envelopes.offering.estimator._list_holders(homes, ~is_polled, now_s)
    assert len(homes)
    np.testing.assert_allclose(holders.return_s - head.telemetry.fetched_s[homes], 60)


def test_lapse_change_uses_the_reported_default_if_the_ledger_charges_more():
    head, homes = create_head_with_lapsed_homes()
    offering = head.envelopes.offering

    def estimate_lapse_changes_w():
        list(head.envelopes._publish_offers())
        record, cells = offering.record, head.telemetry.find_cells(homes)
        return np.diff(record.weather.estimate_powers_w(record.evidence, homes, cells), axis=0)[0]

    previous_w = estimate_lapse_changes_w()
    index = previous_w.argmin()
    default_w = head.telemetry.default_w[EXPORT, homes[index]]
    assert previous_w[index] < 0 < default_w
    head.telemetry.default_w[EXPORT, homes[index]] = 0
    assert estimate_lapse_changes_w()[index] == previous_w[index] - default_w


def test_negative_default_takes_at_most_the_rated_generation():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=3, feeders=1)))
    cluster.wait_until_ready()
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    issuer, record = head.envelopes.issuer, head.envelopes.offering.record
    default_w, register = issuer.ledger.default_charges.copy(), head.model.register
    default_w[EXPORT] = -1_000_000
    record.record_round(
        SentLeases(
            issuer.ledger.limits, default_w, issuer.ledger.limits, issuer.is_leased, issuer.expiry_s
        )
    )
    range_w = record.evidence.leases.lapse_range_w[DOWN]
    assert range_w.any()
    assert (range_w <= register.solar_w + register.battery_w).all()


@pytest.mark.parametrize(("offline", "is_common"), [(0.002, False), (0.1, True)])
def test_homes_that_leave_beyond_the_usual_churn_are_common_doubt(offline, is_common):
    cluster = start_cluster([FieldLink(at_s=0, offline=offline)])
    cluster.run_for(5)
    heads = [cluster.list_heads(shard.cell_group)[-1] for shard in cluster.topology.shards]
    records = [head.envelopes.offering.record for head in heads]
    flags = np.concatenate([record.evidence.is_common[~record.is_offering] for record in records])
    assert set(flags) == {is_common}


def test_two_homes_that_leave_a_small_shard_are_an_event_long_after_earlier_departures():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=2, feeders=1)))
    cluster.wait_until_ready()
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    record = head.envelopes.offering.record

    def disconnect_homes(homes):
        head.telemetry.status[homes] = OFFLINE
        list(head.envelopes._publish_offers())
        return record.evidence.is_common[homes].tolist()

    assert disconnect_homes([0]) == [False]
    cluster.run_for(120)
    assert disconnect_homes([1, 2]) == [True, True]


def test_restarted_home_keeps_offering_until_newer_telemetry_arrives():
    cluster = start_cluster()
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    list(head.envelopes._publish_offers())
    head.telemetry.status[0], record = LAPSED, head.envelopes.offering.record
    head.telemetry.settled_id[0] = 0
    hold_messages(cluster, Telemetry)
    for _ in range(2):
        list(head.envelopes._publish_offers())
        assert record.is_offering[0]
        cluster.run_for(2.1)


def test_home_that_lapses_despite_its_leases_offers_nothing_until_it_reports_one():
    cluster = start_cluster()
    cluster.run_for(12)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    for status in (LAPSED, OFFLINE, LAPSED, LEASED):
        head.telemetry.status[0] = status
        list(head.envelopes._publish_offers())
        assert head.envelopes.offering.is_offering[0] == (status == LEASED)
