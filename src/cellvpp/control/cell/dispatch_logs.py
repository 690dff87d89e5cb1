"""Pure functions of a cell group's `DispatchLog`s, whose members are disjoint."""

import numpy as np
from msgspec.structs import replace

from cellvpp.control.model_change.state import remap_array, remap_shares
from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.protocol.entries import CommandTerms, DispatchLog


def claim_cells(
    logs: dict[str, DispatchLog], resource: str, members: BoolArray | None
) -> dict[str, DispatchLog]:
    """Return the logs in which `resource` has exactly `members`. Unaffected ones are not copied.

    A new resource starts from the commands and the response of the one that had most of its cells.
    """
    own = logs.get(resource)
    if own is None:
        donor = max(logs.values(), key=lambda log: count_shared_cells(log.members, members))
        own = replace(donor, shares=None, sequence=0)
    claimed = {resource: _restrict_log(own, members)}
    for name, log in logs.items():
        if name == resource or members is None:
            continue
        if not count_shared_cells(log.members, members):
            claimed[name] = log
        elif (remaining := ~members & (log.members is None or log.members)).any():
            claimed[name] = replace(_restrict_log(log, remaining), shares=None)
    return claimed


def remap_log(log: DispatchLog, old_cells: Int32Array, old_homes: Int32Array) -> DispatchLog:
    """Return `log` in the order of a new model version."""
    return replace(
        log,
        members=None if log.members is None else remap_array(log.members, old_cells),
        shares=log.shares and remap_shares(log.shares, old_cells, old_homes),
        commands=[
            (_remap_terms(terms, band_w, old_cells), remap_array(band_w, old_cells))
            for terms, band_w in log.commands
        ],
    )


def count_shared_cells(first: BoolArray | None, second: BoolArray | None) -> int:
    return int(np.count_nonzero((first is None or first) & (second is None or second)))


def _restrict_log(log: DispatchLog, members: BoolArray | None) -> DispatchLog:
    if members is None:
        return replace(log, members=None, commands=log.commands.copy())
    commands = []
    for terms, band_w in log.commands:
        pulse = terms.pulse and terms.pulse._replace(band_w=terms.pulse.band_w * members[:, None])
        kept = terms._replace(addressed=terms.addressed & members, pulse=pulse)
        kept_w = band_w * members[:, None]
        commands.append((_reduce_share(kept, band_w, kept_w), kept_w))
    return replace(log, members=members, commands=commands)


def _remap_terms(terms: CommandTerms, band_w: Int32Array, old_cells: Int32Array) -> CommandTerms:
    pulse = terms.pulse and terms.pulse._replace(band_w=remap_array(terms.pulse.band_w, old_cells))
    terms = terms._replace(addressed=remap_array(terms.addressed, old_cells), pulse=pulse)
    return _reduce_share(terms, band_w, remap_array(band_w, old_cells))


def _reduce_share(terms: CommandTerms, band_w: Int32Array, kept_w: Int32Array) -> CommandTerms:
    """Cells that leave keep their setpoints, so a new head must not resume their part elsewhere."""
    if not (total_w := int(np.abs(band_w).sum())):
        return terms
    return terms._replace(share_w=round(terms.share_w * int(np.abs(kept_w).sum()) / total_w))
