import numpy as np
import pytest

from cellvpp.simulator.fleet.timers import find_due_homes


@pytest.mark.parametrize("home_count", [0, 1, 63, 64, 65, 1000])
@pytest.mark.parametrize("span_s", [(-np.inf, -1.0), (2.0, 3.0), (-np.inf, 9.0)])
def test_due_homes_include_both_ends_of_the_span(home_count, span_s):
    times_s = np.random.default_rng(home_count).choice([-np.inf, *range(10), np.inf], home_count)
    start_s, now_s = span_s

    homes, next_s = find_due_homes(times_s, start_s, now_s)

    assert homes.tolist() == np.flatnonzero((start_s <= times_s) & (times_s <= now_s)).tolist()
    assert next_s == times_s[times_s > now_s].min(initial=np.inf)
