import numpy as np

from cellvpp.arrays import IMPORT
from cellvpp.control.cell.leasing.fit_cache import FitCache
from cellvpp.envelopes.models import allocate_hierarchy
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from tests.envelopes.model_support import (
    build_single_cell,
    create_demand,
    create_planning,
    list_indices,
)


def test_cache_agrees_with_the_model_as_single_limits_and_grants_change():
    grid = open_grid(GridSpec(homes=24, cells=4, feeders=1)).build(range(1))
    model = build_models(grid, Planning())[1]
    cache, rng = FitCache(model, grid.lv.connection_start), np.random.default_rng(1)
    all_cells, limits_w = np.arange(4, dtype=np.int32), np.zeros_like(model.default_limits_w)
    results = []
    for _ in range(300):
        cells = rng.permutation(all_cells)[: rng.integers(5)]
        grants = model.compute_least_grants(limits_w, all_cells).astype(np.int32)
        grants[rng.integers(4), rng.integers(4)] -= 1

        fits = cache.evaluate_fit(limits_w, grants, cells).tolist()

        assert fits == model.evaluate_fit(limits_w, grants, cells).tolist()
        results += fits
        limits_w[rng.integers(2), rng.integers(24)] = rng.integers(1000)
    assert 0.5 < np.mean(results) < 0.9


def test_cache_refuses_a_limit_in_a_withheld_direction():
    grid = build_single_cell([-1, 0], [1e-6, 4e-6], home_bus=[0, 1], rating_va=[1e9, 1900])
    models = build_models(grid, create_planning(load_kw=2))
    cache = FitCache(models[1], grid.lv.connection_start)
    limits_w, grants = allocate_hierarchy(*models, create_demand(grid, 5000))
    grants[IMPORT] += 1000
    grants[BAND + IMPORT] = round(1 / BAND_UNIT_PU)
    assert cache.evaluate_fit(limits_w, grants, list_indices(1)).all()

    limits_w[IMPORT, 1] = 100

    assert not cache.evaluate_fit(limits_w, grants, list_indices(1)).any()
