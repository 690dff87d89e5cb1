"""Keeps samples on disk until their period has been summed and peers have had time to copy them.

Only the arrival of samples finishes a period, so this node's wall clock plays no part. The
shard's primary replica sums a period at once. Another does so only if it lacks the result by the
time at which it would delete the samples.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Final

import msgspec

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


class _Manifest(msgspec.Struct):
    """The files of rows that were summed from some samples."""

    sample_paths: list[str]
    row_paths: list[str]


def get_sample_directory(shard_id: int) -> str:
    return f"{SAMPLE_KIND}/{shard_id}"


def get_period_start_s(file: HistoryFile) -> int:
    """A sample covers the time before it."""
    return (file.end_s - 1) // PERIOD_S * PERIOD_S


def list_pending_starts_s(files: HistoryFiles) -> set[int]:
    """Return the periods of which some shard has samples that no replica has summed."""
    starts_s: set[int] = set()
    for directory in files.list_directories([SAMPLE_KIND]):
        listed = files.list_files(directory)
        summed = {file.start_s for file in listed if file.path.endswith(".manifest")}
        starts_s |= set(map(get_period_start_s, listed)) - summed
    return starts_s


class SampleSpool:
    def __init__(self, files: HistoryFiles) -> None:
        self._files, self._store = files, HistoryStore(files)
        self._periods: dict[str, dict[int, _Period]] = defaultdict(dict)  # by directory and start

    def store_sample(self, sample: HistorySample) -> None:
        directory = get_sample_directory(sample.shard)
        self._files.create_file(
            directory, sample.time_s, sample.time_s, ENCODER.encode(sample), "sample"
        )

    def finish_periods(self, directory: str, now_s: float, is_primary: bool = True) -> None:
        """Write the rows of a shard's finished periods, and again if a late sample has arrived."""
        files, periods = self._files.list_files(directory), self._periods[directory]
        all_samples = [file for file in files if file.path.endswith(".sample")]
        for start_s in sorted(set(map(get_period_start_s, files))):
            own = {file for file in files if get_period_start_s(file) == start_s}
            end_s, manifests = start_s + PERIOD_S, own.difference(all_samples)
            closing = [
                each for each in all_samples if 0 <= each.end_s - end_s <= MAX_SAMPLE_INTERVAL_S
            ]
            samples, period = sorted({*own - manifests, *closing[:1]}), periods.get(start_s)
            if period is None or period.samples != samples:
                period = periods[start_s] = _Period(samples, now_s)
            idle_s = now_s - period.changed_s
            if not period.is_summed and ((closing and is_primary) or idle_s > IDLE_TIMEOUT_S):
                if not any(self._has_rows(manifest, samples) for manifest in manifests):
                    self._write_rows(directory, start_s, samples)
                period.is_summed = True
            elif idle_s > IDLE_TIMEOUT_S + (0 if closing else PERIOD_S):
                self._files.supersede_files(sorted(own, reverse=True))  # the manifests last
                del periods[start_s]

    def _has_rows(self, manifest_file: HistoryFile, samples: list[HistoryFile]) -> bool:
        if (content := self._files.read_file(manifest_file)) is None:
            return False
        manifest = msgspec.json.decode(content, type=_Manifest)
        has_files = all((self._files.root / path).exists() for path in manifest.row_paths)
        return has_files and all(file.path in manifest.sample_paths for file in samples)

    def _write_rows(self, directory: str, start_s: int, files: list[HistoryFile]) -> None:
        samples = {
            file.path: _SAMPLE_DECODER.decode(content)
            for file in files
            if (content := self._files.read_file(file))
        }
        if not samples:
            return
        manifest = _Manifest(list(samples), [])
        for axis, table in sum_period(start_s, list(samples.values())).items():
            manifest.row_paths += self._store.write_rows(axis, start_s, table)
        content = msgspec.json.encode(manifest)
        self._files.create_file(directory, start_s, start_s + PERIOD_S, content, "manifest")
