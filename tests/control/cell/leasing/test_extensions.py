"""Cells whose leases and grants have different durations."""

import numpy as np
import pytest

from cellvpp.audit.records import Lapses, StepSample
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual import network
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.model_change import support as changes
from tests.simulator.virtual.clusters import (
    CELL_COUNT,
    CELL_GROUP,
    FEEDER_GROUP,
    record_messages,
    start_cluster,
)


def mark_leased_homes(cluster):
    homes = cluster.fleet.machine.simulations[0].homes
    return homes.leases.state.is_leased


@pytest.mark.parametrize("target_mw", [0, 8, -8])
def test_no_four_seconds_hold_a_fifth_of_the_fall_after_the_cluster_stops(target_mw):
    desk = DeskTable(targets=(Target(at_s=0, export_change_mw=target_mw),))
    scenario = Scenario(grid=GridSpec(preset="town"), start_time="12:00", desk=desk)
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster
    cluster.run_for(21)
    for node in cluster.nodes:
        node.kill()
    cluster.environment.field_records.clear()
    cluster.run_for(Timing().lease_expiry_s)
    assert not mark_leased_homes(cluster).any()
    steps = changes.list_faults(cluster, StepSample)
    times_s, export_w = np.array([(step.time_s, step.net_export_w) for step in steps]).T
    falls_w = export_w - np.interp(times_s + 4, times_s, export_w)
    assert 5 * falls_w.max() < export_w[0] - export_w[-1] > 40e6


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("link", ["devices", "feeder"])
def test_charges_outlast_the_longest_lease_of_cut_cells(link, has_failover):
    cut = CutCells(at_s=0, cells=CELL_COUNT, link=link)
    cluster = start_cluster(cut)
    cluster.feeder_links.set_cuts([cut] if link == "feeder" else [])
    group = CELL_GROUP if link == "devices" else FEEDER_GROUP
    if has_failover:
        cluster.kill_node(cluster.find_head_node(group))
    cluster.run_for(34)
    assert mark_leased_homes(cluster)[[0, -1]].tolist() == [False, True]
    head = cluster.list_heads(group)[-1]
    ledger = head.envelopes.issuer.ledger if link == "devices" else head.grants.ledger
    assert (ledger.compute_charges(head.context.now_s) > ledger.default_charges).any()
    cluster.run_for(Timing().lease_expiry_s - 30)
    assert not mark_leased_homes(cluster).any()
    assert (ledger.compute_charges(head.context.now_s) == ledger.default_charges).all()


def test_recovery_waits_for_the_longest_lease_that_a_last_grant_allows():
    cluster = start_cluster()
    frames = record_messages(cluster, Envelopes)
    cut_s = cluster.loop.now_s
    cluster.feeder_links.set_cuts([CutCells(at_s=0, cells=CELL_COUNT, link="feeder")])
    cluster.run_for(70)
    ends_s = [(frame.token.time_s + frame.duration_s) * (frame.duration_s > 0) for frame in frames]
    remaining_s = np.max(ends_s, axis=0) - cut_s
    assert (np.diff(remaining_s) > 4).all()
    assert 40 < remaining_s[-1] < Timing().lease_expiry_s


def test_slow_homes_keep_their_leases_through_a_slow_activation(monkeypatch):
    grid, field = GridSpec(homes=600, cells=12, feeders=2), FieldSettings(model="realistic")
    cluster = changes.start_cluster(is_watched=False, grid=grid, field=field)
    monkeypatch.setattr(network, "LATENCY_S", 0.03)
    changes.start_change(cluster, changes.compile_change(cluster, added_solar_systems=1))
    cluster.wait_until(lambda: cluster.fleet.machine.index.version == 2)
    cluster.fleet.pause()  # the gateway loads its new register
    cluster.run_for(3)
    cluster.fleet.resume()
    cluster.run_for(20)
    assert not any(record.unforced_count for record in changes.list_faults(cluster, Lapses))
