"""Compares tables of operator limits across a loss of the dispatcher's entries."""

from msgspec.structs import replace

from cellvpp.control.host.context import HeadContext
from cellvpp.counters import compute_first_version
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.entries import LimitTable
from cellvpp.protocol.limits import MAX_LIMIT_COUNT, OperatorLimit


def may_precede_loss(version: int, context: HeadContext) -> bool:
    """Return whether the dispatcher was recovered or restored after it issued `version`."""
    return version < compute_first_version(context.high_water.get_forced_term(DISPATCHER_GROUP))


def find_lost_limits(older: LimitTable, newer: LimitTable) -> dict[int, OperatorLimit]:
    """Return the limits of `older` that `newer` lacks, although nobody lifted or replaced them."""
    if newer.version <= older.version:
        return {}
    versions = newer.lift_versions | {
        each.name: newer.repeat_versions.get(key, key) for key, each in newer.limits.items()
    }
    return {
        key: limit
        for key, limit in older.limits.items()
        if key > versions.get(limit.name, _get_unnamed_lift_version(newer))
    }


def lift_limits(table: LimitTable, keys: set[int], version: int) -> LimitTable:
    """Return the table of `version`, in which the lift of `keys` cannot pass for that of others."""
    names = [limit.name for key, limit in table.limits.items() if key in keys]
    lifts = [each for each in table.lift_versions.items() if each[0] not in names]
    lifts += [(name, version) for name in names]
    omitted_versions = [each for _, each in lifts[:-MAX_LIMIT_COUNT]]
    return replace(
        table,
        version=version,
        limits={key: limit for key, limit in table.limits.items() if key not in keys},
        deletion_version=version,
        lift_versions=dict(lifts[-MAX_LIMIT_COUNT:]),
        unnamed_lift_version=max([_get_unnamed_lift_version(table), *omitted_versions]),
    )


def _get_unnamed_lift_version(table: LimitTable) -> int:
    return table.unnamed_lift_version if table.lift_versions else table.deletion_version
