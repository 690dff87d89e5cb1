"""One feeder with two cells, whose optimiser returns what the test sets."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.feeder.planner import GrantPlanner
from cellvpp.envelopes.models import CURVE_SIZE

GRANTS = np.repeat(np.int32([[500_000], [200_000], [-1_030_000], [980_000]]), 2, axis=1)


def plan_transfer(transfer, rating_factor=1.0, mix_fits=True):
    """Propose moving `transfer` from the second cell to the first, and return what is adopted."""
    candidate = GRANTS.copy()
    model = SimpleNamespace(
        outlets=None,
        full_rating_factor=np.ones(1, np.float32),
        allocate=lambda _, __, ___, grants: np.copyto(grants, candidate),
        evaluate_fit=lambda _, __, feeders: np.full(len(feeders), mix_fits),
    )
    planner = GrantPlanner(model, np.int32([0, 2]), GRANTS, renewal_s=4.0)
    for index, factor in enumerate([1.0, rating_factor]):
        candidate[:] = GRANTS + index * np.outer(transfer, [1, -1])
        planner.store_curves(np.full((2, CURVE_SIZE), index, np.float32), np.ones(2, bool))
        list(planner.optimise(np.float32([factor]), np.ones(2, bool), 4.0 * index))
    return (planner.desired - GRANTS)[:, 0].tolist()


@pytest.mark.parametrize(
    ("transfer", "expected"),
    [
        ([3000, 500, 200, 100], [0, 0, 0, 0]),
        ([3000, 1400, 200, 100], [0, 1400, 0, 100]),
        ([3000, 500, 200, 300], [0, 500, 0, 300]),
        ([15_000, 500, 200, 100], [15_000, 0, 200, 0]),
    ],
)
def test_only_a_direction_with_a_material_gain_is_adopted(transfer, expected):
    assert plan_transfer(transfer) == expected


def test_both_directions_are_adopted_if_the_mix_does_not_fit():
    assert plan_transfer([3000, 1400, 200, 100], mix_fits=False) == [3000, 1400, 200, 100]


def test_new_rating_is_adopted_without_a_gain():
    assert plan_transfer([1, 1, 1, 1], rating_factor=0.5) == [1, 1, 1, 1]


@pytest.mark.parametrize(
    ("is_releasing", "expected_kw"),
    [(True, [10, 20, 20, 20, 40, 40, 50]), (False, [10, 20, 20, 30, 40, 50, 50])],
)
def test_new_import_grants_are_kept_for_two_periods_unless_released(is_releasing, expected_kw):
    model = SimpleNamespace(
        outlets=None,
        full_rating_factor=np.ones(1, np.float32),
        allocate=lambda curves, _, __, grants: np.copyto(grants[1], curves[:, 0], "unsafe"),
        evaluate_fit=lambda _, __, feeders: np.ones(len(feeders), bool),
    )
    planner, budgets_kw = GrantPlanner(model, np.int32([0, 2]), GRANTS, renewal_s=4.0), []
    for now_s, request_kw in [(0, 10), (4, 20), (4.1, 20), (8, 30), (12, 40), (16, 50), (20, 50)]:
        planner.store_curves(np.full((2, CURVE_SIZE), 1e3 * request_kw), np.ones(2, bool))
        list(planner.optimise(np.float32([1]), np.array([False, is_releasing]), now_s))
        budgets_kw.append(planner.desired[1, 0] // 1000)
    assert budgets_kw == expected_kw
