import numba
import numpy as np

from cellvpp.numerics.batches import (
    BATCH_SIZE,
    compute_sqrt,
    create_batches,
    create_complex,
    is_below,
    round_down,
    select_if_greater,
    widen_complex,
)


@numba.njit
def evaluate_formulas(values, results):
    first, second, total = values[0], values[1], np.complex64(0)
    for value in values:
        total += value * np.complex64(0.5 - 2j)
    results[0] = widen_complex(total - first * second.conjugate())
    results[1] = np.float32(3) * -first * second.real
    results[2] = create_complex(max(first.real, second.imag), min(first.real, np.float32(0.25)))
    results[3] = create_complex(compute_sqrt(abs(first.imag)), round_down(first.real / second.real))
    results[4] = create_complex(select_if_greater(first.real, second.real, first.imag, 7), 0)
    return is_below(first.real, 1)


def test_each_lane_equals_the_scalar_result():
    values, results = create_batches((2,), True), create_batches((5,), True)
    parts = np.random.default_rng(1).uniform(-3, 1, (2, 2, BATCH_SIZE))
    values.lanes[:], values.imaginary_lanes[:] = parts
    assert evaluate_formulas(values, results)
    for lane, scalars in enumerate((parts[0] + 1j * parts[1]).T.astype(np.complex64, order="C")):
        expected = np.empty(5, np.complex64)
        evaluate_formulas(scalars, expected)
        actual = results.lanes[:, lane] + 1j * results.imaginary_lanes[:, lane]
        np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_is_below_is_false_for_one_lane_that_is_nan_or_at_the_bound():
    values, results = create_batches((2,), True), create_batches((5,), True)
    for value in (np.nan, 1):
        values.lanes[:], values.imaginary_lanes[:] = 0.5, 0.5
        values.lanes[0, -1] = value
        assert not evaluate_formulas(values, results)
