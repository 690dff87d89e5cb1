"""The kernels that sum polled homes' blocks, against the same formulas on whole arrays."""

import numpy as np
import pytest

from cellvpp.control.cell.polled.ramps import (
    BlockHomes,
    create_ramps,
    forecast_cells_w,
    sum_outcomes,
    weigh_changes_w,
)
from cellvpp.control.cell.polled.terms import BlockTerms, select_terms
from tests.control.cell.polled.test_capacity import create_random_capacity

CELL_START = np.int32([0, 0, 5, 256, 256, 900, 903, 903])
HOME_COUNT, SETTLE_S = CELL_START[-1], 15.0


def create_random_terms(random):
    shape = 3, HOME_COUNT
    start_s, end_s = random.uniform(-60, 20, shape), random.uniform(-20, 60, shape)
    start_s[random.random(shape) < 0.1] = -np.inf
    values = np.array([start_s, end_s, *random.uniform(0, 5000, (3, *shape))])
    values[2:][random.random((3, *shape)) < 0.7] = np.nan
    values[:, random.random(shape) < 0.3] = np.nan
    return BlockTerms(*values)


def compute_weights(ramps, time_s, ramp_factor=1):
    ramp_s = np.where(ramps.has_limit | (ramp_factor > 1), SETTLE_S, 2) * ramp_factor
    started, ended = (
        np.nan_to_num(((time_s - each) / ramp_s.clip(1e-3)).clip(0, 1))
        for each in (ramps.start_s, ramps.end_s)
    )
    return started - ended


def sum_cells(values):
    cells = np.arange(len(CELL_START) - 1).repeat(np.diff(CELL_START))
    return np.bincount(cells, values, len(CELL_START) - 1)


@pytest.mark.parametrize("seed", range(3))
def test_forecast_and_outcomes_are_the_sums_of_each_homes_ramps(seed):
    random = np.random.default_rng(seed)
    terms, gains = create_random_terms(random), random.random(HOME_COUNT)
    variants = tuple(create_random_capacity(random, HOME_COUNT).powers for _ in range(4))
    ramps, changes_w = create_ramps(terms, SETTLE_S), variants[0].compute_changes_w(terms) * gains

    def weigh_blocks_w(time_s, ramp_factor=1, blocks_w=changes_w):
        return (blocks_w * compute_weights(ramps, time_s, ramp_factor)).sum(axis=0)

    times_s = np.arange(12.0)
    expected_w = np.transpose([sum_cells(weigh_blocks_w(each)) for each in times_s])
    assert forecast_cells_w(ramps, changes_w, CELL_START, times_s) == pytest.approx(expected_w)

    change_w, is_verified = weigh_changes_w(ramps, changes_w, 3.0), gains > 0.5
    homes = BlockHomes(CELL_START, terms, changes_w, change_w, gains, is_verified, 1 - gains)
    early_w, late_w = weigh_blocks_w(7.0, 0), weigh_blocks_w(-1.0, 2)
    *bounds_w, lag_w = (
        weigh_blocks_w(3.0, 1, each.compute_changes_w(terms) * gains) - change_w
        for each in variants
    )
    expected = [
        *(weigh_blocks_w(3.0), change_w * (1 - gains)),
        np.where(is_verified, 0.02, 0.08) * abs(change_w),
        (np.where(is_verified, 0.3, 1) * change_w) ** 2,
        *((early_w - late_w) ** 2, early_w, late_w, weigh_blocks_w(3.0, 2)),
        np.max(bounds_w, axis=0, initial=0) + lag_w.clip(min=0),
        -np.min(bounds_w, axis=0, initial=0) - lag_w.clip(max=0),
    ]
    sums = sum_outcomes(ramps, homes, variants, (3.0, 4.0))
    assert np.array(sums) == pytest.approx(np.array([*map(sum_cells, expected)]), abs=1e-6)


def test_selected_terms_leave_their_sources_unchanged():
    random = np.random.default_rng(0)
    first, second = create_random_terms(random), create_random_terms(random)
    is_first, sources = random.random(HOME_COUNT) < 0.1, np.array([first, second])
    np.testing.assert_equal(
        np.array(select_terms(is_first, first, second)), np.where(is_first, *sources)
    )
    np.testing.assert_equal(np.array([first, second]), sources)
