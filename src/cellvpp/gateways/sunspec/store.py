"""What the gateway must remember of each home across a restart."""

from pathlib import Path

import msgspec

from cellvpp.deployment.files import write_file_atomically
from cellvpp.errors import InputError


class InverterRecord(msgspec.Struct):
    """What one inverter has shown."""

    tested_identity: str = ""  # the maker, model, version and serial that passed the reversion test
    refuted_power_on_w: float = -1  # the highest `power_on_w` that it has exceeded
    address: str = ""  # of its row when it last answered; absent from the records of 0.6.0

    def has_same_serial(self, identity: str) -> bool:
        """Compare the maker, the model and the serial number. An empty one matches nothing."""
        tested, other = (each.split(" / ") for each in (self.tested_identity, identity))
        return bool(other[-1].strip()) and (tested[:2], tested[-1]) == (other[:2], other[-1])


class Listing(msgspec.Struct, frozen=True):
    """A home's entry in a register."""

    name: str
    shard: int
    model_version: int
    is_direct: bool
    ratings_w: dict[str, int]  # by kind, of the devices that it has
    battery_wh: int
    initial_export_w: int
    settle_s: float


class HomeRecord(msgspec.Struct):
    listing: Listing  # in the newest version that was polled
    listed_version: int  # of the newest register that had the home
    default_export_w: int
    default_import_w: int = 0
    max_reversion_w: float = 0  # the highest reversion value that its solar inverter may hold
    trusted_meter: str = ""  # its row, while the meter moves with the inverters
    inverters: dict[str, InverterRecord] = {}  # by kind


class HomeStore:
    """The records by home id. Change them in place, and `save_records` before reporting them."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._content = path.read_bytes() if path.exists() else b"{}"
        try:
            self.records = msgspec.json.decode(self._content, type=dict[int, HomeRecord])
        except msgspec.DecodeError as error:
            raise InputError(
                f"{path} is damaged: {error}. Delete it to start with no stored default"
            ) from error

    def save_records(self) -> None:
        if (content := msgspec.json.encode(self.records)) != self._content:
            write_file_atomically(self._path, content)
            self._content = content
