"""Passes the energy counters of the homes that change shard from the old summation to the new.

Invariant: a home's rows and backfill in all shards add up to the difference of its counters.

The old shard stores a `Departure`, which every replica of any shard fetches. The new shard does
not wait for it: it keeps an *open arrival*, with the home's first reading. A later period, which
has given the file at least 5 minutes to arrive, closes the arrival and backfills the difference.
"""

from typing import Final

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.history.counters import Departure, ShardCounters
from cellvpp.history.files import DEPARTURE_KIND, HistoryFiles
from cellvpp.protocol.history import PERIOD_S

DEPARTURE_DIRECTORY: Final = f"{DEPARTURE_KIND}/0"
_MAX_DELAY_S: Final = 86_400  # of a departure's file; counters wrap in a shorter outage
_DECODER: Final = create_decoder(Departure)


def store_departures(
    files: HistoryFiles, start_s: int, counters: ShardCounters, sample_count: int
) -> None:
    """Store the homes that have left in the period `start_s`, which had `sample_count` samples."""
    for model_version, checkpoint in counters.departures:
        content = ENCODER.encode(Departure(model_version, sample_count, checkpoint))
        files.create_file(DEPARTURE_DIRECTORY, start_s, start_s + PERIOD_S, content, "counters")


def close_arrivals(files: HistoryFiles, start_s: int, counters: ShardCounters) -> None:
    """Apply the departures of the periods before `start_s` to the open arrivals of `counters`.

    The newest go first, because each can pass on an arrival that was still open in its shard.
    """
    if not counters.has_open_arrivals():
        return
    departures: list[Departure] = [
        _DECODER.decode(content)
        for file in files.list_files(DEPARTURE_DIRECTORY)
        if start_s - _MAX_DELAY_S < file.end_s <= start_s and (content := files.read_file(file))
    ]
    departures.sort(key=lambda each: (each.model_version, each.sample_count), reverse=True)
    for departure in departures:
        counters.apply_departure(departure)
