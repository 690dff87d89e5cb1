import numpy as np
import pytest

from cellvpp.control.cell.history.sampling import HomeLimits, sample_cells
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import build_device_table
from cellvpp.numerics.arrays import EV_CHARGER, KIND_COUNT, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.history import Cause, Column

NOT_HIDDEN = np.int32([UNKNOWN])
COLUMNS = [
    Column.NET_EXPORT_W,
    Column.CURTAILED_NETWORK_W,
    Column.CURTAILED_OPERATOR_W,
    Column.IS_ESTIMATED,
]


@pytest.mark.parametrize(
    ("readings", "previous_limit_w", "expected"),
    [
        pytest.param({}, UNKNOWN, [2000, 3000, 3000, 1], id="no reading"),
        pytest.param({"measured_w": 4000}, UNKNOWN, [2000, 3000, 3000, 0], id="obedient"),
        pytest.param({"measured_w": 10_000}, UNKNOWN, [8000, 0, 0, 0], id="disobedient"),
        pytest.param({"net_export_w": 2040}, UNKNOWN, [2040, 3000, 3000, 0], id="meter error"),
        pytest.param({"net_export_w": 7840}, UNKNOWN, [7840, 0, 0, 0], id="disobedient by meter"),
        pytest.param({"net_export_w": 4000}, UNKNOWN, [4000, 3000, 1000, 0], id="settling"),
        pytest.param({"measured_w": 10_000}, 9000, [2000, 3000, 3000, 1], id="read before a fetch"),
        pytest.param({"measured_w": 10_000}, 2500, [8000, 0, 0, 0], id="polled and disobedient"),
    ],
)
def test_losses_follow_the_readings(readings, previous_limit_w, expected):
    """The home has 10 kW of sun and 2 kW of load. An operator lowers its 5 kW limit to 2 kW."""
    table = build_device_table(np.int32([0, 1]), *np.int32([[0], [0], [10_000]]))
    telemetry = TelemetryStore(table, {})
    for name, value in (
        {"status": LEASED, "load_w": 2000, "has_load_reading": True} | readings
    ).items():
        getattr(telemetry, name)[:] = value
    telemetry.powers.preferred_w[:] = telemetry.powers.maximum_w[:] = 10_000
    limits = HomeLimits(
        *(np.full((2, 1), each, np.int32) for each in (2000, 5000, -1, previous_limit_w))
    )
    setpoints_w = np.zeros(1, np.int32)
    values = sample_cells(telemetry, setpoints_w, range(1), limits, setpoints_w, NOT_HIDDEN)
    assert values[COLUMNS, 0].tolist() == expected


def sample_home(kind, ranges_w, readings, limit_w, previous_limit_w):
    """Return the values of a home with one device, 500 W of load and `limit_w` on both sides."""
    ratings_w = np.zeros((KIND_COUNT, 1), np.int32)
    ratings_w[kind] = 10_000
    telemetry = TelemetryStore(build_device_table(np.int32([0, 1]), *ratings_w), {})
    for name, value in (
        {"status": LEASED, "load_w": 500, "has_load_reading": 1} | readings
    ).items():
        getattr(telemetry, name)[:] = value
    powers = telemetry.powers
    powers.preferred_w[:], powers.minimum_w[:], powers.maximum_w[:] = ranges_w
    limits_w = limit_w, limit_w, Cause.CELL_NETWORK, previous_limit_w
    limits = HomeLimits(*(np.full((2, 1), each, np.int32) for each in limits_w))
    setpoints_w = np.zeros(1, np.int32)
    return sample_cells(telemetry, setpoints_w, range(1), limits, setpoints_w, NOT_HIDDEN)[:, 0]


@pytest.mark.parametrize(
    ("readings", "limit_w", "previous_limit_w", "expected"),
    [
        pytest.param({}, 1000, UNKNOWN, [1000, 3500, 0, 1], id="no reading"),
        pytest.param({"measured_w": 1500}, 1000, 1000, [1000, 3500, 0, 0], id="obedient"),
        pytest.param({"net_export_w": 1000}, 1000, 1000, [1000, 3500, 0, 0], id="site meter"),
        pytest.param({"net_export_w": 2000}, 1000, 1000, [2000, 2500, 0, 0], id="disobedient"),
        pytest.param({"net_export_w": 2000}, 1000, 2000, [1000, 3500, 0, 1], id="lowered limit"),
        pytest.param({"net_export_w": 1000}, 4500, 1000, [1000, 0, 0, 0], id="raised limit"),
    ],
)
def test_limit_curtails_solar_that_offers_no_range(readings, limit_w, previous_limit_w, expected):
    """A gateway reports the rating of a limited device, and no range without a gross reading."""
    values = sample_home(SOLAR, [5000] * 3, readings, limit_w, previous_limit_w)
    assert values[COLUMNS].tolist() == expected
    assert values[Column.CAUSE] == (Cause.CELL_NETWORK if expected[1] else 0)


@pytest.mark.parametrize("limit_w", [50, 7400])
def test_idle_charger_that_requests_its_rating_keeps_its_reading(limit_w):
    readings = {"measured_w": 0, "net_export_w": -500}
    values = sample_home(EV_CHARGER, [-7400] * 3, readings, limit_w, 50)
    assert values[COLUMNS].tolist() == [-500, 0, 0, 0]


@pytest.mark.parametrize("readings", [{}, {"measured_w": -1000}, {"net_export_w": -1500}])
def test_import_limit_overrides_the_charging_for_a_departure(readings):
    values = sample_home(EV_CHARGER, [-7400, -7400, -3000], readings, 1000, UNKNOWN)
    assert values[[Column.NET_EXPORT_W, Column.WITHHELD_EV_W]].tolist() == [-1500, 6400]


@pytest.mark.parametrize(
    ("charging_w", "previous_limit_w", "expected"),
    [(1500, 2000, [-2000, 0]), (2000, 2000, [-2500, 0]), (3500, 4000, [-2000, 1])],
    ids=["obedient", "disobedient", "lowered limit"],
)
def test_charger_shares_an_import_limit_that_includes_load(charging_w, previous_limit_w, expected):
    readings = {"measured_w": -charging_w, "import_limit_includes_load": True}
    values = sample_home(EV_CHARGER, [-7400, -7400, 0], readings, 2000, previous_limit_w)
    assert values[[Column.NET_EXPORT_W, Column.IS_ESTIMATED]].tolist() == expected
    assert values[Column.IMPORT_LIMIT_W] == 2000


@pytest.mark.parametrize(
    ("measured_w", "minimum_w", "maximum_w", "solar_setpoint_w", "net_export_w"),
    [
        pytest.param([0, 500], [-7400, 0], [-7400, 5000], 0, 0, id="idle"),
        pytest.param([-4500, 5000], [-7400, 0], [0, 5000], 0, 0, id="charging"),
        pytest.param([0, 0], [-7400, 0], [-7400, 5000], -500, -500, id="idle and capped"),
    ],
)
def test_solar_and_charger_keep_their_reading_under_limits_of_zero(
    measured_w, minimum_w, maximum_w, solar_setpoint_w, net_export_w
):
    table = build_device_table(np.int32([0, 1]), *np.int32([[0], [7400], [5000]]))
    telemetry = TelemetryStore(table, {})
    telemetry.status[:], telemetry.load_w[:], telemetry.net_export_w[:] = LEASED, 500, net_export_w
    telemetry.measured_w[:], telemetry.import_limit_includes_load[:] = measured_w, True
    powers = telemetry.powers
    powers.preferred_w[:], powers.minimum_w[:] = [-7400, 5000], minimum_w
    powers.maximum_w[:] = maximum_w
    limits, setpoints_w = (
        HomeLimits(*np.zeros((4, 2, 1), np.int32)),
        np.int32([0, solar_setpoint_w]),
    )
    values = sample_cells(telemetry, setpoints_w, range(1), limits, setpoints_w, NOT_HIDDEN)
    assert values[[Column.NET_EXPORT_W, Column.IS_ESTIMATED], 0].tolist() == [net_export_w, 0]
