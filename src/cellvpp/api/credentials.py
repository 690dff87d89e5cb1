"""What a bearer token permits, and the file that tells a client where a cluster is."""

import hmac
from pathlib import Path
from typing import Annotated, Final, Literal
from urllib.parse import quote

import msgspec
from msgspec import Meta

from cellvpp.errors import InputError
from cellvpp.runtime import cluster_directory

Permission = Literal["read", "dispatch", "operate"]
_PERMISSIONS: Final[list[Permission]] = ["read", "dispatch", "operate"]


class ClientConfig(cluster_directory.ClientConfig, frozen=True):
    """The content of `client.json`, with the checks that a file from a user needs."""

    urls: Annotated[list[Annotated[str, Meta(pattern="^https?://")]], Meta(min_length=1)]
    token: Annotated[str, Meta(pattern=r"^[!-~]+\Z")]

    def get_console_url(self) -> str:
        """Return the console's link. Browsers do not send the fragment, which has the token."""
        return f"{self.urls[0]}/#token={quote(self.token, safe='')}"


def get_permissions(tokens: cluster_directory.Tokens, token: str) -> list[Permission]:
    """Return the permission of `token` and all lower ones, or none if it is unknown."""
    granted_count = 0
    for count, permission in enumerate(_PERMISSIONS, start=1):
        if token and hmac.compare_digest(token.encode(), getattr(tokens, permission).encode()):
            granted_count = count
    return _PERMISSIONS[:granted_count]


def read_client_config(data_directory: Path) -> ClientConfig:
    path = cluster_directory.ClusterDirectory(data_directory).client_file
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
