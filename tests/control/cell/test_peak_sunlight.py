import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.control.cell.planning.demand import DemandTracker
from cellvpp.control.cell.state import CellState
from cellvpp.numerics.arrays import EXPORT, UNKNOWN
from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry
from cellvpp.simulator.field_events import CloudEdge
from tests.control.cell.test_validation import alter_frames
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster


def test_new_head_under_a_dark_cloud_counts_the_whole_solar_rating():
    cluster = start_cluster(CloudEdge(at_s=0, solar_systems=24, ramp_s=0, irradiance=0.01))
    cluster.run_for(8)
    epoch = cluster.list_heads(CELL_GROUP)[-1].context.epoch

    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    assert head.context.epoch > epoch
    rows = head.envelopes.sample.rows
    np.testing.assert_array_equal(rows.reach.capacity_w, head.model.register.installed_w)


def test_snapshot_keeps_the_peak_sunlight():
    cluster = start_cluster()
    state, restored = (
        cluster.list_heads(CELL_GROUP)[-1].state,
        CellState(cluster.topology.shards[0]),
    )

    restored.restore_snapshot(state.create_snapshot())

    assert 0.1 < restored.peak_sunlight == state.peak_sunlight < 1


def compute_first_capacity_w(head):
    """Return the export capacity that a head with no memory of sunlight counts."""
    demand = DemandTracker(head.model, head.context.now_s, peak_sunlight=0.0)
    demand.update_demand(head.telemetry, head.context.now_s)
    return demand.capacity_w[EXPORT]


def test_weak_sun_at_a_first_start_is_not_night():
    cluster = start_cluster(CloudEdge(at_s=0, solar_systems=24, ramp_s=0, irradiance=0.02))
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    expected_w = head.model.register.installed_w[EXPORT]
    np.testing.assert_array_equal(compute_first_capacity_w(head), expected_w)


def test_unknown_solar_power_is_not_night():
    cluster = start_cluster()

    def remove_powers(frame):
        unknown_w = np.full_like(frame.preferred_w, UNKNOWN)
        return replace(frame, preferred_w=unknown_w, maximum_w=unknown_w)

    alter_frames(cluster, Telemetry, remove_powers)
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    assert not head.telemetry.powers.maximum_w.any()
    expected_w = head.model.register.installed_w[EXPORT]
    np.testing.assert_array_equal(compute_first_capacity_w(head), expected_w)


@pytest.mark.parametrize(("offline_slice", "is_night"), [(np.s_[:1], True), (np.s_[1:], False)])
def test_offline_solar_systems_are_dark_only_if_most_systems_report_that(offline_slice, is_night):
    head = start_cluster(start_time="01:00").list_heads(CELL_GROUP)[-1]
    register = head.model.register
    offline = np.flatnonzero(register.solar_w)[offline_slice]
    head.telemetry.status[offline] = OFFLINE

    expected_w = register.battery_w.copy()
    expected_w[offline] += register.solar_w[offline] * (not is_night)
    np.testing.assert_array_equal(compute_first_capacity_w(head), expected_w)
