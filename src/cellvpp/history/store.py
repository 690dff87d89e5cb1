"""One node's history as Parquet files: AXIS/FIRST_ID/START-END-DIGEST.parquet.

A directory holds a block of consecutive ids, so reading one element opens few files. Each period
arrives as a file of its own. Finished hours and then days are merged, sorted by id and time.
"""

import io
import logging
import threading
from collections import defaultdict
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import polars as pl
import xxhash

from cellvpp.deployment.files import write_file_atomically
from cellvpp.protocol.history import (
    CAUSE_COLUMNS,
    CAUSE_NAMES,
    COLUMN_NAMES,
    PERIOD_S,
    RETENTION_S,
    VOLTAGE_COLUMNS,
    HistoryQuery,
    HistoryReply,
    HistoryRows,
)

BLOCK_SIZE: Final = 16_384
_ELEMENTS_PER_ROW_GROUP: Final = 512
_MERGED_SPANS_S: Final = (3600, 86_400)
_CAUSES: Final = pl.col([COLUMN_NAMES[column] for column in CAUSE_COLUMNS])
_VOLTAGES: Final = pl.col([COLUMN_NAMES[column] for column in VOLTAGE_COLUMNS])

_logger = logging.getLogger(__name__)


class _File(NamedTuple):
    start_s: int
    end_s: int
    path: Path


class HistoryStore:
    """One thread may run `compact_files` while another writes and reads."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._deletion_lock = threading.Lock()

    def write_rows(self, rows: HistoryRows) -> None:
        table = pl.DataFrame({"id": rows.ids, **dict(zip(COLUMN_NAMES, rows.values, strict=True))})
        table = table.select(
            pl.col("id").cast(pl.Int32),
            pl.lit(1000 * rows.start_s).cast(pl.Datetime("ms", "UTC")).alias("start"),
            *COLUMN_NAMES,
        ).with_columns(
            _CAUSES.replace_strict(dict(enumerate(CAUSE_NAMES)), return_dtype=pl.Enum(CAUSE_NAMES)),
            _VOLTAGES.replace(0, None),
        )
        for _, block in table.group_by(pl.col("id") // BLOCK_SIZE):
            directory = self._get_directory(rows.axis, block["id"][0])
            _write_file(directory, rows.start_s, rows.start_s + PERIOD_S, block)

    def read_rows(self, query: HistoryQuery) -> HistoryReply:
        """Return the stored periods, in any order and possibly more than once."""
        directory, start_s = (
            self._get_directory(query.axis, query.element_id),
            pl.col("start").dt.epoch("s"),
        )
        with self._deletion_lock:
            scans = [
                pl.scan_parquet(file.path, glob=False)
                .filter(pl.col("id") == query.element_id)
                .with_columns(start_s, _CAUSES.to_physical(), _VOLTAGES.fill_null(0))
                .filter(pl.col("start").is_between(query.since_s, query.until_s, closed="left"))
                .select("start", *COLUMN_NAMES)
                for file in _list_files(directory)
                if file.start_s < query.until_s and file.end_s > query.since_s
            ]
            tables = [table.to_numpy() for table in pl.collect_all(scans)]
        values = np.concatenate([np.empty((0, 1 + len(COLUMN_NAMES)), np.int64), *tables]).T
        return HistoryReply(
            query.query_id, values[0].copy(), values[1:].astype(np.int32, order="C")
        )

    def compact_files(self, now_s: int) -> None:
        """Merge the hours and days that ended by `now_s`, and delete the days beyond retention."""
        for directory in self._directory.glob("*/*/"):
            try:
                self._delete_oldest_days(directory, now_s)
                for span_s in _MERGED_SPANS_S:
                    self._merge_spans(directory, span_s, now_s)
            except (OSError, pl.exceptions.PolarsError):
                _logger.exception("cannot compact history", extra={"directory": str(directory)})

    def _delete_oldest_days(self, directory: Path, now_s: int) -> None:
        """Delete one expired file at most, so a clock that is briefly wrong cannot erase much."""
        files = _list_files(directory)
        self._delete_files([file for file in files[:1] if file.end_s <= now_s - RETENTION_S])

    def _merge_spans(self, directory: Path, span_s: int, now_s: int) -> None:
        files_by_start: dict[int, list[_File]] = defaultdict(list)
        for file in _list_files(directory):
            if file.end_s - file.start_s <= span_s:
                files_by_start[file.start_s - file.start_s % span_s].append(file)
        for start_s, files in files_by_start.items():
            if len(files) > 1 and start_s + span_s <= now_s:
                table = pl.read_parquet([file.path for file in files], glob=False)
                table = table.sort("id", "start", "observed_s")
                key = pl.col("id", "start")
                table = table.filter(pl.any_horizontal(key.ne_missing(key.shift(-1))))
                path = _write_file(directory, start_s, start_s + span_s, table)
                self._delete_files([file for file in files if file.path != path])

    def _delete_files(self, files: list[_File]) -> None:
        with self._deletion_lock:
            for file in files:
                file.path.unlink()

    def _get_directory(self, axis: str, element_id: int) -> Path:
        return self._directory / axis / str(element_id - element_id % BLOCK_SIZE)


def _list_files(directory: Path) -> list[_File]:
    names = ((path.name.split("-"), path) for path in directory.glob("*.parquet"))
    return sorted(_File(int(start), int(end), path) for (start, end, _), path in names)


def _write_file(directory: Path, start_s: int, end_s: int, table: pl.DataFrame) -> Path:
    content = io.BytesIO()
    row_group_size = max(BLOCK_SIZE, _ELEMENTS_PER_ROW_GROUP * (end_s - start_s) // PERIOD_S)
    table.write_parquet(content, row_group_size=row_group_size)
    path = directory / f"{start_s}-{end_s}-{xxhash.xxh3_64_hexdigest(content.getbuffer())}.parquet"
    write_file_atomically(path, content.getvalue())
    return path
