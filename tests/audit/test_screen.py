"""The screen of batched corners changes neither the findings nor the extremes."""

import numpy as np
import pytest

from cellvpp.arrays import SOLAR
from cellvpp.audit.worst_case import checker as checker_module
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from tests.audit.test_worst_case import create_checker

HOME_COUNT = 600
THRESHOLDS_MPU = (1085, 1097)


def build_grid(fixed_w):
    grid = open_grid(GridSpec(homes=HOME_COUNT, cells=3, feeders=1, phases=3)).build(range(1))
    generator = np.random.default_rng(1)
    mv, lv = (
        forest._replace(fixed_power=fixed_w * generator.random((4, len(forest.parent), 3), "f4"))
        for forest in (grid.mv, grid.lv)
    )
    return grid._replace(mv=mv, lv=lv) if fixed_w else grid


def run_check(grid, planning, limits_w, thresholds_mpu):
    """Return the number of findings, each cell's extremes, and the corners solved one by one."""
    generator = np.random.default_rng(2)
    load_w = generator.integers(100, 1500, HOME_COUNT, np.int32)
    terms = np.repeat(np.int32([[*thresholds_mpu, 200]]).T, HOME_COUNT, axis=1)
    checker, powers, findings = create_checker(grid, planning, load_w, terms)
    powers.maximum_w[SOLAR] = generator.integers(0, 4000, HOME_COUNT)
    checker.observe_powers(0.0)
    held_w = np.int32(np.array(limits_w)[:, None] * generator.uniform(0.5, 1.5, (2, HOME_COUNT)))
    list(checker.enqueue_check(held_w))
    voltages = checker.network.voltages
    return len(findings), np.array([voltages.minimum_pu, voltages.maximum_pu]), len(checker._flows)


def compare_checks(monkeypatch, *arguments):
    """Return the number of findings."""
    finding_count, extremes_pu, uncleared_count = run_check(*arguments)
    with monkeypatch.context() as patch:
        patch.setattr(checker_module, "can_screen", lambda _: False)
        expected_count, expected_pu, _ = run_check(*arguments)

    assert finding_count == expected_count
    assert extremes_pu == pytest.approx(expected_pu, abs=5e-5)
    assert bool(uncleared_count) == bool(finding_count)
    return finding_count


@pytest.mark.parametrize(
    ("direction", "thresholds_mpu", "fixed_w", "has_thermal_limits"),
    [
        ((1, 0), (0, 0), 0, False),
        ((0, 1), (0, 0), 100, False),
        ((1, 0), THRESHOLDS_MPU, 100, False),
        ((1, 0.1), THRESHOLDS_MPU, 0, True),
    ],
)
def test_screen_clears_safe_envelopes_and_keeps_every_finding(
    direction, thresholds_mpu, fixed_w, has_thermal_limits, monkeypatch
):
    grid, planning = build_grid(fixed_w), Planning(thermal_limits=has_thermal_limits)
    counts = [
        compare_checks(monkeypatch, grid, planning, limit_w * np.array(direction), thresholds_mpu)
        for limit_w in (0, 100, 300, 1000, 4000)
    ]
    assert counts[0] == 0 < counts[-1]


@pytest.mark.parametrize(
    ("side", "rating"), [("lv", "rating_va"), ("lv", "neutral_rating_va"), ("mv", "rating_va")]
)
def test_screen_keeps_an_overload_at_safe_voltages(side, rating, monkeypatch):
    grid, planning = build_grid(0), Planning(voltage_min_pu=0.81, voltage_max_pu=1.19)
    forest, counts = getattr(grid, side), []
    for rating_va in (1e6, 3e4):
        ratings_va = np.full(len(forest.parent), rating_va, np.float32)
        rated = grid._replace(**{side: forest._replace(**{rating: ratings_va})})
        counts.append(compare_checks(monkeypatch, rated, planning, (400, 100), (0, 0)))
    assert counts[0] == 0 < counts[1]
