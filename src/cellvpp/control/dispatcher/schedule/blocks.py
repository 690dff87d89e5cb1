"""Pure functions of a resource's blocks, which are disjoint and in the order of their starts."""

from bisect import bisect_right
from collections.abc import Sequence
from datetime import datetime, timedelta
from itertools import pairwise
from operator import attrgetter

from cellvpp.protocol.entries import Schedule
from cellvpp.protocol.schedule import MAX_SCHEDULE_HORIZON_S, Block, BlockPower, Commitment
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


def compute_block_power(
    schedule: Schedule, block: Block | None, now: datetime, step_s: float
) -> BlockPower:
    """Return the power of the running `block`, on its ramp from the power that preceded it."""
    if block is None:
        return BlockPower()
    start = schedule.ramp_start if block == schedule.blocks[0] else BlockPower()
    if previous := find_preceding_block(schedule.blocks, block):
        start = _get_final_power(previous)
    progress = block.compute_progress(now, step_s)
    ends = zip(start, _get_final_power(block), strict=True)
    return BlockPower(*((1 - progress) * first + progress * last for first, last in ends))


def merge_blocks(
    blocks: Sequence[Block], active: Schedule, now: datetime, step_s: float
) -> tuple[tuple[Block, ...], BlockPower]:
    """Return the `blocks` and the `ramp_start` of the schedule that replaces `active` at `now`.

    A ramp that continues keeps its start, and the ended block that polled homes still leave. Any
    other running block ramps from the power that `active` has reached.
    """
    remaining = tuple(block for block in blocks if block.ends_at > now)
    running, replaced = (find_running_block(each, now) for each in (remaining, active.blocks))
    if not (running and replaced):
        return remaining, BlockPower()
    if (running.starts_at, running.ramp_s) != (replaced.starts_at, replaced.ramp_s):
        return remaining, compute_block_power(active, replaced, now, step_s)
    if previous := find_preceding_block(active.blocks, replaced):
        return (previous, *remaining), BlockPower()
    return remaining, active.ramp_start if replaced == active.blocks[0] else BlockPower()


def _get_final_power(block: Block) -> BlockPower:
    if block.net_export_mw is None:
        return BlockPower(block.export_change_mw or 0.0)
    return BlockPower(block.net_export_mw, 1.0)


def compute_commitment(
    removed: Sequence[Block], now: datetime, timing: Timing, old_lease_s: float = 0.0
) -> Commitment | None:
    """Return when polled homes may follow `removed`, if no order names them after `now`.

    An order stays valid for `target_validity_s`, and the last lease from it runs its full length.
    Leases of an earlier timing, whose margins are unknown, may last for `old_lease_s` more.
    """
    old_end = now + timedelta(seconds=old_lease_s)
    old = [each for each in removed if each.ends_at > now and each.starts_at < old_end]
    return join_commitments(
        _compute_lease_commitment(removed, now, timing),
        Commitment(max(old[0].starts_at, now), old_end) if old else None,
        now=now,
    )


def _compute_lease_commitment(
    removed: Sequence[Block], now: datetime, timing: Timing
) -> Commitment | None:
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


def compute_term_duration_s(
    schedule: Schedule, now: datetime, timing: Timing, old_lease_s: float = 0.0
) -> float:
    """Return the time within one lease from `now` that has a present or a removed block.

    A home holds one block's terms at a time, and a late clock does not lengthen them.
    """
    if not (terms := timing.polled):
        return 0.0
    lease_end = now + timedelta(seconds=max(terms.lease_s, old_lease_s))
    periods = [(each.starts_at, each.ends_at) for each in schedule.blocks]
    if removed := schedule.commitment:
        margin = timedelta(seconds=timing.compute_lifetime_s(terms) - terms.lease_s)
        periods.append((removed.starts_at, removed.ends_at - margin))
    duration_s, counted_until = 0.0, now
    for starts_at, ends_at in sorted(periods):
        start, end = max(starts_at, counted_until), min(ends_at, lease_end)
        if start < end:
            duration_s, counted_until = duration_s + (end - start).total_seconds(), end
    return duration_s


def join_commitments(*commitments: Commitment | None, now: datetime) -> Commitment | None:
    """Return the span of the `commitments` that have not ended."""
    if not (live := [each for each in commitments if each and each.ends_at > now]):
        return None
    return Commitment(min(each.starts_at for each in live), max(each.ends_at for each in live))
