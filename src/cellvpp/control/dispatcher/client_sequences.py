"""The last `client_sequence` of each client, which is part of the dispatcher's replicated state.

Every dispatch can come from a new client. So only the recent clients are kept by name. They are
then sealed into a *segment*: one immutable byte string of uint64, with the sorted hashes of their
identifiers followed by their sequences. A segment is a resident blob.
"""

import math
from array import array
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable
from typing import Final

import xxhash

from cellvpp.consensus.blobs import Part, create_blob
from cellvpp.control.dispatcher.report_archive import RETAINED_REPORT_COUNT

CLIENTS_PER_SEGMENT: Final = 4096
MAX_SEGMENT_COUNT: Final = math.ceil(RETAINED_REPORT_COUNT / CLIENTS_PER_SEGMENT)


def _hash_client_id(client_id: str) -> int:
    return xxhash.xxh3_64_intdigest(client_id.encode())


class ClientSequences:
    """Holds at least the clients of the newest `RETAINED_REPORT_COUNT` dispatches."""

    def __init__(self, unsealed: dict[str, int], segments: Iterable[Part]) -> None:
        self.unsealed = unsealed
        blobs = (create_blob(segment, is_resident=True) for segment in segments)
        self.segments = deque(blobs, MAX_SEGMENT_COUNT)  # oldest first

    def get_sequence(self, client_id: str) -> int | None:
        if client_id in self.unsealed:
            return self.unsealed[client_id]
        client_hash = _hash_client_id(client_id)
        for segment in reversed(self.segments):
            words = memoryview(segment.read_content()).cast("Q")
            client_count = len(words) // 2
            index = bisect_left(words, client_hash, hi=client_count - 1)
            if words[index] == client_hash:
                return words[client_count + index]
        return None

    def set_sequence(self, client_id: str, client_sequence: int) -> None:
        self.unsealed[client_id] = client_sequence
        if len(self.unsealed) >= CLIENTS_PER_SEGMENT:
            self._seal_segment()

    def _seal_segment(self) -> None:
        rows = zip(map(_hash_client_id, self.unsealed), self.unsealed.values(), strict=True)
        hashes, sequences = zip(*sorted(rows), strict=True)
        self.segments.append(create_blob(array("Q", hashes + sequences).tobytes(), True))
        self.unsealed = {}
