from functools import partial

import numpy as np
import pytest

from cellvpp.audit.network.box import POLYPHASE_BIT, Box
from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.network.corner_screen import Cases, CornerScreen
from cellvpp.audit.network.curves import settle_curves
from cellvpp.audit.network.default_box import _screen_cases, _settle_corner, iterate_planning_cases
from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.network.screen import ScreenLimits
from cellvpp.audit.power_flow import Injections
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.fleet.shard import derive_network_limits

FEEDER_COUNT = 3


def create_case(phase_count, has_curves, limit_w):
    spec = GridSpec(homes=900, cells=9, feeders=FEEDER_COUNT, phases=phase_count, size_skew=1.0)
    grid = open_grid(spec, 0, 0).build(range(FEEDER_COUNT))
    generator = np.random.default_rng(5)
    if phase_count > 1:
        grid.lv.connection_phases[::17] = generator.choice([3, 7], len(grid.homes.solar_w[::17]))
    box = Box.from_ratings(grid, generator.integers(limit_w, size=(2, 900), dtype=np.int32))
    box = box._replace(absorbed_var_per_kw=generator.integers(200, size=900, dtype=np.int32))
    if has_curves:
        box = box._replace(curve_va=np.float32(box.maximum_w * (generator.random(900) < 0.8)))
    return grid, derive_network_limits(grid, Planning(voltage_max_pu=1.08)), box


def compute_excess(feeder, limits, injections):
    case = feeder.measure_constraints(injections)
    bounds = np.where(feeder.is_voltage, feeder.get_voltage_limits_pu(limits.normal), 1)
    return (case.values - bounds).max(), case.extremes_pu


def check_verdicts(verdicts):
    is_suspect, excess = np.transpose(verdicts)
    assert is_suspect[excess > 0].all()
    assert not is_suspect[excess < -2e-3].any()
    assert 0 < is_suspect.sum() < len(verdicts)


@pytest.mark.parametrize("has_curves", [False, True])
@pytest.mark.parametrize("phase_count", [1, 3])
def test_screen_agrees_with_a_precise_solution_of_each_corner(phase_count, has_curves):
    verdicts = []
    for limit_w in (2000, 9000, 30_000):
        grid, limits, box = create_case(phase_count, has_curves, limit_w)
        load_w = np.random.default_rng(6).uniform(0, 3000, grid.home_count).astype(np.float32)
        load_alone = Injections(-load_w, -load_w / 3, grid.source_voltage_pu, (0.5, 0.5))
        corners = box.list_corners()
        assert (POLYPHASE_BIT in corners) == (phase_count > 1)
        result = CornerScreen(grid, ScreenLimits.from_grid(grid, limits)).screen_feeders(
            box, Cases.from_corners(corners), Conditions(load_w, load_alone), range(FEEDER_COUNT)
        )
        for index in range(FEEDER_COUNT):
            feeder, extremes_pu = Feeder(grid, index, has_ratings=True), []
            own = box.select_homes(feeder.homes)
            conditions = Conditions(load_w[feeder.homes], feeder.select_injections(load_alone))
            for is_suspect, corner in zip(result.is_suspect[index], corners, strict=True):
                build_corner = partial(own.build_corner, corner, conditions)
                injections = settle_curves(
                    own.curve_va, build_corner, feeder.solve_home_voltages_pu, 0 * own.curve_va
                )
                excess, corner_pu = compute_excess(feeder, limits, injections)
                verdicts.append((is_suspect, excess))
                extremes_pu.append(corner_pu)
            expected_pu = np.min(extremes_pu, axis=0)[0], np.max(extremes_pu, axis=0)[1]
            both_pu = np.clip([result.extremes_pu[:, feeder.cells], expected_pu], 0.8, 1.2)
            np.testing.assert_allclose(*both_pu, atol=3e-4)
    check_verdicts(verdicts)


@pytest.mark.parametrize("has_curves", [False, True])
def test_screen_agrees_with_a_precise_solution_of_each_planning_case(has_curves):
    verdicts = []
    for limit_w in (500, 9000):
        grid, limits, box = create_case(3, has_curves, limit_w)
        feeder = Feeder(grid, 1, has_ratings=True)
        box = box.select_homes(feeder.homes)
        cases = list(iterate_planning_cases(feeder, limits, box))
        suspects = _screen_cases(feeder, limits, box, cases)
        for index, (corner, conditions, _) in enumerate(cases):
            fractions = np.zeros_like(box.curve_va)
            injections = _settle_corner(feeder, box, corner, conditions, fractions)
            verdicts.append((index in suspects, compute_excess(feeder, limits, injections)[0]))
            np.testing.assert_allclose(suspects.get(index, fractions), fractions, atol=5e-3)
    check_verdicts(verdicts)
