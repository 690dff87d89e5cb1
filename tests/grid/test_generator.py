import numpy as np
import pytest

from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.grid.design_rules import LV_DESIGN, MV_DESIGN
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import compute_layout
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import EXPORT, MAX_HOME_POWER_W
from tests.envelopes.model_support import plan_limits
from tests.grid.support import assert_parts_equal_whole, build_whole_grid


@pytest.fixture(scope="module")
def city():
    return build_whole_grid(preset="city", seed=11)


def solve_cell_extremes_pu(grid, load_w, device_export_w):
    reactive_var = np.full(grid.home_count, -load_w * Planning().reactive_ratio, np.float32)
    active_w = np.float32(device_export_w - load_w)
    injections = Injections(active_w, reactive_var, grid.source_voltage_pu, (0.0, 0.0))
    return PowerFlow(grid).solve_feeders(injections, range(grid.feeder_count)).extremes_pu


def get_device_ratings_w(homes):
    return np.stack([homes.solar_w + homes.battery_w, homes.ev_charger_w + homes.battery_w])


def test_any_partition_gives_the_same_grid():
    source = open_grid(GridSpec(preset="town", size_skew=1.0, seed=3))
    assert_parts_equal_whole(source, [range(1), range(1, 6), range(6, 9)])


def test_fingerprint_identifies_the_grid():
    specs = [GridSpec(seed=1), GridSpec(seed=2), GridSpec(seed=1, batteries=4_999)]
    fingerprints = [open_grid(spec).fingerprint for spec in specs]
    assert len(set(fingerprints)) == 3
    assert open_grid(GridSpec(seed=1, preset="town")).fingerprint == fingerprints[0]


def test_devices_match_the_layout_and_fit_the_control_range(city):
    expected = open_grid(GridSpec(preset="city", seed=11)).layout.device_counts
    np.testing.assert_array_equal(compute_layout(city).device_counts, expected)
    assert get_device_ratings_w(city.homes).sum(axis=0).max() <= MAX_HOME_POWER_W
    np.testing.assert_array_equal(city.homes.battery_w > 0, city.homes.battery_wh > 0)


@pytest.mark.parametrize(
    ("level", "design", "span_range_km"),
    [("lv", LV_DESIGN, (0.01, 0.08)), ("mv", MV_DESIGN, (0.5, 3))],
)
def test_trees_branch_and_have_plausible_spans(city, level, design, span_range_km):
    forest = getattr(city, level)
    root = np.repeat(forest.bus_start[:-1], np.diff(forest.bus_start))
    bus, is_line = np.arange(len(root)) - root, forest.parent >= 0
    assert (forest.parent < bus).all()
    np.testing.assert_array_equal(is_line, bus > 0)
    child_counts = np.bincount((root + forest.parent)[is_line], minlength=len(root))
    assert (child_counts[is_line] > 1).mean() > 0.05

    resistance_ohm = forest.resistance_pu.ravel()[is_line] * design.voltage_v**2
    current_a = forest.rating_va[is_line] / (np.sqrt(3) * design.voltage_v)
    span_km = resistance_ohm / np.interp(current_a, *design.conductors.T[:2])
    assert span_range_km[0] < np.median(span_km) < span_range_km[1]


@pytest.mark.parametrize(
    "spec",
    [
        {"homes": 1},
        {"homes": 24, "cells": 4, "feeders": 2},
        {"homes": 500, "cells": 500, "feeders": 3},
        {"homes": 20_000, "cells": 1},
        {"homes": 40_000, "cells": 2_000, "feeders": 1},
        {"preset": "town", "size_skew": 0.0},
        {"preset": "town", "size_skew": 1.0},
        {"preset": "town", "size_skew": 2.0},
    ],
    ids=str,
)
def test_every_shape_is_safe_and_leaves_room_for_defaults(spec):
    for seed in range(4):
        grid = build_whole_grid(seed=seed, **spec)
        default_limits_w = build_models(grid, Planning())[1].default_limits_w
        assert (default_limits_w[get_device_ratings_w(grid.homes) > 0] > 0).all()


def test_uncontrolled_devices_break_both_voltage_limits(city):
    noon_pu = solve_cell_extremes_pu(city, 450, 0.85 * city.homes.solar_w)[MAXIMUM]
    evening_pu = solve_cell_extremes_pu(city, 900, -city.homes.ev_charger_w)[MINIMUM]

    assert (np.maximum.reduceat(noon_pu, city.mv.connection_start[:-1]) > 1.10).mean() >= 0.2
    assert evening_pu.min() < 0.94


def test_most_defaults_are_full_and_envelopes_release_over_twice_as_much(city):
    request_w = get_device_ratings_w(city.homes)
    _, cell_model = build_models(city, Planning())

    limits_w = plan_limits(city, Planning(), Demand(0 * request_w, request_w))

    can_export = request_w[EXPORT] > 0
    assert np.percentile(cell_model.default_limits_w[EXPORT, can_export], 30) > 1400
    assert limits_w[EXPORT, can_export].mean() > 2.4 * 1500
