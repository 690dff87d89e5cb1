"""Lets a fleet process's true network and homes follow the cluster's model."""

import asyncio
import logging
from collections.abc import Callable
from typing import Final

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.api.model_changes import fetch_files, fetch_index
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.credentials import ClientConfig, read_client_config
from cellvpp.simulator.fleet.fleet import Fleet

POLL_INTERVAL_S: Final = 1.0

_logger = logging.getLogger("cellvpp.fleet")


async def follow_model(
    directory: ClusterDirectory, fleet: Fleet, switch_model: Callable[[], None]
) -> None:
    """Build each proposed version in advance. A head's first frame of it then makes it true."""
    previous_error = ""
    while True:
        try:
            async with Client(_read_credentials(directory)) as client:
                while True:
                    await _update_successor(client, directory, fleet, switch_model)
                    await asyncio.sleep(POLL_INTERVAL_S)
        except (ApiError, InputError) as error:
            if str(error) != previous_error:
                _logger.info("cannot read the model", extra={"error": str(error)})
            previous_error = str(error)
        await asyncio.sleep(POLL_INTERVAL_S)


async def _update_successor(
    client: Client, directory: ClusterDirectory, fleet: Fleet, switch_model: Callable[[], None]
) -> None:
    view = await client.get_model()
    is_behind = view.version >= fleet.index.version and view.digest != fleet.index.digest
    change = view.change if view.change and view.change.stage != "aborted" else None
    if is_behind:
        digest = view.digest
    elif change and change.version > fleet.index.version:
        digest = change.digest
    else:
        fleet.successor = None
        return
    if fleet.successor is None or fleet.successor.index.digest != digest:
        fleet.successor = None
        index = await fetch_index(client, digest, directory.store)
        digests = [index.shards[shard_id].bundle_digest for shard_id in fleet.simulations]
        await fetch_files(client, [index.directory_digest, *digests], directory.store)
        fleet.successor = await asyncio.to_thread(fleet.build_successor, index, read_monotonic_s())
    if is_behind:
        switch_model()


def _read_credentials(directory: ClusterDirectory) -> ClientConfig:
    """A host with a node has the tokens. Any other needs a copy of the operator's `client.json`."""
    if not directory.tokens_file.exists():
        return read_client_config(directory.path)
    config = directory.load_config()
    ca_file = str(directory.ca_file) if config.tls else None
    return ClientConfig(config.urls, directory.load_tokens().operate, ca_file)
