import numpy as np

from cellvpp.control.cell.fit_cache import FitCache
from cellvpp.envelopes.models import build_models
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec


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

        fits = cache.check_fit(limits_w, grants, cells).tolist()

        assert fits == model.check_fit(limits_w, grants, cells).tolist()
        results += fits
        limits_w[rng.integers(2), rng.integers(24)] = rng.integers(1000)
    assert 0.5 < np.mean(results) < 0.9
