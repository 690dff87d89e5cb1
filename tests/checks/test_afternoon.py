"""The afternoon's checks of SunSpec batteries fail on records with a fault."""

import numpy as np
import pytest

from checks.afternoon.batteries import BatteryRecord, check_batteries

TIMES_S = np.arange(0, 150, 0.5)
FAILOVER_S = 40.0


def list_failures(samples=np.s_[:0], homes=np.s_[:], columns=np.s_[:], setpoint_w=2000.0):
    """Return the failed checks of 90 homes, whose selected readings are half their setpoint."""
    setpoints_w = np.full((len(TIMES_S), 90), setpoint_w)
    readings_w = np.repeat(setpoints_w[:, :, None], 3, axis=2)
    readings_w[samples, homes, columns] /= 2
    record = BatteryRecord(TIMES_S - 0.1, readings_w, TIMES_S, setpoints_w)
    return [detail for detail, has_passed in check_batteries(record, FAILOVER_S) if not has_passed]


def test_batteries_at_their_setpoints_pass():
    assert list_failures() == []


@pytest.mark.parametrize(("column", "name"), [(0, "WSet is"), (1, "W is"), (2, "net export")])
def test_two_seconds_off_the_setpoint_fail(column, name):
    (failure,) = list_failures(np.s_[250:254], columns=column)
    assert name in failure


def test_one_battery_that_deviates_once_after_the_failover_fails():
    (failure,) = list_failures(samples=90, homes=7)
    assert "after the failover; 1 deviate" in failure


@pytest.mark.parametrize("setpoint_w", [0.0, np.nan])
def test_batteries_without_a_dispatch_fail(setpoint_w):
    assert any("0 of 90 batteries" in each for each in list_failures(setpoint_w=setpoint_w))
