"""The API's bearer tokens and their rotation. Clients import it, so it does not load NumPy.

A token is `SECRET`, or `SECRET.revoked-4-5` once nodes 4 and 5 are revoked. A desk cannot avoid
replacing its token after a revocation, so the token is what tells its client whom to distrust.
"""

import hashlib
import hmac
import re
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from cellvpp.errors import InputError

TOKENS_FILE: Final = "secrets/tokens.toml"  # relative to a data directory
MAX_PREVIOUS_COUNT: Final = 8  # unless more are unexpired
MAX_NAME_LENGTH: Final = 64

Permission = Literal["read", "dispatch", "operate"]
PERMISSIONS: Final[list[Permission]] = ["read", "dispatch", "operate"]


class Caller(NamedTuple):
    """What a token proves. Only a personal token has a `name`."""

    permissions: list[Permission]
    name: str | None = None
    resources: tuple[str, ...] | None = None  # the only ones that it may use; None for all


class PersonalToken(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A named person's token. Reading its SHA-256 `digest` does not let anyone act as them."""

    name: str
    permission: Permission
    digest: str
    issued_at: datetime | None = None  # 0.4.0 stored none
    resources: tuple[str, ...] | None = None  # see `Caller`


class TokenSet(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One shared token for each permission."""

    read: str
    dispatch: str
    operate: str


class PreviousTokens(TokenSet, frozen=True):
    """Replaced tokens, which nodes accept until `expires_at`."""

    expires_at: Annotated[datetime, msgspec.Meta(tz=True)]
    people: tuple[PersonalToken, ...] = ()


class Tokens(TokenSet, frozen=True):
    """The content of `tokens.toml`. `previous` is ordered newest first."""

    previous: tuple[PreviousTokens, ...] = ()
    people: tuple[PersonalToken, ...] = ()
    # Of revoked personal tokens and replaced `operate` tokens. They identify an older copy.
    revoked_digests: tuple[str, ...] = ()

    def list_unexpired(self) -> tuple[PreviousTokens, ...]:
        return tuple(tokens for tokens in self.previous if tokens.expires_at > datetime.now(UTC))

    def identify_caller(self, token: str) -> Caller:
        """Return the permission of `token` and all lower ones, or none if it is unknown."""
        caller, digest = Caller([]), _compute_digest(token)
        token_sets: list[Tokens | PreviousTokens] = [self, *self.list_unexpired()]
        for tokens in token_sets:
            for count, permission in enumerate(PERMISSIONS, start=1):
                expected = getattr(tokens, permission)
                if token and hmac.compare_digest(token.encode(), expected.encode()):
                    caller = Caller(PERMISSIONS[:count])
            for person in tokens.people:
                if person.digest == digest:
                    count = PERMISSIONS.index(person.permission) + 1
                    caller = Caller(PERMISSIONS[:count], person.name, person.resources)
        return caller


def generate_tokens(revoked_node_ids: Sequence[int] = ()) -> Tokens:
    read, dispatch, operate = (_generate_token(revoked_node_ids) for _ in PERMISSIONS)
    return Tokens(read, dispatch, operate)


def add_personal_token(
    tokens: Tokens,
    name: str,
    permission: Permission,
    revoked_node_ids: Sequence[int],
    resources: tuple[str, ...] | None = None,
) -> tuple[Tokens, str]:
    """Return `tokens` with a new personal token, and that token."""
    if not (name.isprintable() and 0 < len(name) <= MAX_NAME_LENGTH and name == name.strip()):
        raise InputError(
            f"name {name!r} must have 1 to {MAX_NAME_LENGTH} printable characters, "
            "with no space at either end"
        )
    if any(person.name.casefold() == name.casefold() for person in tokens.people):
        raise InputError(f"{name!r} already has a token; revoke it first")
    if resources is not None and permission == "operate":
        raise InputError("an operate token acts on the whole network, so it cannot have resources")
    token = _generate_token(revoked_node_ids)
    person = PersonalToken(name, permission, _compute_digest(token), datetime.now(UTC), resources)
    return replace(tokens, people=(*tokens.people, person)), token


def remove_personal_token(tokens: Tokens, name: str) -> Tokens:
    """Return `tokens` without the present and previous tokens of `name`."""
    people = [*tokens.people, *(person for old in tokens.previous for person in old.people)]
    digests = {person.digest for person in people if person.name.casefold() == name.casefold()}
    if not digests:
        raise InputError(f"{name!r} has no token")

    def exclude_people(people: tuple[PersonalToken, ...]) -> tuple[PersonalToken, ...]:
        return tuple(person for person in people if person.digest not in digests)

    return replace(
        tokens,
        previous=tuple(replace(old, people=exclude_people(old.people)) for old in tokens.previous),
        people=exclude_people(tokens.people),
        revoked_digests=tuple(sorted(digests.union(tokens.revoked_digests))),
    )


def rotate_tokens(current: Tokens, overlap: timedelta, revoked_node_ids: Sequence[int]) -> Tokens:
    """Return new tokens. No earlier token stays valid for longer than `overlap`."""
    expires_at = datetime.now(UTC) + overlap
    previous = (
        PreviousTokens(current.read, current.dispatch, current.operate, expires_at, current.people),
        *(replace(old, expires_at=min(old.expires_at, expires_at)) for old in current.previous),
    )
    valid_count = sum(old.expires_at > datetime.now(UTC) for old in previous)  # they come first
    kept = previous[: max(valid_count, MAX_PREVIOUS_COUNT)]
    return replace(reset_tokens(current, revoked_node_ids), previous=kept)


def reset_tokens(current: Tokens, revoked_node_ids: Sequence[int]) -> Tokens:
    """Return new tokens, which accept none of `current` and record that they have replaced it."""
    digests = tuple(sorted(_collect_known_digests(current)))
    return replace(generate_tokens(revoked_node_ids), revoked_digests=digests)


def may_have_revoked_token(tokens: Tokens, other: Tokens) -> bool:
    """Return False only if `tokens` descend from `other`, and have all of its revocations."""
    token_sets: list[Tokens | PreviousTokens] = [tokens, *tokens.list_unexpired()]
    digests = {person.digest for each in token_sets for person in each.people}
    is_descendant = _compute_digest(other.operate) in _collect_known_digests(tokens)
    return not (is_descendant and digests.isdisjoint(other.revoked_digests))


def _collect_known_digests(tokens: Tokens) -> set[str]:
    """Return the digests of the present and earlier `operate` tokens, and of the revoked ones."""
    operate_tokens = [tokens.operate, *(old.operate for old in tokens.previous)]
    return {*map(_compute_digest, operate_tokens), *tokens.revoked_digests}


def parse_revoked_node_ids(token: str) -> set[int]:
    """Return the nodes that must never receive `token`."""
    return set(map(int, re.findall(r"-(\d+)", token.partition(".revoked")[2])))


def _generate_token(revoked_node_ids: Sequence[int]) -> str:
    suffix = "-".join([".revoked", *map(str, revoked_node_ids)]) if revoked_node_ids else ""
    return secrets.token_hex(24) + suffix


def _compute_digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
