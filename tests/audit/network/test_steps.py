"""Each rule for physics steps passes just inside its threshold, and fails just beyond it."""

import numpy as np
import pytest

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.virtual.seeds.runner import run_seed
from tests.audit.network.support import (
    NetworkHarness,
    build_inductive_street,
    build_regulated_street,
    build_street,
    build_three_phase_cell,
    compute_export_w,
)
from tests.envelopes.model_support import build_single_cell

NO_RESERVE = {"minimum_headroom_fraction": 1}  # so that only the emergency band covers a load step


def start_steady(grid, device_w=0, load_w=0, **options):
    """Return a harness whose whole history is this state, with no failure."""
    harness = NetworkHarness(grid, **options)
    harness.device_w[:], harness.load_w[:] = device_w, load_w
    assert harness.run_for(50) == []
    return harness


def test_devices_that_leave_the_band_at_a_steady_load_fail_at_once_and_only_once():
    harness = start_steady(build_street(), compute_export_w(1.10))
    harness.device_w[:] = compute_export_w(1.1003)

    (detail,) = harness.run_for(1)
    assert detail == (
        "cell 0 is at 1.1003 pu (load alone: 1.0500) under every load and source of the last 48 s"
    )
    assert harness.run_for(60) == []


@pytest.mark.parametrize(("load_alone_pu", "failure_count"), [(1.0997, 1), (1.1002, 0)])
def test_allowance_applies_only_where_load_alone_is_outside_the_band(load_alone_pu, failure_count):
    harness = NetworkHarness(build_street(source_pu=load_alone_pu))
    harness.device_w[:] = compute_export_w(load_alone_pu + 0.0006, load_alone_pu)

    assert len(harness.run_for(1)) == failure_count


def test_solar_that_only_covers_its_own_home_is_not_load_alone():
    harness = NetworkHarness(build_street(source_pu=1.11))
    harness.load_w[:] = harness.device_w[:] = -compute_export_w(1.09, source_pu=1.11)

    (detail,) = harness.run_for(1)
    assert "1.1100 pu (load alone: 1.0900)" in detail


def test_load_above_the_planning_bound_excuses_only_its_own_effect():
    harness = NetworkHarness(build_single_cell([-1, 0, 0], [0, 1e-6, 5e-6], home_bus=[1, 2]))
    harness.load_w[:], harness.device_w[:] = (30_000, 4000), (0, -7500)

    (detail,) = harness.run_for(1)
    assert "0.9387 pu (load alone: 0.9796)" in detail


@pytest.mark.parametrize(
    ("import_w", "step_w", "is_safe"),
    [
        (24_000, 10_000, True),  # inside the emergency band
        (24_000, 12_000, False),
        (24_000, 25_000, False),  # the first 12 kW would have been enough
        (20_000, 25_000, True),
    ],
)
def test_emergency_band_must_hold_through_the_change_bound(import_w, step_w, is_safe):
    harness = start_steady(build_street(), -import_w, load_w=10_000, **NO_RESERVE)
    harness.load_w += step_w

    assert ["emergency band" in detail for detail in harness.run_for(1)] == [True] * (not is_safe)


@pytest.mark.parametrize(("import_w", "is_safe"), [(6000, True), (7000, False)])
def test_devices_may_add_their_allowance_beyond_the_emergency_band(import_w, is_safe):
    harness = start_steady(build_street(), -import_w, load_w=34_000 - import_w, **NO_RESERVE)
    harness.load_w += 12_000

    assert (not harness.run_for(1)) == is_safe


@pytest.mark.parametrize(
    ("polled_homes", "allowed_s", "expected"),
    [([], 30, "devices"), ([1], 30, "devices"), ([0], 100, "polled homes")],
)
def test_relievable_excursion_may_last_as_long_as_its_homes_need(polled_homes, allowed_s, expected):
    harness = start_steady(build_street(2, polled_homes=polled_homes), [compute_export_w(1.10), 0])
    for source_pu, duration_s in ((1.053, 10), (1.05, 29), (1.053, allowed_s - 9)):
        harness.source_pu = source_pu
        assert harness.run_for(duration_s) == []

    (detail,) = harness.run_for(1)
    assert detail.endswith(f"{expected} could have relieved it for over {allowed_s} s")


@pytest.fixture(params=["wrong records", "pending tap"])
def model_error(request):
    if request.param == "pending tap":
        return {"grid": build_regulated_street(1.04)}
    grid = build_street()
    records = grid._replace(lv=grid.lv._replace(resistance_pu=grid.lv.resistance_pu / 2))
    return {"grid": grid, "records": records}


def test_allowance_for_model_error_does_not_excuse_a_relievable_excursion(model_error):
    harness = start_steady(**model_error)
    harness.device_w[:] = compute_export_w(1.109)

    assert harness.run_for(31) == []
    (detail,) = harness.run_for(1)
    assert detail.endswith("could have relieved it for over 30 s")


def test_step_beyond_the_allowance_for_model_error_fails_at_once(model_error):
    harness = start_steady(**model_error)
    harness.device_w[:] = compute_export_w(1.111)

    (detail,) = harness.run_for(1)
    assert detail.endswith("of the last 48 s")


def test_emergency_band_has_no_allowance_for_model_error(model_error):
    harness = start_steady(device_w=-24_000, load_w=10_000, **model_error)
    harness.load_w += 12_000

    assert ["emergency band" in detail for detail in harness.run_for(1)] == [True]


@pytest.mark.parametrize("device_w", [0, 400])
def test_volt_var_response_that_breaks_another_phase_is_a_violation(device_w):
    curve_var = np.float32([-4000, 0, 0])  # raises another phase by 0.006 pu
    harness = NetworkHarness(build_three_phase_cell(source_pu=1.098), curve_var=curve_var)
    harness.device_w[0] = device_w

    assert len(harness.run_for(60)) == 1
    assert len(harness.list_excursions()) == 1


@pytest.mark.parametrize(("source_pu", "passed_s"), [(1.098, 0), (1.04, 10)])
def test_only_a_curve_that_lags_is_excused_and_only_for_10_s(source_pu, passed_s):
    """At 1.04 pu the curve would absorb nothing. A source of 1.098 pu keeps it absorbing."""
    curve_var, grid = np.float32([-4000, 0, 0]), build_three_phase_cell(source_pu)
    harness = NetworkHarness(
        grid, curve_var=curve_var, has_curve=[True, False, False], voltage_max_pu=source_pu + 0.002
    )

    assert harness.run_for(passed_s) == []
    assert len(harness.run_for(2)) == 1


def test_curve_may_lag_in_an_excursion_that_load_alone_began():
    curve_var, grid = np.zeros(3, np.float32), build_three_phase_cell(0.98)
    options = {"curve_var": curve_var, "has_curve": [True, False, False]}
    harness = start_steady(grid, voltage_min_pu=0.981, **options)
    curve_var[0] = -4000

    assert harness.run_for(10) == []
    assert len(harness.run_for(2)) == 1


def test_commanded_absorption_is_not_excused_as_volt_var_response():
    no_var = np.zeros(3, np.float32)
    harness = NetworkHarness(build_three_phase_cell(source_pu=1.098), curve_var=no_var)
    harness.absorbed_var[0] = 4000

    assert len(harness.run_for(1)) == 1


def test_neutral_that_load_alone_overloads_fails_only_if_devices_add_to_it():
    grid = build_three_phase_cell()
    grid = grid._replace(lv=grid.lv._replace(neutral_rating_va=np.float32([5e3])))
    harness = start_steady(grid, load_w=[7000, 0, 0])
    harness.device_w[1:] = 500

    (detail,) = harness.run_for(1)
    assert detail.startswith("the neutral of branch 0 of cell 0")


@pytest.mark.parametrize("device_w", [[-20, 0], [0, -8000]], ids=["through it", "beside it"])
def test_import_may_not_add_current_to_a_branch_that_load_alone_overloads(device_w):
    grid = build_single_cell([-1, 0, 0], [3e-6, 1e-7, 1e-7], home_bus=[1, 2])
    grid = grid._replace(lv=grid.lv._replace(rating_va=np.float32([1e9, 4000, 1e9])))
    harness = start_steady(grid, load_w=[5000, 0])
    harness.device_w[:] = device_w

    (detail,) = harness.run_for(1)
    assert "branch 1 of cell 0" in detail


def test_feeder_that_load_alone_overloads_admits_no_import():
    grid = build_three_phase_cell()
    grid = grid._replace(mv=grid.mv._replace(rating_va=np.float32([1500])))
    harness = start_steady(grid, load_w=[7000, 0, 0])
    harness.device_w[0] = -100

    (detail,) = harness.run_for(1)
    assert "branch 0 of feeder 0" in detail


def test_lower_voltage_on_another_phase_excuses_no_import_through_an_overloaded_feeder():
    grid = build_single_cell([-1], [np.diag([2e-6, 4e-3, 2e-6])], [0, 0, 0], 1e9, [1, 2, 4])
    grid = grid._replace(mv=grid.mv._replace(rating_va=np.float32([300])))
    harness = start_steady(grid, load_w=[2000, 0, 0])
    harness.device_w[:] = -40, -10, 0  # the second phase falls by 0.04 pu

    (detail,) = harness.run_for(1)
    assert "branch 0 of feeder 0" in detail


def test_export_adds_no_current_to_a_feeder_that_load_alone_overloads():
    assert run_seed(7201245).failures == []


def test_import_beside_a_full_branch_may_not_overload_it_by_lowering_its_voltage():
    grid = build_single_cell([-1, 0, 0], [3e-6, 1e-7, 1e-7], home_bus=[1, 2])
    grid = grid._replace(lv=grid.lv._replace(rating_va=np.float32([1e9, 5100, 1e9])))
    harness = start_steady(grid, load_w=[5000, 0])
    harness.device_w[1] = -8000

    assert len(harness.run_for(1)) == 1


def test_polled_homes_get_their_whole_time_after_a_lasting_disturbance():
    harness = start_steady(build_street(polled_homes=[0]), compute_export_w(1.10))
    harness.source_pu += 0.003

    assert harness.run_for(100) == []
    assert len(harness.run_for(2)) == 1


@pytest.mark.parametrize(("added_pu", "is_relievable"), [(0.004, False), (0.006, True)])
def test_excursion_that_devices_cannot_end_is_relievable_from_five_thousandths(
    added_pu, is_relievable
):
    harness = start_steady(build_street(), compute_export_w(1.11 + added_pu, source_pu=1.11))
    harness.source_pu = 1.11

    assert len(harness.run_for(40)) == is_relievable


@pytest.mark.parametrize(("device_w", "load_w"), [(-10_000, 0), (0, 10_000)])
def test_overvoltage_from_import_on_another_phase_is_relievable(device_w, load_w):
    harness = start_steady(build_three_phase_cell(1.085), [device_w, 0, 0], [load_w, 0, 0])
    harness.source_pu = 1.095

    assert len(harness.run_for(32)) == bool(device_w)


def test_power_above_a_disobedient_home_s_envelope_counts_as_load():
    harness = start_steady(build_street(2), [compute_export_w(1.11), 0], noncompliant_homes=[0])
    harness.device_w[1] = 1000

    (detail,) = harness.run_for(1)
    assert "load alone: 1.1100" in detail


def test_absorption_that_a_disobedient_home_ignores_is_no_relief():
    harness = start_steady(build_inductive_street(), compute_export_w(1.11), noncompliant_homes=[0])
    harness.command_absorption(500)

    assert harness.run_for(40) == []
    assert [event.relievable_s for event in harness.list_excursions()] == [0]


def test_obedient_home_must_relieve_an_excursion_beside_a_disobedient_one():
    device_w = [compute_export_w(1.09), compute_export_w(1.099) - compute_export_w(1.09)]
    harness = start_steady(build_inductive_street(2), device_w, noncompliant_homes=[0])
    harness.command_absorption(500)
    harness.source_pu += 0.02

    (detail,) = harness.run_for(32)
    assert detail.endswith("could have relieved it for over 30 s")


def test_added_home_has_no_earlier_load_that_excuses_its_neighbour():
    old = start_steady(build_street(), -24_000)
    harness = NetworkHarness(build_street(2))
    harness.time_s = old.time_s
    harness.network.history.inherit_loads(old.network.history, np.int64([0]))
    harness.load_w[1] = 12_000
    harness.run_for(1)

    (detail,) = harness.issue_limits(0, import_w=[24_000, 0])
    assert "in the worst case of the held envelopes" in detail


@pytest.mark.parametrize(("step_age_s", "is_safe"), [(4, True), (16, False)])
def test_inherited_load_excuses_a_limit_only_while_a_reading_can_show_it(step_age_s, is_safe):
    old = start_steady(build_street(2))
    old.load_w[1] = 12_000
    old.run_for(step_age_s)
    harness = NetworkHarness(build_street(2))
    harness.time_s, harness.load_w[:] = old.time_s, old.load_w
    harness.network.history.inherit_loads(old.network.history, np.int64([0, 1]))
    harness.run_for(1)

    assert (harness.issue_limits(0, import_w=[24_000, 0]) == []) == is_safe


@pytest.mark.parametrize(("voltage_pu", "is_safe"), [(1.085, True), (1.095, False)])
def test_short_excursions_fail_once_their_ten_minute_mean_is_outside(voltage_pu, is_safe):
    harness = NetworkHarness(build_street())
    harness.device_w[:] = compute_export_w(voltage_pu)
    for source_pu, duration_s in [(1.05, 40), (1.08, 20)] * 10:
        harness.source_pu = source_pu
        assert harness.run_for(duration_s) == []

    assert len(harness.list_excursions()) == 10
    assert ["10-minute" in item.detail for item in harness.failures] == [True] * (not is_safe)
    assert harness.steps.compute_mean_range_pu()[1] == pytest.approx(voltage_pu + 0.01, abs=5e-4)


def test_excursion_of_load_alone_is_recorded_and_is_no_violation():
    harness = start_steady(build_street())
    harness.load_w[:] = -compute_export_w(0.92)
    harness.run_for(1300)
    harness.load_w[:] = 0
    harness.run_for(40)

    (event,) = harness.list_excursions()
    assert (event.start_s, event.duration_s, event.relievable_s) == (50, 1300, 0)
    assert (event.depth_pu, event.voltage_pu, event.load_alone_pu) == (0.02, 0.92, 0.92)
    assert not (event.is_violation or harness.failures)


@pytest.mark.parametrize(
    ("device_w", "load_w", "allowed_s"), [(-30_000, 0, 0), (-10_000, 20_000, 31)]
)
def test_overload_fails_at_once_unless_a_change_of_load_caused_it(device_w, load_w, allowed_s):
    harness = start_steady(build_street(rating_va=25_000), -10_000)
    harness.device_w[:], harness.load_w[:] = device_w, load_w

    assert harness.run_for(allowed_s) == []
    harness.run_for(1)
    assert [failure.kind for failure in harness.failures] == ["overload"]


@pytest.mark.parametrize(
    ("step_w", "exit_count"), [(12_000, 0), (13_000, 3), (-13_000, 3), (200_000, 9)]
)
def test_each_short_exit_from_the_change_bound_is_counted_by_cell(step_w, exit_count):
    grid = open_grid(GridSpec(homes=600, cells=3, feeders=1)).build(range(1))
    impedances = dict.fromkeys(("resistance_pu", "reactance_pu"), 0 * grid.lv.resistance_pu)
    load_w = np.r_[np.full(599, 500), 13_000]
    harness = start_steady(grid._replace(lv=grid.lv._replace(**impedances)), load_w=load_w)
    for change_w, duration_s in [(step_w, 1), (-step_w, 53)] * 3:
        harness.load_w[-1] += change_w
        harness.run_for(duration_s)

    assert harness.steps.exit_count == exit_count
