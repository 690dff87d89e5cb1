"""Divides a round's work on operator limits into steps of bounded cost."""

from collections.abc import Iterator
from typing import Final

_HOMES_PER_STEP: Final = 200_000  # which take a few milliseconds
_HOMES_PER_LIMIT: Final = 25_000  # which take as long as a limit's fixed cost


class StepPacer:
    """A busy node serves all other tasks at each yield, so small limits share a step."""

    def __init__(self) -> None:
        self._home_count = 0

    def count_limit(self, home_count: int = 0) -> Iterator[None]:
        """Count the work on one limit with `home_count` homes, and yield if the step is full."""
        self._home_count += _HOMES_PER_LIMIT + home_count
        if self._home_count >= _HOMES_PER_STEP:
            self._home_count = 0
            yield
