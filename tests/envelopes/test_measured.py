from functools import cache
from itertools import product

import numpy as np
import pytest

from cellvpp.arrays import EXPORT, IMPORT, UNKNOWN
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.envelopes.measured.offline import MeasuredHierarchy
from cellvpp.envelopes.measured.readings import ConnectionReadings, Readings
from cellvpp.envelopes.models import Demand, allocate_hierarchy
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from tests.envelopes.cable import prepare_cable

STEP_W, DRIFT_W = 5000, 200
PLANNING = Planning(thermal_limits=False, direct_change=ChangeBound(load_step_kw=STEP_W / 1000))
LARGE_STEP = Planning(thermal_limits=False)  # the step alone can reach the lower limit


@cache
def build_feeder(spec, planning):
    grid = open_grid(spec).build(range(1))
    return grid, build_models(grid, planning)


class Feeder:
    """Homes that export all they may, in a closed loop with the measured hierarchy."""

    def __init__(self, phases, planning=PLANNING, has_response=False, import_w=0, spec=None):
        spec = spec or GridSpec(seed=4, homes=240, cells=2, feeders=1, phases=phases)
        self.grid, self.models = build_feeder(spec, planning)
        self.hierarchy = MeasuredHierarchy(self.models, planning)
        self.step_w = 1000 * planning.direct_change.load_step_kw
        self.generator = np.random.default_rng(0)
        self.load_w = self.generator.integers(100, 700, self.grid.home_count, np.int32)
        request_w = np.stack([3 * self.grid.homes.solar_w, np.full_like(self.load_w, import_w)])
        self.demand, self.limits_w = Demand(request_w, request_w), np.zeros_like(request_w)
        self.has_response = np.full(self.grid.home_count, has_response)
        self.excess_w = np.zeros_like(self.load_w)  # export above the limits
        self.var_per_kw = 0  # that export absorbs
        self.power_flow, self.source_step_pu = PowerFlow(self.grid, 1e-4), 0.0

    def solve_extremes_pu(self, device_w, load_w, source_step_pu=0.0):
        net_w = np.minimum(device_w - load_w, self.limits_w[EXPORT] + self.excess_w)
        net_w = net_w.astype(np.float32)
        source_pu = self.grid.source_voltage_pu + np.float32(self.source_step_pu + source_step_pu)
        net_var = self.compute_export_var(net_w, load_w).astype(np.float32)
        injections = Injections(net_w, net_var, source_pu, (0.0, 0.0))
        extremes_pu = self.power_flow.solve_feeders(injections, range(1)).extremes_pu
        return extremes_pu.min(), extremes_pu.max()

    def compute_export_var(self, net_w, load_w):
        return -PLANNING.reactive_ratio * load_w - self.var_per_kw / 1000 * net_w.clip(0)

    def converge(self, false_readings_mpu=()):
        solar_w = self.demand.request_w[EXPORT]
        for _ in range(8):
            self.solve_extremes_pu(solar_w, self.load_w)
            net_w = np.minimum(solar_w - self.load_w, self.limits_w[EXPORT] + self.excess_w)
            voltage_mpu = self.power_flow.measure_home_voltages_mpu()
            for home, reading_mpu in false_readings_mpu:
                voltage_mpu[home] = reading_mpu
            net_var = self.compute_export_var(net_w, self.load_w).astype(np.int32)
            connections = ConnectionReadings(
                net_w,
                net_var,
                voltage_mpu,
                np.minimum(net_w, self.limits_w[EXPORT]) + self.load_w,
                (solar_w // 4 - self.demand.request_w[IMPORT]).clip(0),
                self.has_response,
                solar_w > 0,
                self.limits_w,
                np.full((3, len(net_w)), self.var_per_kw, np.int32),
            )
            readings = Readings(self.load_w, connections)
            self.limits_w, self.grants = self.hierarchy.allocate_limits(readings, self.demand)
        return self.limits_w.sum(axis=1)

    def iterate_stepped_loads(self, drift_w=0):
        for step_w in self.step_w * np.eye(self.grid.home_count):
            yield self.load_w + drift_w + step_w


@pytest.mark.parametrize("phases", [1, 3])
def test_without_credit_every_corner_is_safe_under_all_changes_at_once(phases):
    feeder = Feeder(phases, import_w=20_000)
    planned_w = allocate_hierarchy(*feeder.models, feeder.demand)[0].sum(axis=1)
    assert feeder.converge()[IMPORT] > 1.1 * planned_w[IMPORT] + 10_000
    extremes_pu = []
    for load_w in feeder.iterate_stepped_loads(DRIFT_W):
        for bits in range(2**phases):
            is_exporting = feeder.grid.lv.connection_phases & bits > 0
            device_w = np.where(is_exporting, 10**6, -feeder.limits_w[IMPORT])
            source_step_pu = feeder.generator.choice([-0.005, 0.005])
            extremes_pu += feeder.solve_extremes_pu(
                device_w, load_w * ~is_exporting, source_step_pu
            )
    assert 0.94 <= min(extremes_pu) < 0.98 and 1.08 < max(extremes_pu) <= 1.10


def test_credit_releases_more_and_no_single_change_needs_the_response():
    feeder = Feeder(3, has_response=True)
    assert feeder.converge()[EXPORT] > 1.5 * Feeder(3).converge()[EXPORT]
    solar_w = feeder.demand.request_w[EXPORT]
    extremes_pu = [
        *(feeder.solve_extremes_pu(solar_w, load_w) for load_w in feeder.iterate_stepped_loads()),
        feeder.solve_extremes_pu(solar_w, feeder.load_w + DRIFT_W),
        feeder.solve_extremes_pu(solar_w, feeder.load_w, 0.005),
    ]
    for cell, phase_bit in product((0, 1), (1, 2, 4)):
        is_exporting = feeder.grid.lv.connection_phases == phase_bit
        is_exporting[slice(*feeder.grid.lv.connection_start[cell : cell + 2])] = True
        device_w = np.where(is_exporting, solar_w, np.minimum(solar_w, feeder.load_w))
        extremes_pu.append(feeder.solve_extremes_pu(device_w, feeder.load_w))
    assert np.min(extremes_pu) >= 0.94 and 1.088 < np.max(extremes_pu) <= 1.10


@pytest.fixture(scope="module")
def cable(tmp_path_factory):
    return prepare_cable(tmp_path_factory.mktemp("cable"))


@pytest.mark.parametrize("var_per_kw", [0, 600])
def test_credit_covers_both_steps_at_once_and_the_stop_fraction_with_every_change(
    var_per_kw, cable
):
    spec, planning = cable
    feeder = Feeder(3, planning, has_response=True, spec=spec)
    feeder.var_per_kw = var_per_kw
    assert feeder.converge()[EXPORT] > 80_000
    solar_w, limits_w = feeder.demand.request_w[EXPORT], feeder.limits_w
    for load_w in feeder.iterate_stepped_loads():
        device_w = np.minimum(solar_w, limits_w[EXPORT] + feeder.load_w)
        assert feeder.solve_extremes_pu(device_w, load_w, 0.005)[1] <= 1.10
    for phase_bit in (1, 2, 4):
        is_stopped = feeder.grid.lv.connection_phases == phase_bit
        feeder.limits_w = limits_w * ~is_stopped
        assert feeder.solve_extremes_pu(solar_w * ~is_stopped, feeder.load_w, -0.005)[0] >= 0.94
        feeder.limits_w = limits_w * (1 - planning.export_stop_fraction * is_stopped)
        device_w = np.minimum(solar_w, feeder.limits_w[EXPORT] + feeder.load_w + DRIFT_W)
        for load_w in feeder.iterate_stepped_loads(DRIFT_W * is_stopped):
            assert feeder.solve_extremes_pu(device_w, load_w, -0.005)[0] >= 0.94


def test_absorption_releases_export_and_the_feeder_carries_its_reactive_power():
    unity, absorbing = (Feeder(3, has_response=True) for _ in range(2))
    absorbing.var_per_kw = 400
    assert absorbing.converge()[EXPORT] > 1.05 * unity.converge()[EXPORT]
    unity_va, absorbing_va = (
        feeder.hierarchy.feeders.model.compute_loading(
            unity.grants, np.float32([1]), np.int32([0])
        ).root_va[EXPORT]
        for feeder in (unity, absorbing)
    )
    assert absorbing_va > np.hypot(1, 0.4) * unity_va


@pytest.mark.parametrize("var_per_kw", [0, 600])
@pytest.mark.parametrize("stopped_bits", range(1, 7))
def test_credit_covers_whole_phases_that_stop_exporting(stopped_bits, var_per_kw, cable):
    spec, planning = cable
    feeder = Feeder(3, planning, has_response=True, spec=spec)
    feeder.var_per_kw = var_per_kw
    assert feeder.converge()[EXPORT] > 30_000
    is_stopped = feeder.grid.lv.connection_phases & stopped_bits > 0
    feeder.limits_w[EXPORT, is_stopped] = 0
    solar_w = feeder.demand.request_w[EXPORT]
    assert feeder.solve_extremes_pu(solar_w, feeder.load_w)[1] <= 1.10
    device_w = np.minimum(solar_w, feeder.limits_w[EXPORT] + feeder.load_w + DRIFT_W)
    loads_w = list(feeder.iterate_stepped_loads(DRIFT_W * is_stopped))
    lowest_pu, load_only_pu = (
        min(feeder.solve_extremes_pu(power_w, load_w, -0.005)[0] for load_w in loads_w)
        for power_w in (device_w, feeder.load_w * ~is_stopped)
    )
    # Only with absorption does export reach the lower bound, which load alone puts below the limit.
    assert lowest_pu >= (min(load_only_pu, 0.94) if var_per_kw else 0.94)


def test_cell_without_a_response_leaves_its_neighbour_its_export():
    feeder = Feeder(3, LARGE_STEP, has_response=True)
    feeder.converge()
    expected_w = feeder.grants[EXPORT, 1]
    feeder.has_response[feeder.grid.homes.solar_w.nonzero()[0][0]] = False
    feeder.converge()
    assert feeder.grants[EXPORT, 0] == 0 and feeder.grants[EXPORT, 1] > 0.9 * expected_w > 50_000
    evaluate_fit, arguments = (
        feeder.hierarchy.feeders.evaluate_fit,
        (np.float32([1]), np.int32([0])),
    )
    assert evaluate_fit(feeder.grants, *arguments).all()
    feeder.grants[EXPORT] = 1000, 0
    assert not evaluate_fit(feeder.grants, *arguments).any()


def test_export_above_the_limits_holds_back_a_neighbour_only_near_the_voltage_limit():
    feeder = Feeder(3, LARGE_STEP, has_response=True)
    feeder.converge()
    expected_w, budgets_w, highest_pu = feeder.grants[EXPORT, 1], [], []
    for excess_w in range(1500, 4500, 500):
        feeder.excess_w[: feeder.grid.lv.connection_start[1]] = excess_w
        feeder.converge()
        budgets_w.append(feeder.grants[EXPORT, 1])
        highest_pu.append(
            feeder.solve_extremes_pu(feeder.demand.request_w[EXPORT], feeder.load_w)[1]
        )
    shares, highest_pu = np.array(budgets_w) / expected_w, np.array(highest_pu)
    assert shares[highest_pu < 1.09].min() > 0.8 and shares[highest_pu > 1.10].max() < 0.1


def test_one_exporting_home_without_a_response_ends_its_cells_credit():
    feeder = Feeder(3, has_response=True)
    feeder.has_response[feeder.grid.homes.solar_w.nonzero()[0][0]] = False
    feeder.converge()
    assert feeder.hierarchy.cells.has_credit.tolist() == [False, True]


def test_check_with_credit_is_monotone_in_the_limits():
    feeder = Feeder(3, has_response=True, import_w=5000)
    feeder.converge()
    model, cells = feeder.hierarchy.cells.model, np.arange(2, dtype=np.int32)
    assert model.evaluate_fit(feeder.limits_w, feeder.grants, cells).all()
    least_grants = model.compute_least_grants(feeder.limits_w, cells)
    for share in feeder.generator.random(100):
        smaller_w = feeder.limits_w * (feeder.generator.random(feeder.limits_w.shape) < share)
        assert (model.compute_least_grants(smaller_w, cells) <= least_grants).all()


@pytest.mark.parametrize("reading_mpu", [800, 1230])
def test_one_false_voltage_reading_changes_no_limit(reading_mpu):
    honest = Feeder(3, has_response=True)
    expected_w = honest.converge()
    highest_home = honest.power_flow.measure_home_voltages_mpu().argmax()
    total_w = Feeder(3, has_response=True).converge([(highest_home, reading_mpu)])
    assert total_w == pytest.approx(expected_w, rel=0.02)


@pytest.mark.parametrize(("step_pu", "direction"), [(0.02, EXPORT), (-0.04, IMPORT)])
def test_measured_voltage_widens_one_edge_of_the_band_and_narrows_none(step_pu, direction):
    feeder = Feeder(3, has_response=True)
    feeder.source_step_pu = step_pu
    feeder.converge()
    change = (feeder.hierarchy.cells.anchor_grants(feeder.grants) - feeder.grants)[2:]
    assert change[direction].min() < -10_000 and not change[1 - direction].any()


def test_feeder_narrows_a_wide_source_band_around_the_measured_voltage():
    feeder = Feeder(1, Planning(thermal_limits=False, source_tolerance_pu=0.03))
    feeder.demand = Demand(*np.zeros((2, *feeder.limits_w.shape), np.int32))
    feeder.source_step_pu = -0.01
    feeder.converge()
    band_pu = np.sqrt(abs(feeder.hierarchy.feeders.model.arrays.source_squares[:, 0]))
    margins_pu = (band_pu - (feeder.grid.source_voltage_pu[0] - 0.01)) * [1, -1]
    assert 0.005 <= margins_pu.min() <= margins_pu.max() < 0.025


def test_missing_readings_widen_the_load_bound_to_the_planning_bound():
    feeder = Feeder(1, import_w=20_000)
    limits_w, cells = allocate_hierarchy(*feeder.models, feeder.demand)[0], np.int32([0])
    measured, bands = feeder.hierarchy.cells, []
    for missing_share in (0, 0.5, 1):
        is_missing = feeder.generator.random(len(feeder.load_w)) < missing_share
        measured.update_conditions(Readings(np.where(is_missing, UNKNOWN, feeder.load_w)))
        bands.append(measured.model.compute_least_grants(limits_w, cells)[-1, 0])
    assert bands[0] < bands[1] < bands[2]
    planned_band = feeder.models[1].compute_least_grants(limits_w, cells)[-1, 0]
    assert bands[2] == pytest.approx(planned_band, abs=5000)


def test_load_beyond_the_planning_bound_stops_import_but_not_export():
    feeder = Feeder(1, import_w=20_000)
    export_w = feeder.converge()[EXPORT]
    readings = Readings(np.full_like(feeder.load_w, 15_000))
    limits_w, _ = feeder.hierarchy.allocate_limits(readings, feeder.demand)
    assert limits_w[IMPORT].sum() < feeder.models[1].default_limits_w[IMPORT].sum() + 5000
    assert limits_w[EXPORT].sum() > 0.95 * export_w
