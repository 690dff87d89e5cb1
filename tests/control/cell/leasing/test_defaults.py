"""Defaults that change while a cluster runs, with the promises checked at every step."""

import numpy as np

from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.requests import ConfirmDisconnection, GetFeeder, GetHome
from cellvpp.protocol.views import FeederView, HomeView
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.virtual.seeds.default_changes import scale_defaults
from tests.control import support
from tests.simulator.virtual.clusters import (
    CELL_GROUP,
    FEEDER_GROUP,
    record_messages,
    start_cluster,
)


def get_stored_w(cluster):
    return cluster.fleet.machine.simulations[0].homes.leases.state.default_w


def start_moving_defaults_from_cut_cell():
    cluster = start_cluster(CutCells(at_s=0, cells=1, link="devices"))
    cluster.run_for(8)
    is_cut = cluster.list_heads(CELL_GROUP)[0].telemetry.status == 0
    original_w = get_stored_w(cluster).copy()
    for group in (CELL_GROUP, FEEDER_GROUP):
        scale_defaults(cluster, group, np.where(is_cut, 0, 1.1))
    cluster.run_for(60)
    return cluster, is_cut, original_w


def disconnect_home(cluster, home):
    """Make the simulated home powerless, as the confirmation states, and return its view."""
    state = cluster.fleet.machine.simulations[0].homes.leases.state
    for limits_w in (state.default_w, state.held_w, state.applied_w):
        limits_w[:, home] = 0
    return cluster.send_request(ConfirmDisconnection(home), HomeView)


def test_settled_defaults_are_not_sent():
    cluster = start_cluster()
    frames = record_messages(cluster, Envelopes)
    cluster.run_for(8)
    assert {frame.default_export_w is None for frame in frames} == {True}


def test_default_moves_to_another_cell_only_after_a_confirmed_disconnection():
    cluster, is_cut, original_w = start_moving_defaults_from_cut_cell()
    assert get_stored_w(cluster)[EXPORT].sum() <= 1.001 * original_w[EXPORT].sum()

    for home in np.flatnonzero(is_cut).tolist():
        view = disconnect_home(cluster, home)
        assert view.default.export_limit_w == 0
    cluster.run_for(16)

    expected_w = (1.1 * original_w).astype(int)
    np.testing.assert_array_equal(get_stored_w(cluster)[:, ~is_cut], expected_w[:, ~is_cut])


def test_failover_keeps_an_offline_homes_default_and_a_confirmed_disconnection():
    cluster, is_cut, original_w = start_moving_defaults_from_cut_cell()
    confirmed, other = np.flatnonzero(is_cut & (original_w[EXPORT] > 0))[:2].tolist()
    disconnect_home(cluster, confirmed)
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(60)
    views = [cluster.send_request(GetHome(home), HomeView) for home in (confirmed, other)]
    assert [view.default.export_limit_w for view in views] == [0, original_w[EXPORT, other]]


def test_disconnection_of_an_online_home_is_refused():
    refusal = start_cluster().send_request(ConfirmDisconnection(3), HomeView)
    assert refusal.reason == "conflict" and "home 3 is online" in refusal.message


def test_larger_defaults_of_an_old_configuration_are_charged_and_then_replaced():
    cluster = support.start_cluster()
    stored_w = get_stored_w(cluster)
    expected_w = stored_w.copy()
    support.hold_messages(cluster, Envelopes)
    stored_w[EXPORT, :10] += 1000
    cluster.run_for(40)
    feeder = cluster.send_request(GetFeeder(0), FeederView)
    home_count = sum(cell.home_count for cell in feeder.cells)
    assert round(1e6 * feeder.default_export_mw) == stored_w[EXPORT, :home_count].sum()

    cluster.network.drop_rules.clear()
    cluster.run_for(16)

    np.testing.assert_array_equal(stored_w, expected_w)
    feeder = cluster.send_request(GetFeeder(0), FeederView)
    assert round(1e6 * feeder.default_export_mw) == expected_w[EXPORT, :home_count].sum()


def test_lowered_default_is_sent_while_a_larger_one_may_still_arrive():
    cluster = start_cluster()
    scale_defaults(cluster, CELL_GROUP, 0.5)
    cluster.run_for(12)
    held = support.hold_messages(cluster, Envelopes)
    for factor in (1.0, 0.5):
        scale_defaults(cluster, CELL_GROUP, factor)
        cluster.run_for(4)
    np.testing.assert_equal(held[-1].message.default_export_w, get_stored_w(cluster)[EXPORT])
