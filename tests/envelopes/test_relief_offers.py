"""A home whose load alone takes its weak bus below the band, and whose solar power lifts it."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.relief_offers import compute_relief_fractions
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import IMPORT
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import estimate_load_state, solve_lv_voltages_pu

GRID, LOAD_W = build_single_cell([-1], [8e-6], [0]), np.array([9000])


def compute_downward_fraction(solar_w):
    tiers, need_w = Tiers(GRID, Planning()), np.int32([[solar_w], [0]])
    cells = CellRows(tiers, estimate_load_state(tiers, LOAD_W), need_w.astype("f4"), Gains(tiers))
    zero_w, is_outside = 0 * need_w, np.array([[False, True]])
    return compute_relief_fractions(cells, need_w, zero_w, zero_w, is_outside)[0, IMPORT]


@pytest.mark.parametrize("solar_w", [6000, 9000])
def test_offered_decrease_leaves_the_voltage_inside_the_band(solar_w):
    fraction = compute_downward_fraction(solar_w)

    assert solve_lv_voltages_pu(GRID, LOAD_W).min() < 0.94
    assert 0.2 < fraction < 1
    remaining_w = np.array([(1 - fraction) * solar_w])
    assert 0.94 < solve_lv_voltages_pu(GRID, LOAD_W, remaining_w).min() < 0.97


def test_cell_that_needs_all_of_its_solar_power_offers_no_decrease():
    assert solve_lv_voltages_pu(GRID, LOAD_W, np.array([1000])).min() < 0.94
    assert compute_downward_fraction(1000) == 0
