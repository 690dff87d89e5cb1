"""Least squares for a few unknowns, in which each row has an interval instead of one value."""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float64Array
from cellvpp.numerics.compiler import kernel

_MAX_ITERATION_COUNT: Final = 50
_BISECTION_COUNT: Final = 48


@kernel
def solve_interval_least_squares(
    matrix: Float64Array, low: Float64Array, high: Float64Array, values: Float64Array
) -> float:
    """Minimise the sum of distance(matrix[row] @ values, [low[row], high[row]])^2, and return it.

    `values` (unknowns,) is the start, and receives the result. The rows with `low == high` must
    have full rank. The cost is convex and piecewise quadratic, so Newton steps with an exact line
    search end at its minimum.
    """
    row_count, count = matrix.shape
    products, changes = np.empty(row_count), np.empty(row_count)
    _multiply_matrix(matrix, values, products)
    is_active, length = np.zeros(row_count, np.bool_), 0.0
    for _ in range(_MAX_ITERATION_COUNT):
        was_active, is_active = is_active, (products <= low) | (products >= high)
        # A small step proves nothing: it also occurs as a heavy row leaves its bound.
        if length > 1 - 1e-6 and np.array_equal(is_active, was_active):
            break
        system = np.zeros((count, count + 1))  # the normal equations of the active rows
        for row in range(row_count):
            if is_active[row]:
                error = min(max(products[row], low[row]), high[row]) - products[row]
                for index in range(count):
                    system[index, count] += matrix[row, index] * error
                    for other in range(count):
                        system[index, other] += matrix[row, index] * matrix[row, other]
        step = _eliminate_unknowns(system)
        _multiply_matrix(matrix, step, changes)
        length = _search_line(products, changes, low, high)
        for index in range(count):
            values[index] += length * step[index]
        _multiply_matrix(matrix, values, products)
    return float(((np.minimum(np.maximum(products, low), high) - products) ** 2).sum())


@kernel
def _multiply_matrix(matrix: Float64Array, values: Float64Array, products: Float64Array) -> None:
    """Numba's own linear algebra needs SciPy."""
    for row in range(len(matrix)):
        products[row] = 0.0
        for index in range(len(values)):
            products[row] += matrix[row, index] * values[index]


@kernel
def _eliminate_unknowns(system: Float64Array) -> Float64Array:
    """Solve a positive definite `system` (unknowns, unknowns + 1) by Gauss-Jordan elimination."""
    count = len(system)
    for pivot in range(count):
        for row in range(count):
            factor = (row != pivot) * system[row, pivot] / system[pivot, pivot]
            for column in range(count + 1):
                system[row, column] -= factor * system[pivot, column]
    return np.array([system[row, count] / system[row, row] for row in range(count)])


@kernel
def _search_line(
    products: Float64Array, changes: Float64Array, low: Float64Array, high: Float64Array
) -> float:
    """Return the length in [0, 1] at which the cost of `products + length * changes` is least."""
    rows, row_count = np.empty((len(products), 4)), 0
    for row in range(len(products)):  # one that stays inside its interval has no cost
        ends = products[row], products[row] + changes[row]
        if min(ends) < low[row] or max(ends) > high[row]:
            rows[row_count, 0], rows[row_count, 1] = products[row], changes[row]
            rows[row_count, 2], rows[row_count, 3] = low[row], high[row]
            row_count += 1
    shortest, longest, length = 0.0, 1.0, 1.0
    for _ in range(_BISECTION_COUNT):
        slope = 0.0
        for row in range(row_count):
            product = rows[row, 0] + length * rows[row, 1]
            slope += rows[row, 1] * (product - min(max(product, rows[row, 2]), rows[row, 3]))
        shortest, longest = (length, longest) if slope <= 0 else (shortest, length)
        if shortest == 1:
            break
        length = (shortest + longest) / 2
    return longest
