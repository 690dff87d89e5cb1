"""The API's bearer tokens and their rotation. Clients import it, so it does not load NumPy.

A token is `SECRET`, or `SECRET.revoked-4-5` once nodes 4 and 5 are revoked. A desk cannot avoid
replacing its token after a revocation, so the token is what tells its client whom to distrust.
"""

import re
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Annotated, Final

import msgspec
from msgspec.structs import replace

TOKENS_FILE: Final = "secrets/tokens.toml"  # relative to a data directory
MAX_PREVIOUS_COUNT: Final = 8


class TokenSet(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One token for each permission."""

    read: str
    dispatch: str
    operate: str


class PreviousTokens(TokenSet, frozen=True):
    """Replaced tokens, which nodes accept until `expires_at`."""

    expires_at: Annotated[datetime, msgspec.Meta(tz=True)]


class Tokens(TokenSet, frozen=True):
    """The content of `tokens.toml`. `previous` is ordered newest first."""

    previous: tuple[PreviousTokens, ...] = ()

    def list_unexpired(self) -> tuple[PreviousTokens, ...]:
        return tuple(tokens for tokens in self.previous if tokens.expires_at > datetime.now(UTC))


def generate_tokens(revoked_node_ids: Sequence[int] = ()) -> Tokens:
    suffix = "-".join([".revoked", *map(str, revoked_node_ids)]) if revoked_node_ids else ""
    read, dispatch, operate = (secrets.token_hex(24) + suffix for _ in TokenSet.__struct_fields__)
    return Tokens(read, dispatch, operate)


def rotate_tokens(current: Tokens, overlap: timedelta, revoked_node_ids: Sequence[int]) -> Tokens:
    """Return new tokens. No earlier token stays valid for longer than `overlap`."""
    expires_at = datetime.now(UTC) + overlap
    previous = (
        PreviousTokens(current.read, current.dispatch, current.operate, expires_at),
        *(replace(old, expires_at=min(old.expires_at, expires_at)) for old in current.previous),
    )
    return replace(generate_tokens(revoked_node_ids), previous=previous[:MAX_PREVIOUS_COUNT])


def parse_revoked_node_ids(token: str) -> set[int]:
    """Return the nodes that must never receive `token`."""
    return set(map(int, re.findall(r"-(\d+)", token.partition(".revoked")[2])))
