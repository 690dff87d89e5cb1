"""Keeps samples on disk until their period has been summed and peers have had time to copy them.

Only the arrival of samples finishes a period, so this node's wall clock plays no part. The
shard's primary replica sums a period at once. Another does so only if it lacks the result by the
time at which it would delete the samples.

A sample's file spans the time since the previous logged sample, so the names form a chain. A
sample is known to be logged once another continues from it. A summation also leaves a checkpoint
of the homes' energy counters, which outlives its samples, and from which the next period starts.
"""

import logging
import math
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Final, NamedTuple

import msgspec
from polars.exceptions import PanicException

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.history.counters import Checkpoint, ShardCounters
from cellvpp.history.files import SAMPLE_KIND, HistoryFile, HistoryFiles
from cellvpp.history.moves import close_arrivals, store_departures
from cellvpp.history.store import HistoryStore
from cellvpp.history.summation import sum_period
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S, PERIOD_S, FailedPeriod, HistorySample

# After this time without a new sample, an open period is summed, and a closed one is deleted.
IDLE_TIMEOUT_S: Final = 2 * MAX_SAMPLE_INTERVAL_S
RETRY_INTERVAL_S: Final = 30  # of a summation that has failed
_SAMPLE_DECODER: Final = create_decoder(HistorySample)
_CHECKPOINT_DECODER: Final = create_decoder(Checkpoint)
_CHECKPOINT_EXTENSION: Final = "counters"

_logger = logging.getLogger(__name__)


@dataclass
class _Period:
    samples: list[HistoryFile]
    changed_s: float
    is_summed: bool = False
    failed_s: float = -math.inf  # when its summation last failed


class _PeriodFiles(NamedTuple):
    own: set[HistoryFile]
    manifests: set[HistoryFile]
    # Any checkpoint before it, its own samples, the one that closes it, and that one's successor.
    samples: list[HistoryFile]
    is_closed: bool


class _Manifest(msgspec.Struct):
    """The files of rows that were summed from some samples."""

    sample_paths: list[str]
    row_paths: list[str]


def get_sample_directory(shard_id: int) -> str:
    return f"{SAMPLE_KIND}/{shard_id}"


def get_period_start_s(file: HistoryFile) -> int:
    """A sample covers the time before it."""
    return (file.end_s - 1) // PERIOD_S * PERIOD_S


def list_pending_periods(files: HistoryFiles) -> set[tuple[int, int]]:
    """Return each shard and period that is still open, or lacks the rows of all its samples."""
    pending = set()
    for directory in files.list_directories([SAMPLE_KIND]):
        for start_s, period in _group_files(files.list_files(directory)).items():
            has_rows = (_has_rows(files, file, period.samples) for file in period.manifests)
            if period.samples and not (period.is_closed and any(has_rows)):
                pending.add((_get_shard_id(directory), start_s))
    return pending


def find_newest_sample_times_s(files: HistoryFiles) -> dict[int, int]:
    """Return the time of the newest sample by shard."""
    times_s: dict[int, int] = {}
    for directory in files.list_directories([SAMPLE_KIND]):
        samples = [file for file in files.list_files(directory) if file.path.endswith(".sample")]
        if samples:
            times_s[_get_shard_id(directory)] = max(file.end_s for file in samples)
    return times_s


def _get_shard_id(directory: str) -> int:
    return int(directory.partition("/")[2])


def _group_files(files: list[HistoryFile]) -> dict[int, _PeriodFiles]:
    """Return one shard's files by the start of their period, in order."""
    checkpoints, periods = _list_checkpoints(files), {}
    files = [file for file in files if file not in checkpoints]
    all_samples = [file for file in files if file.path.endswith(".sample")]
    for start_s in sorted(set(map(get_period_start_s, files))):
        own = {file for file in files if get_period_start_s(file) == start_s}
        samples, is_closed = _select_samples(all_samples, start_s)
        inputs = _select_checkpoint(checkpoints, samples, start_s) + samples
        periods[start_s] = _PeriodFiles(own, own.difference(all_samples), inputs, is_closed)
    return periods


def _list_checkpoints(files: list[HistoryFile]) -> list[HistoryFile]:
    return [file for file in files if file.path.endswith(_CHECKPOINT_EXTENSION)]


def _select_checkpoint(
    checkpoints: list[HistoryFile], samples: list[HistoryFile], start_s: int
) -> list[HistoryFile]:
    """Return the checkpoint that has all the time which earlier periods count, if it is here.

    The length of a checkpoint's span is the time that its period's samples have covered.
    """
    if not samples or (first := samples[0]).start_s == first.end_s:
        return []
    is_previous_sampled = first.start_s > start_s - PERIOD_S  # or else nothing sums that period
    has_closed_previous = is_previous_sampled and first.end_s <= start_s + MAX_SAMPLE_INTERVAL_S
    least_s = start_s if has_closed_previous else min(first.start_s, start_s)
    usable = [each for each in checkpoints if least_s <= each.end_s <= start_s]
    return sorted(usable, key=lambda each: (each.end_s, -each.start_s))[-1:]


def _select_samples(files: list[HistoryFile], start_s: int) -> tuple[list[HistoryFile], bool]:
    """Return the samples that a period is summed from, by time, and whether they close it.

    Of the samples that continue from the same one, only the latest can be logged. A file that
    spans no time is outside the chain, as are those of 0.4.0.
    """
    end_s = start_s + PERIOD_S
    nearby = [each for each in files if start_s < each.end_s <= end_s + MAX_SAMPLE_INTERVAL_S]
    latest = {each.start_s: each for each in nearby if each.start_s < each.end_s}
    samples = []
    for sample in sorted(nearby, key=lambda each: each.end_s):
        is_chained = sample.start_s < sample.end_s
        if not is_chained or latest[sample.start_s] == sample:
            samples.append(sample)
            if sample.end_s >= end_s:
                successors = [each for each in files if each.end_s > each.start_s == sample.end_s]
                if is_chained and successors:
                    return [*samples, successors[0]], True
                return samples, not is_chained
    return samples, False


def _has_rows(files: HistoryFiles, manifest_file: HistoryFile, samples: list[HistoryFile]) -> bool:
    """Return whether the manifest is intact and covers all of `samples`, and its rows are here."""
    if (content := files.read_file(manifest_file)) is None:
        return False
    manifest = msgspec.json.decode(content, type=_Manifest)
    has_samples = all(each.path in manifest.sample_paths for each in samples)
    return has_samples and all((files.root / path).exists() for path in manifest.row_paths)


class SampleSpool:
    def __init__(self, files: HistoryFiles) -> None:
        self._files, self._store = files, HistoryStore(files)
        self._periods: dict[str, dict[int, _Period]] = defaultdict(dict)  # by directory and start

    def store_sample(self, sample: HistorySample) -> None:
        directory = get_sample_directory(sample.shard)
        since_s = sample.time_s if sample.since_s is None else sample.since_s
        self._files.create_file(directory, since_s, sample.time_s, ENCODER.encode(sample), "sample")

    def finish_periods(self, directory: str, now_s: float, is_primary: bool = True) -> None:
        """Write the rows of a shard's finished periods, and again if a late sample has arrived."""
        periods, files = self._periods[directory], self._files.list_files(directory)
        checkpoints = _list_checkpoints(files)
        for start_s, (own, manifests, samples, is_closed) in _group_files(files).items():
            period = periods.get(start_s)
            if period is None or period.samples != samples:
                period = periods[start_s] = _Period(samples, now_s)
            idle_s = now_s - period.changed_s
            if not period.is_summed and ((is_closed and is_primary) or idle_s > IDLE_TIMEOUT_S):
                if now_s >= period.failed_s + RETRY_INTERVAL_S:
                    period.is_summed = self._sum_samples(directory, start_s, manifests, samples)
                    period.failed_s = -math.inf if period.is_summed else now_s
                    if _list_checkpoints(self._files.list_files(directory)) != checkpoints:
                        return self.finish_periods(directory, now_s, is_primary)
            elif idle_s > IDLE_TIMEOUT_S + (0 if is_closed else PERIOD_S):
                used = [each for each in checkpoints if each.end_s <= start_s]
                self._files.supersede_files([*own - manifests, *manifests, *used])
                del periods[start_s]
        return None

    def list_failed_periods(self) -> list[FailedPeriod]:
        """Another thread may call this during `finish_periods`."""
        return [
            FailedPeriod(_get_shard_id(directory), datetime.fromtimestamp(start_s, UTC))
            for directory, periods in self._periods.copy().items()
            for start_s, period in periods.copy().items()
            if period.failed_s > -math.inf
        ]

    def _sum_samples(
        self, directory: str, start_s: int, manifests: set[HistoryFile], samples: list[HistoryFile]
    ) -> bool:
        """Return whether the period has its rows. A failure must not stop the later periods."""
        try:
            if not any(_has_rows(self._files, manifest, samples) for manifest in manifests):
                self._write_rows(directory, start_s, samples)
        except (Exception, PanicException):
            _logger.exception("summation of %s failed for start_s=%d", directory, start_s)
            return False
        return True

    def _write_rows(self, directory: str, start_s: int, files: list[HistoryFile]) -> None:
        manifest, checkpoint, samples = _Manifest([], []), None, []
        for file in files:
            if content := self._files.read_file(file):
                manifest.sample_paths.append(file.path)
                if file.path.endswith(_CHECKPOINT_EXTENSION):
                    checkpoint = _CHECKPOINT_DECODER.decode(content)
                else:
                    samples.append(_SAMPLE_DECODER.decode(content))
        if not samples:
            return
        counters = ShardCounters(checkpoint)
        close_arrivals(self._files, start_s, counters)
        tables = sum_period(start_s, samples, counters)
        has_counters = any(sample.counter_parts for sample in samples)
        del samples  # they are larger than the rows
        if has_counters:
            store_departures(self._files, start_s, counters, len(files))
            span_s = counters.end_s - counters.booked_s, counters.end_s
            content = ENCODER.encode(counters.create_checkpoint())
            path = self._files.create_file(directory, *span_s, content, _CHECKPOINT_EXTENSION)
            manifest.row_paths.append(path)
        del counters
        if not all(self._store.covers_rows(axis, start_s, table) for axis, table in tables.items()):
            for axis, table in tables.items():
                manifest.row_paths += self._store.write_rows(axis, start_s, table)
        content = msgspec.json.encode(manifest)
        self._files.create_file(directory, start_s, start_s + PERIOD_S, content, "manifest")
