import numpy as np
import pytest

from cellvpp.numerics.least_squares import solve_interval_least_squares


def test_equality_rows_give_the_ordinary_solution():
    generator = np.random.default_rng(0)
    matrix, expected, values = generator.normal(size=(9, 4)), generator.normal(size=9), np.zeros(4)
    cost = solve_interval_least_squares(matrix, expected, expected, values)
    solution, (expected_cost,), *_ = np.linalg.lstsq(matrix, expected)
    assert values == pytest.approx(solution) and cost == pytest.approx(expected_cost)


@pytest.mark.parametrize("seed", range(20))
def test_no_nearby_point_has_a_lower_cost_with_heavy_interval_rows(seed):
    generator = np.random.default_rng(seed)
    weights = np.repeat([0.01, 1, 300], [4, 6, 30])
    matrix = weights[:, None] * generator.normal(size=(40, 4))
    low = weights * np.append(generator.normal(0, 10, 10), -generator.random(30))
    high, values = np.where(weights > 1, weights * generator.random(40), low), np.full(4, 50.0)

    cost = solve_interval_least_squares(matrix, low, high, values)

    products = (values + 1e-3 * generator.normal(size=(2000, 4))) @ matrix.T
    assert cost <= ((products.clip(low, high) - products) ** 2).sum(axis=1).min()


def test_start_on_a_heavy_bound_leaves_it():
    matrix, values = np.array([[1e-2], [1e4]]), np.array([-5e6])
    solve_interval_least_squares(matrix, np.array([-4e4, -5e10]), np.array([-4e4, 0]), values)
    assert values == pytest.approx([-4e6])
