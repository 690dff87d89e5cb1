"""Which polled homes count as following their terms."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.polled.responses import ResponseMonitor
from cellvpp.control.cell.polled.terms import PolledPowers, compute_baselines_w, create_terms
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, UNKNOWN
from cellvpp.simulator.virtual.seeds.runner import run_seed
from tests.control.cell.polled.test_capacity import create_random_capacity
from tests.control.cell.polled.test_ramps import HOME_COUNT, create_random_terms


def test_reading_is_compared_with_the_envelope_that_preceded_its_fetch(monkeypatch):
    """All devices are ideal. Two homes fetch the first envelope that has room for their terms."""
    update_gains, verified_gains = ResponseMonitor.update_gains, []

    def record_gains(monitor, unlisted_fraction):
        update_gains(monitor, unlisted_fraction)
        verified_gains.extend(monitor.gains[monitor.is_verified])

    monkeypatch.setattr(ResponseMonitor, "update_gains", record_gains)
    run_seed(91000845, has_blocks=True, has_resources=True)
    assert np.unique(verified_gains).tolist() == [1]


@pytest.mark.parametrize(("interval_s", "reading_count"), [(8, 2), (60, 1)])
def test_home_ignores_its_terms_only_once_its_devices_could_have_settled(interval_s, reading_count):
    """Its solar system exports 3 kW above the block's limit in every reading."""
    measured_w, zeros_w = np.zeros((KIND_COUNT, 1), np.int32), np.zeros(1, np.int32)
    measured_w[SOLAR] = 3000
    devices = SimpleNamespace(
        homes=[0], indices=np.full((KIND_COUNT, 1), -1), measured_w=measured_w
    )
    monitor = ResponseMonitor(devices, LeaseClass(renewal_s=interval_s), settle_s=15)
    limits_w, solar_w = np.full((2, 1), 5000, np.int32), measured_w[SOLAR]
    powers = PolledPowers(solar_w, zeros_w, zeros_w, limits_w, 0 * limits_w, solar_w)
    terms = create_terms(1, 1)
    terms.start_s[:], terms.end_s[:], terms.export_limit_w[:] = 0, 1000, 0

    for index in range(reading_count):
        assert not monitor.is_verified.any()
        monitor.record_readings(powers, terms, np.array([100.0 + index * interval_s]))
    monitor.update_gains(1.0)

    assert monitor.gains.tolist() == [0]


@pytest.mark.parametrize("periods_s", [[(0, 990)], [(0, 1000)], [(0, 740), (960, 2000)]])
def test_reading_that_its_terms_do_not_cover_verifies_nothing(periods_s):
    """At 1000 s its solar system exports as it would without terms."""
    measured_w, zeros_w = np.zeros((KIND_COUNT, 1), np.int32), np.zeros(1, np.int32)
    measured_w[SOLAR] = 3000
    devices = SimpleNamespace(
        homes=[0], indices=np.full((KIND_COUNT, 1), -1), measured_w=measured_w
    )
    monitor = ResponseMonitor(devices, LeaseClass(renewal_s=300), settle_s=15)
    limits_w, solar_w = np.full((2, 1), 5000, np.int32), measured_w[SOLAR]
    powers = PolledPowers(solar_w, zeros_w, zeros_w, limits_w, 0 * limits_w, solar_w)
    terms = create_terms(len(periods_s), 1)
    terms.start_s[:, 0], terms.end_s[:, 0] = np.transpose(periods_s)
    terms.export_limit_w[:] = 0

    monitor.record_readings(powers, terms, np.array([1000.0]))

    assert not monitor.is_verified.any()


def update_reference(state, powers, terms, measured_w, read_s, interval_s, settle_s):
    """The rule of `ResponseMonitor.record_readings` on whole arrays."""
    changes_w, from_s = powers.compute_changes_w(terms), read_s - 0.9 * interval_s
    active = terms.clip_period(from_s, read_s + 0.02 * interval_s)
    durations_s = np.fmax(active.end_s - active.start_s, 0)
    highest_w = changes_w.max(axis=0, where=durations_s > 0, initial=-np.inf)
    lowest_w = changes_w.min(axis=0, where=durations_s > 0, initial=np.inf)
    is_covered = durations_s.sum(axis=0) >= 0.91 * interval_s
    asked_w = np.where(is_covered, np.maximum(lowest_w, -highest_w), 0)
    is_usable = (asked_w >= 200) & (measured_w != UNKNOWN).all(axis=0)
    is_usable &= state.gap_s < read_s - interval_s / 2
    made_w = (measured_w.sum(axis=0) - compute_baselines_w(powers)) * np.sign(highest_w)
    state.asked_s = np.where(is_usable, np.fmin(state.asked_s, from_s), np.inf)
    is_usable &= (made_w > asked_w / 2) | (read_s >= state.asked_s + settle_s)
    np.copyto(state.responses, made_w > asked_w / 2, where=is_usable)


@pytest.mark.parametrize("seed", range(3))
def test_responses_equal_those_of_the_rule_on_whole_arrays(seed):
    random, interval_s, settle_s = np.random.default_rng(seed), 8, 15
    powers, terms = create_random_capacity(random, HOME_COUNT).powers, create_random_terms(random)
    devices = SimpleNamespace(homes=range(HOME_COUNT), indices=np.zeros((KIND_COUNT, HOME_COUNT)))
    monitor = ResponseMonitor(devices, LeaseClass(renewal_s=interval_s), settle_s)
    gap_s, asked_s, responses = np.outer([-np.inf, np.inf, np.nan], np.ones(HOME_COUNT))
    state = SimpleNamespace(gap_s=gap_s, asked_s=asked_s, responses=responses)
    for now_s in range(-20, 40, 4):
        has_gap, lacks_time, lacks_power = random.random((3, HOME_COUNT)) < 0.03
        read_s = np.where(lacks_time, np.nan, now_s - 4 * random.random(HOME_COUNT))
        devices.measured_w = random.integers(-3000, 3000, (KIND_COUNT, HOME_COUNT), np.int32)
        devices.measured_w[SOLAR, lacks_power], gap_s[has_gap] = UNKNOWN, now_s
        monitor.record_gaps(has_gap, now_s)
        monitor.record_readings(powers, terms, read_s)
        update_reference(state, powers, terms, devices.measured_w, read_s, interval_s, settle_s)
        monitor.update_gains(1.0)
        np.testing.assert_equal(np.where(monitor.is_verified, monitor.gains, np.nan), responses)
    assert {0, 1} <= set(responses)
