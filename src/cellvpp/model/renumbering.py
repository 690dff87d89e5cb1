"""Numbers a model's versions and new ids above those that a loss may have hidden."""

from msgspec.structs import replace

from cellvpp.counters import ID_SKIP, MAX_ID, advance_counter, compute_first_id, get_clock_floor
from cellvpp.model.index import ModelIndex, NextIds


def compute_first_ids(previous: ModelIndex, version: int) -> NextIds:
    """Return the lowest ids that `version` may add to `previous`."""
    return NextIds(
        *(compute_first_id(next_id, previous.version, version) for next_id in previous.next_ids)
    )


def renumber_index(index: ModelIndex, version: int, epoch: int) -> ModelIndex:
    """Return `index` as `version`, for a restore or a recovery. `epoch` is from after the loss."""
    next_ids = (
        min(advance_counter(next_id, get_clock_floor(epoch), len(ids) + ID_SKIP), MAX_ID)
        for ids, next_id in zip(index.ids, index.next_ids, strict=True)
    )
    return replace(
        index,
        version=version,
        next_ids=NextIds(*next_ids),
        previous_digest=index.digest,
        split_feeder_ids=(),
    )


def may_skip_versions(old: ModelIndex, new: ModelIndex) -> bool:
    """Return whether homes may have held another version in between.

    The number of a change also jumps after a restart, but `renumber_index` changes nothing else.
    """
    return new.version > old.version + 1 and (
        new.previous_digest != old.digest
        or (new.shards, new.planning, new.timing) == (old.shards, old.planning, old.timing)
    )


def is_shard_unchanged(old: ModelIndex, new: ModelIndex, shard_id: int) -> bool:
    """Return whether `new` directly follows `old`, and differs in nothing that the shard uses."""
    return (
        new.previous_digest == old.digest
        and not may_skip_versions(old, new)
        and new.timing == old.timing
        and new.shards[shard_id].bundle_digest == old.shards[shard_id].bundle_digest
    )
