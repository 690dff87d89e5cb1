"""Copies a running cluster through its API."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from datetime import UTC, datetime
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Final, TypeVar

import msgspec
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.api.failover import HEDGE_DELAY_S, TIMEOUT_S
from cellvpp.api.model_changes import fetch_files, fetch_index
from cellvpp.api.session import ClusterSession
from cellvpp.backup.layout import BackupDirectory, create_output_directory
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.provisioning import read_authority
from cellvpp.history.files import HistoryFiles
from cellvpp.model.topology import get_role

_Result = TypeVar("_Result")
_ATTEMPT_COUNT: Final = 10
_RETRY_INTERVAL_S: Final = 2.0
_ROLE_ORDER: Final = ("cell", "dispatcher", "feeder")


async def download_backup(client: Client, operator: ClusterDirectory, output_path: Path) -> None:
    """Write a backup to the new directory `output_path`."""
    config = operator.load_config()
    if config.tls:
        read_authority(operator)  # a restore issues certificates, so a host's directory cannot do
    with create_output_directory(output_path) as staging_path:
        backup = BackupDirectory(staging_path)
        shutil.copytree(operator.tokens_file.parent, backup.operator.tokens_file.parent)
        for file in filter(Path.is_file, operator.path.iterdir()):
            if file != operator.client_file:
                shutil.copy(file, backup.operator.path)
        history_files = HistoryFiles(backup.history)
        node_ids = await _retry_step(partial(_download_history, client, history_files))
        created_at = datetime.now(UTC)
        active_digest = await _retry_step(partial(_download_checkpoints, client, backup))
        _check_history_sources(backup, node_ids)
        for digest in (config.model_digest, *operator.load_index().list_digests()):
            backup.operator.store.put(bytes(operator.store.read(digest)))
        index = await fetch_index(client, active_digest, backup.operator.store)
        await fetch_files(client, index.list_digests(), backup.operator.store)
        backup.write_manifest(created_at)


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
    for group in sorted(groups, key=lambda group: _ROLE_ORDER.index(get_role(group))):
        content = await client.get_checkpoint(group)
        write_file_atomically(backup.get_checkpoint_file(group), content)
    if digest != await _fetch_active_digest(client):
        raise ApiError("conflict", "the model keeps being changed while the cluster is copied")
    return digest


async def _fetch_active_digest(client: Client) -> str:
    model = await client.get_model()
    if model.change and model.change.stage == "activating":
        raise ApiError("conflict", f"model version {model.change.version} is being activated")
    return model.digest


async def _download_history(client: Client, files: HistoryFiles) -> set[int]:
    """Copy the files of every node that answers, and return the ids of those nodes.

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
        answers, node_ids = await asyncio.gather(*map(_probe_node, sessions)), set()
        for node, session in compress(zip(nodes, sessions, strict=True), answers):
            while not await _download_new_files(session, files):
                await asyncio.sleep(_RETRY_INTERVAL_S)
            node_ids.add(node.id)
    return node_ids


async def _probe_node(session: ClusterSession) -> bool:
    try:
        return bool(await session.send_request("/v1/status"))
    except ApiError as error:
        if error.is_retryable or error.reason == "unauthorized":  # as from a revoked node
            return False
        raise


def _check_history_sources(backup: BackupDirectory, node_ids: set[int]) -> None:
    """Raise unless `node_ids` include a majority of each cell group, by its own checkpoint."""
    for group in range(len(backup.operator.load_config().placement)):
        if get_role(group) == "cell":
            replicas = backup.read_checkpoint(group).groups[group].log.membership.nodes
            if 2 * len(missing_ids := sorted(set(replicas) - node_ids)) >= len(replicas):
                raise ApiError(
                    "unavailable",
                    f"the history of group {group} may be incomplete, because nodes {missing_ids} "
                    "do not answer",
                )


async def _download_new_files(session: ClusterSession, files: HistoryFiles) -> bool:
    """Return False if a listed file has since been merged into one that was not listed."""
    is_complete = True
    listing = await session.send_in_turn("/v1/history/files", None, node_count=1)
    for path in msgspec.json.decode(listing)["paths"]:
        if not (files.root / path).exists():
            download_file = partial(session.send_in_turn, f"/v1/history/files/{path}", None, 1)
            try:
                files.store_file(path, await _retry_step(download_file))
            except ApiError as error:
                if error.reason != "not_found":
                    raise
                is_complete = False
    return is_complete
