"""The room that growth may use, against an AC power flow, when telemetry is incomplete."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.leasing.readings import ReadingSampler
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits, run_steps
from cellvpp.envelopes.safety.estimation import StateEstimator
from cellvpp.envelopes.safety.grants import Demand, Grant
from cellvpp.envelopes.safety.network import PHASE_SHARE, get_connection_buses
from cellvpp.envelopes.safety.rows import NO_POWER_W, CellRows, Gains
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.model import POLLED_CLASS, Homes
from cellvpp.leases.terms import LeaseRequest, Token
from cellvpp.market.devices import build_device_table
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import EXPORT, IMPORT, UNKNOWN
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.virtual.seeds.runner import run_seed
from checks.promises.physics import locate_connections, solve_voltages
from tests.grid.support import build_whole_grid

HOME_COUNT = 60
APPLIANCE_W = 7400
MAX_DEEPENING_PU = 0.0022  # the allowance of other cells, and the solver's tolerance


class Shard:
    def __init__(self, home_count=HOME_COUNT, polled_homes=(), solar_w=None):
        """With `solar_w`, the homes have no other device."""
        grid = build_whole_grid(seed=1, homes=home_count, cells=2, feeders=1, phases=3)
        if solar_w is not None:
            grid = grid._replace(homes=Homes(np.int32(solar_w), *np.zeros((3, home_count), "i4")))
        contracts = grid.get_contracts()
        contracts.lease_class[list(polled_homes)] = POLLED_CLASS
        self.grid = grid = grid._replace(contracts=contracts)
        self.tiers, homes = Tiers(grid, Planning()), grid.homes
        ratings_w = homes.battery_w, homes.ev_charger_w, homes.solar_w
        self.telemetry = TelemetryStore(
            build_device_table(grid.lv.connection_start, *ratings_w), {}
        )
        self.no_power_w = NO_POWER_W.repeat(home_count, axis=1)
        self.last_load_w = None  # of every home, or None if no offline home was ever read

    def measure_homes(self, home=0, added_load_w=0, device_w=0):
        """Store exact readings of every home, and return the true room above 0.94 pu."""
        grid, telemetry = self.grid, self.telemetry
        is_selected = np.arange(grid.home_count) == home
        load_w = 500 + added_load_w * is_selected
        load_va = load_w * (1 + 1j * Planning().reactive_ratio)
        idle_pu, actual_pu = (
            solve_voltages(grid, locate_connections(grid.mv), power_w - load_va, 0)[
                len(grid.mv.parent) :
            ]
            for power_w in (0, device_w * is_selected)
        )
        telemetry.status[:], telemetry.reading_age_ms[:] = LEASED, 0
        telemetry.load_w[:], telemetry.has_load_reading[:] = load_w, True
        telemetry.net_export_w[:] = device_w * is_selected - load_w
        telemetry.voltage_mpu[:] = np.rint(1000 * self.gather_homes(actual_pu))
        return self.gather_homes(idle_pu - 0.94).clip(0)

    def estimate_state(self, now_s=0.0, limits_w=None):
        self.telemetry.gateways[0] = SimpleNamespace(
            homes=slice(None),
            home_indices=np.arange(len(self.telemetry.status)),
            request=LeaseRequest(Token(0, now_s), now_s),
        )
        sampler = ReadingSampler(self.tiers, get_register(self.grid), self.telemetry, Timing())
        if self.last_load_w is not None:
            self._read_every_load(sampler)
        preferred_w = np.zeros(self.grid.home_count, np.float32)
        limits_w = self.no_power_w if limits_w is None else limits_w
        readings = sampler.sample_readings(preferred_w, limits_w, limits_w)
        if not now_s:
            self.estimator = StateEstimator(self.tiers)
        return run_steps(self.estimator.estimate_state(readings, now_s=now_s))

    def _read_every_load(self, sampler):
        telemetry = self.telemetry
        status, load_w = telemetry.status.copy(), telemetry.load_w.copy()
        telemetry.status[:], telemetry.load_w[:] = LEASED, self.last_load_w
        preferred_w = np.zeros(self.grid.home_count, np.float32)
        sampler.sample_readings(preferred_w, self.no_power_w, self.no_power_w)
        telemetry.status[:], telemetry.load_w[:] = status, load_w

    def estimate_growth_room_pu(self, now_s=0.0, limits_w=None):
        state = self.estimate_state(now_s, limits_w)
        room_pu = state.cells.voltage_room_pu - state.doubt_pu - state.unconfirmed_pu
        return self.gather_homes(room_pu[..., IMPORT])

    def plan_device_power_w(self, side):
        """Return the power of homes that all want 15 kW in the direction of `side`."""
        rating_w = np.zeros_like(self.no_power_w)
        rating_w[side] = 15_000
        allocation = converge_limits(
            self.tiers, self.estimate_state(), Demand(rating_w, rating_w), self.no_power_w, rating_w
        )
        export_w, import_w = allocation.rows.reach.compute_power_w(allocation.limits_w)
        return export_w - import_w

    def measure_deepening_pu(self, device_w, home, step_w):
        """Return how far `device_w` takes a bus beyond the band and load alone, after the step."""
        grid = self.grid
        load_w = 500 + step_w * (np.arange(grid.home_count) == home)
        load_va = load_w * (1 + 1j * Planning().reactive_ratio)
        idle_pu, actual_pu = (
            solve_voltages(grid, locate_connections(grid.mv), power_w - load_va, 0)
            for power_w in (0, device_w)
        )
        return np.max([actual_pu - idle_pu.clip(1.10), idle_pu.clip(max=0.94) - actual_pu])

    def gather_homes(self, bus_values):
        lv = self.grid.lv
        return (
            bus_values[get_connection_buses(lv)] * PHASE_SHARE[lv.connection_phases - 1, :3]
        ).sum(1)

    def create_rows(self, state):
        capacity_w = np.full(self.no_power_w.shape, 5000, np.float32)
        return CellRows(self.tiers, state, capacity_w, Gains(self.tiers))


@pytest.mark.parametrize("side", [EXPORT, IMPORT])
@pytest.mark.parametrize("last_load_w", [500, None])
def test_limits_leave_room_for_an_appliance_at_any_offline_home(side, last_load_w):
    shard = Shard()
    shard.last_load_w = last_load_w
    for home in range(HOME_COUNT):
        shard.measure_homes(home, APPLIANCE_W, APPLIANCE_W)  # no voltage reading shows it
        shard.telemetry.status[home] = OFFLINE

        device_w = shard.plan_device_power_w(side)

        assert abs(device_w).sum() > 20_000
        assert shard.measure_deepening_pu(device_w, home, APPLIANCE_W) < MAX_DEEPENING_PU


@pytest.mark.parametrize("side", [EXPORT, IMPORT])
def test_limits_leave_room_for_an_appliance_after_any_polled_reading(side):
    shard = Shard(polled_homes=range(HOME_COUNT))
    shard.measure_homes()

    device_w = shard.plan_device_power_w(side)

    assert abs(device_w).sum() > 20_000
    for home in range(HOME_COUNT):
        assert shard.measure_deepening_pu(device_w, home, APPLIANCE_W) < MAX_DEEPENING_PU


@pytest.mark.parametrize("side", [EXPORT, IMPORT])
def test_limits_leave_room_for_an_appliance_in_a_wholly_offline_cell(side):
    shard = Shard()
    shard.last_load_w, first_home = 500, shard.grid.lv.connection_start[1]
    shard.measure_homes()
    shard.telemetry.status[first_home:] = OFFLINE

    device_w = shard.plan_device_power_w(side)

    assert abs(device_w[:first_home]).sum() > 10_000
    for home in range(first_home, HOME_COUNT):
        assert shard.measure_deepening_pu(device_w, home, APPLIANCE_W) < MAX_DEEPENING_PU


def test_reported_load_of_a_polled_home_counts_in_full_at_once():
    home = HOME_COUNT - 1
    shard = Shard(polled_homes=[home])
    shard.last_load_w = 500
    true_room_pu = shard.measure_homes(home, APPLIANCE_W)

    assert (shard.estimate_growth_room_pu() - true_room_pu).max() <= 0


def test_home_with_an_unread_load_is_stopped_beside_an_overvoltage():
    shard = Shard()
    shard.measure_homes()
    shard.telemetry.has_load_reading[-1] = False
    state, first_home = shard.estimate_state(), shard.grid.lv.connection_start[1]
    state.cells.voltage_room_pu[: shard.grid.lv.bus_start[1], :, EXPORT] = -0.01

    export_w, _ = shard.create_rows(state).reduce_limits(
        Grant.create_unlimited(2, 3), [shard.no_power_w], np.zeros_like(shard.no_power_w)
    )

    assert (export_w[first_home:-1] == 0).all()
    assert export_w[-1] == NO_POWER_W[EXPORT]


def test_assumed_load_of_an_offline_home_makes_no_room_for_export():
    shard = Shard(home_count=20)
    for home in range(20):
        true_room_pu = 1.10 - 0.94 - shard.measure_homes(home, added_load_w=-500)
        exact = shard.estimate_state()
        shard.telemetry.status[home] = OFFLINE
        shard.last_load_w = np.where(np.arange(20) == home, 6000, 500)

        state = shard.estimate_state()

        room_pu = (state.cells.voltage_room_pu - state.doubt_pu)[..., EXPORT]
        assert (shard.gather_homes(room_pu) - true_room_pu).max() <= 0
        for tier, exact_tier in (state.cells, exact.cells), (state.feeders, exact.feeders):
            assert (exact_tier.flow_w - tier.flow_w)[..., EXPORT].max() <= 0


def test_load_that_was_never_read_counts_at_the_planning_bound():
    shard = Shard()
    shard.measure_homes()
    shard.telemetry.status[:], shard.last_load_w = OFFLINE, None

    state, first_buses = shard.estimate_state(), shard.grid.lv.bus_start[:-1]

    assert state.cells.flow_w[first_buses, :, IMPORT].sum() >= shard.tiers.planned_load_w.sum()


def test_load_that_was_never_read_is_reserved_once():
    shard = Shard()
    home = np.flatnonzero(shard.grid.homes.battery_w == 0)[0]
    shard.measure_homes()
    shard.telemetry.status[home] = OFFLINE
    sampler = ReadingSampler(shard.tiers, get_register(shard.grid), shard.telemetry, Timing())

    readings = sampler.sample_readings(np.zeros(HOME_COUNT, np.float32), *[shard.no_power_w] * 2)

    assert readings.unknown_load_w[home] == shard.tiers.planned_load_w[home]
    assert readings.load_w[home] == 0


def test_export_beyond_an_envelope_makes_no_room_for_import():
    shard = Shard()
    true_room_pu = shard.measure_homes(HOME_COUNT - 1, added_load_w=3000, device_w=3000)

    assert (shard.estimate_growth_room_pu() - true_room_pu).max() <= 0


def test_only_reading_on_a_phase_adds_no_room():
    shard = Shard(home_count=8)
    for home in range(8):
        true_room_pu = shard.measure_homes()
        cell = shard.telemetry.find_cells(np.array([home]))[0]
        homes = np.arange(*shard.grid.lv.connection_start[cell : cell + 2])
        phases = shard.grid.lv.connection_phases
        shard.telemetry.voltage_mpu[homes[(phases[homes] & phases[home] > 0) & (homes != home)]] = (
            UNKNOWN
        )
        shard.telemetry.voltage_mpu[home] += 12

        assert (shard.estimate_growth_room_pu() - true_room_pu).max() <= 0


def test_readings_of_different_ages_add_room_only_after_a_window_of_agreement():
    shard, limits_w = Shard(), np.full((2, HOME_COUNT), 10_000, np.int32)
    telemetry, home = shard.telemetry, np.flatnonzero(shard.grid.homes.solar_w >= 5000)[-1]
    rooms_pu = {}
    for now_s in range(0, 120, 4):
        # From 80 s, `home` exports, and all other homes' voltages show that before its own reading.
        is_exporting = 80 <= now_s < 92
        shard.measure_homes(home, device_w=15_000 * is_exporting)
        telemetry.net_export_w[home], telemetry.reading_age_ms[home] = -500, 9000
        telemetry.voltage_mpu[home] = UNKNOWN
        rooms_pu[now_s] = shard.estimate_growth_room_pu(now_s, limits_w)

    assert np.median(rooms_pu[76] - rooms_pu[0]) > 0.002
    assert max((room_pu - rooms_pu[76]).max() for room_pu in rooms_pu.values()) < 0.0005


def test_undervoltage_stops_the_homes_that_would_cover_a_load_rise_on_another_phase():
    shard = Shard()
    shard.measure_homes()
    state, lv = shard.estimate_state(), shard.grid.lv
    state.cells.voltage_room_pu[: lv.bus_start[1], 0, IMPORT] = -0.01
    limits_w = np.int32([[-500], [0]]).repeat(HOME_COUNT, axis=1)  # no power at the present load

    export_w, _ = shard.create_rows(state).reduce_limits(
        Grant.create_unlimited(2, 3), [shard.no_power_w], limits_w
    )

    is_in_cell = np.arange(HOME_COUNT) < lv.connection_start[1]
    np.testing.assert_array_equal(export_w < -500, is_in_cell & (lv.connection_phases & 1 == 0))


def test_limit_does_not_return_to_its_charge_while_another_cell_has_no_room():
    shard = Shard()
    shard.measure_homes()
    state, previous_w = shard.estimate_state(), shard.no_power_w
    charges_w = previous_w.copy()
    charges_w[IMPORT] = 1000
    arguments = Grant.create_unlimited(2, 3), charges_w, previous_w, charges_w
    assert (run_steps(shard.create_rows(state).limit_growth(*arguments))[IMPORT] == 1000).all()

    state.cells.voltage_room_pu[: shard.grid.lv.bus_start[1], :, IMPORT] = 0

    assert (run_steps(shard.create_rows(state).limit_growth(*arguments))[IMPORT] == 0).all()


@pytest.mark.parametrize(
    "seed", [7013213, 7115288, 7113207], ids=["excess-export", "single-reading", "polled-load-step"]
)
def test_seed_passes_with_readings_that_overstate_the_room(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(("side", "voltage_mpu"), [(IMPORT, 900), (EXPORT, 1120)])
@pytest.mark.parametrize("outside_count", [0, 1, 10])
def test_polled_homes_mark_an_excursion_beside_direct_ones_unless_alone(
    side, voltage_mpu, outside_count
):
    shard = Shard(polled_homes=range(10))
    shard.measure_homes()
    shard.telemetry.voltage_mpu[:outside_count] = voltage_mpu

    shard.estimate_state()

    expected = np.zeros((2, 2), np.bool_)
    expected[0, side] = outside_count > 1
    assert shard.estimator.excursions.is_outside.tolist() == expected.tolist()
