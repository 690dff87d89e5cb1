"""The division of a budget among homes."""

import numpy as np
import pytest

from cellvpp.control.limits.allocation import LimitedHomes, cap_homes
from cellvpp.leases.transition import Caps


@pytest.mark.parametrize("seed", range(4))
def test_charges_never_rise_above_the_budget(seed):
    generator = np.random.default_rng(seed)
    for _ in range(200):
        defaults_w, extra_w, need_w, charge_w = generator.integers(0, 3000, (4, 8), np.int32)
        target, is_reachable = Caps(defaults_w, defaults_w + extra_w), generator.random(8) < 0.8
        budget_w = int(generator.integers(25_000))
        caps = cap_homes(LimitedHomes(target, need_w, charge_w, is_reachable), budget_w)
        assert np.maximum(caps.limits, charge_w).sum() <= max(budget_w, charge_w.sum())
        assert caps.limits[is_reachable].sum() <= max(budget_w - charge_w[~is_reachable].sum(), 0)
        assert ((caps.defaults >= 0) & (caps.defaults <= caps.limits)).all()
        assert (np.array(caps) <= target).all()


def test_need_comes_before_capacity_for_a_dispatch():
    zeros_w, desired_w = np.zeros(3, np.int32), np.full(3, 5000, np.int32)
    need_w = np.int32([0, 1000, 4000])
    homes = LimitedHomes(Caps(zeros_w, desired_w), need_w, zeros_w, np.ones(3, np.bool_))
    assert cap_homes(homes, 4000).limits.tolist() == [0, 1000, 3000]
    assert cap_homes(homes, 8000).limits.tolist() == [2000, 2000, 4000]
