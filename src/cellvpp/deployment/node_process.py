"""The node process: it claims its ports and directory, recovers its log, and serves."""

import logging
import os
import secrets
import socket
import ssl
import sys
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import uvloop
from prometheus_client import Counter

from cellvpp.consensus.migration import add_forced_terms, add_restore_decisions
from cellvpp.consensus.rollback import RollbackError
from cellvpp.consensus.storage import DrainFlags, RecoveredState
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.control.node import PRODUCTION_ROLES, ControlNode, Roles
from cellvpp.control.warm_up import compile_kernels
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.deployment.endpoints import load_endpoint
from cellvpp.deployment.model_cleanup import clean_model_store
from cellvpp.model.topology import Topology
from cellvpp.numerics.cached_bitcode import compress_cached_bitcode
from cellvpp.runtime.clock import Clock, read_monotonic_s
from cellvpp.runtime.process.logs import configure_logging
from cellvpp.runtime.process.node_runtime import NodeRuntime
from cellvpp.runtime.process.tuning import trim_heap, tune_interpreter
from cellvpp.runtime.records import RecordWriter
from cellvpp.runtime.tokens import Tokens
from cellvpp.runtime.transport.handshake import Peer
from cellvpp.runtime.transport.listen_address import find_listen_address
from cellvpp.runtime.transport.sockets import bind_socket
from cellvpp.runtime.wal.file_system import FileSystem, LocalFileSystem
from cellvpp.runtime.wal.marker import SHARED_MEMORY_DIRECTORY, open_marker
from cellvpp.runtime.wal.store import LogStore

Service = Coroutine[Any, Any, None]
ApiServer = Callable[[NodeRuntime, socket.socket, Tokens, ssl.SSLContext | None], Service]


_logger = logging.getLogger(__name__)
_SERVICE_ERRORS = Counter(
    "cellvpp_service_errors",
    "Exceptions in settlement, final values, history and their series",
    ["service"],
    registry=None,
)


@dataclass(frozen=True)
class NodeEnvironment:
    """What a node runs on. The defaults are for production; the simulator replaces them."""

    clock: Clock = read_monotonic_s
    read_wall_clock: Callable[[], datetime] = lambda: datetime.now(UTC)
    file_system: FileSystem = field(default_factory=LocalFileSystem)
    is_unreachable: Callable[[Peer], bool] | None = None  # messages to such a peer are dropped
    roles: Roles = PRODUCTION_ROLES
    marker_directory: Path = SHARED_MEMORY_DIRECTORY


def run_node(
    directory: ClusterDirectory,
    node_id: int,
    serve_api: ApiServer,
    environment: NodeEnvironment | None = None,
) -> None:
    """Run the node until SIGINT or SIGTERM. An `InputError` leaves its directory unchanged."""
    uvloop.run(_serve_node(directory, node_id, serve_api, environment or NodeEnvironment()))


async def _serve_node(
    directory: ClusterDirectory, node_id: int, serve_api: ApiServer, environment: NodeEnvironment
) -> None:
    config = directory.load_config()
    local = Peer("node", node_id)
    endpoint = load_endpoint(directory, config, local)
    tokens = directory.load_tokens()
    settings = _create_settings(directory, config, node_id, environment)
    node_config = config.nodes[node_id]
    configure_logging(local.name)
    address = await find_listen_address(node_config.bind_address or node_config.address)
    marker_path = environment.marker_directory / f"cellvpp-{config.cluster_id}-{local.name}"
    with (
        directory.lock(local.name),
        bind_socket(address, node_config.port) as peer_socket,
        bind_socket(address, node_config.api_port) as api_socket,
        open_marker(marker_path) if settings.has_several_sites else nullcontext() as marker,
    ):
        log_directory = directory.claim_node_directory(config, node_id)
        store = LogStore(log_directory, environment.file_system, marker)
        compress_cached_bitcode()
        compile_kernels(settings.topology.index.phase_count)
        recovered = store.recover()
        recovered.incarnation = store.marker.choose_incarnation(settings.boot_id)
        _drain_revoked_nodes(recovered, config)
        add_restore_decisions(recovered)
        add_forced_terms(recovered)
        store.preallocate_segments()
        if store.leave_low_segments():
            recovered.log_bytes = sys.maxsize  # starts a checkpoint
        if recovered.damaged_bytes:
            _logger.warning("log is damaged", extra={"damaged_bytes": recovered.damaged_bytes})
        run_job = ThreadPoolExecutor(1, "model").submit
        with store.blobs.withdraw_damaged_file():
            node = ControlNode(settings, recovered, environment.clock(), environment.roles, run_job)
        runtime = NodeRuntime(
            node,
            endpoint._replace(listener=peer_socket),
            store.write,
            RecordWriter(directory.records, local.name),
            log_directory,
            directory.get_history_directory(node_id),
            environment.clock,
            environment.is_unreachable,
        )
        runtime.registry.register(_SERVICE_ERRORS)
        del recovered  # its snapshots would stay in memory for the life of the process
        services = [
            runtime.transport.run(),
            runtime.monitor_gateways(),
            clean_model_store(runtime, directory.store, config.model_digest),
            store.blobs.verify_files(),
            runtime.adapt_keepalives(),
            runtime.free_stopped_heads(),
            runtime.metrics.sample_loop_lag(),
            serve_api(runtime, api_socket, tokens, endpoint.tls.api if endpoint.tls else None),
        ]
        runtime.handle_stop_signals()
        tune_interpreter()
        trim_heap()  # of the temporary arrays with which the shards were loaded
        _logger.info("started", extra={"url": endpoint.hello.url, "pid": settings.pid})
        try:
            with store.blobs.withdraw_damaged_file(), closing(runtime):
                await runtime.run_until_stopped(services)
        except RollbackError:
            store.marker.clear_record()  # it matches the old log, and would restore the vote
            raise


def _drain_revoked_nodes(recovered: RecoveredState, config: ClusterConfig) -> None:
    """Set the drain flags, which reach a revoked node through the nodes that have not restarted.

    It then hands over its heads. Otherwise no restarted node could catch up in their groups.
    """
    revoked = DrainFlags(revoked_nodes=frozenset(config.revoked_nodes))
    recovered.drains = recovered.drains.merge_flags(revoked)


def _create_settings(
    directory: ClusterDirectory, config: ClusterConfig, node_id: int, environment: NodeEnvironment
) -> NodeSettings:
    index = directory.load_index()
    return NodeSettings(
        node_id=node_id,
        boot_id=secrets.randbits(63),
        pid=os.getpid(),
        nodes=[
            NodeInfo(each.id, each.site, each.host, config.get_url(each))
            for each in config.active_nodes
        ],
        placement=dict(enumerate(config.placement)),
        topology=Topology(index),
        store=directory.store,
        read_wall_clock=environment.read_wall_clock,
        planning=index.planning,
        timing=index.timing,
        consensus_timing=config.consensus_timing,
        head_sites=config.head_sites,
        simulated_gateway_ids={each.id for each in config.gateways if not each.is_external},
        report_read_error=lambda error: _logger.error("read failed", exc_info=error),
        report_service_error=_report_service_error,
    )


def _report_service_error(name: str, error: Exception) -> None:
    _SERVICE_ERRORS.labels(name).inc()
    _logger.error("service failed", exc_info=error, extra={"service": name})
