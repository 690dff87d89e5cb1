"""Client identities, and the operator's table of the homes that each client may control."""

import hashlib
import logging
import re
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from types import MappingProxyType
from typing import Final, NamedTuple

import msgspec

from cellvpp.errors import InputError
from cellvpp.grid.tables import raise_error, read_table

LFDI_PATTERN: Final = re.compile(r"[0-9A-F]{40}")
# The bits of `DOEControlType`. This module loads without `envoy-schema`.
LIMIT_BITS: Final = {"export": 1, "import": 2, "generation": 4, "load": 8}
_DEVICE_SIGNS: Final = {"": 0, "load": 1, "generator": -1}

_logger = logging.getLogger(__name__)


class ClientRow(msgspec.Struct):
    lfdi: str
    kind: str
    home: str
    enabled_limits: str = ""
    device_sign: str = ""


class HomeSettings(NamedTuple):
    """What the operator states of a home's client, because the client does not show it."""

    enabled_limits: int | None = None  # of `LIMIT_BITS`; the client's own bitmap replaces it
    device_sign: int = 0  # 1 if a device meter's forward flow is consumption, -1 if generation


class ClientAccess(NamedTuple):
    is_aggregator: bool
    home_names: set[str]
    settings: Mapping[str, HomeSettings] = MappingProxyType({})  # by home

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


def read_client_table(
    path: Path, report_row: Callable[[InputError], None] = raise_error
) -> dict[str, ClientAccess]:
    """Return the access of each client, by the LFDI of its certificate.

    Each invalid row is passed to `report_row`, and grants nothing.
    """
    table = read_table(path, ClientRow, report_row)
    clients: dict[str, ClientAccess] = {}
    settings = defaultdict[str, dict[str, HomeSettings]](dict)
    ambiguous_lfdis = set()
    for number, row in zip(table.line_numbers, table.rows, strict=True):
        lfdi, kind, problem = row.lfdi.replace("-", "").upper(), row.kind.lower(), ""
        is_aggregator = kind == "aggregator"
        limit_names = set(row.enabled_limits.lower().replace(",", " ").split())
        limits = sum(LIMIT_BITS.get(name, 0) for name in limit_names) or None
        home_settings = HomeSettings(limits, _DEVICE_SIGNS.get(row.device_sign.lower(), 0))
        if not LFDI_PATTERN.fullmatch(lfdi):
            problem = f"lfdi must be 40 hexadecimal digits, not {row.lfdi!r}"
        elif kind not in ("device", "aggregator"):
            problem = f"kind must be device or aggregator, not {row.kind!r}"
        elif limit_names - LIMIT_BITS.keys():
            problem = (
                f"enabled_limits must be of {' '.join(LIMIT_BITS)}, not {row.enabled_limits!r}"
            )
        elif row.device_sign.lower() not in _DEVICE_SIGNS:
            problem = f"device_sign must be load or generator, not {row.device_sign!r}"
        elif settings[lfdi].get(row.home, home_settings) != home_settings:
            problem = f"an earlier row of {lfdi} has other settings for home {row.home!r}"
            settings[lfdi][row.home] = HomeSettings()
        elif lfdi in clients and clients[lfdi].is_aggregator != is_aggregator:
            problem = f"{lfdi} is both a device and an aggregator"
            ambiguous_lfdis.add(lfdi)
        if problem:
            report_row(InputError(f"{path}, line {number}: {problem}"))
        else:
            access = clients.setdefault(lfdi, ClientAccess(is_aggregator, set(), settings[lfdi]))
            access.home_names.add(row.home)
            settings[lfdi][row.home] = home_settings
    return {lfdi: access for lfdi, access in clients.items() if lfdi not in ambiguous_lfdis}


class ClientTableFile:
    """Follows the changes of a client table. Access is only what the present file shows."""

    def __init__(self, path: Path) -> None:
        """Raises `InputError` if the file as a whole cannot be read."""
        self._path = path
        self._loaded_state = self._seen_state = self._read_file_state()
        self._error = ""
        self._access = read_client_table(path, _log_row)

    def poll_access(self) -> dict[str, ClientAccess]:
        """Return the access. A change applies at the second call, so a half-saved file does not."""
        previous_state, self._seen_state = self._seen_state, self._read_file_state()
        if self._error or previous_state != self._loaded_state:
            self._loaded_state = self._seen_state
            try:
                self._access, self._error = read_client_table(self._path, _log_row), ""
            except InputError as error:
                if str(error) != self._error:
                    _logger.error("every client is refused", extra={"reason": str(error)})
                self._access, self._error = {}, str(error)
        return self._access

    def _read_file_state(self) -> tuple[int, ...]:
        with suppress(OSError):
            status = self._path.stat()
            return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
        return ()


def _log_row(error: InputError) -> None:
    _logger.error("client table row ignored", extra={"reason": str(error)})
