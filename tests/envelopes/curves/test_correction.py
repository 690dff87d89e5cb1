"""Rows with volt-var curves, against the settled AC state of each corner."""

import numpy as np
import pytest

from cellvpp.envelopes.curves.correction import CurveCorrection, Responses
from cellvpp.envelopes.curves.evidence import CurveEvidence
from cellvpp.envelopes.curves.settling import CurveSolver, list_corner_shares
from cellvpp.envelopes.planning import Planning, VoltVarCurve
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.errors import InputError
from cellvpp.grid.equipment import Supplies
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import estimate_load_state, solve_lv_voltages_pu
from tests.grid.support import build_whole_grid

RATING_VA = 10_000


def compute_effect_pu(
    grid, export_w, rating_va, credited_va, planning=None, charged_w=None, is_default_off=False
):
    """Return what the curves add to each of the cells' voltage rows."""
    tiers = Tiers(grid, planning or Planning())
    state = estimate_load_state(tiers, np.zeros(grid.home_count))
    largest_w, charges_w = (
        np.int32([each_w, np.zeros(grid.home_count)])
        for each_w in (export_w, charged_w or export_w)
    )
    unset = np.zeros(grid.home_count, np.bool_)
    responses = Responses(
        np.float32(rating_va),
        np.float32(credited_va),
        unset,
        charges_w,
        largest_w,
        unset,
        unset | is_default_off,
    )
    capacity_w = np.full(largest_w.shape, RATING_VA, np.float32)
    idle = CurveSolver.from_state(tiers, state).describe_idle_solution()
    corrected = run_steps(CurveCorrection(tiers).correct_state(idle, state, capacity_w, responses))
    return state.cells.voltage_room_pu - corrected.cells.voltage_room_pu


def solve_settled_pu(grid, export_w, rating_va):
    """Return the voltages of a cell with one bus, whose home `index` is on phase `index`."""
    reactive_var = np.zeros(grid.home_count)
    for _ in range(100):
        (voltage_pu,) = solve_lv_voltages_pu(grid, 0, export_w + 1j * reactive_var)
        fractions = np.interp(230 * voltage_pu, [207, 220, 240, 258], [0.44, 0, 0, -0.6])
        reactive_var += 0.2 * (fractions * rating_va - reactive_var)
    return voltage_pu


def build_street():
    grid = build_single_cell([-1], [6e-6 + 4e-6j], [0])
    return grid._replace(source_voltage_pu=np.float32([1.04]))


def test_relief_counts_at_85_percent_and_only_if_it_is_credited():
    grid, export_w = build_street(), np.array([8000])
    relief_pu = solve_lv_voltages_pu(grid, 0, export_w) - solve_settled_pu(
        grid, export_w, RATING_VA
    )

    credited_pu, uncredited_pu = (
        compute_effect_pu(grid, export_w, [RATING_VA], [each_va])[0, 0, EXPORT]
        for each_va in (RATING_VA, 0)
    )

    assert relief_pu > 0.008
    assert credited_pu == pytest.approx(-0.85 * relief_pu.item(), abs=3e-4)
    assert uncredited_pu == 0


@pytest.mark.parametrize(
    ("impedance_pu", "is_whole"), [(6e-6 + 4e-6j, True), (2e-6 + 3e-5j, False)]
)
def test_relief_that_ends_with_a_lease_offsets_only_its_own_export(impedance_pu, is_whole):
    grid = build_single_cell([-1], [impedance_pu], [0])._replace(
        source_voltage_pu=np.float32([1.08])
    )
    arguments = grid, [3000], [RATING_VA // 3], [RATING_VA // 3]

    firm_pu, ending_pu = (
        -compute_effect_pu(*arguments, is_default_off=is_off)[0, 0, EXPORT]
        for is_off in (False, True)
    )

    assert 0 < ending_pu <= 3000 * impedance_pu.real
    assert (ending_pu > 0.9 * firm_pu) == is_whole


def test_relief_of_limits_that_are_not_yet_issued_does_not_count():
    arguments = build_street(), [8000], [RATING_VA], [RATING_VA]

    assert compute_effect_pu(*arguments, charged_w=[0])[0, 0, EXPORT] == 0


def test_harm_on_another_phase_counts_in_full_without_evidence():
    grid = build_single_cell([-1], [2e-6 * (np.eye(3) + 2)], [0, 0, 0], phases=[1, 2, 4])
    grid = grid._replace(source_voltage_pu=np.float32([1.05]))
    export_w, rating_va = np.array([7000, 0, 0]), np.array([RATING_VA, 0, 0])
    unity_pu, settled_pu = (
        np.array([solve_settled_pu(grid, each_w, each_va) for each_w in (export_w, 0 * export_w)])
        for each_va in (0, rating_va)
    )
    harm_pu = np.column_stack(
        [
            settled_pu.max(axis=0) - unity_pu.max(axis=0),
            unity_pu.min(axis=0) - settled_pu.min(axis=0),
        ]
    )

    (effect_pu,) = compute_effect_pu(grid, export_w, rating_va, [0, 0, 0])

    assert harm_pu[1:, IMPORT].max() > 0.01
    np.testing.assert_allclose(effect_pu, harm_pu.clip(0), atol=5e-4)


def test_curve_comes_from_the_planning_table():
    planning = Planning(volt_var=VoltVarCurve((1.12, 1.15), (0.0, -0.6)))

    effect_pu = compute_effect_pu(build_street(), [8000], [RATING_VA], [RATING_VA], planning)

    assert not effect_pu.any()


@pytest.mark.parametrize(
    "points",
    [((1.0,), (0.0,)), ((1.0, 1.1), (0.0,)), ((1.1, 1.0), (0, -1)), ((1.0, 1.1), (0, 0.5))],
)
def test_invalid_curve_is_refused(points):
    with pytest.raises(InputError, match=r"voltages_pu|var_fractions"):
        VoltVarCurve(*points)


def test_single_phase_cells_of_one_mv_phase_export_alone_in_a_corner():
    grid = build_whole_grid(seed=1, homes=90, cells=3, feeders=1, phases=3)
    grid.lv.connection_phases[:] = 1
    shifts_deg = np.float32([0, -120, 120])
    supplies = Supplies(*(shifts_deg for _ in Supplies._fields))
    cells = np.arange(3).repeat(np.diff(grid.lv.connection_start))

    shares = list_corner_shares(Tiers(grid._replace(supplies=supplies), Planning()))

    for cell in range(3):
        assert (shares == (cells == cell)).all(axis=1).any()


def test_credit_follows_the_response_that_a_meter_has_shown():
    tiers = Tiers(build_single_cell([-1], [1e-6], [0] * 4), Planning())
    evidence, rating_va = CurveEvidence(Planning(), 4), np.full(4, RATING_VA, np.float32)
    readings = Readings.from_load(tiers, np.zeros(4, np.int32))

    for voltages_v, absorbed_var in (
        ([249, 249, 249, 230], [3000, 1500, 0, 0]),
        ([230] * 4, [0] * 4),
    ):
        sample = readings._replace(
            voltage_pu=np.float32(voltages_v) / 230, absorbed_var=np.float32(absorbed_var)
        )
        evidence.add_sample(sample, rating_va)

        expected_va = [RATING_VA, RATING_VA / 2, 0, 0]
        np.testing.assert_allclose(evidence.compute_credited_va(rating_va), expected_va, rtol=0.01)


def test_var_that_a_resistive_load_explains_earns_no_more_relief_at_the_limit():
    planning, load_w = Planning(), 900
    tiers = Tiers(build_single_cell([-1], [1e-6], [0]), planning)
    evidence, rating_va = CurveEvidence(planning, 1), np.float32([5000])
    load_var = load_w * planning.reactive_ratio
    readings = Readings.from_load(tiers, np.int32([load_w]))._replace(
        voltage_pu=np.float32([0.949]),
        absorbed_var=np.float32([-load_var]),
        ambiguous_var=np.float32([load_var]),
    )

    evidence.add_sample(readings, rating_va)

    fraction = planning.volt_var.compute_fractions(np.float32([planning.voltage_min_pu]))
    assert evidence.compute_credited_va(rating_va) * fraction == pytest.approx(load_var, rel=0.01)
