from datetime import UTC, datetime

from cellvpp.counters import compute_epoch_floor, compute_sequence_floor
from cellvpp.leases.terms import LeaseId
from tests.known_issues import mark_known_issue


@mark_known_issue("pack keeps 32 bits for a sequence, but that of a dispatch has 43")
def test_setpoint_ids_of_different_epochs_pack_to_different_values():
    """`EvidenceRecord` compares packed ids to find the setpoints that a gateway holds."""
    first_epoch = compute_epoch_floor(datetime(2027, 1, 1, tzinfo=UTC))
    sequence = compute_sequence_floor(first_epoch)
    epochs = range(first_epoch, first_epoch + 100)

    assert len({LeaseId(epoch, sequence).pack() for epoch in epochs}) == len(epochs)
