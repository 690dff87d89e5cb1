"""MV rows against an AC power flow, on feeders whose losses the linear model omits."""

import numpy as np
import pytest
from scipy.optimize import brentq

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.rows import bound_feeders
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.model_support import study_limits
from tests.envelopes.radial_feeder import RadialFeeder
from tests.envelopes.safety.test_voltage_band import estimate_load_state

# The impedances of a 10 MVA substation transformer and of a line, in pu on 1 MW.
FEEDERS = {
    "overhead": (0.00075 + 0.015j, 0.005 + 0.0174j),
    "weak-transformer": (0.001 + 0.02j, 0.005 + 0.0174j),
    "extreme": (0, 0.0025 + 0.05j),
}


def build_feeder(name, source_pu=1.04, **options):
    return RadialFeeder(
        [-1, 0, 1],
        [0, *FEEDERS[name]],
        [2] * 18,
        60,
        0.016 + 0.087j,
        source_pu=source_pu,
        **options,
    )


@pytest.mark.parametrize("name", FEEDERS)
@pytest.mark.parametrize("load_w", [0, 500, 2000])
def test_leases_keep_a_reactive_feeder_inside_the_band(name, load_w):
    feeder = build_feeder(name)

    export_w, import_w = feeder.plan_power_w(load_w)

    for device_w in export_w, -import_w:
        voltage_pu = feeder.solve_flow(load_w, device_w)[0]
        assert 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


@pytest.mark.parametrize("name", FEEDERS)
def test_import_uses_most_of_the_room_of_a_reactive_feeder(name):
    feeder = build_feeder(name)

    import_w = feeder.plan_power_w(500, request_w=[[0], [10_000]])[IMPORT]

    assert 0.94 <= feeder.solve_flow(500, -import_w)[0].min() < 0.97


@pytest.mark.parametrize("name", FEEDERS)
def test_study_keeps_a_reactive_feeder_inside_the_band(name):
    feeder, planning = build_feeder(name), Planning(load_kw=1, load_diversity_kw=0)

    export_w, import_w = study_limits(feeder.grid, planning, 10_000)

    assert import_w.mean() > 200
    for load_w, device_w in (1000, -import_w), (1000, export_w + 1000), (0, export_w):
        assert feeder.solve_flow(load_w, device_w)[0].min() >= 0.94


def test_export_keeps_the_rating_of_a_feeder_whose_voltage_it_lowers():
    feeder = build_feeder("extreme", source_pu=1.0, rating_va=3e6)

    export_w = feeder.plan_power_w(0, request_w=[[10_000], [0]])[EXPORT]

    assert 0.9 < feeder.solve_flow(0, export_w)[1][2] / 3e6 <= 1


def test_export_keeps_the_rating_of_a_lateral_whose_trunk_imports():
    impedance_pu, rating_va = [0, 0.03 + 0.01j, 0.002 + 0.001j], np.array([1e9, 1e9, 2e5])
    feeder = RadialFeeder([-1, 0, 1], impedance_pu, [1] * 8 + [2], rating_va=rating_va)
    is_lateral = feeder.home_cells == 8

    export_w, import_w = feeder.plan_power_w(
        0, request_w=10_000 * np.stack([is_lateral, ~is_lateral])
    )

    voltage_pu, current_va = feeder.solve_flow(0, export_w - import_w)
    assert voltage_pu[2] < 0.97
    assert 0.9 < current_va[2] / 2e5 <= 1


def test_bus_at_its_lower_limit_leaves_export_on_the_substation_s_other_feeder():
    impedance_pu = [0, 0.0003 + 0.012j, 0.001 + 0.001j, 1.0]
    feeder = RadialFeeder([-1, 0, 1, 1], impedance_pu, [2] * 17 + [3], 60, 0.016 + 0.087j)
    load_w = brentq(lambda power_w: feeder.solve_flow(power_w)[0].min() - 0.9415, 0, 2000)
    request_w = np.outer([10_000, 0], feeder.home_cells < 17)

    export_w = feeder.plan_power_w(int(load_w), request_w=request_w)[EXPORT]

    assert export_w.sum() > 2e6
    assert feeder.solve_flow(load_w, export_w)[0].min() >= 0.94
    assert feeder.solve_flow(load_w, request_w[EXPORT])[0].min() < 0.935


def test_bounds_of_a_repeated_state_equal_those_of_new_tiers():
    grid = build_feeder("extreme").grid
    tiers, cap_w = Tiers(grid, Planning()), np.full((grid.cell_count, 1, 2), 20_000, np.float32)
    states = [estimate_load_state(tiers, np.full(grid.home_count, w)).feeders for w in (0, 2000)]
    effects = set()

    for index, own_w in (0, None), (0, cap_w), (0, 2 * cap_w), (1, 2 * cap_w), (1, None), (1, None):
        actual, expected = (
            bound_feeders(each, states[index], own_w) for each in (tiers, Tiers(grid, Planning()))
        )

        np.testing.assert_array_equal(actual.trees.slots["effect"], expected.trees.slots["effect"])
        np.testing.assert_array_equal(actual.export_voltage_pu, expected.export_voltage_pu)
        effects.add(actual.trees.slots["effect"].tobytes())
    assert len(effects) == 5
