"""One polled home with 5 kW of sun and no load, whose export limit changes."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.polled.fetched_limits import FetchedLimits
from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.timing import Timing

TIMING, INTERVAL_S = Timing(), 60
LEADS_S = compute_leads_s(TIMING)
ONE_HOME = np.ones(1, np.bool_)


def create_limits_w(export_w):
    return np.array([[export_w], [0]], np.int32)


def fetch_limits(*exports_w, gap_s=INTERVAL_S):
    """Return the estimator and the powers of a home that has fetched each of `exports_w`."""
    devices = SimpleNamespace(homes=[0], cells=np.array([0]), sum_by_cell=lambda values: values)
    limits = FetchedLimits(devices, TIMING, INTERVAL_S)
    for export_w in exports_w:
        limits.record_limits(create_limits_w(export_w), np.array([0]), np.array([gap_s]))
    solar_w, none_w = np.array([5000]), np.array([0])
    held_w = create_limits_w(exports_w[-1])
    return limits, PolledPowers(solar_w, none_w, none_w, held_w, 0 * held_w, solar_w)


def predict_movement_w(exports_w, sent_w, fetched_s):
    (limits, powers), moved_w = fetch_limits(*exports_w), np.zeros((1, len(LEADS_S)), np.float32)
    fetches_s = np.array([[fetched_s], [fetched_s + INTERVAL_S]], float)
    limits.add_movement(moved_w, powers, create_limits_w(sent_w), fetches_s)
    return moved_w[0]


def test_higher_limit_moves_the_baseline_at_the_next_poll_as_far_as_the_sun_allows():
    moved_w = predict_movement_w([1000], sent_w=8000, fetched_s=3.5 - INTERVAL_S)
    assert moved_w.tolist() == (4000 * (LEADS_S > 3.5)).tolist()


def test_lower_limit_that_was_just_fetched_takes_effect_while_devices_settle():
    moved_w = predict_movement_w([3000, 1000], sent_w=1000, fetched_s=0)
    expected_w = 2000 * (1 - LEADS_S / TIMING.margins.settle_s).clip(0)
    assert moved_w == pytest.approx(expected_w, abs=0.01)


@pytest.mark.parametrize(("gap_s", "fraction"), [(INTERVAL_S, 0), (10, 1), (np.nan, 1)])
def test_home_without_a_known_period_may_poll_early(gap_s, fraction):
    limits, powers = fetch_limits(1000, gap_s=gap_s)
    early_w = limits.estimate_early_polls_w(powers, create_limits_w(3000), ONE_HOME)
    assert early_w == pytest.approx([fraction * 2000 * LEADS_S[-1] / INTERVAL_S])
