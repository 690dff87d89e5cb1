from cellvpp.control.dispatcher.client_sequences import CLIENTS_PER_SEGMENT, ClientSequences
from cellvpp.control.dispatcher.report_archive import RETAINED_REPORT_COUNT
from cellvpp.control.dispatcher.state import DispatcherState


def test_newest_sequence_of_each_client_survives_a_snapshot():
    state, expected = DispatcherState(), {}
    for sequence in range(5 * CLIENTS_PER_SEGMENT // 2):
        client_id = f"client-{sequence % 5000}"
        expected[client_id] = 2**63 - 20_000 + sequence
        state.resources["default"].client_sequences.set_sequence(client_id, expected[client_id])
    restored = DispatcherState()
    restored.restore_snapshot(state.create_snapshot())
    sequences = restored.resources["default"].client_sequences
    assert list(map(sequences.get_sequence, expected)) == list(expected.values())
    assert sequences.get_sequence("unknown") is None


def test_client_is_kept_for_the_retention_of_its_report_and_then_evicted():
    sequences = ClientSequences({}, [])
    for index in range(RETAINED_REPORT_COUNT + 2 * CLIENTS_PER_SEGMENT):
        sequences.set_sequence(str(index), 0)
    assert sequences.get_sequence(str(2 * CLIENTS_PER_SEGMENT)) == 0
    assert sequences.get_sequence("0") is None
