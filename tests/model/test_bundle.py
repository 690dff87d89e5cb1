from pathlib import Path

from cellvpp.envelopes.planning import Planning
from cellvpp.model.bundle import build_bundle, load_bundle
from cellvpp.model.store import MemoryStore, save_record
from cellvpp.numerics.arrays import EXPORT, NO_GENERATION_W
from tests.envelopes.model_support import list_indices
from tests.envelopes.safety.test_tap_rows import build_feeder

# One regulated feeder. The cell with the only solar system is above 1.10 pu with no load.
RELEASED_BUNDLE_PATH = Path(__file__).parent / "release-0.3.0.bundle"


def test_released_bundle_opens_and_gets_defaults_that_forbid_generation():
    store = MemoryStore()
    bundle = load_bundle(store, store.put(RELEASED_BUNDLE_PATH.read_bytes()))

    feeders, cells = bundle.create_models()

    assert (bundle.planning.power_factor, bundle.planning.emergency_band_pu) == (0.9, (0.90, 1.13))
    assert cells.signed_defaults_w[EXPORT].tolist() == [NO_GENERATION_W] * 3
    assert feeders.evaluate_fit(cells.default_grants, list_indices(1))


def test_regulated_bundle_of_compiler_7_gets_defaults_that_cover_self_supply():
    store, planning = MemoryStore(), Planning(load_kw=3, load_diversity_kw=0)
    bundle = build_bundle(build_feeder("plain", 0.985).grid, planning)
    old = bundle._replace(compiler_version=7, signed_defaults_w=bundle.cell_arrays.default_limits_w)

    defaults_w = load_bundle(store, save_record(store, old)).compute_signed_defaults_w()

    assert (defaults_w[EXPORT] == NO_GENERATION_W).all()
