"""One node's rows as Parquet files, in a directory for each axis and block of consecutive ids.

Each period is a file of its own. Finished hours and then days are merged, sorted by id and time,
so reading one element opens few files.
"""

import io
import os
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Final

import polars as pl

from cellvpp.grid.ids import Axis
from cellvpp.history.files import BLOCK_SIZE, HistoryFile, HistoryFiles
from cellvpp.history.rows import SCHEMA, convert_to_start, deduplicate_rows
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.history import PERIOD_S, RETENTION_S

_ELEMENTS_PER_ROW_GROUP: Final = 512
_ELEMENTS_PER_SORT: Final = 2048  # bounds a merge's temporary memory
_MERGED_SPANS_S: Final = (3600, 86_400)


def get_directory(axis: Axis, element_id: int) -> str:
    return f"{axis}/{element_id - element_id % BLOCK_SIZE}"


class HistoryStore:
    def __init__(self, files: HistoryFiles) -> None:
        self._files = files

    def write_rows(self, axis: Axis, start_s: int, table: pl.DataFrame) -> list[str]:
        """Return the paths of the new files."""
        return [
            self._write_file(get_directory(axis, block["id"][0]), start_s, PERIOD_S, block)
            for _, block in table.group_by(pl.col("id") // BLOCK_SIZE, maintain_order=True)
        ]

    def read_rows(
        self, axis: Axis, element_id: int, starts_s: range, doubtful_starts_s: Sequence[int] = ()
    ) -> pl.DataFrame:
        """Return the element's rows, after verifying the files of `doubtful_starts_s`, in order.

        A read that fails is repeated on verified files.
        """
        directory = get_directory(axis, element_id)
        self._verify_files(directory, doubtful_starts_s)
        try:
            return self._scan_rows(directory, element_id, starts_s)
        except (OSError, pl.exceptions.PolarsError, pl.exceptions.PanicException):
            self._verify_files(directory, starts_s)
            return self._scan_rows(directory, element_id, starts_s)

    def iterate_rows(self, axis: Axis, ids: Int32Array, starts_s: range) -> Iterator[pl.DataFrame]:
        """Yield the rows of `ids`, which are sorted and in one block, in batches of elements."""
        directory = get_directory(axis, int(ids[0]))
        contents: dict[HistoryFile, bytes | None] = {}
        # A merge can replace listed files before they are read.
        while files := [
            file
            for file in self._files.list_files(directory)
            if _overlaps(file, starts_s) and file not in contents
        ]:
            contents |= {file: self._files.read_file(file) for file in files}
        scans = [_scan_file(content) for content in contents.values() if content]
        since, until = (convert_to_start(pl.lit(each)) for each in (starts_s.start, starts_s.stop))
        is_in_period = pl.col("start").is_between(since, until, "left")
        for first in range(0, len(ids), _ELEMENTS_PER_SORT):
            batch = ids[first : first + _ELEMENTS_PER_SORT]
            is_in_batch = pl.col("id").is_between(int(batch[0]), int(batch[-1]))
            tables = pl.collect_all(scan.filter(is_in_batch, is_in_period) for scan in scans)
            rows = pl.concat([SCHEMA.to_frame(), *tables]).filter(pl.col("id").is_in(batch))
            yield deduplicate_rows(rows) if len(scans) > 1 else rows

    def covers_rows(self, axis: Axis, start_s: int, table: pl.DataFrame) -> bool:
        """Return whether 0.4.0 has summed as much of the period as `table`, in each of its blocks.

        Its rows have no `sample_count`, so each would compete on its own with a new copy, and a
        cell could come from another summation than its homes.
        """
        blocks = table.group_by(pl.col("id") // BLOCK_SIZE, maintain_order=True)
        return all(self._covers_block(axis, start_s, block) for _, block in blocks)

    def _covers_block(self, axis: Axis, start_s: int, table: pl.DataFrame) -> bool:
        scans = [
            _scan_file(content).filter(
                pl.col("sample_count").is_null(),
                pl.col("start").dt.epoch("s") == start_s,
                pl.col("shard") == table["shard"][0],
            )
            for file in self._files.list_files(get_directory(axis, table["id"][0]))
            if file.start_s <= start_s < file.end_s and (content := self._files.read_file(file))
        ]
        stored = deduplicate_rows(pl.concat([SCHEMA.to_frame(), *pl.collect_all(scans)]))
        return 0 < table["observed_s"].sum() <= stored["observed_s"].sum()

    def merge_files(self, directory: str, until_s: float) -> None:
        """Merge the files of each hour and day that has ended by `until_s`."""
        for span_s in _MERGED_SPANS_S:
            files_by_start: dict[int, list[HistoryFile]] = defaultdict(list)
            for file in self._files.list_files(directory):
                if file.end_s - file.start_s <= span_s:
                    files_by_start[file.start_s - file.start_s % span_s].append(file)
            for start_s, files in files_by_start.items():
                if len(files) > 1 and start_s + span_s <= until_s:
                    self._merge_span(directory, start_s, span_s, files)

    def delete_oldest_file(self, directory: str, now_s: float) -> None:
        """Delete one expired file at most, so a clock that is briefly wrong cannot erase much."""
        for files in (self._files, self._files.damaged):
            oldest = files.list_files(directory)[:1]
            files.delete_files(file for file in oldest if file.end_s <= now_s - RETENTION_S)

    def _merge_span(
        self, directory: str, start_s: int, span_s: int, files: list[HistoryFile]
    ) -> None:
        """An input that has all the rows is kept, so replicas converge on the same files."""
        scans = {
            file: _scan_file(content) for file in files if (content := self._files.read_file(file))
        }
        if len(scans) < 2:
            return
        rows, first_id = pl.concat(scans.values()), int(directory.partition("/")[2])
        merged = pl.concat(
            deduplicate_rows(
                rows.filter(
                    pl.col("id").is_between(low_id, low_id + _ELEMENTS_PER_SORT - 1)
                ).collect()
            )
            for low_id in range(first_id, first_id + BLOCK_SIZE, _ELEMENTS_PER_SORT)
        )
        totals = pl.col("observed_s", "sample_count").cast(pl.Int64).sum()
        merged_totals = merged.select(totals).row(0)
        paths = [
            file.path
            for file, scan in scans.items()
            if scan.select(totals).collect().row(0) == merged_totals
        ]
        path = paths[0] if paths else self._write_file(directory, start_s, span_s, merged)
        self._files.supersede_files([file for file in scans if file.path != path])

    def _scan_rows(self, directory: str, element_id: int, starts_s: range) -> pl.DataFrame:
        """A row outside its file's span is damage that no doubt about its period would find."""
        start_s = pl.col("start").dt.epoch("s")
        tables = pl.collect_all(
            _scan_file(os.fspath(self._files.root / file.path)).filter(
                pl.col("id") == element_id,
                start_s >= max(starts_s.start, file.start_s),
                start_s < min(starts_s.stop, file.end_s),
            )
            for file in self._files.list_files(directory)
            if _overlaps(file, starts_s)
        )
        return deduplicate_rows(pl.concat([SCHEMA.to_frame(), *tables]))

    def _verify_files(self, directory: str, starts_s: Sequence[int]) -> None:
        """Set aside the damaged files. Damage on the medium keeps a file's modification time."""
        for file in self._files.list_files(directory) if starts_s else ():
            if bisect_left(starts_s, file.start_s) < bisect_left(starts_s, file.end_s):
                self._files.read_file(file)

    def _write_file(self, directory: str, start_s: int, span_s: int, table: pl.DataFrame) -> str:
        content = io.BytesIO()
        row_group_size = max(BLOCK_SIZE, _ELEMENTS_PER_ROW_GROUP * span_s // PERIOD_S)
        table.write_parquet(content, row_group_size=row_group_size)
        return self._files.create_file(directory, start_s, start_s + span_s, content.getvalue())


def _overlaps(file: HistoryFile, starts_s: range) -> bool:
    return file.start_s < starts_s.stop and file.end_s > starts_s.start


def _scan_file(source: str | bytes) -> pl.LazyFrame:
    options = pl.ScanCastOptions(integer_cast="upcast")
    return pl.scan_parquet(
        source, glob=False, schema=SCHEMA, missing_columns="insert", cast_options=options
    )
