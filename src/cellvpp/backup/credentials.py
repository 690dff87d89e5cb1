"""Keeps a restore from undoing a revocation, or forgetting a host, that followed its backup.

The operator's directory lists its backups, and copies each change of the tokens or the cluster file
into their `latest/`. A restore merges the backup with that, and with the operator's directory.

A restored directory starts a new lineage, because it may be a trial that changes beside the real
one. Each lineage has its own copy in `latest/`, and the revocations of all of them hold.
"""

import hashlib
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Final

import msgspec
from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import Table, encode_toml, read_toml_file
from cellvpp.deployment.files import write_file_atomically
from cellvpp.errors import InputError
from cellvpp.runtime.tokens import (
    Tokens,
    exclude_tokens,
    has_shared_token,
    list_token_digests,
    revoke_digests,
)

_REGISTRY_NAME: Final = "backups.toml"


class _Registry(Table, frozen=True):
    """`digest` and `changed_at` are those of the cluster file and the tokens beside it."""

    paths: tuple[str, ...] = ()
    digest: str = ""
    changed_at: Annotated[datetime, msgspec.Meta(tz=True)] = datetime(1970, 1, 1, tzinfo=UTC)
    lineage_id: str = ""  # empty in the output of `init`
    token_digests: tuple[str, ...] = ()  # as of `changed_at`
    replaced_token_digests: tuple[str, ...] = ()  # revoked or rotated since the first backup


def register_backup(operator: ClusterDirectory, path: Path) -> None:
    """List a new backup, and give it the changes that were made while it was written."""
    with operator.lock("credentials"):
        registry = _load_registry(operator)
        paths = tuple(dict.fromkeys([*registry.paths, str(path.resolve())]))
        _record_change(operator, replace(registry, paths=paths))
        _update_backup(operator, BackupDirectory(path))


@contextmanager
def update_backups(operator: ClusterDirectory, warn: Callable[[str], None]) -> Iterator[None]:
    """Update the listed backups after the block, even if it refuses to repeat a finished change."""
    operator.load_config()  # a lock would create a directory that is missing
    with operator.lock("credentials"):
        registry = _load_registry(operator)
        try:
            yield
        finally:
            if registry.paths:
                _record_change(operator, registry)
            failed_paths = []
            for path in registry.paths:
                try:
                    _update_backup(operator, BackupDirectory(Path(path)))
                except (InputError, OSError):
                    failed_paths.append(path)
    if failed_paths:
        warn(
            f"{len(failed_paths)} of {len(registry.paths)} backups, such as {failed_paths[-1]}, "
            "are gone or cannot be written. Any copy of them lacks this change: take a new backup."
        )


def merge_credentials(
    restored: ClusterDirectory, backup: BackupDirectory, survivor: ClusterDirectory | None
) -> None:
    """Give `restored` the first source's tokens, and every node, gateway and revocation of any."""
    sources = _list_sources(backup, survivor)
    configs = [source.load_config() for source in sources]
    gateways = tuple(
        replace(
            gateway,
            certificate_generation=max(
                config.gateways[gateway.id].certificate_generation
                for config in configs
                if gateway.id < len(config.gateways)
            ),
        )
        for gateway in max((config.gateways for config in configs), key=len)
    )
    nodes = configs[0].nodes
    nodes += max((config.nodes for config in configs), key=len)[len(nodes) :]
    revoked_nodes = tuple(sorted({node for config in configs for node in config.revoked_nodes}))
    restored.save_config(
        replace(restored.load_config(), nodes=nodes, gateways=gateways, revoked_nodes=revoked_nodes)
    )
    restored.save_tokens(_merge_tokens(sources, backup, survivor))
    registries = list(map(_load_registry, sources))
    paths = [*(path for each in registries for path in each.paths), str(backup.path.resolve())]
    replaced_digests = {digest for source in sources for digest in _list_replaced_digests(source)}
    registry = _Registry(
        paths=tuple(dict.fromkeys(paths)),
        digest=_compute_digest(restored),
        changed_at=registries[0].changed_at,
        lineage_id=secrets.token_hex(8),
        token_digests=tuple(sorted(list_token_digests(restored.load_tokens()))),
        replaced_token_digests=tuple(sorted(replaced_digests)),
    )
    _save_registry(restored, registry)


def is_operator_directory(directory: ClusterDirectory, backup: BackupDirectory) -> bool:
    """Return whether `directory` is the operator's, of the cluster that `backup` was taken of."""
    return (
        directory.cluster_file.exists()
        and not directory.host_file.exists()
        and directory.load_config().cluster_id == backup.operator.load_config().cluster_id
    )


def _list_sources(
    backup: BackupDirectory, survivor: ClusterDirectory | None
) -> list[ClusterDirectory]:
    """Return the newest first, but the lineages of `survivor` and `backup` before any other."""

    def get_change_time(source: ClusterDirectory) -> datetime:
        registry = _load_registry(source)
        return (
            _update_change_time(source, registry) if source is survivor else registry
        ).changed_at

    sources = [survivor] if survivor else []
    sources += [*_list_updates(backup), backup.operator]
    sources.sort(key=get_change_time, reverse=True)  # stable
    lineage_ids = {_load_registry(each).lineage_id for each in (survivor, backup.operator) if each}
    sources.sort(key=lambda source: _load_registry(source).lineage_id not in lineage_ids)
    return sources


def _merge_tokens(
    sources: list[ClusterDirectory], backup: BackupDirectory, survivor: ClusterDirectory | None
) -> Tokens:
    """Return the first tokens that no source has replaced, without those that any one refuses."""
    replaced_digests: set[str] = set()
    refused_digests: set[str] = set()
    candidates = [source.load_tokens() for source in sources]
    for source, tokens in zip(sources, candidates, strict=True):
        digests = _list_replaced_digests(source)
        replaced_digests |= digests
        refused_digests |= digests.difference(*map(list_token_digests, tokens.list_unexpired()))
    tokens = min(candidates, key=lambda each: has_shared_token(each, replaced_digests))
    revoked_digests = {digest for each in candidates for digest in each.revoked_digests}
    # Either of two copies may have issued more. Only 0.4.0 revoked a token without a record.
    chosen = sources[candidates.index(tokens)]
    issuers = filter(None, (chosen, backup.operator, survivor))
    lineage_ids = {_load_registry(each).lineage_id for each in issuers}
    for source, other in zip(sources, candidates, strict=True):
        if _load_registry(source).lineage_id in lineage_ids and other.operate == tokens.operate:
            people = (each for each in other.people if each.issued_at and each not in tokens.people)
            tokens = replace(tokens, people=(*tokens.people, *people))
    return revoke_digests(exclude_tokens(tokens, refused_digests), revoked_digests)


def _list_replaced_digests(source: ClusterDirectory) -> set[str]:
    """A directory that has taken no backup has no registry, but its tokens list their previous."""
    previous_digests = map(list_token_digests, source.load_tokens().previous)
    return set(_load_registry(source).replaced_token_digests).union(*previous_digests)


def _list_updates(backup: BackupDirectory) -> list[ClusterDirectory]:
    """Return the copies in `latest/` of `backup`, and of earlier backups that can still be read."""
    updates = _list_copies(backup)
    for path in _load_registry(backup.operator).paths:
        for latest in _list_copies(BackupDirectory(Path(path))):
            with suppress(InputError, OSError):
                if is_operator_directory(latest, backup) and _load_registry(latest).paths:
                    latest.load_tokens()
                    updates.append(latest)
    return updates


def _list_copies(backup: BackupDirectory) -> list[ClusterDirectory]:
    files = sorted(backup.latest.path.rglob(_REGISTRY_NAME))
    return [ClusterDirectory(file.parent) for file in files]


def _update_backup(operator: ClusterDirectory, backup: BackupDirectory) -> None:
    if not is_operator_directory(operator, backup):
        raise InputError(f"{backup.path} is not a backup of {operator.path}")
    registry, latest = _load_registry(operator), backup.latest
    if registry.lineage_id != _load_registry(backup.operator).lineage_id:
        latest = ClusterDirectory(latest.path / f"from-{registry.lineage_id or 'init'}")
    if registry.changed_at >= _load_registry(latest).changed_at:
        latest.save_config(operator.load_config())
        latest.save_tokens(operator.load_tokens())
        _save_registry(latest, registry)


def _update_change_time(operator: ClusterDirectory, registry: _Registry) -> _Registry:
    """Date an unrecorded change by its files, because `operator` may be an outdated copy."""
    if (digest := _compute_digest(operator)) == registry.digest:
        return registry
    modified_s = max(path.stat().st_mtime for path in (operator.cluster_file, operator.tokens_file))
    earliest = registry.changed_at + timedelta(microseconds=1)
    changed_at = max(datetime.fromtimestamp(modified_s, UTC), earliest)
    return replace(registry, digest=digest, changed_at=changed_at)


def _record_change(operator: ClusterDirectory, registry: _Registry) -> None:
    registry = _update_change_time(operator, registry)
    token_digests = list_token_digests(operator.load_tokens())
    replaced_digests = {*registry.replaced_token_digests, *registry.token_digests} - token_digests
    registry = replace(
        registry,
        token_digests=tuple(sorted(token_digests)),
        replaced_token_digests=tuple(sorted(replaced_digests)),
    )
    _save_registry(operator, registry)


def _compute_digest(directory: ClusterDirectory) -> str:
    content = directory.cluster_file.read_bytes() + directory.tokens_file.read_bytes()
    return hashlib.sha256(content).hexdigest()


def _load_registry(directory: ClusterDirectory) -> _Registry:
    path = directory.path / _REGISTRY_NAME
    return read_toml_file(path, _Registry) if path.exists() else _Registry()


def _save_registry(directory: ClusterDirectory, registry: _Registry) -> None:
    write_file_atomically(directory.path / _REGISTRY_NAME, encode_toml(registry))
