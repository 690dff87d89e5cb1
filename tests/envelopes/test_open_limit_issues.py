"""Limits that a bound admits although they worsen a voltage or a rating."""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import (
    estimate_load_state,
    plan_device_power_w,
    solve_lv_voltages_pu,
)
from tests.envelopes.test_load_step_reserve import compute_deepening_pu, plan_import_w
from tests.grid.support import build_whole_grid
from tests.known_issues import mark_known_issue


@mark_known_issue("a row reserves one appliance")
def test_import_leaves_room_for_a_second_appliance_before_a_reading_shows_the_first():
    grid, load_w = build_single_cell([-1], [3e-6], [0, 0]), np.array([200, 200])

    import_w = plan_import_w(grid, load_w)

    assert compute_deepening_pu(grid, load_w + 7400, import_w) < 2e-4


@mark_known_issue("a row that load alone violates keeps a least room")
def test_import_does_not_deepen_an_undervoltage_of_load_alone():
    grid, load_w = build_single_cell([-1], [8e-6], [0]), np.array([10_000])
    tiers = Tiers(grid, Planning(minimum_headroom_fraction=1))

    import_w = plan_device_power_w(tiers, estimate_load_state(tiers, load_w))[IMPORT]

    assert compute_deepening_pu(grid, load_w, import_w) < 2e-4


@mark_known_issue("export on other phases lowers the voltage of an overloaded branch")
def test_export_does_not_raise_the_current_of_an_overloaded_phase():
    impedance_pu = 1e-6 * (np.eye(3) + 1)
    grid, load_w = (
        build_single_cell([-1], [impedance_pu], [0, 0, 0], 15_000),
        np.array([15_000, 0, 0]),
    )
    grid.lv.connection_phases[:] = 1, 2, 4
    tiers = Tiers(grid, Planning(minimum_headroom_fraction=1, reactive_power=False))

    export_w = plan_device_power_w(tiers, estimate_load_state(tiers, load_w))[EXPORT] * [0, 1, 1]

    alone_pu, exporting_pu = (
        solve_lv_voltages_pu(grid, load_w, each)[0, 0] for each in (0, export_w)
    )
    assert alone_pu / exporting_pu < 1.002


@mark_known_issue("near a voltage collapse, a bus amplifies the least room of other cells")
def test_other_cells_hardly_deepen_a_bus_that_an_appliance_takes_near_collapse():
    grid = build_whole_grid(seed=1, homes=90, cells=3, feeders=1)
    load_w, is_weak = np.full(90, 50), np.arange(90) < grid.lv.connection_start[1]
    for impedance_pu in grid.lv.resistance_pu, grid.lv.reactance_pu:
        impedance_pu[: grid.lv.bus_start[1]] *= 38

    import_w = plan_import_w(grid, load_w)

    loads_w = load_w + 7400 * np.eye(90)[is_weak]
    assert max(compute_deepening_pu(grid, each_w, import_w) for each_w in loads_w) < 0.0022
