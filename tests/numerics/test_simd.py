import numba
import numpy as np
import pytest

from cellvpp.numerics import simd


@numba.njit
def apply_operations(records, inputs, outputs):
    zeros = simd.create_zeros(records[0].lanes)
    first, second = simd.load_vector(inputs, (0,), zeros), simd.load_vector(inputs, (1,), zeros)
    results = (
        (first + second) * first - 0.1 / second,
        simd.select_larger(first, second),
        simd.select_smaller(first, 0),
        simd.select_by_sign(first, second, 7),
        simd.blend_pairs(first, second),
        simd.swap_pairs(first),
        zeros + simd.repeat_lanes(simd.create_vector((first[0], second[len(second) - 1])))[2],
        simd.compute_root(simd.compute_absolute(first)),
        simd.multiply_add(first, second, 3),
        simd.replace_lane(first, 1, simd.get_largest_lane(second)),
        simd.repeat_lanes(simd.select_even_lanes(first) - simd.select_odd_lanes(second)),
    )
    for index, result in enumerate(results):
        simd.store_vector(outputs, (index,), result)


@pytest.mark.parametrize("lane_count", [2, 6])
def test_vectors_round_like_numpy_and_write_only_their_own_lanes(lane_count):
    first, second = inputs = np.random.default_rng(1).standard_normal((2, lane_count), np.float32)
    outputs = np.full((11, 8), 99, np.float32)
    apply_operations(np.zeros(1, [("lanes", np.float32, (lane_count,))]), inputs, outputs)
    expected = [
        (first + second) * first - 0.1 / second,
        np.maximum(first, second),
        np.minimum(first, 0),
        np.where(first > 0, second, 7),
        np.where(np.arange(lane_count) % 2, second, first),
        first[np.arange(lane_count) ^ 1],
        np.full(lane_count, second[-1]),
        np.sqrt(abs(first)),
        np.float32(np.float64(first) * second + 3),
        np.where(np.arange(lane_count) == 1, second.max(), first),
        (first[::2] - second[1::2]).repeat(2),
    ]
    np.testing.assert_array_equal(outputs[:, :lane_count], expected)
    assert (outputs[:, lane_count:] == 99).all()


@numba.njit
def pad_and_resize(records, inputs, outputs):
    vector = simd.load_vector(inputs, (0,), records[0].lanes)
    simd.prefetch_element(records, 10**9)
    simd.store_vector(outputs, (0,), simd.pad_lanes(vector))
    simd.store_vector(outputs, (1,), simd.resize_vector(simd.pad_lanes(vector), vector))


def test_padding_repeats_the_last_lane_and_resizing_removes_it():
    outputs = np.zeros((2, 9), np.float32)
    records = np.zeros(1, [("lanes", np.float32, (6,))])
    pad_and_resize(records, np.arange(1, 7, dtype=np.float32)[None], outputs)
    assert outputs.tolist() == [[1, 2, 3, 4, 5, 6, 6, 6, 0], [1, 2, 3, 4, 5, 6, 0, 0, 0]]


@numba.njit
def sum_four_vectors(records, inputs, outputs):
    first = simd.load_vector(inputs, (0,), records[0].lanes)
    second = simd.load_vector(inputs, (1,), first)
    vectors = first, second, first * second, first - second
    simd.store_vector(outputs, (0,), simd.sum_each_vector(vectors))


@pytest.mark.parametrize("lane_count", [2, 8])
def test_sum_of_each_vector_is_one_lane(lane_count):
    first, second = inputs = np.arange(2 * lane_count, dtype=np.float32).reshape(2, -1)
    outputs = np.zeros((1, 4), np.float32)
    sum_four_vectors(np.zeros(1, [("lanes", np.float32, (lane_count,))]), inputs, outputs)
    assert (outputs[0] == np.sum([first, second, first * second, first - second], axis=1)).all()
