from unittest.mock import patch

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.calibration import Calibration
from cellvpp.model.bundle import load_bundle
from cellvpp.model.compiler import compile_in_memory, compile_next_version, export_grid
from cellvpp.protocol.timing import Timing


def test_new_version_calibrates_only_the_changed_cell_and_equals_a_full_build():
    planning, timing = Planning(load_kw=0.3, load_diversity_kw=0), Timing()
    source = open_grid(GridSpec(homes=60, cells=3, feeders=1, phases=3))
    first, store = compile_in_memory(source, planning, timing)
    grid = export_grid(first, store).grid
    grid.lv.connection_phases[-1] = 1 if grid.lv.connection_phases[-1] != 1 else 2
    grid.homes.solar_w[0] += 1000
    with patch.object(
        Calibration, "fit_margins", autospec=True, side_effect=Calibration.fit_margins
    ) as fit:
        second = compile_next_version(
            first, StoredGrid(grid), planning, timing, first.gateways, store
        )
    assert fit.call_count == 1
    arrays = load_bundle(store, second.shards[0].bundle_digest).cell_arrays
    expected = build_models(grid, planning)[1].arrays
    assert expected.network.unbalance_margin.any(axis=1).all()
    # `buses` is scratch space.
    np.testing.assert_equal(arrays.network._replace(buses=0), expected.network._replace(buses=0))
    np.testing.assert_equal(arrays.default_limits_w, expected.default_limits_w)
