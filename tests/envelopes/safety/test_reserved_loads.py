"""A large customer that shares its bus with homes."""

import numpy as np
import pytest

from cellvpp.control.cell.leasing.readings import ReadingSampler
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study.forecast import LoadForecast
from cellvpp.grid.equipment import MeteredLoads
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.market.devices import build_device_table
from cellvpp.model.register import get_register
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.fleet.true_network import FIXED_SHARES, separate_metered_power
from tests.envelopes.safety.test_unread_power import find_home, format_streets, import_script

SCHOOL_W = 90_000
SCHOOL = "new load.school bus1=a_end kv=0.415 kw=90 pf=0.95"
SHOP = "new load.shop bus1=a_end kv=0.415 kw=1 pf=0.95"


@pytest.fixture(scope="module")
def tiers(tmp_path_factory):
    return import_script(tmp_path_factory.mktemp("grid"), format_streets(SCHOOL, SHOP))


def sample_readings(tiers, unread_names):
    grid, register = tiers.grid, get_register(tiers.grid)
    devices_w = register.battery_w, register.ev_charger_w, register.solar_w
    telemetry = TelemetryStore(build_device_table(grid.lv.connection_start, *devices_w), {})
    is_unread = np.isin(np.arange(grid.home_count), [find_home(tiers, n) for n in unread_names])
    telemetry.status[~is_unread], telemetry.has_load_reading[~is_unread] = LEASED, True
    telemetry.net_export_w[~is_unread] = 0
    telemetry.reading_age_ms[:], limits_w = 0, np.zeros((2, grid.home_count), np.int32)
    sampler = ReadingSampler(tiers, register, telemetry, Timing())
    return sampler.sample_readings(np.zeros(grid.home_count, np.float32), limits_w, limits_w)


def sample_reserved_w(tiers, unread_names):
    """Return each home's unknown load beyond its share of the load bound."""
    readings = sample_readings(tiers, unread_names)
    return readings.unknown_load_w - tiers.planned_load_w * ~readings.has_load


@pytest.mark.parametrize("unread_names", [["school"], ["school", "shop", "a0"], ["shop", "a0"]])
def test_large_load_is_reserved_while_its_owner_is_unread(tiers, unread_names):
    expected_w = np.zeros(tiers.grid.home_count)
    expected_w[find_home(tiers, "school")] = SCHOOL_W * ("school" in unread_names)

    np.testing.assert_allclose(sample_reserved_w(tiers, unread_names), expected_w, atol=1)


@pytest.mark.parametrize("unread_names", [["school"], ["school", "a0"], ["school", "shop", "a0"]])
def test_model_without_owners_reserves_the_load_once_on_each_phase(tiers, unread_names):
    tiers = Tiers(tiers.grid._replace(metered_loads=MeteredLoads()), tiers.planning)

    reserved_w = sample_reserved_w(tiers, unread_names)

    port_w = tiers.sum_ports(np.stack([reserved_w] * 2))[0]
    np.testing.assert_allclose(np.sort(port_w), [0] * 6 + [SCHOOL_W / 3] * 3, atol=1)


def test_unread_reactive_customer_reserves_its_apparent_power(tmp_path):
    tiers = import_script(tmp_path, format_streets(SCHOOL.replace("0.95", "0.8")))

    reserved_w = sample_reserved_w(tiers, ["school"]).sum()

    assert reserved_w / 0.95 == pytest.approx(SCHOOL_W / 0.8, rel=1e-3)


def test_unread_customer_that_generates_takes_room_for_export(tmp_path):
    tiers = import_script(tmp_path, format_streets(SCHOOL.replace("90", "-90")))
    samples = (
        sample_readings(tiers, []),
        sample_readings(tiers, ["school"]),
        Readings.from_load(tiers, np.zeros(tiers.grid.home_count, np.int32)),
    )

    read_w, unread_w, forecast_w = (
        estimate_state(tiers, readings).cells.flow_w[tiers.cells.trees.bus_start[:-1]].sum((0, 1))
        for readings in samples
    )

    assert abs(read_w[EXPORT]) < 100
    for flow_w in unread_w, forecast_w:
        assert flow_w[EXPORT] > 0.95 * SCHOOL_W and flow_w[IMPORT] >= 0


def test_model_tables_keep_the_owner(tiers):
    grid = assemble_grid(tabulate_grid(tiers.grid))

    np.testing.assert_allclose(grid.metered_loads, tiers.grid.metered_loads)


def test_simulated_owner_draws_the_large_load(tiers):
    load_w = separate_metered_power(tiers.grid)[1].load_w

    assert load_w[find_home(tiers, "school")] == pytest.approx(FIXED_SHARES[0] * SCHOOL_W)
    assert np.count_nonzero(load_w) == 1


@pytest.mark.parametrize(
    "text",
    [
        "time_s,a0_kw\n0,1",
        "time_s,a0_kw,school_kw\n0,1,\n1800,1,90",
        "time_s,connection_point,import_kw,export_kw\n0,school,10,0\n1800,school,0,1",
    ],
    ids=["absent", "gap", "net"],
)
def test_forecast_reserves_a_large_load_that_it_does_not_state(tiers, tmp_path, text):
    (path := tmp_path / "loads.csv").write_text(text)
    forecast = LoadForecast(read_csv_profiles(path, {"a0", "school"}), tiers.grid)

    load_w = forecast.estimate_load_w(0, tiers)

    assert Readings.from_load(tiers, load_w).unknown_load_w[find_home(tiers, "school")] > SCHOOL_W
