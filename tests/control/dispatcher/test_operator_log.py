import random
import tracemalloc
from datetime import timedelta

import pytest
from msgspec.structs import replace

from cellvpp.consensus.blobs import list_file_blobs, read_part
from cellvpp.control.dispatcher import operator_log
from cellvpp.control.dispatcher.operator_log import RETAINED_OPERATION_COUNT, OperatorLog
from cellvpp.protocol.operator_log import Operation
from cellvpp.protocol.requests import ListOperations
from checks.harness.api import START_TIME, list_operations


def create_operation(number, **fields):
    terms = {"operator": None, "kind": "set_schedule", "arguments": {}} | fields
    return Operation(id=str(number), requested_at=START_TIME, **terms)


@pytest.mark.parametrize("has_collisions", [False, True])
def test_log_agrees_with_a_list_through_seals_evictions_and_snapshots(monkeypatch, has_collisions):
    limits = {"RETAINED_OPERATION_COUNT": 50, "OPERATIONS_PER_SEGMENT": 4, "_MAX_UNSEALED_COUNT": 8}
    if has_collisions:  # which also match at offsets that are not aligned
        limits["_hash_id"] = lambda operation_id: bytes([int(operation_id) % 3]) * 8
    for name, value in limits.items():
        monkeypatch.setattr(operator_log, name, value)
    rng, log, expected = random.Random(1), OperatorLog(), []
    for step in range(1500):
        outcome = rng.choice(["unknown", "done", "refused"])
        operation = create_operation(max(step // 2 - rng.randrange(60), 0), outcome=outcome)
        log.store_operation(operation)
        old = next((each for each in expected[-50:] if each.id == operation.id), None)
        if old is None:
            expected.append(replace(operation, number=len(expected) + 1))
        elif old.outcome == "unknown":
            expected[old.number - 1] = replace(operation, number=old.number)
        if step % 7 == 0:
            parts, log = log.create_snapshot(), OperatorLog()
            log.restore_snapshot(list(map(read_part, parts)))
        assert list_operations(log) == expected[-50:]
        cursor, sign = len(expected) - rng.randrange(55), rng.choice([-1, 1])
        later = [each for each in expected[-50:][::sign] if sign * (each.number - cursor) > 0]
        assert log.list_page(ListOperations(9, cursor, sign < 0)).operations == later[:9]
    assert len(parts) <= 1 + 50 // 4


def test_full_log_of_long_schedules_keeps_under_6_mb_in_memory_and_in_a_snapshot():
    """Everything else is in files. The operations of a tenth of the log are enough to show that."""
    rng, log = random.Random(1), OperatorLog()
    blocks = [
        {"starts_at": START_TIME + timedelta(hours=hour), "duration_s": 300} for hour in range(100)
    ]
    for number in range(RETAINED_OPERATION_COUNT // 10):
        arguments = {"blocks": [each | {"export_change_mw": rng.random()} for each in blocks]}
        log.store_operation(create_operation(number, arguments=arguments))

    header, *segments = log.create_snapshot()

    assert list_file_blobs(segments) == segments
    assert not any(each.reference.is_resident for each in segments)
    assert len(header) + 8 * RETAINED_OPERATION_COUNT < 6e6
    assert log.list_page(ListOperations(1, descending=True)).operations[0].arguments == arguments


def test_segment_that_is_too_small_for_a_file_takes_only_its_own_size():
    log, arguments = OperatorLog(), {"name": "x" * 8000}
    tracemalloc.start()
    for number in range(5000):
        log.store_operation(create_operation(number, arguments=arguments))
    size_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert size_bytes < 6e6
