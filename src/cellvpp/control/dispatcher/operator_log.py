"""The operator log, as part of the dispatcher's replicated state."""

from typing import Final

from msgspec.structs import replace

from cellvpp.protocol.operator_log import Operation, OperationPage
from cellvpp.protocol.requests import ListOperations

RETAINED_OPERATION_COUNT: Final = 100_000  # a year, at one every 5 minutes


class OperatorLog:
    """The newest operations, numbered in the order in which they were first logged."""

    def __init__(self, operations: list[Operation]) -> None:
        self.operations = operations
        self._numbers = {operation.id: operation.number for operation in operations}

    def store_operation(self, operation: Operation) -> None:
        """Add `operation`, or its outcome. A repeated or late copy changes nothing."""
        if number := self._numbers.get(operation.id):
            index = number - self._first_number
            if self.operations[index].outcome == "unknown":
                self.operations[index] = replace(operation, number=number)
            return
        number = self._numbers[operation.id] = self._first_number + len(self.operations)
        self.operations.append(replace(operation, number=number))
        if len(self.operations) > RETAINED_OPERATION_COUNT:
            del self._numbers[self.operations.pop(0).id]

    def list_page(self, query: ListOperations) -> OperationPage:
        indices = range(len(self.operations))
        if query.cursor is not None:
            index = query.cursor - self._first_number
            indices = indices[: max(index, 0)] if query.descending else indices[max(index + 1, 0) :]
        indices = indices[::-1] if query.descending else indices
        operations = [self.operations[index] for index in indices[: query.limit]]
        next_cursor = operations[-1].number if len(indices) > query.limit else None
        return OperationPage(operations=operations, next_cursor=next_cursor)

    @property
    def _first_number(self) -> int:
        return self.operations[0].number if self.operations else 1
