"""Check that every node of a running TLS test cluster refuses bad credentials and bad frames.

Run `python -m benchmarks.refusals OPERATOR_DIRECTORY` while a desk posts targets. The frame cases
log in as gateway 0, which interrupts that gateway's bulk connection, so never use it in production.
"""

import socket
import ssl
import sys
import tempfile
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from benchmarks.cluster_load import fetch_metrics
from cellvpp.consensus.messages import TimeoutNow
from cellvpp.deployment.certificates import create_authority, issue_certificate
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import NodeConfig
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frames
from cellvpp.runtime.transport.handshake import MAX_HELLO_BYTES, NODE_WIRE_VERSION, Peer

GATEWAY = Peer("gateway", 0)
TIMEOUT_S = 2.0  # below the node's own timeouts, so that only a refusal closes the connection
TARGET = b'{"request_id": "refused", "export_change_mw": 1}'


def check_peer_refusal(
    operator: ClusterDirectory, key_file: Path | None, data: bytes, counter: str, node: NodeConfig
) -> bool:
    """Return whether `node` closes a connection that sends `data`, and increments `counter`."""
    client = read_client_config(operator.path)
    url, name = operator.load_config().get_url(node), f"cellvpp_transport_{counter}_total"
    initial_count = fetch_metrics(client, url)[name]
    context = ssl.create_default_context(cafile=operator.ca_file)
    if key_file:
        context.load_cert_chain(key_file)
    with (
        socket.create_connection((node.address, node.port), TIMEOUT_S) as plain_socket,
        suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(plain_socket, server_hostname=node.address) as connection,
    ):
        connection.sendall(data)
        while connection.recv(1 << 16):
            pass
    return fetch_metrics(client, url)[name] > initial_count


def check_api_refusal(
    operator: ClusterDirectory, token: str | None, body: bytes, status: int, node: NodeConfig
) -> bool:
    """Return whether `node` answers the target in `body` with `status`."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    url = f"{operator.load_config().get_url(node)}/v1/dispatches"
    request = urllib.request.Request(url, body, headers)
    context = ssl.create_default_context(cafile=operator.ca_file)
    try:
        urllib.request.urlopen(request, context=context, timeout=TIMEOUT_S).close()
    except urllib.error.HTTPError as error:
        return error.code == status
    return False


def create_cases(
    operator: ClusterDirectory, foreign_key_file: Path
) -> dict[str, Callable[[NodeConfig], bool]]:
    config, tokens = operator.load_config(), operator.load_tokens()
    key_file = get_host_directory(operator, config.gateways[0].host).get_key_file(GATEWAY.name)
    hello = encode_frames([replace(config.create_hello(GATEWAY), lane="bulk")])
    node_hello = replace(
        config.create_hello(GATEWAY), version=NODE_WIRE_VERSION, kind="node", id=len(config.nodes)
    )
    handshakes = {
        "no certificate": (None, hello),
        "certificate of another authority": (foreign_key_file, hello),
        "gateway certificate for a node": (key_file, encode_frames([node_hello])),
        "oversized hello": (key_file, HEADER.pack(MAX_HELLO_BYTES + 1)),
    }
    frames = {
        "oversized frame": HEADER.pack(MAX_FRAME_BYTES + 1),
        "malformed frame": HEADER.pack(1) + b"\xc1",
        "consensus message from a gateway": encode_frames([TimeoutNow(0, 1)]),
    }
    requests = {
        "no token": (None, TARGET, 401),
        "wrong token": ("0" * len(tokens.dispatch), TARGET, 401),
        "read token for a target": (tokens.read, TARGET, 403),
        "oversized body": (tokens.dispatch, TARGET + b" " * 8192, 413),
        "malformed body": (tokens.dispatch, TARGET[:-1], 422),
    }
    check_peer = partial(check_peer_refusal, operator)
    cases = {name: partial(check_api_refusal, operator, *case) for name, case in requests.items()}
    for name, case in handshakes.items():
        cases[name] = partial(check_peer, *case, "failed_handshakes")
    for name, frame in frames.items():
        cases[name] = partial(check_peer, key_file, hello + frame, "protocol_errors")
    return cases


def main(operator: ClusterDirectory) -> int:
    nodes, failure_count = operator.load_config().active_nodes, 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(nodes)) as pool:
        foreign_key_file = Path(directory) / "foreign.pem"
        foreign_key_file.write_bytes(issue_certificate(create_authority("x"), GATEWAY.name, None))
        for name, check_node in create_cases(operator, foreign_key_file).items():
            refusal_count = sum(pool.map(check_node, nodes))
            failure_count += len(nodes) - refusal_count
            print(f"{name:<34} refused by {refusal_count} of {len(nodes)} nodes")
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main(ClusterDirectory(Path(sys.argv[1]))))
