"""Copies a running cluster through its API."""

import asyncio
import random
import shutil
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Final, TypeVar

import msgspec
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.api.failover import HEDGE_DELAY_S, TIMEOUT_S
from cellvpp.api.model_changes import transfer_concurrently
from cellvpp.api.session import ClusterSession
from cellvpp.backup.copier import CONCURRENT_FILE_COUNT, FileCopier
from cellvpp.backup.layout import BackupDirectory, create_output_directory
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import read_authority
from cellvpp.history.files import HistoryFiles
from cellvpp.model.index import load_index
from cellvpp.model.topology import get_role
from cellvpp.runtime.transport.rate_limiter import RateLimiter

_Result = TypeVar("_Result")
_ATTEMPT_COUNT: Final = 10
_RETRY_INTERVAL_S: Final = 2.0
_TRANSFERS_PER_NODE: Final = 4
_REQUESTS_PER_S: Final = 100  # to one node: half of the rate limit of the operate token
_ROLE_ORDER: Final = ("cell", "dispatcher", "feeder")


async def download_backup(
    client: Client, operator: ClusterDirectory, output_path: Path, base_path: Path | None = None
) -> None:
    """Write a backup to the new directory `output_path`, reusing the files of `base_path`."""
    config = operator.load_config()
    if config.tls:
        read_authority(operator)  # a restore issues certificates, so a host's directory cannot do
    with (
        create_output_directory(output_path) as staging_path,
        ThreadPoolExecutor(CONCURRENT_FILE_COUNT) as executor,
    ):
        backup = BackupDirectory(staging_path)
        copier = FileCopier(backup, BackupDirectory(base_path) if base_path else None, executor)
        shutil.copytree(operator.tokens_file.parent, backup.operator.tokens_file.parent)
        for file in filter(Path.is_file, operator.path.iterdir()):
            if file != operator.client_file:
                shutil.copy(file, backup.operator.path)
        node_ids = await _retry_step(partial(_download_history, client, copier))
        created_at = datetime.now(UTC)
        active_digest = await _retry_step(partial(_download_checkpoints, client, backup))
        _check_history_sources(backup, node_ids)

        async def read_model_file(digest: str) -> bytes:
            return await asyncio.to_thread(lambda: bytes(operator.store.read(digest)))

        await _copy_model(config.model_digest, read_model_file, copier)
        await _copy_model(active_digest, client.get_model_file, copier)
        backup.write_manifest(created_at, copier.verified_digests)


async def _copy_model(
    index_digest: str, fetch_file: Callable[[str], Awaitable[bytes]], copier: FileCopier
) -> None:
    store = copier.backup.operator.store

    async def copy_file(digest: str) -> None:
        await copier.copy_file(store.get_path(digest), partial(fetch_file, digest), store.put)

    await copy_file(index_digest)
    await transfer_concurrently(load_index(store, index_digest).list_digests(), copy_file)


async def _retry_step(run_step: Callable[[], Awaitable[_Result]]) -> _Result:
    for _ in range(_ATTEMPT_COUNT - 1):
        try:
            return await run_step()
        except ApiError as error:
            if not (error.is_retryable or error.reason == "conflict"):
                raise
        await asyncio.sleep(_RETRY_INTERVAL_S)
    return await run_step()


async def _download_checkpoints(client: Client, backup: BackupDirectory) -> str:
    """Return the digest of the groups' model. Raises a conflict if another one is activated.

    The dispatcher is read after the cell groups, so it has the report of each dispatch that they
    have logged, and the newest limits. The feeder groups are read last, so they have each derate
    in its operator log. Other commands therefore need not pause.
    """
    digest = await _fetch_active_digest(client)
    groups = range(len(backup.operator.load_config().placement))

    async def download_checkpoint(group: int) -> None:
        path = backup.get_checkpoint_file(group)
        path.parent.mkdir(exist_ok=True)
        path.touch(0o600)
        with path.open("wb") as file:  # the whole backup is synced before it is renamed
            await client.get_checkpoint(group, file)

    for role in _ROLE_ORDER:
        role_groups = [group for group in groups if get_role(group) == role]
        await transfer_concurrently(role_groups, download_checkpoint, _TRANSFERS_PER_NODE)
    if digest != await _fetch_active_digest(client):
        raise ApiError("conflict", "the model keeps being changed while the cluster is copied")
    return digest


async def _fetch_active_digest(client: Client) -> str:
    model = await client.get_model()
    if model.change and model.change.stage == "activating":
        raise ApiError("conflict", f"model version {model.change.version} is being activated")
    return model.digest


async def _download_history(client: Client, copier: FileCopier) -> set[int]:
    """Copy the files of every node that serves them all, and return the ids of those nodes.

    A node that the status calls down may only be cut off from the one that gave the status.
    """
    nodes = [node for node in (await client.get_status()).nodes if node.url]
    async with AsyncExitStack() as stack:
        sessions = [
            ClusterSession(replace(client.config, urls=[node.url]), TIMEOUT_S, HEDGE_DELAY_S)
            for node in nodes
        ]
        for session in sessions:
            stack.push_async_callback(session.close)
        node_ids: set[int] = set()

        async def download_node_files(position: int) -> None:
            session = sessions[position]
            try:
                await session.send_request("/v1/status")
                while not await _download_new_files(session, copier):
                    await asyncio.sleep(_RETRY_INTERVAL_S)
            except ApiError as error:
                if not (error.is_retryable or error.reason == "unauthorized"):  # a revoked node
                    raise
            else:
                node_ids.add(nodes[position].id)

        await transfer_concurrently(range(len(nodes)), download_node_files, len(nodes))
    return node_ids


def _check_history_sources(backup: BackupDirectory, node_ids: set[int]) -> None:
    """Raise unless `node_ids` include a majority of each cell group, by its own checkpoint."""
    for group in range(len(backup.operator.load_config().placement)):
        if get_role(group) == "cell":
            replicas = backup.read_checkpoint(group).groups[group].log.membership.nodes
            if 2 * len(missing_ids := sorted(set(replicas) - node_ids)) >= len(replicas):
                raise ApiError(
                    "unavailable",
                    f"the history of group {group} may be incomplete, because nodes {missing_ids} "
                    "do not serve their files",
                )


async def _download_new_files(session: ClusterSession, copier: FileCopier) -> bool:
    """Return False if a listed file has since been merged into one that was not listed."""
    files, missing_paths = HistoryFiles(copier.backup.history), []
    limiter = RateLimiter(_REQUESTS_PER_S, time.monotonic)

    async def fetch_file(path: str) -> bytes:
        await asyncio.sleep(limiter.reserve_tokens(1))
        return await _retry_step(
            partial(session.send_in_turn, f"/v1/history/files/{path}", None, 1)
        )

    async def download_file(path: str) -> None:
        try:
            store_file = partial(files.store_file, path)
            await copier.copy_file(files.root / path, partial(fetch_file, path), store_file)
        except ApiError as error:
            if error.reason != "not_found":
                raise
            missing_paths.append(path)

    listing = await _retry_step(partial(session.send_in_turn, "/v1/history/files", None, 1))
    paths = msgspec.json.decode(listing)["paths"]
    random.shuffle(paths)  # or else the replicas of a shard would all wait for the same file
    await transfer_concurrently(paths, download_file, _TRANSFERS_PER_NODE)
    return not missing_paths
