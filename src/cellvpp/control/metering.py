"""Collects the meter readings of a dispatch from several senders."""

from collections.abc import Callable
from typing import Final, Generic, TypeVar

from cellvpp.control.context import HeadContext

_Reading = TypeVar("_Reading")

MAX_OPEN_COUNT: Final = 64


class MeterCollector(Generic[_Reading]):
    """Passes on a dispatch's readings once, when all are in or `timeout_s` after the first."""

    def __init__(
        self,
        context: HeadContext,
        sender_count: int,
        timeout_s: float,
        on_complete: Callable[[int, dict[int, _Reading]], None],
    ) -> None:
        self._context = context
        self._sender_count = sender_count
        self._timeout_s = timeout_s
        self._on_complete = on_complete
        self._readings: dict[int, dict[int, _Reading]] = {}
        self._newest_sequence = 0

    def add(self, sequence: int, sender: int, reading: _Reading) -> None:
        if sequence > self._newest_sequence and len(self._readings) < MAX_OPEN_COUNT:
            self._newest_sequence = sequence
            self._readings[sequence] = {}
            self._context.call_later(self._timeout_s, lambda: self._complete_sequence(sequence))
        if sequence in self._readings:
            self._readings[sequence][sender] = reading
            if len(self._readings[sequence]) == self._sender_count:
                self._complete_sequence(sequence)

    def _complete_sequence(self, sequence: int) -> None:
        if sequence in self._readings:
            self._on_complete(sequence, self._readings.pop(sequence))
