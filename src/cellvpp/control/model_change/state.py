"""The part of every group's replicated state that says which model its arrays belong to."""

from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.leases.image import Arrivals
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.entries import (
    AbortModel,
    AcceptedShares,
    ActivateModel,
    Entry,
    ModelEntry,
    ModelState,
    OldLeasesExpired,
    PrepareModel,
    RenumberModel,
)
from cellvpp.protocol.model_change import MovedHomes

_Entry = TypeVar("_Entry", bound=Entry)


def apply_model_entry(state: ModelState, entry: ModelEntry) -> ModelState:
    pending_id = state.pending.change_id if state.pending else 0
    match entry:
        case PrepareModel(change_id):
            # Readiness counts only if no uncapped round can have come since it was measured.
            is_valid = change_id > pending_id if entry.arrivals is None else change_id == pending_id
            is_valid &= entry.model.version > state.active.version  # it may follow `RenumberModel`
            return state._replace(pending=entry) if is_valid else state
        case AbortModel(change_id):
            return state._replace(pending=None) if change_id == pending_id else state
        case ActivateModel():
            return ModelState(entry.model, None, max(state.old_lease_s, entry.old_lease_s))
        case RenumberModel(model):
            return ModelState(model, None, state.old_lease_s)
        case OldLeasesExpired():
            return state._replace(old_lease_s=0.0)


def find_old_positions(old_ids: IdList, new_ids: IdList) -> Int32Array:
    """Return the position in `old_ids` of each of `new_ids`, or `ABSENT`."""
    return old_ids.find_positions(np.asarray(new_ids))


def remap_array(
    values: NDArray[Any], old_positions: Int32Array, fill: ArrayLike = 0, axis: int = 0
) -> NDArray[Any]:
    """Return `values` in a new order along `axis`, with `fill` where a position is `ABSENT`."""
    shape = [1] * values.ndim
    shape[axis] = -1
    remapped = values.take(old_positions, axis)
    np.copyto(remapped, fill, casting="unsafe", where=(old_positions == ABSENT).reshape(shape))
    return remapped


def remap_fields(entry: _Entry, old_positions: Int32Array, *names: str) -> _Entry:
    """Return `entry` with the rows of the named arrays in a new order."""
    arrays = {name: getattr(entry, name) for name in names if getattr(entry, name) is not None}
    return replace(
        entry, **{name: remap_array(rows, old_positions) for name, rows in arrays.items()}
    )


def remap_shares(
    shares: AcceptedShares, old_cells: Int32Array, old_homes: Int32Array
) -> AcceptedShares:
    """Also list the homes that were not in the shard at the time of `shares`."""
    is_added = old_homes == ABSENT
    if shares.added_homes is not None:
        is_added |= np.isin(old_homes, shares.added_homes)
    shares = remap_fields(
        shares, old_cells, "addressed", "share_w", "offered_w", "band_w", "members"
    )
    return replace(shares, added_homes=np.flatnonzero(is_added).astype(np.int32))


def scatter_limits(homes: MovedHomes, ids: IdList, fill: int) -> Arrivals:
    """Return the limits of `homes` at their positions in `ids`, and `fill` at the others."""
    limits_w = np.full((2, 2, len(ids)), fill, np.int32)
    positions = ids.find_positions(homes.ids)
    moved_w = np.stack([homes.defaults_w, homes.charges_w])
    limits_w[..., positions[positions != ABSENT]] = moved_w[..., positions != ABSENT]
    return Arrivals(*limits_w)
