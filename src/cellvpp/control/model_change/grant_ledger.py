"""The ledger with which a feeder group activates a model.

A feeder with unchanged physics keeps its charges, as in a failover. Grants of the old model mean
nothing on any other feeder, so its charges are derived from its cells' envelopes. They assume the
planning bounds, and the new head widens their bands to those that it can honour.
"""

import numpy as np

from cellvpp.arrays import GRANT_ROW_COUNT
from cellvpp.control.model_change.next_bounds import PlannedBounds
from cellvpp.control.model_change.state import find_old_positions
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.image import LedgerImage, compute_total_charges, create_empty_image, is_empty
from cellvpp.model.index import ModelIndex
from cellvpp.model.physics_digest import mark_unchanged_feeders


def derive_grant_ledger(model: ShardModel, envelopes: LedgerImage) -> LedgerImage:
    """Return a feeder ledger that is charged the least grants that cover `envelopes`."""
    cells = np.arange(len(model.shard.cells), dtype=np.int32)
    image = create_empty_image((GRANT_ROW_COUNT, len(cells)))
    if is_empty(envelopes):
        return image
    bounds = PlannedBounds(model)
    grants = bounds.compute_needed_grants(compute_total_charges(envelopes), cells)
    image = image._replace(limits=grants, charges=grants)
    if envelopes.default_charges is not None:
        grants = bounds.compute_needed_grants(envelopes.default_charges, cells)
        image = image._replace(defaults=model.feeders.default_grants, default_charges=grants)
    if envelopes.default_charges is not None and envelopes.slow_charges is not None:
        slow_w = np.maximum(envelopes.slow_charges, envelopes.default_charges)
        grants = bounds.compute_needed_grants(slow_w, cells)
        image = image._replace(slow_limits=grants, slow_charges=grants)
    return image


def merge_grant_ledgers(
    logged: LedgerImage, derived: LedgerImage, old: ModelIndex, new: ModelIndex, shard_id: int
) -> LedgerImage:
    """Return `derived`, with the columns of `logged` for the cells of unchanged feeders."""
    if logged.defaults is None or derived.defaults is None:
        return derived
    old_shard, shard = old.shards[shard_id], new.shards[shard_id]
    cell_counts = np.diff(new.layout.cell_start)[new.get_positions(shard, "feeders")]
    is_kept = mark_unchanged_feeders(old_shard, shard).repeat(cell_counts)
    old_cells = find_old_positions(old_shard.cells, shard.cells)
    arrays = {
        name: np.where(
            is_kept,
            (logged.defaults if logged_array is None else logged_array).take(old_cells, axis=1),
            derived.defaults if derived_array is None else derived_array,
        )
        for name, logged_array, derived_array in zip(logged._fields, logged, derived, strict=True)
        if logged_array is not None or derived_array is not None
    }
    return LedgerImage(**arrays)
