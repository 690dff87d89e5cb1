"""Stores what each home's client has fetched and reported, so that a restart does not lose it."""

import logging
import math
import sqlite3
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.homes import CLIENT_COLUMNS, TIME_COLUMNS, HomeTable
from cellvpp.numerics.arrays import EXPORT, IMPORT

_logger = logging.getLogger(__name__)


class _Record(msgspec.Struct):
    """Times in `columns` are on the monotonic clock of the process that saved them."""

    saved_s: float
    unix_offset_s: float
    columns: dict[str, Any]


class ClientStateStore:
    """A record feeds telemetry. It never causes a control or a release, or raises a default.

    So a lost or outdated one is safe, and writes do not wait for the disk.
    """

    def __init__(self, path: Path, homes: HomeTable, unix_offset_s: float) -> None:
        self._homes, self._unix_offset_s = homes, unix_offset_s
        self._is_failing = False
        try:
            self._database = sqlite3.connect(path, timeout=0, isolation_level=None)
            self._database.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
                "CREATE TABLE IF NOT EXISTS client_states (home PRIMARY KEY, record)"
            )
            self._pending_records: dict[str, _Record] = {  # by home, until a register names it
                name: msgspec.msgpack.decode(record, type=_Record)
                for name, record in self._database.execute("SELECT * FROM client_states")
            }
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(f"cannot read the client states in {path}: {error}") from error

    def close(self) -> None:
        self._database.close()

    def save_state(self, name: str, now_s: float) -> None:
        row = self._homes.rows[self._homes.index_by_name[name]]
        columns = {column: row[column].tolist() for column in CLIENT_COLUMNS}
        record = msgspec.msgpack.encode(_Record(now_s, self._unix_offset_s, columns))
        try:
            self._database.execute("REPLACE INTO client_states VALUES (?, ?)", (name, record))
            self._is_failing = False
        except sqlite3.Error as error:
            if not self._is_failing:
                _logger.error("client states are not saved", extra={"reason": str(error)})
            self._is_failing = True

    def restore_states(self, now_s: float) -> None:
        """Fill the rows that have been registered. A record from the future has no usable times."""
        for name in self._pending_records.keys() & self._homes.index_by_name.keys():
            record = self._pending_records.pop(name)
            shift_s = record.unix_offset_s - self._unix_offset_s
            if record.saved_s + shift_s <= now_s:
                row = self._homes.rows[self._homes.index_by_name[name]]
                columns = _upgrade_columns(record.columns, row["installed_w"].tolist())
                for column in columns.keys() & CLIENT_COLUMNS.keys():
                    value = columns[column]
                    row[column] = np.add(value, shift_s) if column in TIME_COLUMNS else value
                row["inherited_expiry_s"] = row["served_expiry_s"]

    def count_unleased_homes(self, now_s: float) -> int:
        """Count the online homes that have had no lease in this process, registered or not.

        A registered home that has ever polled also counts until a round has brought its default.
        One that holds a block counts until a lease has one, as a head's first may lack it.
        """
        rows, now = self._homes.rows, now_s + self._unix_offset_s
        is_unleased = (rows["contact_expiry_s"] > now_s) & (rows["lease_id"] == 0)
        is_unleased |= np.isfinite(rows["contact_expiry_s"]) & (rows["round_version"] < 0)
        holds_block = (rows["served_block_spans_s"][..., 1] > now_s).any(axis=1)
        has_block = (rows["block_spans_s"][..., 1] > now_s).any(axis=1)
        is_unleased |= (rows["contact_expiry_s"] > now_s) & holds_block & ~has_block
        return int(is_unleased.sum()) + sum(
            record.columns["contact_expiry_s"] + record.unix_offset_s > now
            for record in self._pending_records.values()
        )


def _upgrade_columns(columns: dict[str, Any], installed_w: list[int]) -> dict[str, Any]:
    """Releases up to 0.5.0 stored two caps after two limits, and assumed a meter's sign.

    Those up to 0.6.0 stored one minimum of the limits of a home's blocks.
    """
    if "lowest_block_w" in columns:
        entry_w, end_s = [*columns["lowest_block_w"][:2], -math.inf], columns["block_period_s"][1]
        columns = columns | {"fetched_blocks_w": entry_w, "fetched_blocks_s": end_s}
    if "fetched_s" in columns:
        return columns
    columns = dict(columns)
    for name in columns.keys() & {"started_limits_w", "ramp_start_w", "previous_limits_w"}:
        columns[name] = columns[name][:2]
    columns["fetched_limits_w"] = columns["started_limits_w"]
    columns["fetched_s"] = max(columns["started_s"], columns.get("empty_poll_s", -math.inf))
    device_w = columns["device_export_w"]
    if all(installed_w) or not -installed_w[IMPORT] <= device_w <= installed_w[EXPORT]:
        columns |= dict.fromkeys(("device_export_w", "generation_w", "last_load_w"), math.nan)
    return columns
