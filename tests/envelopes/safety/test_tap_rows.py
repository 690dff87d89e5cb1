"""Limits below a regulator, against an AC power flow in which taps lag the devices."""

from itertools import product

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.rows import CellRows, Gains
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.envelopes.safety.tap_room import HeldBox
from cellvpp.envelopes.safety.tap_rows import NO_REGULATORS
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.equipment import Regulators
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.envelopes.model_support import study_limits
from tests.envelopes.radial_feeder import RadialFeeder
from tests.grid.support import build_whole_grid

LINE_PU, LOAD_W = 0.058 + 0.025j, 400


def build_feeder(layout, middle_pu):
    band_pu = middle_pu - 0.01, middle_pu + 0.01
    if layout == "cascade":
        impedance_pu = [0, LINE_PU / 2, 0.001j, LINE_PU / 2, 0.001j]
        bands_pu = (2, *band_pu), (4, *band_pu)
        return RadialFeeder(
            [-1, 0, 1, 2, 3], impedance_pu, [4] * 5, source_pu=middle_pu, bands_pu=bands_pu
        )
    return RadialFeeder(
        [-1, 0, 1],
        [0, LINE_PU, 0.001j],
        [1, 1, 1, 1, 2] if layout == "upstream-cells" else [2] * 5,
        source_pu=middle_pu,
        bands_pu=((2, *band_pu),),
        compensation_pu=0.03 * (layout == "compensation"),
    )


@pytest.mark.parametrize("layout", ["plain", "upstream-cells", "compensation", "cascade"])
@pytest.mark.parametrize(("direction", "middle_pu"), [(IMPORT, 1.06), (EXPORT, 1.0)])
@pytest.mark.parametrize("opposite_request_w", [0, 10_000])
def test_any_power_is_safe_at_the_tap_of_any_other(
    layout, direction, middle_pu, opposite_request_w
):
    if layout == "cascade":  # its second zone counts both bands
        middle_pu = min(middle_pu, 1.04)
    feeder, device_w = build_feeder(layout, middle_pu), 0
    request_w = np.full((2, 1), opposite_request_w)
    request_w[direction] = 10_000
    for _ in range(6):
        feeder.settle_taps(LOAD_W, device_w)
        power_w = feeder.plan_power_w(LOAD_W, device_w, request_w) * [[1], [-1]]
        device_w = power_w[direction]

    assert abs(device_w.sum()) > (30_000 if opposite_request_w else 150_000)
    for settled_w, present_w in product([device_w, *power_w, 0], repeat=2):
        feeder.settle_taps(LOAD_W, settled_w)
        voltage_pu = feeder.solve_flow(LOAD_W, present_w)[0]
        assert 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10


def test_rows_above_a_regulator_have_no_tap_effect():
    tiers = Tiers(build_feeder("upstream-cells", 1.0).grid, Planning())

    _, usage = tiers.compute_usage(np.float32(np.outer([0, 1000], np.ones(150))))

    upper_pu = usage[VOLTAGE, tiers.mv_buses, 0, EXPORT]
    assert upper_pu[1] == 0
    assert upper_pu[2] > 0.15 * LINE_PU.real


def test_tap_that_the_live_box_explains_counts_once():
    feeder = build_feeder("plain", 1.04)
    tiers, box_w = Tiers(feeder.grid, Planning()), np.outer([0, 4000], np.ones(150))
    held = HeldBox(np.int32(box_w), np.float32(box_w), np.full(150, np.inf, np.float32))
    feeder.settle_taps(LOAD_W)
    before = feeder.estimate_state(tiers, LOAD_W, held=held)

    feeder.settle_taps(LOAD_W, -4000)
    after, released = (feeder.estimate_state(tiers, LOAD_W, held=each) for each in (held, None))

    assert feeder.taps[2] >= 3
    before_pu, after_pu, released_pu = (
        each.cells.voltage_room_pu[0, 0, EXPORT] for each in (before, after, released)
    )
    assert after_pu == pytest.approx(before_pu, abs=0.001)
    assert released_pu < 1.10 - feeder.solve_flow(LOAD_W)[0][-1] < before_pu - 0.01


@pytest.mark.parametrize("is_per_phase", [0, 1])
@pytest.mark.parametrize("has_readings", [False, True])
def test_plans_and_rounds_count_the_same_tap_effect_on_three_phases(is_per_phase, has_readings):
    grid = build_whole_grid(seed=1, homes=90, cells=3, feeders=1, phases=3)
    is_regulated = np.float32(np.arange(len(grid.mv.parent)) == 1)
    table = dict.fromkeys(Regulators._fields, 0) | {"is_per_phase": is_per_phase}
    table |= zip(table, (0.0125, 1, 0.99, 1.01, -8, 8), strict=False)
    regulators = Regulators(**{name: is_regulated * value for name, value in table.items()})
    tiers = Tiers(grid._replace(regulators=regulators), Planning(), has_readings=has_readings)
    limits_w = np.random.default_rng(1).integers(5000, size=(2, 90), dtype=np.int32)
    state = estimate_state(tiers, Readings.from_load(tiers, np.zeros(90, np.int32)))
    rows = CellRows(tiers, state, np.float32(limits_w), Gains(tiers))

    planned = JointRows.from_cells(rows, limits_w).compute_usage(limits_w)

    usage_pu = compute_usage(*rows.sum_feeder_box(limits_w))[VOLTAGE]
    np.testing.assert_allclose(planned.rows[VOLTAGE, -len(usage_pu) :], usage_pu, atol=1e-7)
    fixed = rows.feeders.trees._replace(regulators=NO_REGULATORS)
    fixed_pu = compute_usage(fixed, tiers.sum_ports(limits_w, rows.reach))[VOLTAGE, 1]
    opposite_pu = (fixed_pu if is_per_phase else fixed_pu.max(axis=0))[..., ::-1].copy()
    if has_readings:  # the effect of each direction's total, divided equally among the phases
        total_w = np.full((2, 9), limits_w.sum(axis=1, keepdims=True) / 9)
        for side in EXPORT, IMPORT:
            port_w = total_w * (np.arange(2) == side)[:, None]
            usage = compute_usage(fixed, port_w)[VOLTAGE, 1].mean(axis=0) * [1, 0.94]
            opposite_pu[..., 1 - side] = (usage[side] - usage[1 - side]) / [1, 0.94][side]
    gains = rows.feeders.trees.regulators["gains"][1, :2]
    assert gains[EXPORT] == pytest.approx(1.1) and 1 < gains[IMPORT] < 1.1
    assert opposite_pu.min() > 1e-5
    np.testing.assert_allclose(
        usage_pu[1], gains * (fixed_pu + opposite_pu), rtol=0.02 if has_readings else 1e-4
    )


@pytest.mark.parametrize(
    ("middle_pu", "may_generate"), [(0.985, False), (1.01, True), (1.06, False)]
)
def test_defaults_and_studies_hold_if_self_supply_starts_or_ends(middle_pu, may_generate):
    feeder, planning = build_feeder("plain", middle_pu), Planning(load_kw=3, load_diversity_kw=0)
    defaults_w = build_models(feeder.grid, planning)[1].signed_defaults_w
    boxes_w = [defaults_w, *[study_limits(feeder.grid, planning, 10_000)] * may_generate]

    assert (defaults_w[EXPORT] >= 0).all() == may_generate
    for export_w, import_w in boxes_w:
        ends_w = (export_w + 3000).clip(0), -import_w
        for settled_w, present_w in ends_w, ends_w[::-1]:
            feeder.settle_taps(3000, settled_w)
            voltage_pu = feeder.solve_flow(3000, present_w)[0]
            assert 0.94 <= voltage_pu.min() <= voltage_pu.max() <= 1.10
