"""The marks of earlier releases. The `restore` of 0.4.0 wrote no recovery decision."""

import pytest
from msgspec.structs import replace

from cellvpp.consensus.migration import add_forced_terms, add_restore_decisions
from cellvpp.consensus.storage import TermRecord
from tests.backup.support import create_operator, read_node_state, run_restore, write_backup


@pytest.fixture
def restored(tmp_path):
    backup = write_backup(create_operator(tmp_path), tmp_path / "backup")
    return run_restore(backup, tmp_path / "restored")


def test_log_gets_the_decisions_that_restore_now_writes(restored):
    for node_id in range(4):
        state = read_node_state(restored, node_id)
        expected = state.high_water_marks
        state.high_water_marks = replace(expected, recoveries={})
        add_restore_decisions(state)
        assert state.high_water_marks == expected


def test_log_of_a_node_that_learned_the_marks_from_a_peer_gets_no_decision(restored):
    state = read_node_state(restored, 0)
    state.high_water_marks = replace(state.high_water_marks, recoveries={})
    for group, stored in state.groups.items():
        if not stored.is_tombstone:
            state.replay_record(TermRecord(group, state.high_water_marks.terms[group]))
    add_restore_decisions(state)
    assert not state.high_water_marks.recoveries


def test_finished_recovery_of_an_earlier_release_counts_as_forced(restored):
    state = read_node_state(restored, 0)
    marks = state.high_water_marks
    served_terms = marks.terms | {0: marks.terms[0] + 1001}  # only group 0 has served since
    state.high_water_marks = replace(marks, terms=served_terms)
    add_forced_terms(state)
    [(group, reformation)] = state.high_water_marks.reformations.items()
    assert group == 0
    assert marks.terms[0] < reformation.forced_term <= served_terms[0]
