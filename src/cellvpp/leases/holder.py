"""The holder's side of a lease: rules 1 and 4, for many holders at once."""

from typing import NamedTuple

import numpy as np

from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, kernel


class Holders(NamedTuple):
    """The lease that each holder has. A holder may act on it while its time is below `expiry_s`."""

    lease_id: Int64Array  # packed
    expiry_s: Float64Array


def create_holders(holder_count: int) -> Holders:
    """Return holders that have just booted."""
    return Holders(np.zeros(holder_count, np.int64), np.full(holder_count, -np.inf))


@borrowing_kernel
def accept_lease(
    holders: Holders,
    index: int,
    lease_id: int,
    has_own_token: bool,
    token_time_s: float,
    duration_s: float,
) -> bool:
    """Offer a lease to one holder, and return whether it took it.

    `has_own_token` says that the lease reached the holder with a token of its current boot.
    """
    held_id, held_expiry_s = holders.lease_id[index], holders.expiry_s[index]
    is_accepted: bool = has_own_token & (lease_id > holders.lease_id[index])
    holders.lease_id[index] = lease_id if is_accepted else held_id
    holders.expiry_s[index] = token_time_s + duration_s if is_accepted else held_expiry_s
    return is_accepted


@kernel
def accept_leases(
    holders: Holders,
    lease_id: int,
    has_own_token: BoolArray,
    token_time_s: float,
    duration_s: float,
) -> BoolArray:
    """Offer one round to holders that share a token time, and return which of them took it."""
    is_accepted = np.empty(len(has_own_token), np.bool_)
    for index in range(len(has_own_token)):
        is_accepted[index] = accept_lease(
            holders, index, lease_id, has_own_token[index], token_time_s, duration_s
        )
    return is_accepted
