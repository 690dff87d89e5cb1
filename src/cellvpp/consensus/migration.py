"""Completes the high-water marks of earlier releases."""

from msgspec.structs import replace

from cellvpp.consensus.storage import RecoveredState, RecoveryDecision, Reformation


def add_restore_decisions(recovered: RecoveredState) -> None:
    """Add the recovery decisions that the `restore` of 0.4.0 omitted, if no election followed.

    Only `restore` leaves every replica's term below its mark: a node that learns of a higher mark
    stores that term first.
    """
    marks, groups = recovered.high_water_marks, recovered.groups
    if (
        not marks.recoveries
        and groups.keys() == marks.terms.keys()
        and any(stored.snapshot_parts is not None for stored in groups.values())
        and all(
            stored.term < marks.terms[group] and not stored.log.entries
            for group, stored in groups.items()
        )
    ):
        recoveries = {
            group: RecoveryDecision(
                1,
                marks.terms[group],
                max(stored.log.last, stored.vote_floor),
                has_skipped_terms=True,
            )
            for group, stored in groups.items()
        }
        recovered.high_water_marks = replace(marks, recoveries=recoveries)


def add_forced_terms(recovered: RecoveredState) -> None:
    """Record the recoveries that have ended. Releases up to 0.5.0 marked them only by a gap."""
    marks = recovered.high_water_marks
    reformations = {
        group: Reformation(*[decision.served_term + 1] * 3)
        for group, decision in marks.recoveries.items()
        if 0 < decision.served_term < marks.terms.get(group, 0)
    }
    if not marks.reformations:
        recovered.high_water_marks = replace(marks, reformations=reformations)
