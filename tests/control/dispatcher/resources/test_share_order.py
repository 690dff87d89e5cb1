"""A cell accepts shares in increasing sequence, also when it changes resource."""

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.resource_loops import ResourceLoops
from tests.control.dispatcher.resources.support import hold_targets, start_cluster


def test_cell_that_a_retry_omits_rejects_older_shares(monkeypatch):
    """A model change can alter the `members` of a retry, which the cell group does not log."""
    cluster = start_cluster(resources={"north": [0, 1]})
    hold_targets(cluster, 2, north=-0.05)
    handle_shares, proposed_sequences = ResourceLoops.handle_shares, []

    def deliver_reordered_shares(loops, message):
        handle_shares(loops, message)
        members = np.arange(len(message.present)) < len(message.present) // 2
        handle_shares(loops, replace(message, members=members))
        older = replace(message, sequence=message.sequence - 1, resource="south", members=~members)
        handle_shares(loops, older)
        proposed_sequences.append([loop.proposed_sequence for loop in loops.loops.values()])
        monkeypatch.undo()

    monkeypatch.setattr(ResourceLoops, "handle_shares", deliver_reordered_shares)
    report = hold_targets(cluster, 1, north=-0.05)["north"]
    assert proposed_sequences == [[report.sequence]]
