"""Polled homes whose gateway cannot see what they would do without their caps."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import EV_CHARGER, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import (
    CAP_UNCONFIRMED,
    PREFERRED_LOWER_BOUND,
    PREFERRED_OUTDATED,
    Telemetry,
)
from cellvpp.simulator.field_events import CloudEdge, EvSurge
from tests.control.cell.caps.test_dispatch import POLL_INTERVAL_S, finish_run, start_run
from tests.control.cell.test_validation import alter_frames
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP

EV_SURGE = EvSurge(at_s=0, ev_chargers=30, ramp_s=0)


def get_offering(cluster):
    return cluster.list_heads(CELL_GROUP)[-1].envelopes.offering


def hide_powers(cluster, kind, age_s):
    """From now on, the polled devices of `kind` repeat their present powers."""
    devices = get_offering(cluster).caps._devices.indices[kind]
    devices = devices[devices >= 0]
    powers = cluster.list_heads(CELL_GROUP)[-1].telemetry.powers
    powers_w = {name: power_w[devices] for name, power_w in powers._asdict().items()}

    def repeat_powers(frame):
        arrays = {name: getattr(frame, name).copy() for name in powers_w}
        arrays["preferred_age_ms"] = np.full_like(frame.preferred_w, UNKNOWN)
        for name, values in (powers_w | {"preferred_age_ms": 1000 * age_s}).items():
            arrays[name][devices] = values
        return replace(frame, **arrays)

    alter_frames(cluster, Telemetry, repeat_powers)


def test_new_head_does_not_take_a_hidden_solar_power_for_a_present_one():
    run = start_run({0: -9}, 100, CloudEdge(at_s=49, solar_systems=480, ramp_s=0, irradiance=0.3))
    run.cluster.run_for(48)
    hide_powers(run.cluster, SOLAR, age_s=POLL_INTERVAL_S)
    run.cluster.run_for(18)
    run.cluster.kill_node(run.cluster.find_head_node(CELL_GROUP))
    true_mw, reports = finish_run(run)
    assert reports[-1].expected_mw == pytest.approx(true_mw[-1], rel=0.1)


def inherit_hidden_solar(duration_s, *events, fraction):
    """Fail over at 56 s, while the gateway repeats `fraction` of each polled solar power."""
    cluster = (run := start_run({0: -9}, duration_s, *events)).cluster
    cluster.run_for(48)
    devices = get_offering(cluster).caps._devices.indices[SOLAR]
    devices = devices[devices >= 0]
    powers_w = fraction * cluster.list_heads(CELL_GROUP)[-1].telemetry.powers.preferred_w[devices]
    run.is_hidden = True

    def repeat_powers(frame):
        arrays = {name: getattr(frame, name).copy() for name in ("preferred_w", "maximum_w")}
        for values in arrays.values():
            values[devices] = powers_w
        if run.is_hidden:
            arrays["preferred_age_ms"] = np.full_like(frame.preferred_w, UNKNOWN)
            arrays["preferred_age_ms"][devices] = 1000 * (3600 + cluster.loop.now_s)
        return replace(frame, **arrays)

    alter_frames(cluster, Telemetry, repeat_powers)
    cluster.run_for(8)
    change_w = get_offering(cluster).caps.device_change_w.sum()
    assert change_w < -100_000
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    return run, change_w


def test_new_head_counts_no_more_solar_power_than_a_capped_home_has_read():
    run, change_w = inherit_hidden_solar(400, fraction=0.4)
    run.cluster.run_for(3 * POLL_INTERVAL_S)
    offering = get_offering(run.cluster)
    estimator = offering.caps.estimator
    now_s = run.cluster.list_heads(CELL_GROUP)[-1].context.now_s
    estimate = estimator.compute_estimate(now_s)
    assert estimate.expected_w.sum() == pytest.approx(change_w, rel=0.1)
    assert estimate.polled_w.sum() == pytest.approx(change_w, rel=0.1)
    # The sun may have risen since the readings, as far as the export limits allow.
    assert offering.offers.capped_w.sum() < 1.2 * change_w
    assert estimate.bias_w[:, DOWN].sum() > -0.2 * change_w
    assert estimate.bias_w[:, UP].sum() > -0.9 * change_w  # or a cloud may have come

    run.is_hidden = False  # new readings show the same powers
    run.cluster.run_for(8)
    assert offering.caps.device_change_w.sum() == pytest.approx(change_w, rel=0.1)
    assert offering.offers.capped_w.sum() == pytest.approx(change_w, rel=0.1)


@pytest.mark.parametrize("fraction", [0.4, 1])
def test_inherited_solar_cap_is_lifted_for_a_new_reading(fraction):
    run, _ = inherit_hidden_solar(600, fraction=fraction)
    run.cluster.run_for(14 * POLL_INTERVAL_S)
    assert get_offering(run.cluster).caps.device_change_w.sum() == 0


@mark_known_issue("the log has no irradiance for a reading that a cap hides")
def test_new_head_keeps_the_effect_of_a_cloud_on_shaded_capped_homes():
    cloud = CloudEdge(at_s=49, solar_systems=480, ramp_s=0, irradiance=0.7)
    run, change_w = inherit_hidden_solar(400, cloud, fraction=0.6)
    run.cluster.run_for(12)
    assert get_offering(run.cluster).caps.device_change_w.sum() == pytest.approx(change_w, rel=0.1)


def test_expired_charging_power_is_not_delivered_and_the_range_covers_no_vehicle():
    run = start_run({0: 0, 40: 9}, 120, EV_SURGE)
    run.cluster.run_for(100)
    hide_powers(run.cluster, EV_CHARGER, age_s=3 * POLL_INTERVAL_S)
    _, reports = finish_run(run)
    before, after = reports[23], reports[-1]
    assert before.polled_mw > 0.02 and after.polled_mw == 0
    assert after.expected_mw == pytest.approx(before.expected_mw, abs=0.1 * before.polled_mw)
    assert after.expected_range_mw[0] <= after.expected_mw - before.polled_mw


def set_cap_flags(cluster, flags):
    def add_flags(frame):
        return replace(frame, cap_flags=np.full(len(frame.preferred_w), flags, np.uint8))

    alter_frames(cluster, Telemetry, add_flags)


def test_unconfirmed_cap_is_not_delivered_and_the_range_covers_no_cap():
    run = start_run({0: -9}, 80)
    run.cluster.run_for(60)
    set_cap_flags(run.cluster, CAP_UNCONFIRMED)
    _, reports = finish_run(run)
    before, after = reports[13], reports[-1]
    assert before.polled_mw < -0.5 and after.polled_mw == 0
    assert after.capped_mw <= 0.9 * before.polled_mw
    assert after.expected_range_mw[1] >= after.expected_mw - 0.9 * before.polled_mw


def test_lower_bound_is_delivered_and_the_range_covers_the_rating():
    run = start_run({0: -9}, 120, CloudEdge(at_s=0, solar_systems=480, ramp_s=0, irradiance=0.3))
    run.cluster.run_for(100)
    set_cap_flags(run.cluster, PREFERRED_LOWER_BOUND)
    _, reports = finish_run(run)
    before, after = reports[23], reports[-1]
    assert after.polled_mw == pytest.approx(before.polled_mw, rel=0.1)
    assert after.capped_mw < 1.3 * before.capped_mw < 0
    assert after.expected_range_mw[0] < after.expected_mw + after.capped_mw - before.capped_mw


def test_cap_of_a_device_with_an_outdated_lower_bound_is_lifted():
    cluster = start_run({0: -9}, 160).cluster
    cluster.run_for(60)
    assert get_offering(cluster).caps.device_change_w.sum() < -500_000
    set_cap_flags(cluster, PREFERRED_LOWER_BOUND | PREFERRED_OUTDATED)
    cluster.run_for(POLL_INTERVAL_S + 16)
    assert get_offering(cluster).caps.device_change_w.sum() == 0


def test_cap_that_has_hidden_a_charger_for_long_is_lifted():
    cluster = (run := start_run({0: 0, 40: 9}, 160, EV_SURGE)).cluster
    cluster.run_for(100)
    get_offering(cluster).caps.estimator._ramp_s = 16  # longer than a dispatch interval
    assert get_offering(cluster).caps.device_change_w.sum() > 20_000
    hide_powers(cluster, EV_CHARGER, age_s=13 * POLL_INTERVAL_S)
    cluster.run_for(POLL_INTERVAL_S + 16)
    assert get_offering(cluster).caps.device_change_w.sum() == 0
    assert not any(report.polled_mw for report in finish_run(run)[1][27:])


def test_load_takes_its_part_of_an_import_limit_that_includes_it():
    cluster = start_run({0: 0}, 100, EV_SURGE).cluster
    cluster.run_for(80)
    devices = get_offering(cluster).caps._devices
    limits_w, load_w = np.full((2, 600), 3600, np.int32), np.full(600, 2000, np.int32)
    assert (devices.gather_envelopes(limits_w, load_w)[0] == -3600).all()
    offered_w = get_offering(cluster).offers.polled_w[:, UP].sum()

    flags = np.ones(600, np.uint8)
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, import_limit_includes_load=flags))
    cluster.run_for(8)

    assert (devices.gather_envelopes(limits_w, load_w)[0] == -1600).all()
    assert 0 < get_offering(cluster).offers.polled_w[:, UP].sum() < offered_w
