"""Pure functions of a resource's blocks, which are disjoint and in the order of their starts."""

from bisect import bisect_right
from collections.abc import Sequence
from datetime import datetime, timedelta
from itertools import pairwise
from operator import attrgetter

from msgspec.structs import replace

from cellvpp.protocol.schedule import MAX_SCHEDULE_HORIZON_S, Block, Commitment
from cellvpp.protocol.timing import Timing


def find_running_block(blocks: Sequence[Block], now: datetime) -> Block | None:
    index = bisect_right(blocks, now, key=attrgetter("starts_at")) - 1
    return blocks[index] if index >= 0 and now < blocks[index].ends_at else None


def find_preceding_block(blocks: Sequence[Block], block: Block) -> Block | None:
    """Return the block that runs until `block` starts."""
    return next((each for each in blocks if each.starts_at < block.starts_at <= each.ends_at), None)


def find_error(blocks: Sequence[Block], stored: Sequence[Block], now: datetime) -> str | None:
    """Return why `blocks` cannot replace the `stored` ones at `now`."""
    for block in blocks:
        name = f"the block with starts_at = {block.starts_at.isoformat()}"
        if (block.starts_at - now).total_seconds() + block.duration_s > MAX_SCHEDULE_HORIZON_S:
            return f"{name} ends more than {MAX_SCHEDULE_HORIZON_S / 3600:g} hours from now"
        if (now - block.starts_at).total_seconds() >= block.duration_s and block not in stored:
            return f"{name} has ended; the cluster's time is {now.isoformat(timespec='seconds')}"
    for block, following in pairwise(blocks):
        if following.starts_at < block.ends_at:
            return (
                f"the block with starts_at = {following.starts_at.isoformat()} overlaps the one "
                f"that ends at {block.ends_at.isoformat()}"
            )
    return None


def merge_blocks(
    blocks: Sequence[Block], stored: Sequence[Block], now: datetime
) -> tuple[Block, ...]:
    """Return the `blocks` that have not ended, after the one that a running block ramps from."""
    remaining = tuple(block for block in blocks if block.ends_at > now)
    running = find_running_block(remaining, now)
    if running and (previous := find_preceding_block(stored, running)):
        duration_s = (running.starts_at - previous.starts_at).total_seconds()
        return replace(previous, duration_s=duration_s), *remaining
    return remaining


def compute_commitment(
    removed: Sequence[Block], now: datetime, timing: Timing
) -> Commitment | None:
    """Return when polled homes may follow `removed`, if no order names them after `now`.

    An order stays valid for `target_validity_s`, and the last lease from it runs its full length.
    """
    if not (terms := timing.polled):
        return None
    order_s = timing.target_validity_s * timing.margins.rate_ratio
    last_end = now + timedelta(seconds=order_s + timing.compute_lifetime_s(terms))
    # A home's clock drifts for at most one lease before it ends the block.
    margin = timedelta(seconds=timing.compute_lifetime_s(terms) - terms.lease_s)
    horizon = now + timedelta(seconds=terms.lease_s)
    held = [block for block in removed if block.ends_at > now and block.starts_at < horizon]
    if not held:
        return None
    return Commitment(max(held[0].starts_at, now), min(held[-1].ends_at + margin, last_end))


def join_commitments(*commitments: Commitment | None, now: datetime) -> Commitment | None:
    """Return the span of the `commitments` that have not ended."""
    if not (live := [each for each in commitments if each and each.ends_at > now]):
        return None
    return Commitment(min(each.starts_at for each in live), max(each.ends_at for each in live))
