"""Polled and direct homes in one cluster, with the promises checked at every step."""

import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.requests import DerateFeeder, GetCell
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import CellView, FeederView
from cellvpp.simulator.field_settings import FieldSettings
from tests.simulator.virtual.clusters import (
    CELL_GROUP,
    EXTENSION_S,
    FEEDER_GROUP,
    record_messages,
    start_cluster,
)
from tests.simulator.virtual.test_rules import CUT_FEEDER_LINK, CUT_HOMES, get_spare_export_mw

# Leases last 132 s, and are charged for 228 s.
FIELD = FieldSettings(polled_fraction=0.7, poll_interval_s=60)


def get_leased_export_w(cluster):
    cell = cluster.send_request(GetCell(0), CellView)
    return cell.export_charged_w - sum(home.default.export_limit_w for home in cell.homes)


def test_polled_homes_get_full_leases_that_cover_those_of_direct_homes():
    mixed, direct = start_cluster(field=FIELD), start_cluster()
    frames = record_messages(mixed, Envelopes)
    held_w = []
    for cluster in (mixed, direct):
        cluster.run_for(70)
        held_w.append(cluster.fleet.machine.simulations[0].homes.leases.state.held_w[EXPORT])
    assert held_w[0].sum() >= 0.95 * held_w[1].sum()
    assert np.unique([frame.polled_duration_s for frame in frames]).tolist() == [132]
    expected_s = (12 + mixed.topology.index.lease_extensions_s).astype(np.float32)
    assert all(np.array_equal(frame.duration_s, expected_s) for frame in frames)


def test_feeder_keeps_the_grants_of_cut_cells_until_their_polled_leases_expire():
    cluster = start_cluster(field=FIELD)
    spare_mw = get_spare_export_mw(cluster)
    cluster.feeder_links.set_cuts([CUT_FEEDER_LINK])
    cluster.kill_node(cluster.find_head_node(FEEDER_GROUP))
    cluster.run_for(240 + EXTENSION_S)
    assert get_spare_export_mw(cluster) == spare_mw > 0
    cluster.run_for(30)
    assert get_spare_export_mw(cluster) == 0


def test_new_cell_head_charges_polled_leases_with_their_settle_time_and_clock_allowance():
    cluster = start_cluster(CUT_HOMES, field=FIELD)
    cluster.run_for(130)  # a home is offline after two missed polls
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(226)
    assert get_leased_export_w(cluster) > 0
    cluster.run_for(6)
    assert get_leased_export_w(cluster) == 0


def test_derate_reduces_direct_homes_at_once_and_polled_homes_when_they_poll():
    cluster = start_cluster(field=FIELD)
    homes = cluster.fleet.machine.simulations[0].homes
    state = homes.leases.state
    cluster.send_request(DerateFeeder(0, 0.01), FeederView)
    cluster.run_for(9)
    has_extra = (state.held_w > state.default_w).any(axis=0)
    assert has_extra.any() and not has_extra[homes.polled.is_direct].any()
    cluster.run_for(2 * FIELD.poll_interval_s + 16)
    assert get_spare_export_mw(cluster) == 0


def test_direct_homes_fit_a_reduced_grant_beside_the_charges_of_polled_homes():
    cluster = start_cluster(field=FIELD)
    cluster.run_for(70)
    cluster.send_request(DerateFeeder(0, 0.3), FeederView)
    cluster.run_for(9)
    head = cluster.list_heads(CELL_GROUP)[-1]
    issuer, now_s, is_polled = (
        head.envelopes.issuer,
        head.context.now_s,
        head.model.register.is_polled,
    )
    ledger, first_homes = issuer.ledger, head.telemetry.table.home_start[:-1]

    floor_w, live_w = (
        np.add.reduceat(
            np.where(is_polled, ledger.compute_charges(now_s), direct_w), first_homes, 1
        )
        for direct_w in (ledger.defaults, ledger.limits)
    )

    total_w = issuer.grants.get_planned_grant(now_s).total_w
    assert (floor_w > 0.9 * total_w).any()
    assert (live_w <= np.maximum(total_w, floor_w)).all()


def test_recovery_waits_for_the_longest_lease_of_any_class():
    assert Timing().lease_expiry_s < 22 + 1.03 * EXTENSION_S
    assert Timing(polled=LeaseClass()).lease_expiry_s > 20 + 660 + 400 + 60


@pytest.mark.parametrize(
    "values", [{"lease_s": 599}, {"renewal_s": 0}, {"settle_s": 3600}, {"clock_allowance_s": -1}]
)
def test_contradictory_lease_class_is_refused(values):
    with pytest.raises(InputError, match=next(iter(values))):
        LeaseClass(**values)
