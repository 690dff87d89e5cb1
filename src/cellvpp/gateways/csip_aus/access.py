"""Client identities, and the operator's table of the homes that each client may control."""

import hashlib
import re
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from cellvpp.errors import InputError
from cellvpp.grid.tables import read_table

LFDI_PATTERN: Final = re.compile(r"[0-9A-F]{40}")


class ClientRow(msgspec.Struct):
    lfdi: str
    kind: str
    home: str


class ClientAccess(NamedTuple):
    is_aggregator: bool
    home_names: set[str]

    @property
    def only_home_name(self) -> str | None:
        """The home of a direct client that has no other."""
        is_implied = not self.is_aggregator and len(self.home_names) == 1
        return next(iter(self.home_names)) if is_implied else None


def compute_lfdi(certificate_der: bytes) -> str:
    """Return the long-form device identifier: the first 160 bits of the SHA-256 fingerprint."""
    return hashlib.sha256(certificate_der).hexdigest()[:40].upper()


def compute_sfdi(lfdi: str) -> int:
    """Return the short-form device identifier: the first 36 bits, and a check digit."""
    return append_check_digit(int(lfdi[:9], 16))


def append_check_digit(number: int) -> int:
    return 10 * number + -sum(map(int, str(number))) % 10


def read_client_table(path: Path) -> dict[str, ClientAccess]:
    """Return the access of each client, by the LFDI of its certificate."""
    table = read_table(path, ClientRow)
    clients: dict[str, ClientAccess] = {}
    for number, row in zip(table.line_numbers, table.rows, strict=True):
        location = f"{path}, line {number}"
        lfdi, kind = row.lfdi.replace("-", "").upper(), row.kind.lower()
        if not LFDI_PATTERN.fullmatch(lfdi):
            raise InputError(f"{location}: lfdi must be 40 hexadecimal digits, not {row.lfdi!r}")
        if kind not in ("device", "aggregator"):
            raise InputError(f"{location}: kind must be device or aggregator, not {row.kind!r}")
        access = clients.setdefault(lfdi, ClientAccess(kind == "aggregator", set()))
        if access.is_aggregator != (kind == "aggregator"):
            raise InputError(f"{location}: {lfdi} is both a device and an aggregator")
        access.home_names.add(row.home)
    return clients
