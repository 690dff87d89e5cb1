"""The records of the operator log. `Operation` is a stored format."""

from datetime import datetime
from typing import Any, Literal

import msgspec

from cellvpp.protocol.views import View

OperationKind = Literal[
    "set_limit",
    "lift_limit",
    "derate",
    "confirm_disconnection",
    "drain",
    "recover",
    "start_model_change",
    "confirm_model_change",
    "abort_model_change",
    "restore",
    "set_schedule",
    "cancel_block",
    "set_resource",
    "delete_resource",
]


class Operation(View, frozen=True, kw_only=True):
    """One request that changes the cluster. It is logged before it runs, and again after."""

    id: str
    number: int = 0  # its position in the log, from 1
    requested_at: datetime
    operator: str | None  # null if the request carried no personal token
    kind: OperationKind
    arguments: dict[str, Any]  # the request's parameters and body
    outcome: Literal["done", "refused", "unknown"] = "unknown"
    error: str | None = None


class OperationPage(View, frozen=True, kw_only=True):
    """Consecutive operations. More follow until `next_cursor` is null."""

    operations: list[Operation]
    next_cursor: int | None


class OperationCopy(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Asks another node to store an uncommitted record, and to commit it when it can."""

    copy_id: int
    operation: Operation


class CopyStored(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The answer to an `OperationCopy` that is on the disk."""

    copy_id: int


CopyMessage = OperationCopy | CopyStored
