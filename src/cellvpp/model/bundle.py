"""A bundle: one shard's grid and register, with everything that was compiled from them."""

from typing import NamedTuple

from cellvpp.envelopes.curves.default_screen import find_unsafe_curves
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.defaults import CellArrays, FeederArrays
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.withholding import Withholding
from cellvpp.errors import InputError
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import join_feeders
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.defaults import compute_signed_defaults
from cellvpp.model.container import decode_container
from cellvpp.model.index import COMPILER_VERSION
from cellvpp.model.register import get_register
from cellvpp.model.store import ModelStore, load_record
from cellvpp.numerics.arrays import BoolArray, Int32Array


class BundleSource(NamedTuple):
    """The part of a bundle that every later release can read, and compile again."""

    compiler_version: int
    grid: Grid
    planning: Planning


class Bundle(NamedTuple):
    """It names no model version, so the versions in which a shard is the same share one bundle."""

    compiler_version: int
    grid: Grid
    planning: Planning
    feeder_arrays: FeederArrays
    cell_arrays: CellArrays
    withholding: Withholding
    has_unsafe_curve: BoolArray  # (homes,) its default is de-energised if it keeps a curve
    signed_defaults_w: Int32Array | None = None  # bundles of up to 0.5.0 lack it

    def compute_signed_defaults_w(self) -> Int32Array:
        if self.signed_defaults_w is not None:
            return self.signed_defaults_w
        return compute_signed_defaults(self.feeder_arrays, self.cell_arrays, self.withholding)

    def create_models(self) -> tuple[FeederModel, CellModel]:
        cells = CellModel(self.cell_arrays, self.withholding, self.compute_signed_defaults_w())
        return FeederModel(self.feeder_arrays), cells


def build_bundle(grid: Grid, planning: Planning) -> Bundle:
    feeders, cells = build_models(join_feeders(grid), planning)
    tiers, installed_w = Tiers(grid, planning), get_register(grid).installed_w
    has_unsafe_curve = run_steps(find_unsafe_curves(tiers, installed_w, cells.signed_defaults_w))
    arrays = feeders.arrays, cells.arrays, cells.withholding, has_unsafe_curve
    return Bundle(COMPILER_VERSION, grid, planning, *arrays, cells.signed_defaults_w)


def load_bundle(store: ModelStore, digest: str) -> Bundle:
    return decode_bundle(store.read(digest), digest)


def decode_bundle(content: memoryview, digest: str) -> Bundle:
    """A bundle of an earlier compiler is compiled again in memory. Its file does not change."""
    source = decode_container(content, BundleSource)
    # Version 8 changed only the defaults of grids with regulators.
    is_unchanged = (source.compiler_version, COMPILER_VERSION) == (7, 8)
    is_unchanged &= not source.grid.regulators.tap_step.any()
    if source.compiler_version < COMPILER_VERSION and not is_unchanged:
        return build_bundle(source.grid, source.planning)
    if source.compiler_version > COMPILER_VERSION:
        raise InputError(
            f"bundle {digest} has compiler version {source.compiler_version}, "
            f"but this release runs version {COMPILER_VERSION}"
        )
    return decode_container(content, Bundle)


def load_grid(store: ModelStore, digest: str) -> Grid:
    """Return the grid of a bundle of any compiler version."""
    return load_record(store, digest, BundleSource).grid
