"""Keeps samples on disk until their period has been summed and peers have had time to copy them.

Only the arrival of samples finishes a period, so this node's wall clock plays no part.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Final

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.history.files import SAMPLE_KIND, HistoryFile, HistoryFiles
from cellvpp.history.store import HistoryStore
from cellvpp.history.summation import sum_period
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S, PERIOD_S, HistorySample

# After this time without a new sample, an open period is summed, and a closed one is deleted.
IDLE_TIMEOUT_S: Final = 2 * MAX_SAMPLE_INTERVAL_S
_SAMPLE_DECODER: Final = create_decoder(HistorySample)


@dataclass
class _Period:
    samples: list[HistoryFile]  # its own, and the one that closes it
    changed_s: float
    is_summed: bool = False


def get_period_start_s(sample: HistoryFile) -> int:
    """A sample covers the time before it."""
    return (sample.start_s - 1) // PERIOD_S * PERIOD_S


class SampleSpool:
    def __init__(self, files: HistoryFiles) -> None:
        self._files, self._store = files, HistoryStore(files)
        self._periods: dict[str, dict[int, _Period]] = defaultdict(dict)  # by directory and start

    def store_sample(self, sample: HistorySample) -> None:
        directory = f"{SAMPLE_KIND}/{sample.shard}"
        self._files.create_file(directory, sample.time_s, sample.time_s, ENCODER.encode(sample))

    def finish_periods(self, directory: str, now_s: float) -> None:
        """Write the rows of a shard's finished periods, and again if a late sample has arrived."""
        files, periods = self._files.list_files(directory), self._periods[directory]
        for start_s in sorted(set(map(get_period_start_s, files))):
            own = [file for file in files if get_period_start_s(file) == start_s]
            end_s = start_s + PERIOD_S
            closing = [file for file in files if 0 <= file.start_s - end_s <= MAX_SAMPLE_INTERVAL_S]
            samples, period = sorted({*own, *closing[:1]}), periods.get(start_s)
            if period is None or period.samples != samples:
                period = periods[start_s] = _Period(samples, now_s)
            idle_s = now_s - period.changed_s
            if not period.is_summed and (closing or idle_s > IDLE_TIMEOUT_S):
                self._write_rows(start_s, samples)
                period.is_summed = True
            elif idle_s > IDLE_TIMEOUT_S + (0 if closing else PERIOD_S):
                self._files.supersede_files(own)
                del periods[start_s]

    def _write_rows(self, start_s: int, files: list[HistoryFile]) -> None:
        contents = filter(None, map(self._files.read_file, files))
        if samples := list(map(_SAMPLE_DECODER.decode, contents)):
            for axis, table in sum_period(start_s, samples).items():
                self._store.write_rows(axis, start_s, table)
