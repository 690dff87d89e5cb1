"""Compares tables of operator limits across a loss of the dispatcher's entries."""

from cellvpp.consensus.replica import RECOVERY_TERM_STEP
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.entries import LimitTable
from cellvpp.protocol.limits import OperatorLimit


def may_precede_loss(table: LimitTable, epoch: int) -> bool:
    """Return whether the dispatcher can have been recovered between `table` and `epoch`."""
    return LeaseId.unpack(table.version).epoch + RECOVERY_TERM_STEP <= epoch


def find_lost_limits(older: LimitTable, newer: LimitTable) -> dict[int, OperatorLimit]:
    """Return the limits of `older` that `newer` lacks, although nobody lifted or replaced them."""
    if not may_precede_loss(older, LeaseId.unpack(newer.version).epoch):
        return {}
    versions = {
        each.name: newer.repeat_versions.get(key, key) for key, each in newer.limits.items()
    }
    return {
        key: limit
        for key, limit in older.limits.items()
        if key > versions.get(limit.name, newer.deletion_version)
    }
