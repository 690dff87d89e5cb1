"""Solar readings that a cap already hid in a cell head's first round."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.caps.powers import PolledDevices, PolledPowers
from cellvpp.market.offers import DOWN
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, UNKNOWN
from tests.known_issues import mark_known_issue


def estimate_solar_w(readings_w, irradiances):
    """Return the powers of one cell's capped 5 kW homes after a round at each of `irradiances`."""
    count = len(readings_w)
    zeros = np.zeros(count, np.int32)
    table = SimpleNamespace(
        home_start=np.array([0, count]),
        band_start=count * (np.arange(KIND_COUNT + 1) > SOLAR),
        home=np.arange(count),
    )
    telemetry = SimpleNamespace(
        table=table,
        preferred_age_ms=zeros + 60_000,
        reading_age_ms=zeros,
        estimated_load_w=zeros + UNKNOWN,
    )
    register = SimpleNamespace(is_polled=zeros == 0, solar_w=zeros + 5000, ev_charger_w=zeros)
    devices = PolledDevices(telemetry, register)
    uncapped_w = np.array([zeros, readings_w], np.int32)
    reported = PolledPowers(uncapped_w[DOWN], uncapped_w, 0 * uncapped_w, 0 * uncapped_w)
    powers = [devices.apply_weather(reported, np.array([each])) for each in irradiances]
    return powers[-1].uncapped_w[DOWN]


def test_inherited_reading_follows_a_later_rise_of_the_irradiance():
    assert estimate_solar_w([1250], [0.25, 0.7]) == pytest.approx([3500], abs=1)


def test_unequal_inherited_readings_are_unchanged_at_a_steady_irradiance():
    assert estimate_solar_w([1700, 800], [0.25, 0.25]) == pytest.approx([1700, 800], abs=1)


def test_inherited_readings_fall_by_the_excess_of_their_mean_over_the_irradiance():
    assert estimate_solar_w([4500, 3500], [0.3]) == pytest.approx([2000, 1000], abs=1)


@mark_known_issue("the log has no irradiance for a reading that a cap hides")
def test_inherited_readings_above_the_direct_homes_are_unchanged_at_a_steady_irradiance():
    assert estimate_solar_w([1700, 1700], [0.25, 0.25]) == pytest.approx([1700, 1700], abs=1)


@mark_known_issue("the log has no irradiance for a reading that a cap hides")
def test_inherited_reading_includes_a_rise_of_the_irradiance_before_the_failover():
    """The home was read at an irradiance of 0.15, and the new head first sees 0.7."""
    assert estimate_solar_w([750], [0.7, 0.7]) == pytest.approx([3500], abs=1)
