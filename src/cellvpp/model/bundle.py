"""A bundle: one shard's grid and register, with everything that was compiled from them."""

from typing import NamedTuple

from cellvpp.arrays import Int32Array, UInt8Array
from cellvpp.envelopes.allocation.cells import CellArrays
from cellvpp.envelopes.allocation.feeders import FeederArrays
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.outlets import Outlets
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.withholding import Withholding
from cellvpp.errors import InputError
from cellvpp.grid.model import Grid
from cellvpp.model.build.defaults import compute_signed_defaults
from cellvpp.model.container import decode_container
from cellvpp.model.index import COMPILER_VERSION
from cellvpp.model.store import ModelStore, load_record


class BundleSource(NamedTuple):
    """The part of a bundle that every later release can read, and compile again."""

    compiler_version: int
    grid: Grid
    calibrations: UInt8Array  # valid for the same `compiler_version` only


class Bundle(NamedTuple):
    """It names no model version, so the versions in which a shard is the same share one bundle."""

    compiler_version: int
    grid: Grid
    planning: Planning
    feeder_arrays: FeederArrays
    cell_arrays: CellArrays
    withholding: Withholding
    calibrations: UInt8Array  # of a `MarginCache`, for the next version

    def compute_signed_defaults_w(self) -> Int32Array:
        """Derived on load, so that a bundle of an earlier release gets negative defaults too."""
        return compute_signed_defaults(
            self.feeder_arrays, self.cell_arrays, self.withholding, self.grid.homes
        )

    def create_models(self) -> tuple[FeederModel, CellModel]:
        cap_w, defaults_w = self.grid.get_contracts().cap_w, self.compute_signed_defaults_w()
        return (
            FeederModel(
                self.feeder_arrays, self.planning, Outlets.from_grid(self.grid, self.planning)
            ),
            CellModel(self.cell_arrays, self.planning, self.withholding, cap_w, defaults_w),
        )


def load_bundle(store: ModelStore, digest: str) -> Bundle:
    content = store.read(digest)
    compiler_version = decode_container(content, BundleSource).compiler_version
    if compiler_version != COMPILER_VERSION:
        raise InputError(
            f"bundle {digest} has compiler version {compiler_version}, "
            f"but this release runs version {COMPILER_VERSION}"
        )
    return decode_container(content, Bundle)


def load_grid(store: ModelStore, digest: str) -> Grid:
    """Return the grid of a bundle of any compiler version."""
    return load_record(store, digest, BundleSource).grid
