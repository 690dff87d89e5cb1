"""A home's devices follow a higher limit at once, and a lower one after the home's own delay."""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import ControllerState
from cellvpp.leases.holder import Holders
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Float64Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel

_BLOCK_LENGTH: Final = 2048  # homes whose state stays in the cache between two loops


class Settling(NamedTuple):
    """Arrays of shape (homes,)."""

    delay_s: Float32Array
    settled_at_s: Float64Array  # infinite once the home has settled
    settled_ids: Int64Array  # of the newest lease on which the home has settled

    @classmethod
    def from_delays(cls, delay_s: Float32Array) -> "Settling":
        return cls(delay_s, np.full(len(delay_s), np.inf), np.zeros(len(delay_s), np.int64))


@borrowing_kernel
def settle_homes(
    settling: Settling,
    state: ControllerState,
    leases: Holders,
    homes: Int64Array | None,
    now_s: float,
) -> bool:
    """Move `state.applied_w` to `state.held_w`. Return whether any of `homes` must still wait.

    Call this when a home's lease changes, and at its `settled_at_s`. None selects every home, which
    vectorises, and so is faster than a list of a quarter of them.
    """
    if homes is not None:
        return _settle_block(settling, state, leases, homes, now_s)
    has_waiting_home, count = False, len(settling.delay_s)
    for start in range(0, count, _BLOCK_LENGTH):
        block = range(np.uint64(start), np.uint64(min(start + _BLOCK_LENGTH, count)))
        has_waiting_home |= _settle_block(settling, state, leases, block, now_s)
    return has_waiting_home


@inline_kernel
def _settle_block(
    settling: Settling, state: ControllerState, leases: Holders, homes: Iterable[int], now_s: float
) -> bool:
    """A lapsed home settles from its expiry. One fused loop takes twice as long as these."""
    held_w, applied_w, settled_at_s = state.held_w, state.applied_w, settling.settled_at_s
    has_waiting_home = False
    for home in homes:
        due_s = min(settled_at_s[home], min(now_s, leases.expiry_s[home]) + settling.delay_s[home])
        is_waiting = applied_w[EXPORT, home] > held_w[EXPORT, home]
        is_waiting |= applied_w[IMPORT, home] > held_w[IMPORT, home]
        is_waiting &= now_s < due_s
        settled_at_s[home] = due_s if is_waiting else np.inf
        has_waiting_home |= is_waiting
    for direction in range(2):
        for home in homes:
            limit_w, old_w = held_w[direction, home], state.remembered_w[direction, home]
            waiting_w = max(limit_w, applied_w[direction, home])
            applied_w[direction, home] = new_w = (
                waiting_w if settled_at_s[home] < np.inf else limit_w
            )
            # A home would settle without a dispatch too, so its baseline follows.
            state.remembered_w[direction, home] = new_w if state.is_leased[home] else old_w
    for home in homes:
        is_settled = state.is_leased[home] & (settled_at_s[home] == np.inf)
        settled_id = leases.lease_id[home] * is_settled
        settling.settled_ids[home] = max(settled_id, settling.settled_ids[home])
    return has_waiting_home
