from unittest.mock import Mock

from cellvpp.consensus.membership import Member
from cellvpp.consensus.messages import Append
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.replica_table import ReplicaTable
from cellvpp.consensus.storage import RecoveredState


def test_burst_of_arriving_groups_creates_one_replica_per_tick():
    placement = dict.fromkeys(range(3), (0, 1, 2))
    table = ReplicaTable(
        placement, RecoveredState(), lambda _: Mock(), Outbox(Member(3, 1)), Mock()
    )
    for expected_count in (1, 2, 3):
        for group in placement:
            table.find_receiver(Append(group, 1, 0, 0, (), 0))
        assert len(table.replicas) == expected_count
        table.handle_tick()
