"""A home's devices follow a higher limit at once, and a lower one after the home's own delay."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Float64Array, Int64Array
from cellvpp.audit.true_state import ControllerState
from cellvpp.compiler import borrowing_kernel, inline_kernel
from cellvpp.leases.holder import Holders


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
    has_waiting_home = False
    if homes is None:
        for home in range(len(settling.delay_s)):
            has_waiting_home |= _settle_home(settling, state, leases, home, now_s)
    else:
        for index in range(len(homes)):
            has_waiting_home |= _settle_home(settling, state, leases, homes[index], now_s)
    return has_waiting_home


@inline_kernel
def _settle_home(
    settling: Settling, state: ControllerState, leases: Holders, home: int, now_s: float
) -> bool:
    """A lapsed home settles from its expiry. The baseline follows the applied limits."""
    held_w = state.held_w[EXPORT, home], state.held_w[IMPORT, home]
    applied_w = state.applied_w[EXPORT, home], state.applied_w[IMPORT, home]
    due_s = min(now_s, leases.expiry_s[home]) + settling.delay_s[home]
    due_s = min(settling.settled_at_s[home], due_s)
    is_above = (applied_w[EXPORT] > held_w[EXPORT]) | (applied_w[IMPORT] > held_w[IMPORT])
    is_waiting: bool = is_above & (now_s < due_s)
    settling.settled_at_s[home] = due_s if is_waiting else np.inf
    export_w = max(applied_w[EXPORT], held_w[EXPORT]) if is_waiting else held_w[EXPORT]
    import_w = max(applied_w[IMPORT], held_w[IMPORT]) if is_waiting else held_w[IMPORT]
    state.applied_w[EXPORT, home], state.applied_w[IMPORT, home] = export_w, import_w
    # A boolean would compile to masked loads and stores, which double the time of this loop.
    is_leased = state.is_leased.view(np.uint8)[home]
    state.remembered_w[EXPORT, home] += is_leased * (export_w - state.remembered_w[EXPORT, home])
    state.remembered_w[IMPORT, home] += is_leased * (import_w - state.remembered_w[IMPORT, home])
    settled_id = leases.lease_id[home] * (is_leased - is_waiting)
    settling.settled_ids[home] = max(settled_id, settling.settled_ids[home])
    return is_waiting
