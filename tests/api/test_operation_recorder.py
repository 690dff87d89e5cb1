import asyncio
from unittest.mock import AsyncMock

import msgspec

from cellvpp.api.operation_recorder import OperationRecorder
from checks.harness.processes import run_async


def create_backend(response):
    return AsyncMock(submit=AsyncMock(return_value=response))


async def store_record(directory):
    """Return the file of an operation that could not be committed, and the operation."""
    recorder = OperationRecorder(create_backend(None), directory)
    async with recorder.record_operation("derate", None, {"factor": 0.125}):
        pass
    [path] = directory.iterdir()
    [operation] = await list_logged_operations(directory, path, path.read_bytes())
    return path, operation


async def list_logged_operations(directory, path, content):
    """Return what a restarted node logs if `path` has `content`."""
    path.write_bytes(content)
    recorder = OperationRecorder(backend := create_backend(b"{}"), directory)
    task = asyncio.create_task(recorder.commit_stored_operations())
    await recorder.wait_for_stored_operations()
    task.cancel()
    path.write_bytes(content)
    return [call.args[0].operation for call in backend.submit.call_args_list]


@run_async
async def test_damaged_record_that_is_valid_json_is_not_logged(tmp_path):
    path, operation = await store_record(tmp_path)
    assert operation.arguments == {"factor": 0.125}
    content = path.read_bytes()
    for offset in range(len(content)):
        damaged = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        assert await list_logged_operations(tmp_path, path, damaged) == []


@run_async
async def test_record_of_0_6_0_without_a_checksum_is_logged(tmp_path):
    path, operation = await store_record(tmp_path)
    content = msgspec.json.encode(operation)
    assert await list_logged_operations(tmp_path, path, content) == [operation]
