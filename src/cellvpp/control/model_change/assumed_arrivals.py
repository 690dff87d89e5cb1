"""What a shard charges the homes that arrive from another one without a preparation.

Their old shard may be unreachable, so each is charged the most that it can hold (rule 5). Its first
acknowledgement releases that, and the leases also expire.
"""

from typing import Final

import numpy as np

from cellvpp.control.model_change.state import find_old_positions
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT
from cellvpp.model.index import ModelIndex
from cellvpp.model.renumbering import may_skip_versions
from cellvpp.protocol.model_change import NO_MOVED_HOMES, AssumedCharges, MovedHomes

# No lease exceeds its home's request, which is its devices' ratings plus a margin for solar.
_MAX_LEASE_PER_INSTALLED_W: Final = 1.05


def assume_arrivals(
    old: ModelIndex, new: ModelIndex, model: ShardModel
) -> tuple[MovedHomes, AssumedCharges | None]:
    """Return the limits that the first round may renew, and the charges of the unknown ones."""
    ids = np.asarray(model.shard.homes)
    if may_skip_versions(old, new):
        # A recovery has skipped versions, whose leases and defaults no log holds. No timeout bounds
        # them, so each home is charged its devices' ratings as a default, as after a restore.
        installed_w = model.register.installed_w
        return NO_MOVED_HOMES, AssumedCharges(MovedHomes(ids, installed_w, installed_w), False)
    is_arriving = find_old_positions(old.shards[model.shard.id].homes, model.shard.homes) == ABSENT
    homes = np.flatnonzero(is_arriving & (ids < old.next_ids.homes))
    largest_w = np.rint(1000 * np.array(old.largest_defaults_kw)).astype(np.int32)
    default_charges_w = largest_w[:, None].repeat(len(homes), axis=1)
    defaults_w = np.minimum(model.cells.signed_defaults_w[:, homes], default_charges_w)
    leases_w = np.ceil(_MAX_LEASE_PER_INSTALLED_W * model.register.installed_w[:, homes])
    charges_w = np.maximum(leases_w.astype(np.int32), default_charges_w)
    charges = AssumedCharges(
        MovedHomes(ids[homes], default_charges_w, charges_w), old.timing.polled is not None
    )
    return MovedHomes(ids[homes], defaults_w, defaults_w), charges if len(homes) else None
