"""Writes operators' requests to the operator log.

    store on this node -> commit -> run the request -> store its outcome -> commit -> delete

Whatever is stored but not committed is sent again, also after a restart of this node. If an
urgent request runs without a commit, other nodes first store its record, and they send it too. A
full disk refuses no request that the dispatcher can commit, since the log reuses its files.
"""

import asyncio
import logging
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Final

import msgspec
import xxhash
from msgspec.structs import replace

from cellvpp.api.backend import NodeBackend
from cellvpp.api.errors import ApiError
from cellvpp.deployment.files import write_file_atomically
from cellvpp.protocol.operator_log import Operation, OperationKind
from cellvpp.protocol.requests import LogOperation

_COMMIT_TIMEOUT_S: Final = 1.0
_DISK_TIMEOUT_S: Final = 2.0  # leaves a client the time to try another node
_RETRY_INTERVAL_S: Final = 1.0
_FLUSH_TIMEOUT_S: Final = 3.0
_MAX_LISTED_ID_COUNT: Final = 100
# These protect the network or repair the cluster, so they must not need the dispatcher's quorum.
_URGENT_KINDS: Final = ("derate", "confirm_disconnection", "recover")

_logger = logging.getLogger(__name__)


class _Record(msgspec.Struct, frozen=True):
    """A file's content. In 0.6.0 and earlier that was the operation itself."""

    checksum: str | None = None
    operation: msgspec.Raw = msgspec.Raw()


class OperationRecorder:
    """Keeps one file in `directory` for each operation whose newest record is uncommitted."""

    def __init__(self, backend: NodeBackend, directory: Path) -> None:
        self._backend = backend
        self._directory = directory
        self._uncommitted = asyncio.Queue[tuple[Path, Operation]]()
        for path in sorted(directory.glob("*.json"), key=lambda path: path.stat().st_mtime_ns):
            try:
                operation = _decode_record(path.read_bytes())
            except (OSError, ValueError) as error:  # it may be the only copy, so it is kept
                _logger.error("damaged operation skipped", extra={"reason": f"{path}: {error}"})
            else:
                self._uncommitted.put_nowait((path, operation))

    @asynccontextmanager
    async def record_operation(
        self, kind: OperationKind, operator: str | None, arguments: dict[str, Any]
    ) -> AsyncIterator[None]:
        """Log the request that the block runs. Raises `ApiError` instead if it may not run."""
        operation = Operation(
            id=secrets.token_hex(8),
            requested_at=datetime.now(UTC),
            operator=operator,
            kind=kind,
            arguments={name: _shorten_list(value) for name, value in arguments.items()},
        )
        is_urgent, is_committed = kind in _URGENT_KINDS, False
        path, copier = self._directory / f"{operation.id}.json", self._backend.operation_copier
        failure = await self._store_first_record(path, operation)
        is_urgent &= not failure  # only a commit can stand in for the file
        try:
            is_committed = await self._try_commit(
                operation, _COMMIT_TIMEOUT_S if is_urgent else None
            )
            if not (is_committed or is_urgent):
                message = failure or "dispatcher group 0 could not log the request"
                raise ApiError("unavailable", message)
            # A recovery must run even if only this node is left, with the only copy of its result.
            if not (is_committed or await copier.copy_operation(operation) or kind == "recover"):
                raise ApiError("unavailable", "too few nodes could store the request's record")
            yield
            operation = replace(operation, outcome="done")
        except ApiError as error:
            outcome = "unknown" if error.is_outcome_unknown else "refused"
            operation = replace(operation, outcome=outcome, error=str(error))
            raise
        finally:
            with suppress(OSError):  # the first record remains, and the outcome is still sent
                await _store_operation(path, operation)
            if is_committed and await self._try_commit(operation, _COMMIT_TIMEOUT_S):
                _delete_record(path)
            else:
                self._uncommitted.put_nowait((path, operation))
                if is_committed or is_urgent:
                    await copier.copy_operation(operation)

    async def store_copy(self, operation: Operation) -> None:
        """Keep another node's record until it is committed. Each version has its own file."""
        path = self._directory / f"{operation.id}-{secrets.token_hex(4)}.json"
        await _store_operation(path, operation)
        self._uncommitted.put_nowait((path, operation))

    async def commit_stored_operations(self) -> None:
        while True:
            path, operation = await self._uncommitted.get()
            while not await self._try_commit(operation, None):
                await asyncio.sleep(_RETRY_INTERVAL_S)
            _delete_record(path)
            self._uncommitted.task_done()

    async def wait_for_stored_operations(self) -> None:
        """Return once the log has every record that this node keeps, or raise `ApiError`."""
        try:
            await asyncio.wait_for(self._uncommitted.join(), _FLUSH_TIMEOUT_S)
        except TimeoutError:
            raise ApiError("unavailable", "this node has records that are not logged yet") from None

    async def _store_first_record(self, path: Path, operation: Operation) -> str | None:
        """Return why the disk has refused it. Raise `ApiError` if the disk does not respond."""
        try:
            await _store_operation(path, operation)
        except OSError as error:
            message = f"cannot store the request's record: {error}"
            if not isinstance(error, TimeoutError):
                return message
            # The file may still appear, without an outcome.
            refused = replace(operation, outcome="refused", error=message)
            self._uncommitted.put_nowait((path, refused))
            raise ApiError("unavailable", message) from error
        return None

    async def _try_commit(self, operation: Operation, timeout_s: float | None) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                return isinstance(await self._backend.submit(LogOperation(operation)), bytes)
        return False


def _encode_record(operation: Operation) -> bytes:
    content = msgspec.json.encode(operation)
    return msgspec.json.encode(_Record(xxhash.xxh3_64_hexdigest(content), msgspec.Raw(content)))


def _decode_record(content: bytes) -> Operation:
    """Raises `ValueError` if `content` is damaged."""
    record = msgspec.json.decode(content, type=_Record)
    if record.operation:
        content = bytes(record.operation)
        if xxhash.xxh3_64_hexdigest(content) != record.checksum:
            raise ValueError(f"its operation does not have the checksum {record.checksum}")
    return msgspec.json.decode(content, type=Operation)


async def _store_operation(path: Path, operation: Operation) -> None:
    """The write may still complete after this has raised `TimeoutError`."""
    write = asyncio.to_thread(write_file_atomically, path, _encode_record(operation))
    try:
        await asyncio.wait_for(write, _DISK_TIMEOUT_S)
    except TimeoutError:
        raise TimeoutError(f"the disk did not respond within {_DISK_TIMEOUT_S:g} s") from None


def _delete_record(path: Path) -> None:
    """A record that remains is sent again after a restart, which changes nothing."""
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        _logger.warning("committed operation not deleted", extra={"reason": f"{path}: {error}"})


def _shorten_list(value: Any) -> Any:
    if isinstance(value, list | tuple) and len(value) > _MAX_LISTED_ID_COUNT:
        return [*value[:_MAX_LISTED_ID_COUNT], f"and {len(value) - _MAX_LISTED_ID_COUNT} more"]
    return value
