"""Which lapses the cell head takes for baseline, against the cause that the simulator knows."""

import numpy as np
import pytest

from cellvpp.control.cell.evidence.usual_lapses import compute_usual_fractions
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def start_cluster(*events, model="realistic", home_count=1500, **field):
    scenario = Scenario(
        grid=GridSpec(homes=home_count, cells=10, feeders=1),
        cluster=ClusterTable(cells_per_group=10),
        field=FieldSettings(model=model, **field),
        events=events,
    )
    cluster = VirtualCluster(scenario, physics_step_s=2)
    cluster.wait_until_ready()
    cluster.start_scenario()
    return cluster


def get_head(cluster):
    return cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]


def get_homes(cluster):
    (simulation,) = cluster.fleet.machine.simulations.values()
    return simulation.homes


def count_lapses(cluster):
    """Return the numbers of recent lapses that are changes: by the head, in truth, and in all."""
    head, state = get_head(cluster), get_homes(cluster).leases.state
    record = head.envelopes.offering.record
    is_recent = record.evidence.leases.latest_expiry_s > head.context.now_s - 300
    is_lapsed = is_recent & ~state.is_leased & (head.telemetry.status == OFFLINE)
    masks = ~record.usual_lapses.is_usual, ~state.has_usual_lapse, True
    return [np.count_nonzero(is_lapsed & mask) for mask in masks]


@pytest.mark.parametrize("usual_count", [0.005, 0.6, 50])
def test_departures_at_the_usual_rate_are_rarely_an_excess(usual_count):
    counts = np.random.default_rng(1).poisson(usual_count, (2000, 75))
    usual_counts = [compute_usual_fractions(row, usual_count) @ row for row in counts]
    assert sum(usual_counts) > 0.97 * counts.sum()


@pytest.mark.parametrize(("added_count", "round_count"), [(5000, 1), (50, 10), (15, 60)])
def test_only_the_excess_of_a_burst_or_a_slow_event_is_a_change(added_count, round_count):
    counts = np.random.default_rng(1).poisson(50, 75)
    counts[10 : 10 + round_count] += added_count
    excess_count = (1 - compute_usual_fractions(counts, 50)) @ counts
    assert excess_count == pytest.approx(added_count * round_count, rel=0.2)


def test_cut_cell_is_a_change_beside_the_usual_lapses():
    cluster = start_cluster(CutCells(at_s=200, cells=1, link="devices"))
    cluster.run_for(195)
    counted, true_count, total_count = count_lapses(cluster)
    assert (counted, true_count) == (0, 0) and total_count > 5
    cluster.run_for(75)
    counted, true_count, total_count = count_lapses(cluster)
    assert 100 < true_count < total_count - 5
    assert counted == pytest.approx(true_count, abs=3)


def test_common_expiry_of_the_first_leases_of_polled_homes_is_no_event():
    cluster = start_cluster(home_count=4000, polled_fraction=1.0, polled_battery_fraction=1.0)
    cluster.run_for(730)
    counted, true_count, total_count = count_lapses(cluster)
    assert counted == true_count == 0 and total_count > 10


def test_single_lapse_is_a_change_where_no_home_has_been_offline():
    cluster = start_cluster(FieldLink(at_s=10, offline=0.001), model="ideal")
    cluster.run_for(80)
    counted, true_count, total_count = count_lapses(cluster)
    assert counted == true_count == total_count > 0


def test_higher_rate_becomes_usual_and_outlives_a_failover():
    cluster = start_cluster()
    churn = get_homes(cluster).churn
    churn._model = churn._model._replace(offline_fraction=0.15)
    cluster.run_for(280)
    counted, _, total_count = count_lapses(cluster)
    assert counted > total_count / 3
    cluster.run_for(720)
    counted, _, total_count = count_lapses(cluster)
    assert counted < total_count / 10

    head = get_head(cluster)
    was_usual = head.envelopes.offering.record.usual_lapses.is_usual.copy()
    cluster.kill_node(head.context.settings.node_id)
    cluster.run_for(20)
    counted, _, total_count = count_lapses(cluster)
    assert counted < total_count / 10
    record = get_head(cluster).envelopes.offering.record
    is_old = record.evidence.leases.latest_expiry_s < get_head(cluster).context.now_s - 300
    assert (was_usual & is_old).sum() > 20
    assert record.usual_lapses.is_usual[was_usual & is_old & churn.is_offline].all()


def test_lapse_of_a_fault_becomes_usual_if_only_churn_prevents_the_next_lease():
    cluster = start_cluster()
    cluster.run_for(20)
    homes, record = get_homes(cluster), get_head(cluster).envelopes.offering.record
    state = homes.leases.state
    home = np.flatnonzero(state.is_leased & ~homes.churn.find_recently_offline())[0]
    homes.reboot_homes(np.array([home], np.int32))
    assert not state.has_usual_lapse[home]
    homes.churn.is_offline[home] = True
    homes.churn.advance_to = lambda time_s: None
    cluster.run_for(20)
    assert state.has_usual_lapse[home] and record.usual_lapses.is_usual[home]
