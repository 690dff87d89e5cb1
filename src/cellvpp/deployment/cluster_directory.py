"""The data directory of a host.

cluster.toml            the cluster file
host.toml               which host this is; absent in a single-machine cluster
client.json             URLs and a token for API clients
ca.pem                  the certificate authority's certificate
secrets/                tokens.toml, and NAME.pem with the key and certificate of a process
node-ID/                a node's log, and identity.toml that says whose it is
gateway-ID.nodes.toml   the nodes that a simulated gateway knows only from announcements
model/                  indexes, bundles and name directories, by digest
mapped-model/           on a host, copies of the model files that its processes have mapped
derived-model/          a cache of the tables that nodes derive from the model files
history/node-ID/        Parquet files of the 5-minute history
before-migration/       copies of the cluster file and the logs of an earlier release
records/, logs/, locks/
"""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec

from cellvpp.deployment.cluster_file import (
    FORMAT_VERSION,
    ClusterConfig,
    FileFormat,
    Table,
    encode_toml,
    read_toml_file,
)
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.errors import InputError
from cellvpp.model.index import ModelIndex, load_index
from cellvpp.runtime.credentials import ClientConfig
from cellvpp.runtime.tokens import TOKENS_FILE, Tokens
from cellvpp.runtime.transport.handshake import Peer

BACKUP_NAME: Final = "before-migration"
# Raise it when an earlier release could misread the log. That release then refuses the directory.
LOG_FORMAT_VERSION: Final = 5


class HostIdentity(Table, frozen=True):
    """The owner of a data directory."""

    host: str


class NodeIdentity(msgspec.Struct, frozen=True):
    """The owner of a node directory. The other keys of earlier releases are ignored."""

    cluster_id: str
    node_id: int
    format_version: int = 1  # 0.1.0 and 0.2.0 refuse a directory that has this key


class ClusterDirectory:
    """Names, reads and writes the files of a data directory."""

    def __init__(self, path: Path) -> None:
        self.path = path = path.absolute()
        self.cluster_file = path / "cluster.toml"
        self.host_file = path / "host.toml"
        self.client_file = path / "client.json"
        self.ca_file = path / "ca.pem"
        self.tokens_file = path / TOKENS_FILE
        self.field_plan_file = path / "field-plan.json"
        self.records = path / "records"
        self.logs = path / "logs"
        mapped_path = path / "mapped-model" if self.host_file.exists() else None
        self.store = DirectoryStore(path / "model", mapped_path, path / "derived-model")

    def get_node_directory(self, node_id: int) -> Path:
        return self.path / f"node-{node_id}"

    def get_history_directory(self, node_id: int) -> Path:
        return self.path / "history" / f"node-{node_id}"

    def get_key_file(self, name: str) -> Path:
        return self.path / "secrets" / f"{name}.pem"

    def read_format_version(self) -> int:
        return read_toml_file(self.cluster_file, FileFormat).format_version

    def load_config(self) -> ClusterConfig:
        version = self.read_format_version()
        if version == 1:
            raise InputError(
                f"{self.cluster_file} is from an earlier release; "
                "run `cellvpp migrate` on the output directory of `cellvpp init`"
            )
        if version != FORMAT_VERSION:
            raise InputError(
                f"{self.cluster_file} has format_version = {version}, "
                f"but this release reads {FORMAT_VERSION}"
            )
        return read_toml_file(self.cluster_file, ClusterConfig)

    def load_index(self) -> ModelIndex:
        """Return the model version that the cluster file names."""
        return load_index(self.store, self.load_config().model_digest)

    def save_config(self, config: ClusterConfig) -> None:
        write_file_atomically(
            self.cluster_file, encode_toml(config), 0o644 if config.tls else 0o600
        )

    def load_tokens(self) -> Tokens:
        return read_toml_file(self.tokens_file, Tokens)

    def save_tokens(self, tokens: Tokens) -> None:
        write_file_atomically(self.tokens_file, encode_toml(tokens))

    def write_client_file(self) -> None:
        config = self.load_config()
        ca_file = self.ca_file.name if config.tls else None
        client = ClientConfig(config.urls, self.load_tokens().operate, ca_file)
        content = msgspec.json.format(msgspec.json.encode(client)) + b"\n"
        write_file_atomically(self.client_file, content)

    def list_local_peers(self) -> list[Peer]:
        """Return the nodes and simulated gateways that run from this directory."""
        config = self.load_config()
        if not self.host_file.exists():
            raise InputError(
                f"{self.host_file} does not exist; pass one of the directories that "
                "`cellvpp init` wrote below hosts/"
            )
        peers = config.list_peers(read_toml_file(self.host_file, HostIdentity).host)
        return [
            peer
            for peer in peers
            if peer.kind == "node" or not config.gateways[peer.id].is_external
        ]

    def claim_node_directory(self, config: ClusterConfig, node_id: int) -> Path:
        """Return the node's directory, marked as its own. Raises `InputError` for another's."""
        directory = self.get_node_directory(node_id)
        path = directory / "identity.toml"
        expected = NodeIdentity(config.cluster_id, node_id, LOG_FORMAT_VERSION)
        found = read_toml_file(path, NodeIdentity) if path.exists() else None
        if found and (found.cluster_id, found.node_id) != (config.cluster_id, node_id):
            raise InputError(
                f"{directory} belongs to another node or cluster: it was written by {found}, "
                f"and this is {expected}"
            )
        if found and found.format_version > LOG_FORMAT_VERSION:
            raise InputError(
                f"{directory} has format_version {found.format_version}, but this release reads "
                f"up to {LOG_FORMAT_VERSION}: install the release that wrote it"
            )
        if found and found.format_version == 1:
            for file in directory.iterdir():
                backup_file = self.path / BACKUP_NAME / directory.name / file.name
                write_file_atomically(backup_file, file.read_bytes())
        if found != expected:
            write_file_atomically(path, encode_toml(expected))
        return directory

    @contextmanager
    def lock(self, name: str = "launcher") -> Iterator[None]:
        """Exclude any other process with this `name`. The kernel unlocks when the holder dies."""
        try:
            (self.path / "locks").mkdir(parents=True, exist_ok=True)
            lock_file = (self.path / "locks" / name).open("a")
        except OSError as error:
            raise InputError(f"cannot use data directory {self.path}: {error.strerror}") from error
        with lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InputError(
                    f"data directory {self.path} is in use by another {name} process"
                ) from None
            yield
