"""The check of all cases at once, against the screens that solve one case at a time."""

import numpy as np
import pytest

from cellvpp.envelopes.curves import energisation
from cellvpp.envelopes.curves.lease_check import LeaseCheck
from cellvpp.envelopes.curves.settling import CurveSolver
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.tiers import Tiers
from tests.envelopes.curves.grids import GRID_NAMES, build_grid
from tests.envelopes.safety.test_voltage_band import estimate_load_state


def check_with_screens(monkeypatch, solver, unread_w, rating_va, may_stop):
    """Return whether the screens end without searching for a harmful inverter."""

    def raise_excess(*_):
        raise LookupError

    masks = np.ones_like(may_stop), np.zeros_like(may_stop), may_stop
    with monkeypatch.context() as patch:
        patch.setattr(energisation.Screen, "_find_harmful", raise_excess)
        patch.setattr(energisation, "list_corner_shares", raise_excess)
        try:
            run_steps(energisation.select_lease_inverters(solver, unread_w, rating_va, masks))
        except LookupError:
            return False
    return True


@pytest.mark.parametrize("name", GRID_NAMES)
def test_idle_solution_matches_that_of_the_solver(name):
    tiers, generator = Tiers(build_grid(name, 3), Planning()), np.random.default_rng(4)
    check, home_count = LeaseCheck(tiers), tiers.grid.home_count
    rating_va = np.full(home_count, 5000, np.float32)

    for largest_load_w in (800, 2000, 2050):
        state = estimate_load_state(tiers, generator.uniform(0, largest_load_w, home_count))
        idle, _ = run_steps(check.check_state(state, rating_va / 10, rating_va, rating_va > 0))

        expected = CurveSolver.from_state(tiers, state).describe_idle_solution()
        np.testing.assert_allclose(idle.injected_va, expected.injected_va, atol=0.1)
        np.testing.assert_allclose(idle.offset_pu, expected.offset_pu, atol=1e-4)
        np.testing.assert_allclose(idle.flow_var, expected.flow_var, rtol=0.002, atol=5)
        np.testing.assert_allclose(idle.supply.offset_pu, expected.supply.offset_pu, atol=1e-4)
        np.testing.assert_array_equal(idle.supply.rise_pu, expected.supply.rise_pu)


@pytest.mark.parametrize("name", ["balanced", "three-phase", "multi-phase-homes"])
@pytest.mark.parametrize("cause", ["rating", "one-phase", "lapses", "unread-load", "mv-rating"])
def test_check_fails_from_the_inverter_rating_at_which_the_screens_do(monkeypatch, name, cause):
    grid, generator = build_grid(name, 5), np.random.default_rng(6)
    grid = grid._replace(source_voltage_pu=np.full_like(grid.source_voltage_pu, 1.07))
    if cause == "mv-rating":
        mv_rating_va = np.minimum(grid.mv.rating_va, np.float32(250_000))
        grid = grid._replace(mv=grid.mv._replace(rating_va=mv_rating_va))
    has_ratings = cause.endswith("rating") or name == "balanced"
    tiers, home_count = Tiers(grid, Planning(thermal_limits=has_ratings)), grid.home_count
    state = estimate_load_state(tiers, generator.uniform(0, 600, home_count))
    solver, check = CurveSolver.from_state(tiers, state), LeaseCheck(tiers)
    shares = generator.random(home_count, np.float32)
    if not has_ratings and cause != "lapses":
        shares *= grid.lv.connection_phases == 1
    may_stop = generator.random(home_count) < 0.8 * (cause == "lapses")
    unread_w = generator.random(home_count, np.float32) * 1500 * (cause == "unread-load")

    def check_rating(rating_va):
        return run_steps(check.check_state(state, unread_w, shares * rating_va, may_stop))[1]

    safe_va, unsafe_va = 100.0, 400_000.0
    for _ in range(12):
        middle_va = (safe_va * unsafe_va) ** 0.5
        if check_with_screens(monkeypatch, solver, unread_w, shares * middle_va, may_stop):
            safe_va = middle_va
        else:
            unsafe_va = middle_va

    assert 100 < safe_va < unsafe_va < 400_000
    assert check_rating(0.95 * safe_va)
    assert not check_rating(1.05 * unsafe_va)
