"""The limits that homes fall back to when their leases lapse."""

import msgspec
import numpy as np

from cellvpp.arrays import EXPORT, NO_GENERATION_W, Int32Array
from cellvpp.envelopes.allocation.cells import CellArrays
from cellvpp.envelopes.allocation.curves import EXTENT, HALF_SIZE, POINT_COUNT, POINT_FRACTIONS
from cellvpp.envelopes.allocation.feeders import FeederArrays
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU, Demand
from cellvpp.envelopes.withholding import Withholding, mark_withheld_generation
from cellvpp.grid.model import Homes


def compute_signed_defaults(
    feeder_arrays: FeederArrays, cell_arrays: CellArrays, withholding: Withholding, homes: Homes
) -> Int32Array:
    """Return the defaults to store: `NO_GENERATION_W` where self-supply worsens a violation."""
    is_withheld = mark_withheld_generation(withholding, feeder_arrays.network, cell_arrays.network)
    if not is_withheld.any():
        return cell_arrays.default_limits_w
    defaults_w = cell_arrays.default_limits_w.copy()
    defaults_w[EXPORT, is_withheld & (homes.solar_w + homes.battery_w > 0)] = NO_GENERATION_W
    return defaults_w


def compute_defaults(
    planning: Planning,
    feeder_arrays: FeederArrays,
    cell_arrays: CellArrays,
    installed_w: Int32Array,
) -> Int32Array:
    """Return a share of each cell's largest safe equal limit, up to the configured defaults.

    Defaults are always reserved, so they must leave most of the capacity to be allocated. Equal
    limits cost `max-total` the most, so it reserves the least. The arrays must have no defaults.
    """
    divisor = 20 if planning.policy == "max-total" else 2
    ceiling_kw = np.array([[planning.default_export_kw], [planning.default_import_kw]])
    request_w = divisor * np.minimum(installed_w, np.rint(1000 * ceiling_kw).astype(np.int32))
    equal = msgspec.structs.replace(planning, policy="equal")
    feeder_model, cell_model = FeederModel(feeder_arrays, equal), CellModel(cell_arrays, equal)
    cells = np.arange(len(cell_arrays.squared_ratio), dtype=np.int32)
    feeders = np.arange(len(feeder_arrays.root_rating_va), dtype=np.int32)

    # Each cell's limits if it had its feeder to itself.
    grants = np.full_like(cell_arrays.default_grants, np.iinfo(np.int32).max)
    grants[BAND:] = cell_arrays.narrowest_bands
    limits_w: Int32Array = np.empty_like(request_w)
    cell_model.allocate(Demand(request_w, request_w), grants, cells, limits_w)

    # A fraction of those limits needs about that fraction of their grant: a linear curve.
    full_grants = cell_model.compute_least_grants(limits_w, cells)
    zero_grants = cell_arrays.default_grants
    curves = np.zeros((len(cells), 2, HALF_SIZE), np.float32)
    curves[..., :POINT_COUNT] = full_grants[:BAND].T[..., None] * POINT_FRACTIONS
    squares = (BAND_UNIT_PU * np.stack([full_grants[BAND:], zero_grants[BAND:]])) ** 2
    curves[..., EXTENT] = abs(squares[0] - squares[1]).T
    rating_factor = np.ones(len(feeders), np.float32)
    feeder_model.allocate(curves.reshape(len(cells), -1), rating_factor, feeders, grants)

    granted = (grants - zero_grants + 1e-9) / (full_grants - zero_grants + 1e-9)
    fraction = np.minimum(granted[:BAND], granted[BAND:]).round(3).astype(np.float32)
    home_counts = np.diff(cell_arrays.network.connection_start)
    np.multiply(limits_w, fraction.repeat(home_counts, axis=1), out=limits_w, casting="unsafe")
    limits_w //= divisor
    return limits_w
