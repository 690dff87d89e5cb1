"""Homes whose gateway has no load reading, but an estimate."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.numerics.arrays import EV_CHARGER, IMPORT, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import MeterReading, Telemetry
from cellvpp.simulator.field_events import CloudEdge
from tests.control.cell.polled.test_targets import (
    EV_SURGE,
    POLL_INTERVAL_S,
    get_offering,
    start_run,
)
from tests.control.cell.test_validation import alter_frames, set_values
from tests.control.estimation.test_estimates import read_metered_report
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import CELL_GROUP


def test_estimated_load_counts_in_the_baseline_but_is_no_reading():
    cluster = start_run({0: 0}, 60).cluster
    cluster.run_for(20)
    head = cluster.list_heads(CELL_GROUP)[-1]

    def replace_loads(frame):
        unknown_w = np.full_like(frame.load_w, UNKNOWN)
        return replace(frame, load_w=unknown_w, estimated_load_w=np.full_like(unknown_w, 700))

    alter_frames(cluster, Telemetry, replace_loads)
    cluster.run_for(5)

    assert not head.telemetry.has_load_reading.any() and not head.telemetry.load_w.any()
    offering = get_offering(cluster)
    flexibility = offering.flexibility
    device_w = np.bincount(head.telemetry.table.home, flexibility.device_baseline_w, 600)
    assert set((device_w - flexibility.baseline_w)[offering.is_offering]) == {700}


def test_home_without_a_reading_does_not_count_at_the_rating_that_it_asks_for():
    cluster = start_run(
        {0: 0}, 120, CloudEdge(at_s=0, solar_systems=480, ramp_s=0, irradiance=0.2)
    ).cluster
    cluster.run_for(70)
    offering = get_offering(cluster)
    devices, baseline_w = offering.polled.devices, offering.offers.baseline_w.sum()
    has_solar = devices.indices[SOLAR] >= 0
    indices, ratings_w = devices.indices[SOLAR, has_solar], devices.solar_rating_w[has_solar]

    def remove_readings(frame):
        frame = set_values(frame, indices, preferred_w=ratings_w, maximum_w=ratings_w)
        return replace(frame, reading_age_ms=None, estimated_load_w=frame.load_w)

    alter_frames(cluster, Telemetry, remove_readings)
    cluster.run_for(2 * POLL_INTERVAL_S)

    assert offering.offers.baseline_w.sum() - baseline_w < 0.1 * ratings_w.sum()


def test_baseline_leaves_out_the_charging_that_the_load_displaces():
    cluster = start_run({0: 0}, 60, EV_SURGE).cluster
    cluster.run_for(40)
    offering = get_offering(cluster)
    baselines_w = []
    for flag in (0, 1):
        cluster.network.drop_rules.clear()
        alter_frames(
            cluster,
            Telemetry,
            lambda frame, flag=flag: replace(
                frame,
                load_w=np.full_like(frame.load_w, 8000),
                import_limit_w=np.full_like(frame.load_w, 3000),
                import_limit_includes_load=np.full(len(frame.load_w), flag, np.uint8),
            ),
        )
        cluster.run_for(4)
        baselines_w.append(offering.offers.baseline_w.sum() - offering.flexibility.baseline_w.sum())
    assert baselines_w[1] - baselines_w[0] > 10_000


@pytest.mark.parametrize(
    ("fraction", "is_known"), [(0.04, True), (0.08, False), (2, False), (-1, False)]
)
def test_net_export_is_unknown_if_many_homes_are_estimated(fraction, is_known):
    cluster = start_cluster()

    def add_counts(frame):
        return replace(frame, estimated_home_count=np.int32(fraction * frame.home_count))

    alter_frames(cluster, MeterReading, add_counts)
    report = read_metered_report(cluster, cluster.post_target(0))

    assert report.metered_home_fraction == 1
    assert (report.metered_net_export_mw is not None) == is_known


@pytest.mark.parametrize(
    ("includes_load", "charging_w", "site_w", "is_rated"),
    [
        (True, 1000, UNKNOWN, True),
        (True, 1000, -3500, True),
        (True, 0, UNKNOWN, True),
        (True, 0, -500, False),
        (False, 1000, UNKNOWN, False),
    ],
)
def test_import_request_leaves_room_for_the_load(includes_load, charging_w, site_w, is_rated):
    cluster = start_run({0: 0}, 60, EV_SURGE).cluster
    cluster.run_for(20)
    head, devices = cluster.list_heads(CELL_GROUP)[-1], get_offering(cluster).polled.devices
    telemetry, tracker, register = head.telemetry, head.envelopes.demand, head.model.register
    has_charger = (devices.indices[EV_CHARGER] >= 0) & (register.battery_w[devices.homes] == 0)
    homes, chargers = devices.homes[has_charger], devices.indices[EV_CHARGER, has_charger]
    telemetry.powers.preferred_w[chargers] = telemetry.powers.minimum_w[chargers] = -charging_w
    telemetry.import_limit_includes_load[homes] = includes_load
    telemetry.net_export_w[homes] = site_w

    tracker.update_demand(telemetry, tracker._updated_s)

    expected_w = register.ev_charger_w[homes] if is_rated else charging_w
    assert (tracker.demand.request_w[IMPORT, homes] == expected_w).all()
    assert set(tracker.demand.need_w[IMPORT, homes]) == {charging_w}
