import numpy as np
import pytest

from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.cell.tracking.division import compute_pulse_fractions
from cellvpp.market.devices import build_device_table
from cellvpp.market.setpoints import sum_clipped_w
from cellvpp.numerics.masks import count_marked

CELL_COUNT = 10


@pytest.mark.parametrize("cells", [[], [0], [9], [3, 4, 5], [1, 4, 8], range(CELL_COUNT)])
def test_passes_over_a_scope_equal_masked_passes_over_the_shard(cells):
    rng = np.random.default_rng(len(cells))
    home_start = np.append(0, rng.integers(0, 9, CELL_COUNT).cumsum()).astype(np.int32)
    table = build_device_table(home_start, *rng.integers(0, 2, (3, home_start[-1]), np.int32))
    members = np.isin(np.arange(CELL_COUNT), cells)
    scope = ResourceScope("north", members, TelemetryStore(table, {}), np.arange(CELL_COUNT + 1))
    is_marked = rng.random(home_start[-1]) < 0.5
    offers_w = rng.integers(0, 5000, (2, len(table.home)), np.int32)
    for compute_sums in (
        lambda each: count_marked(is_marked, each.home_start),
        lambda each: compute_pulse_fractions(each, offers_w, is_marked),
    ):
        expected = scope.mask_cells(compute_sums(table))
        assert np.array_equal(scope.expand_cells(compute_sums(scope.table)), expected)

    homes = np.flatnonzero(is_marked)
    assert np.array_equal(scope.find_members(homes), np.flatnonzero(scope.homes[homes]))
    setpoints_w = rng.integers(-7000, 7000, len(table.home), np.int32)
    excess_w = np.abs(setpoints_w - setpoints_w.clip(-offers_w[1], offers_w[0]))
    clipped_w = sum_clipped_w(table.band_start, setpoints_w, offers_w, members)
    assert clipped_w == excess_w @ scope.devices
