from functools import partial

import numpy as np
import pytest

from cellvpp.control.cell.leasing.readings import ReadingSampler
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unconfirmed import UnconfirmedReadings
from cellvpp.grid.model import FIXED_LOAD_W, FIXED_ROW_COUNT
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.market.devices import build_device_table
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import EXPORT, UNKNOWN
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from cellvpp.protocol.timing import Timing
from tests.envelopes.safety.test_estimation import HOME_COUNT, Shard

FALSE_LOAD_W = 250_000


def test_offline_home_counts_with_its_load_beyond_the_planning_bound():
    grid = open_grid(GridSpec(homes=10, cells=1, feeders=1)).build(range(1))
    bus = grid.lv.connection_bus[0]
    is_large = grid.lv.connection_bus == bus
    power = np.zeros((FIXED_ROW_COUNT, len(grid.lv.parent), 1), np.float32)
    power[FIXED_LOAD_W, bus] = 6000 * is_large.sum()
    grid = grid._replace(lv=grid.lv._replace(fixed_power=power, metered_power=power))
    table = build_device_table(np.int32([0, 10]), *np.int32([[0], [0], [5000]]).repeat(10, axis=1))
    telemetry = TelemetryStore(table, {})
    telemetry.load_w[:], telemetry.has_load_reading[:], telemetry.reading_age_ms[:] = 500, True, 0
    sampler = ReadingSampler(Tiers(grid, Planning()), get_register(grid), telemetry, Timing())
    limits_w = np.zeros((2, 10), np.int32)

    for status, expected_w in (LEASED, 0), (OFFLINE, 6000 + 500):
        telemetry.status[:] = np.where(is_large, status, LEASED)

        readings = sampler.sample_readings(np.zeros(10, np.float32), limits_w, limits_w)

        np.testing.assert_array_equal(readings.unknown_load_w, expected_w * is_large)
        np.testing.assert_array_equal(readings.load_w, 500 * (telemetry.status == LEASED))


@pytest.mark.parametrize("loaded_phases", [(4,), (1, 4)])
def test_offline_homes_load_makes_no_room_on_a_phase_without_readings(loaded_phases):
    grid = open_grid(GridSpec(seed=1, homes=36, cells=3, feeders=1, phases=3)).build(range(1))
    phases = grid.lv.connection_phases[: grid.lv.connection_start[1]]
    phases[:] = np.resize([1, 4], len(phases))
    offline = [np.flatnonzero(phases == phase)[-1] for phase in loaded_phases]
    tiers, register, limits_w = Tiers(grid, Planning()), get_register(grid), np.zeros((2, 36), "i4")
    devices_w = register.battery_w, register.ev_charger_w, register.solar_w
    telemetry = TelemetryStore(build_device_table(grid.lv.connection_start, *devices_w), {})
    telemetry.status[:], telemetry.has_load_reading[:] = LEASED, True
    telemetry.load_w[:], telemetry.reading_age_ms[:] = 300, 0
    telemetry.load_w[offline] = 5000
    true_va = Readings.from_load(tiers, telemetry.load_w).uncontrolled_va
    true_pu = solve_tiers(tiers, true_va, 0.0).voltage_pu
    telemetry.voltage_mpu[:] = np.rint(1000 * gather_voltages(tiers.cells.trees, true_pu))
    sampler = ReadingSampler(tiers, register, telemetry, Timing())
    sampler.sample_readings(np.zeros(36, np.float32), limits_w, limits_w)
    telemetry.status[offline] = OFFLINE

    readings = sampler.sample_readings(np.zeros(36, np.float32), limits_w, limits_w)

    room_pu = estimate_state(tiers, readings).cells.voltage_room_pu[..., EXPORT]
    assert (room_pu <= Planning().voltage_max_pu - true_pu).all()


@pytest.mark.parametrize("status", [OFFLINE, LEASED], ids=["offline", "unknown-load"])
def test_last_load_stays_reserved_until_the_next_reading(status):
    grid = open_grid(GridSpec(homes=100, cells=1, feeders=1)).build(range(1))
    register, limits_w = get_register(grid), np.zeros((2, 100), np.int32)
    devices_w = register.battery_w, register.ev_charger_w, register.solar_w
    telemetry = TelemetryStore(build_device_table(grid.lv.connection_start, *devices_w), {})
    telemetry.status[:], telemetry.has_load_reading[:] = LEASED, True
    telemetry.load_w[:], telemetry.reading_age_ms[:] = 400, 0
    telemetry.load_w[0] = 4500
    sampler = ReadingSampler(Tiers(grid, Planning()), register, telemetry, Timing())
    sampler.sample_readings(np.zeros(100, np.float32), limits_w, limits_w)
    telemetry.status[0], telemetry.has_load_reading[0], telemetry.load_w[0] = status, False, 0

    for _ in range(100):
        readings = sampler.sample_readings(np.zeros(100, np.float32), limits_w, limits_w)

    assert readings.unknown_load_w[0] == 4500


def test_polled_import_beyond_the_devices_ratings_is_reserved_as_load():
    shard = Shard(polled_homes=[0], solar_w=[5000] * HOME_COUNT)
    shard.measure_homes(added_load_w=8500)
    telemetry, limits_w = shard.telemetry, shard.no_power_w
    telemetry.has_load_reading[0], telemetry.load_w[0] = False, 0
    sampler = ReadingSampler(shard.tiers, get_register(shard.grid), telemetry, Timing())

    readings = sampler.sample_readings(np.zeros(HOME_COUNT, np.float32), limits_w, limits_w)

    assert readings.unknown_load_w[0] == 9000


def create_sampler(shard):
    """Return a function that samples `shard` with a screen of unconfirmed readings."""
    sampler = ReadingSampler(shard.tiers, get_register(shard.grid), shard.telemetry, Timing())
    arguments = np.zeros(HOME_COUNT, np.float32), shard.no_power_w, shard.no_power_w
    return partial(
        sampler.sample_readings, *arguments, unconfirmed=UnconfirmedReadings(shard.tiers)
    )


def test_offline_load_rises_toward_the_shards_mean_and_never_falls():
    shard = Shard()
    sample_readings, telemetry = create_sampler(shard), shard.telemetry
    shard.measure_homes()
    sample_readings()
    telemetry.status[0], reserved_w = OFFLINE, []

    for load_w in 2500, 500:
        telemetry.load_w[:], telemetry.net_export_w[:] = load_w, -load_w
        reserved_w += [sample_readings().unknown_load_w[0] for _ in range(300)]

    assert 2350 < reserved_w[-1] <= 2500
    assert reserved_w == sorted(reserved_w)


@pytest.mark.parametrize("status", [OFFLINE, LEASED], ids=["offline", "unknown-load"])
def test_unconfirmed_load_is_not_remembered_and_raises_no_offline_load(status):
    shard = Shard()
    sample_readings, telemetry = create_sampler(shard), shard.telemetry
    shard.measure_homes()
    sample_readings()
    telemetry.status[-1] = OFFLINE
    telemetry.load_w[0], telemetry.net_export_w[0] = FALSE_LOAD_W, -FALSE_LOAD_W
    sample_readings()
    shard.measure_homes()
    telemetry.status[[0, -1]], telemetry.has_load_reading[0] = (status, OFFLINE), False
    telemetry.net_export_w[0] = UNKNOWN

    readings = sample_readings()

    assert readings.unknown_load_w[0] == (
        500 if status == OFFLINE else shard.tiers.planned_load_w[0]
    )
    assert readings.unknown_load_w[-1] == 500


def test_unconfirmed_polled_import_counts_as_an_unknown_load():
    shard = Shard(polled_homes=[0], solar_w=[5000] * HOME_COUNT)
    shard.measure_homes()
    telemetry = shard.telemetry
    telemetry.has_load_reading[0], telemetry.net_export_w[0] = False, -FALSE_LOAD_W

    readings = create_sampler(shard)()

    assert readings.unknown_load_w[0] == readings.unread_load_w[0] == shard.tiers.planned_load_w[0]
    assert readings.device_va[0] == 0


def test_large_polled_import_that_other_voltages_confirm_is_reserved():
    shard = Shard(polled_homes=[0], solar_w=[5000] * HOME_COUNT)
    shard.measure_homes(added_load_w=24_500)
    shard.telemetry.has_load_reading[0] = False

    assert create_sampler(shard)().unknown_load_w[0] == 25_000
