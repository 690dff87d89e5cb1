"""Which polled homes count as following their terms."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.polled.responses import ResponseMonitor
from cellvpp.control.cell.polled.terms import PolledPowers, create_terms
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR
from cellvpp.simulator.virtual.seeds.runner import run_seed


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
