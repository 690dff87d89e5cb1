"""Client identities, and the operator's table of the homes that each client may control."""

import csv
import hashlib
import re
from pathlib import Path
from typing import Final, NamedTuple

from cellvpp.errors import InputError

LFDI_PATTERN: Final = re.compile(r"[0-9A-F]{40}")
CLIENT_COLUMNS: Final = ("lfdi", "kind", "home")


class ClientAccess(NamedTuple):
    is_aggregator: bool
    home_names: set[str]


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
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            lines = [[value.strip() for value in row] for row in csv.reader(file)]
    except (OSError, UnicodeError, csv.Error) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    rows = [(number, row) for number, row in enumerate(lines, start=1) if any(row)]
    if not rows or tuple(name.lower() for name in rows[0][1]) != CLIENT_COLUMNS:
        raise InputError(
            f"{path} must start with the comma-separated header {','.join(CLIENT_COLUMNS)}"
        )
    clients: dict[str, ClientAccess] = {}
    for number, row in rows[1:]:
        location = f"{path}, row {number}"
        if len(row) != len(CLIENT_COLUMNS) or not all(row):
            raise InputError(f"{location}: expected an lfdi, a kind and a home, not {row}")
        lfdi, kind = row[0].replace("-", "").upper(), row[1].lower()
        if not LFDI_PATTERN.fullmatch(lfdi):
            raise InputError(f"{location}: lfdi must be 40 hexadecimal digits, not {row[0]!r}")
        if kind not in ("device", "aggregator"):
            raise InputError(f"{location}: kind must be device or aggregator, not {row[1]!r}")
        access = clients.setdefault(lfdi, ClientAccess(kind == "aggregator", set()))
        if access.is_aggregator != (kind == "aggregator"):
            raise InputError(f"{location}: {lfdi} is both a device and an aggregator")
        access.home_names.add(row[2])
    return clients
