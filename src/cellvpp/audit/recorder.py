"""Where the field-side records of one shard go."""

from collections.abc import Callable
from typing import NamedTuple

from cellvpp.audit.records import FieldRecord


class Recorder(NamedTuple):
    shard: int
    get_time_s: Callable[[], float]
    append: Callable[[FieldRecord], None]

    def create_header(self) -> tuple[int, float]:
        """Return the first two fields of a record."""
        return self.shard, self.get_time_s()
