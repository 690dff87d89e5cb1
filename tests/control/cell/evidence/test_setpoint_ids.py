"""A gateway's `setpoints_id` shows which setpoints have arrived without an acknowledgement."""

from datetime import UTC, datetime

import numpy as np
import pytest

from cellvpp.control.cell.evidence import arrays
from cellvpp.counters import compute_epoch_floor, compute_sequence_floor
from cellvpp.leases.terms import LeaseId
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster


@pytest.mark.parametrize("is_same_epoch", [False, True])
def test_setpoints_count_as_held_only_under_the_id_of_their_own_epoch(is_same_epoch):
    first_epoch = compute_epoch_floor(datetime(2027, 1, 1, tzinfo=UTC))
    sequence = compute_sequence_floor(first_epoch)
    ids = [LeaseId(first_epoch + offset, sequence) for offset in range(100)]
    old_id, new_id = next((a, b) for a in ids for b in ids if a < b and a.pack() == b.pack())
    head = start_cluster().list_heads(CELL_GROUP)[-1]
    record, gateway = head.envelopes.offering.record, head.telemetry.gateways[0]
    commands = record.evidence.commands
    commands.state[:], commands.sent_w[:], commands.held_w[:] = arrays.UNREACHABLE, 1000, 0
    record.record_setpoints_id(new_id, np.ones(len(head.model.shard.cells), np.bool_))
    gateway.setpoints_id = new_id if is_same_epoch else old_id

    record._record_arrivals(gateway)

    assert commands.held_w.any() == is_same_epoch
