import numpy as np
import pytest

from cellvpp.control.cell.history.sampling import HomeLimits, sample_cells
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import build_device_table
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.history import Column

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
    values = sample_cells(telemetry, setpoints_w, range(1), limits, setpoints_w)
    assert values[COLUMNS, 0].tolist() == expected
