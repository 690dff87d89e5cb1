"""The kernels of `safety.rooms`, and the reuse of a sweep, against their NumPy forms."""

import numpy as np
import pytest

from cellvpp.envelopes.safety import rooms
from cellvpp.envelopes.safety.sweeps import SweptBox, compute_usage, sweep_changed_trees
from cellvpp.envelopes.safety.tiers import add_absorption
from cellvpp.envelopes.safety.trees import IMPORT_VA_PER_W
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.safety.test_rows import create_rows

pytestmark = pytest.mark.parametrize("phase_count", [1, 3])


class Sampler:
    def __init__(self, phase_count):
        self.rows, _ = create_rows(phase_count)
        self.trees, self._generator = self.rows.trees, np.random.default_rng(phase_count)
        self.bus_count, self.tree_count = len(self.trees.branches), len(self.trees.bus_start) - 1

    def draw_values(self, low, high, *shape):
        return self._generator.uniform(low, high, shape).astype(np.float32)

    def draw_rows(self, low, high, count=None):
        return self.draw_values(low, high, count or self.bus_count, self.trees.phase_count, 2)


def compute_flow_room(rating_va, flow_w, flow_var):
    return np.maximum(np.sqrt(np.maximum(rating_va**2 - flow_var**2, 0)) - flow_w, 0)


def mark_unrelieving_phases(rating_va, flow_w, flow_var):
    load_va = np.hypot(flow_w[..., IMPORT].clip(0), flow_var[..., IMPORT])
    a_va, b_va = np.roll(load_va, 1, axis=1), np.roll(load_va, 2, axis=1)
    conductor_va = np.sqrt((a_va**2 + a_va * b_va + b_va**2) / 3)
    is_overloaded = conductor_va > rating_va[..., IMPORT]
    is_worst = conductor_va > np.median(conductor_va, axis=1, keepdims=True)
    return is_overloaded & (is_worst | ~is_overloaded.all(axis=1, keepdims=True))


def test_violated_rows_have_both_bounds_beyond_their_limit(phase_count):
    sampler = Sampler(phase_count)
    room_pu = sampler.draw_rows(-0.3, 0.5)
    for doubt_pu in (sampler.draw_rows(0, 0.1), 0.05):
        expected = (room_pu < 0) & ((room_pu - doubt_pu)[..., ::-1] > 0.16)
        compact_pu = rooms.compact_rows(sampler.trees, doubt_pu)
        marks = rooms.mark_violated_rows(sampler.trees, room_pu, compact_pu, 0.16)
        assert expected.any()
        np.testing.assert_array_equal(marks, expected)


def test_cell_flow_room_and_loaded_buses(phase_count):
    sampler = Sampler(phase_count)
    trees, flow = sampler.trees, (sampler.draw_rows(-5e3, 9e3), sampler.draw_rows(0, 8e3))
    ratings = rooms.Ratings(
        sampler.draw_values(5e3, 15e3, sampler.bus_count),
        sampler.draw_rows(0.9, 1.1),
        sampler.draw_values(1, 1.2, sampler.bus_count),
    )
    rating_va = ratings.rating_va[:, None, None]
    expected_w = compute_flow_room(rating_va * ratings.voltage_pu, *flow)
    expected_w[..., EXPORT] /= ratings.export_va_per_w[:, None]
    np.testing.assert_array_equal(rooms.compute_flow_room(trees, *flow, ratings), expected_w)
    expected = np.flatnonzero((np.hypot(*flow) > rating_va).any(axis=(1, 2)))
    assert 0 < len(expected) < sampler.bus_count
    assert rooms.find_loaded_buses(trees, *flow, ratings.rating_va).tolist() == expected.tolist()


def test_feeder_flow_room_shares_an_excess_only_behind_delta_windings(phase_count):
    sampler, bus_count = Sampler(phase_count), 2000
    flow = flow_w, flow_var = [sampler.draw_rows(low, 9e3, bus_count) for low in (-5e3, 0)]
    rating_va = sampler.draw_rows(-500, 500, bus_count) + sampler.draw_values(
        5e3, 13e3, bus_count, 1, 1
    )
    mixes_phases = np.arange(bus_count) % 3 > 0
    excess_va = (np.hypot(flow_w.clip(0), flow_var) - rating_va).clip(0).max(axis=(1, 2))
    shared_va = (rating_va - 2 * (excess_va * mixes_phases)[:, None, None]).clip(0)
    expected_w = compute_flow_room(shared_va, *flow) / np.float32([1.2, abs(IMPORT_VA_PER_W)])
    is_closed = mark_unrelieving_phases(rating_va, *flow) & mixes_phases[:, None]
    assert expected_w[is_closed, EXPORT].any() == (phase_count > 1)
    expected_w[is_closed, EXPORT] = 0
    room_w = rooms.compute_feeder_flow_room(
        sampler.trees, tuple(flow), rating_va, mixes_phases, 1.2
    )
    np.testing.assert_allclose(room_w, expected_w, atol=0.5)


def test_deductions_and_slack(phase_count):
    sampler = Sampler(phase_count)
    trees, gains = sampler.trees, sampler.draw_rows(0.9, 1.3)
    room_pu, room_w = sampler.draw_rows(0, 0.1), sampler.draw_rows(0, 1e3)
    rating_va = sampler.draw_values(5e3, 15e3, sampler.bus_count)
    margin_pu, usage_pu = sampler.draw_rows(0, 0.02), sampler.draw_rows(0, 0.1)
    by_tree = [sampler.draw_rows(0, 0.05, sampler.tree_count) for _ in range(2)]
    terminal_pu, drop_pu = map(trees.expand_to_buses, by_tree)
    expected = [
        (room_pu - margin_pu - terminal_pu).clip(0) / gains,
        (room_w - rating_va[:, None, None] * drop_pu).clip(0),
    ]
    deductions = rooms.Deductions(margin_pu, *by_tree)
    room = rooms.deduct_from_rooms(trees, (room_pu, room_w), gains, rating_va, deductions)
    np.testing.assert_array_equal(room, expected)
    expected_pu = np.minimum.reduceat(room_pu - margin_pu - gains * usage_pu, trees.bus_start[:-1])
    slack_pu = rooms.minimise_slack(trees, room_pu, margin_pu, gains, usage_pu)
    np.testing.assert_array_equal(slack_pu, expected_pu)


def test_unabsorbed_export_is_infinite_only_at_ports_where_no_home_absorbs(phase_count):
    sampler = Sampler(phase_count)
    tiers, reach = sampler.rows.tiers, sampler.rows.reach
    base_w = np.where(np.arange(120) < 2, np.float32(300), np.float32(np.inf))
    trees, limits_w = add_absorption(sampler.trees, base_w), np.full((2, 120), 2000, np.int32)
    power_w = reach.compute_power_w(limits_w)
    total_w, counts = tiers.sum_ports(np.stack([np.minimum(power_w[EXPORT], base_w), base_w < 400]))
    port_w, unabsorbed_w = tiers.sum_absorbing_ports(trees, limits_w, reach)
    np.testing.assert_array_equal(port_w, tiers.sum_ports(power_w))
    np.testing.assert_array_equal(unabsorbed_w, np.where(counts > 0, total_w, np.inf))


def test_reused_sweep_gives_the_usage_of_limits_that_changed_since(phase_count):
    sampler = Sampler(phase_count)
    trees, reach, old_w = sampler.trees, sampler.rows.reach, np.full((2, 120), 500, np.int32)
    old_usage = compute_usage(trees, old_w, reach=reach)
    for direction in (EXPORT, IMPORT):
        new_w = old_w.copy()
        new_w[direction, reach.capacity_w[direction].argmax()] = 1500
        usage = sweep_changed_trees(trees, new_w, reach, SweptBox(old_w, old_usage.copy()))
        assert (usage != old_usage).any()
        np.testing.assert_array_equal(usage, compute_usage(trees, new_w, reach=reach))
