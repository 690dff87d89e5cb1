"""Curtailment of homes whose gateway reports their rating, because a limit may hide their sun."""

import numpy as np
import pytest

from cellvpp.control.cell.history.hidden_solar import estimate_hidden_solar_w
from cellvpp.control.cell.history.sampling import HomeLimits, sample_cells
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import build_device_table
from cellvpp.numerics.arrays import NO_GENERATION_W, UNKNOWN
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.history import CURTAILED_COLUMNS, Cause, Column

RATING_W, LOAD_W = 5000, 500


def sample_homes(solar_w, limits_w, is_hidden, home_start=None, has_device_meter=True, change_w=0):
    """Return the values of homes that produce `solar_w` under the export limits `limits_w`."""
    ratings_w = np.zeros((3, len(solar_w)), np.int32)
    ratings_w[2] = RATING_W
    home_start = np.int32(home_start or [0, len(solar_w)])
    telemetry = TelemetryStore(build_device_table(home_start, *ratings_w), {})
    telemetry.status[:], telemetry.load_w[:], telemetry.has_load_reading[:] = LEASED, LOAD_W, True
    telemetry.is_solar_hidden[:], telemetry.net_export_w[:] = (
        is_hidden,
        np.subtract(solar_w, LOAD_W),
    )
    telemetry.measured_w[:] = solar_w if has_device_meter else UNKNOWN
    powers = telemetry.powers
    powers.preferred_w[:] = powers.maximum_w[:] = np.where(is_hidden, RATING_W, solar_w)
    powers.minimum_w[:] = 0 if has_device_meter else powers.maximum_w
    held_w, setpoints_w = (
        np.int32([limits_w, len(solar_w) * [0]]),
        np.full_like(ratings_w[2], change_w),
    )
    limits = HomeLimits(held_w, held_w, np.full_like(held_w, Cause.CELL_NETWORK), held_w)
    hidden_w = estimate_hidden_solar_w(telemetry, ratings_w[2])
    cells = range(len(home_start) - 1)
    return sample_cells(telemetry, setpoints_w, cells, limits, setpoints_w, hidden_w)


def sample_curtailment_w(*arguments, **options):
    return sample_homes(*arguments, **options)[CURTAILED_COLUMNS].sum(axis=0).tolist()


@pytest.mark.parametrize("has_device_meter", [True, False])
@pytest.mark.parametrize(
    ("solar_w", "limit_w", "expected_w"),
    [
        pytest.param(2000, 1500, 1000, id="at its limit"),
        pytest.param(3500, 3000, 0, id="at a limit above its neighbours"),
        pytest.param(1200, 1500, 0, id="below its limit"),
        pytest.param(2600, 1500, 0, id="ignoring its limit"),
        pytest.param(2600, NO_GENERATION_W, 0, id="ignoring a ban on generation"),
        pytest.param(0, NO_GENERATION_W, 3000, id="obeying a ban on generation"),
    ],
)
def test_loss_is_what_unlimited_neighbours_have_more(
    solar_w, limit_w, expected_w, has_device_meter
):
    losses_w = sample_curtailment_w(
        [solar_w, 2800, 3200], [limit_w, 9000, 9000], [1, 0, 0], has_device_meter=has_device_meter
    )
    assert losses_w == [expected_w, 0, 0]


def test_own_cell_outweighs_the_shard_which_serves_a_cell_without_unlimited_homes():
    solar_w, is_hidden = [500, *9 * [1000], *9 * [4000], 500], [1, *18 * [0], 1]
    limits_w = np.where(is_hidden, 0, 9000)
    losses_w = sample_curtailment_w(solar_w, limits_w, is_hidden, [0, 10, 19, 20])
    assert (losses_w[0], losses_w[-1]) == (1150 - 500, 2500 - 500)


def test_highest_output_stands_in_if_every_home_is_limited():
    assert sample_curtailment_w([1500, 2500], [1000, 2000], [1, 1]) == [1000, 0]


def test_home_in_a_block_keeps_its_reading():
    values = sample_homes([500, 3000], [9000, 9000], [1, 0], change_w=[-1500, 0])
    columns = [Column.NET_EXPORT_W, Column.DISPATCHED_W, Column.CURTAILED_DISPATCH_W]
    assert values[columns, 0].tolist() == [0, -2500, 2500]
