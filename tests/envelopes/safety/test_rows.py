"""The check of a round, on limits that no plan would propose."""

from functools import cache

import numpy as np
import pytest

from cellvpp.envelopes.safety.box import limit_growth, reduce_to_fit
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.sweeps import SweptBox, compute_usage
from cellvpp.envelopes.safety.tiers import add_absorption
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.control.cell.leasing.plant import CELL_GROUP, Plant
from tests.envelopes.safety.box_oracle import BoxOracle

TOLERANCES = np.array([1e-5, 2]).reshape(2, 1, 1, 1)  # in pu and W


def get_rows(plant):
    (head,) = plant.cluster.list_heads(CELL_GROUP)
    return head.envelopes.sample.rows


@cache
def create_rows(phase_count):
    rows = get_rows(Plant(phase_count))
    return rows, 0.3 * rows.compute_room(np.zeros((3, phase_count, 2), np.float32))


def compute_box_usage(rows, limits_w):
    return compute_usage(rows.trees, rows.reach.compute_power_w(limits_w))


@pytest.mark.parametrize("phase_count", [1, 3])
def test_round_fits_alone_and_worsens_no_row_that_the_charges_exceed(phase_count):
    (rows, room), generator = create_rows(phase_count), np.random.default_rng(1)
    for scale_w in generator.integers(1000, 12_000, 50):
        charges_w, target_w = generator.integers(scale_w, size=(2, 2, 120), dtype=np.int32)
        floors_w = [np.full_like(target_w, 500), NO_POWER_W]
        fitted_w = reduce_to_fit(rows.trees, room, rows.reach, floors_w, target_w)
        assert (fitted_w <= target_w).all()
        assert (compute_box_usage(rows, fitted_w) <= room + TOLERANCES).all()

        held_w = charges_w, charges_w
        limits_w = limit_growth(rows.trees, room, rows.reach, held_w, fitted_w, is_gradual=False)
        live = compute_box_usage(rows, np.maximum(charges_w, limits_w))
        assert (live <= np.maximum(room, compute_box_usage(rows, charges_w)) + TOLERANCES).all()


@pytest.mark.parametrize("phase_count", [1, 3])
def test_kernels_give_the_limits_of_the_numpy_oracle(phase_count):
    (rows, full_room), generator = create_rows(phase_count), np.random.default_rng(2)
    base_w = generator.choice(np.float32([500, 3000, np.inf]), 120)
    trees, reach = add_absorption(rows.trees, base_w), rows.reach
    oracle, lowered_counts = BoxOracle(trees, reach), np.zeros(2)
    for index, scale_w in enumerate(generator.integers(1000, 12_000, 40)):
        room = full_room * generator.uniform(0.3, 2, full_room.shape).astype(np.float32)
        charges_w, target_w = generator.integers(scale_w, size=(2, 2, 120), dtype=np.int32)
        previous_w, is_gradual = charges_w - 300, bool(index % 2)
        floors_w = [previous_w, np.full_like(target_w, 500), NO_POWER_W]
        fitted_w = reduce_to_fit(trees, room, reach, floors_w, target_w)
        assert np.array_equal(fitted_w, oracle.reduce_to_fit(room, floors_w, target_w))
        held_w = charges_w, previous_w
        swept = SweptBox(charges_w.copy(), compute_usage(trees, charges_w, reach=reach))
        arguments = trees, room, reach, held_w, target_w
        grown_w = limit_growth(*arguments, is_gradual=is_gradual, swept=swept)
        assert np.array_equal(swept.usage, compute_usage(trees, swept.limits_w, reach=reach))
        assert np.array_equal(grown_w, oracle.limit_growth(room, *held_w, target_w, is_gradual))
        lowered_counts += (fitted_w < target_w).any(), (grown_w < target_w).any()
    assert (lowered_counts > 20).all()


def test_trees_outside_the_selection_keep_their_limits():
    rows, room = create_rows(3)
    target_w, is_selected = np.full((2, 120), 9000, np.int32), np.array([False, True, False])
    arguments = rows.trees, room, rows.reach, [NO_POWER_W], target_w
    expected_w = reduce_to_fit(*arguments)
    assert (rows.sum_limits(expected_w) < rows.sum_limits(target_w)).any(axis=0).all()
    expected_w = np.where(rows.trees.expand_to_connections(is_selected), expected_w, target_w)
    assert np.array_equal(reduce_to_fit(*arguments, np.int32([1])), expected_w)


def test_exceeded_export_row_does_not_stop_the_growth_of_import():
    rows, room = create_rows(1)
    charges_w = np.array([[3000], [0]], np.int32).repeat(120, axis=1)
    limits_w = limit_growth(
        rows.trees, room / 10, rows.reach, (charges_w, charges_w), charges_w + 10, is_gradual=True
    )
    assert (limits_w[IMPORT] == 10).all()
    power_w, charged_w = map(rows.reach.compute_power_w, (limits_w, charges_w))
    assert (power_w[EXPORT] == charged_w[EXPORT]).all()


@pytest.mark.parametrize("phase_count", [1, 3])
def test_voltage_with_no_device_power_follows_the_source_but_not_a_dispatch(phase_count):
    plant = Plant(phase_count)
    room_pu = get_rows(plant).state.cells.voltage_room_pu
    plant.network.source_step_pu = 0.01
    plant.run_for(16, target_mw=-5)
    change_pu = get_rows(plant).state.cells.voltage_room_pu - room_pu
    assert (abs(change_pu - [-0.01, 0.01]) < [0.002, 0.005]).all()
