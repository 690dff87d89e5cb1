"""Bearer tokens, and the file that tells a client where a cluster is."""

import hmac
import tempfile
from pathlib import Path
from typing import Annotated, Final, Literal
from urllib.parse import quote

import msgspec

from cellvpp.errors import InputError

CLIENT_FILE_NAME: Final = "client.json"

Permission = Literal["read", "dispatch", "operate"]


class ApiTokens(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One token per permission. Every token may read; one string may serve as several tokens."""

    read: str
    dispatch: str
    operate: str

    def __post_init__(self) -> None:
        if not (self.read and self.dispatch and self.operate):
            raise InputError("the read, dispatch and operate tokens must not be empty")

    def get_permissions(self, token: str) -> list[str]:
        """Return what `token` permits, comparing in constant time. Empty if it is unknown."""
        matches = {
            permission
            for permission in self.__struct_fields__
            if hmac.compare_digest(token.encode(), getattr(self, permission).encode())
        }
        return sorted(matches | {"read"}) if matches else []


class ClientConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    """The content of `client.json`. A relative `ca_file` is relative to that file."""

    urls: Annotated[
        list[Annotated[str, msgspec.Meta(pattern="^https?://")]], msgspec.Meta(min_length=1)
    ]
    token: Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]
    ca_file: str | None = None

    def get_console_url(self) -> str:
        """Return the console's link. Browsers do not send the fragment, which has the token."""
        return f"{self.urls[0]}/#token={quote(self.token, safe='')}"


def read_client_config(data_directory: Path) -> ClientConfig:
    path = data_directory / CLIENT_FILE_NAME
    try:
        config = msgspec.json.decode(path.read_bytes(), type=ClientConfig)
    except OSError as error:
        raise InputError(
            f"cannot read {path}: {error.strerror}; `cellvpp up` writes it once it is ready"
        ) from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is invalid: {error}") from error
    ca_file = config.ca_file and str(data_directory / config.ca_file)
    return msgspec.structs.replace(config, ca_file=ca_file)


def write_client_config(data_directory: Path, config: ClientConfig) -> Path:
    """Write `client.json` atomically, with mode 0600, and return its path."""
    with tempfile.NamedTemporaryFile(dir=data_directory, delete=False) as file:
        file.write(msgspec.json.format(msgspec.json.encode(config)) + b"\n")
    return Path(file.name).replace(data_directory / CLIENT_FILE_NAME)
