"""The balanced bounds against power-grid-model."""

import numpy as np
import pytest

from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import EXPORT, IMPORT
from checks.reference.balanced_ac import BalancedAcModel
from checks.reference.central_lp import JoinedTree
from tests.envelopes.model_support import (
    build_preset,
    build_single_cell,
    create_demand,
    create_planning,
    study_limits,
)


@pytest.mark.parametrize(("limit_w", "tolerance_pu"), [(100, 1e-5), (3000, 2e-3)])
def test_bounds_enclose_the_ac_voltages_closely(limit_w, tolerance_pu):
    grid = build_preset(seed=5)
    lv, bus_count = grid.lv, grid.lv.bus_start[1]
    network = build_models(grid, create_planning())[1].arrays.network
    limits_w = create_demand(grid, limit_w).request_w
    highest_pu, lowest_pu = compute_extremes(network, 0, limits_w, np.ones(2)).voltage_pu[..., 0]
    model = BalancedAcModel(
        lv.parent[:bus_count],
        lv.resistance_pu[:bus_count, 0, 0],
        lv.reactance_pu[:bus_count, 0, 0],
        1.0,
    )
    power_w = limit_w * np.bincount(
        lv.connection_bus[: lv.connection_start[1]], minlength=bus_count
    )
    for error_pu in (highest_pu - model.solve(-power_w)[0], model.solve(power_w)[0] - lowest_pu):
        assert -1e-8 <= error_pu.min() <= error_pu.max() <= tolerance_pu


@pytest.mark.parametrize("thermal_limits", [True, False])
@pytest.mark.parametrize("policy", ["proportional", "equal", "max-total"])
def test_whole_feeder_is_safe_in_ac_and_reaches_a_limit(policy, thermal_limits):
    grid = build_preset(seed=6)
    planning = create_planning(load_kw=1.0, policy=policy, thermal_limits=thermal_limits)
    models = build_models(grid, planning)
    tree = JoinedTree(grid, 0, *models)
    limits_w = study_limits(grid, planning, 30_000)[:, tree.homes]
    model = BalancedAcModel(tree.parent, tree.impedance_pu.real, tree.impedance_pu.imag, 1.0)
    export_w, import_w, home_counts = (
        np.bincount(tree.home_bus, values, len(tree.parent)) for values in (*limits_w, None)
    )
    load_va = 1000 * (1 + 1j * planning.reactive_ratio) * home_counts
    corners = (-export_w, import_w + load_va, -export_w + 1j * load_va.imag)
    voltage_pu, current_va = np.stack([model.solve(corner) for corner in corners], axis=1)
    voltage_pu *= tree.voltage_ratio
    max_loading = (current_va / tree.voltage_ratio / tree.rating_va).max()
    assert voltage_pu.min() >= 0.94
    assert 1.09 < voltage_pu.max() <= 1.10
    if thermal_limits:
        assert 0.85 < max_loading <= 1
    else:
        assert voltage_pu.min() < 0.955


def test_export_through_a_reactance_cannot_pull_a_neighbour_under_the_limit():
    impedance_pu = np.array([1e-8 + 4e-6j, 1e-6 + 2e-6j, 4e-6])
    grid = build_single_cell([-1, 0, 0], impedance_pu, home_bus=[1, 2])
    limits_w = study_limits(grid, create_planning(), [[30_000, 0], [0, 30_000]])
    model = BalancedAcModel(grid.lv.parent, impedance_pu.real, impedance_pu.imag, 1.0)
    alone_pu = model.solve(np.array([0, 0, limits_w[IMPORT, 1]]))[0][2]
    together_pu = model.solve(np.array([0, -limits_w[EXPORT, 0], limits_w[IMPORT, 1]]))[0][2]
    assert 0.94 <= together_pu < alone_pu - 0.002
