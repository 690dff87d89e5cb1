import numpy as np
import pytest

from cellvpp.audit.records import Violation
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry
from cellvpp.protocol.model_change import ChangeOptions, ModelView
from cellvpp.protocol.requests import (
    ApplyModel,
    DecideChange,
    DerateFeeder,
    GetCapacity,
    GetFeeder,
    GetHome,
    GetReport,
)
from cellvpp.protocol.views import Capacity, FeederView, HomeView, Report
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import (
    apply_change,
    compile_change,
    get_model,
    list_faults,
    start_change,
    start_cluster,
    wait_for_stage,
)
from tests.control.support import restart_every_node
from tests.simulator.virtual.clusters import EXTENSION_S

EVERY_EDIT = {
    "added_solar_systems": 5,
    "added_homes": 4,
    "removed_homes": 3,
    "replaced_transformers": 1,
    "moved_cells": 2,
    "added_feeders": 1,
}
TIGHT_LIMIT = {"voltage_max_pu": 1.054}


def check_dispatch(cluster):
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert capacity.leased_home_count == capacity.home_count
    assert cluster.post_target(-0.05).delivered_mw == pytest.approx(-0.05, abs=2e-3)


def collect_state(cluster, read_array):
    simulations = cluster.fleet.machine.simulations.values()
    return np.concatenate([read_array(simulation.homes) for simulation in simulations], axis=-1)


def test_every_edit_applies_without_a_lapse_and_keeps_reports_and_derates():
    cluster = start_cluster()
    report = cluster.post_target(-0.01)
    cluster.send_request(DerateFeeder(1, 0.9), FeederView)
    index = apply_change(cluster, **EVERY_EDIT)
    cluster.run_for(14)
    assert list_faults(cluster) == []
    assert set(index.shards[0].cells) != set(cluster.topology.shards[0].cells)
    view = get_model(cluster)
    assert (view.version, view.feeder_count, view.home_count) == (2, 3, 121)
    assert cluster.send_request(GetHome(123), HomeView).name.endswith("-v2")
    assert cluster.send_request(GetFeeder(1), FeederView).rating_factor == pytest.approx(0.9)
    assert cluster.send_request(GetReport(report.sequence), Report).request_id == report.request_id
    check_dispatch(cluster)


def test_slow_homes_stay_online_when_their_cell_changes_shard():
    cluster, offline_counts = start_cluster(field=FieldSettings("realistic")), []
    cluster.network.add_observer(
        Telemetry, lambda packet: offline_counts.append((packet.message.status == OFFLINE).sum())
    )
    index = apply_change(cluster, moved_cells=1)
    assert set(index.shards[0].cells) != set(cluster.topology.shards[0].cells)
    assert max(offline_counts) <= 5


def test_simulated_homes_keep_their_state():
    def read_energy_wh(homes):
        batteries = homes.equipment.batteries
        return np.bincount(batteries.home, batteries.energy_wh, len(homes.leases.state.is_leased))

    cluster = start_cluster()
    index, fleet = compile_change(cluster, **EVERY_EDIT), cluster.fleet.machine
    expected = dict(zip(fleet.index.ids.homes, collect_state(cluster, read_energy_wh), strict=True))
    fleet.successor = fleet.build_successor(index, cluster.loop.now_s)
    fleet.switch_model(cluster.loop.now_s)
    found = dict(zip(index.ids.homes, collect_state(cluster, read_energy_wh), strict=True))
    kept_ids = expected.keys() & found.keys()
    assert len(kept_ids) == 117
    assert [found[home] for home in kept_ids] == [expected[home] for home in kept_ids]


@pytest.mark.parametrize("group", [DISPATCHER_GROUP, 1, 2])
def test_change_continues_after_a_head_is_killed(group):
    cluster = start_cluster()
    start_change(cluster, compile_change(cluster, moved_cells=1, planning=TIGHT_LIMIT))
    wait_for_stage(cluster, "preparing")
    cluster.run_for(5)
    cluster.kill_node(cluster.find_head_node(group))
    wait_for_stage(cluster, "active")
    cluster.run_for(8)
    assert list_faults(cluster) == []


def test_nodes_with_empty_disks_fetch_the_model_and_restart_on_it():
    cluster = start_cluster()
    apply_change(cluster, added_homes=2)
    index = apply_change(cluster, moved_cells=1, timing={"envelope_lease_s": 10})
    for node_id in (0, 1):
        cluster.kill_node(node_id)
        cluster.nodes[node_id].damage_disk("empty")
        cluster.nodes[node_id].start()
        cluster.run_for(15)
        assert all(
            digest in cluster.nodes[node_id].settings.store for digest in index.list_digests()
        )
    restart_every_node(cluster)
    cluster.wait_until_ready()
    assert get_model(cluster).digest == index.digest
    assert cluster.list_heads(2)[-1].context.timing.envelope_lease_s == 10
    check_dispatch(cluster)


@pytest.mark.parametrize("rating_factor", [1, 0.01])
def test_offline_homes_keep_their_defaults_and_their_neighbours_get_less(rating_factor):
    cluster = start_cluster(FieldLink(at_s=0, cells=1, offline=0.15))
    for feeder in 0, 1:
        cluster.send_request(DerateFeeder(feeder, rating_factor), FeederView)
    old_w = collect_state(cluster, lambda homes: homes.leases.state.default_w[0])
    apply_change(cluster, planning=TIGHT_LIMIT)
    cluster.run_for(20)
    new_w = collect_state(cluster, lambda homes: homes.leases.state.default_w[0])
    assert 0 < np.count_nonzero((new_w == old_w) & (old_w > 0)) < 10
    assert list_faults(cluster, Violation) == []


def test_change_that_offline_homes_do_not_fit_names_them_and_changes_nothing():
    cluster = start_cluster(CutCells(at_s=0, cells=1, link="devices", duration_s=45 + EXTENSION_S))
    old_w = collect_state(cluster, lambda homes: homes.leases.state.default_w)
    start_change(cluster, compile_change(cluster, planning=TIGHT_LIMIT), timeout_s=30 + EXTENSION_S)
    change = wait_for_stage(cluster, "aborted")
    is_leased = collect_state(cluster, lambda homes: homes.leases.state.is_leased)
    expected = [f"home-{home}" for home in np.flatnonzero(~is_leased & (old_w[0] > 0))]
    assert [home.name for home in change.blocking_homes] == expected
    cluster.run_for(30)
    assert get_model(cluster).version == 1
    assert (collect_state(cluster, lambda homes: homes.leases.state.default_w) == old_w).all()
    check_dispatch(cluster)


def test_change_that_moves_offline_homes_is_active_within_the_shortest_lease():
    cluster = start_cluster(FieldLink(at_s=0, offline=0.3))
    started_s = cluster.loop.now_s
    apply_change(cluster, moved_cells=1)
    assert cluster.loop.now_s < started_s + 18


def test_moved_homes_that_are_offline_bring_their_leases_to_the_new_shard():
    cluster = start_cluster(FieldLink(at_s=0, offline=0.3))
    started_s, old = cluster.loop.now_s, cluster.topology.index
    index = compile_change(cluster, moved_cells=1)
    start_change(cluster, index, activation="on_confirmation")
    change = wait_for_stage(cluster, "prepared")
    assert cluster.loop.now_s < started_s + 14  # the shortest lease, less one renewal period
    assert collect_state(cluster, lambda homes: homes.leases.state.is_leased).all()
    cluster.send_request(DecideChange(change.id, is_confirmed=True), ModelView)
    wait_for_stage(cluster, "active")
    shard = next(new for new in index.shards if len(new.homes) > len(old.shards[new.id].homes))
    has_arrived = ~np.isin(shard.homes, old.shards[shard.id].homes)
    cluster.run_for(8)
    image = cluster.list_heads(shard.cell_group)[-1].state.ledger
    assert ((image.charges > image.limits) & (image.limits == image.defaults))[:, has_arrived].any()


def test_offline_removed_home_blocks_until_it_is_confirmed_disconnected():
    cluster = start_cluster(CutCells(at_s=0, cells=6, link="devices"))
    cluster.run_for(cluster.scenario.timing.lease_expiry_s)  # a live lease can block too
    index = compile_change(cluster, removed_homes=3)
    start_change(cluster, index, timeout_s=25)
    assert {home.is_removed for home in wait_for_stage(cluster, "aborted").blocking_homes} == {True}
    start_change(cluster, index, are_removed_homes_disconnected=True)
    wait_for_stage(cluster, "active")


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_held_change_waits_for_the_operator(is_confirmed):
    cluster = start_cluster()
    index = compile_change(cluster, moved_cells=1, planning=TIGHT_LIMIT)
    start_change(cluster, index, activation="on_confirmation", timeout_s=30)
    change = wait_for_stage(cluster, "prepared")
    restart_every_node(cluster)
    cluster.run_for(35)
    assert get_model(cluster).change.stage == "prepared"
    other = cluster.send_request(ApplyModel("0" * 64, "other"), ModelView)
    assert other.reason == "conflict"
    cluster.send_request(DecideChange(change.id, is_confirmed), ModelView)
    wait_for_stage(cluster, "active" if is_confirmed else "aborted")
    late = cluster.send_request(DecideChange(change.id, not is_confirmed), ModelView)
    assert late.reason == "conflict"
    assert list_faults(cluster, Violation) == []


def test_switched_network_activates_at_once_although_homes_are_offline():
    cluster = start_cluster(CutCells(at_s=0, cells=1, link="devices"), is_watched=False)
    started_s = cluster.loop.now_s
    start_change(cluster, compile_change(cluster, planning=TIGHT_LIMIT), activation="at_once")
    wait_for_stage(cluster, "active")
    assert cluster.loop.now_s < started_s + 5
    cluster.run_for(20)
    assert cluster.send_request(GetCapacity(), Capacity).alarm_cell_count == 1


def test_stale_damaged_and_missing_models_are_refused():
    cluster = start_cluster()
    stale = compile_change(cluster, added_homes=1)
    apply_change(cluster, added_homes=2)
    start_change(cluster, stale)
    assert "not compiled against the active version 2" in wait_for_stage(cluster, "aborted").error
    digest = cluster.nodes[0].settings.store.put(b"this is not a model's index")
    cluster.send_request(ApplyModel(digest, "damaged"), ModelView)
    assert "a model file starts with" in wait_for_stage(cluster, "aborted").error
    cluster.send_request(ApplyModel("0" * 64, "missing", ChangeOptions(timeout_s=5)), ModelView)
    assert "too few replicas" in wait_for_stage(cluster, "aborted").error
    assert get_model(cluster).version == 2
