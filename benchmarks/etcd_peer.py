"""etcd as a peer: three members on loopback with default settings, through its HTTP gateway."""

import base64
import http.client
import json
import os
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from typing import Any

CELL_COUNT = 15_000
KEYS_PER_TRANSACTION = 128  # etcd's default limit
ATTEMPT_TIMEOUT_S = 0.03


def encode_put(key: str, value_size: int) -> dict[str, str]:
    fields = {"key": key.encode(), "value": os.urandom(value_size)}
    return {name: base64.b64encode(data).decode() for name, data in fields.items()}


def post_request(port: int, route: str, body: str, timeout_s: float = 5.0) -> Any:
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)) as connection:
        connection.request("POST", f"/v3/{route}", body)
        response = connection.getresponse()
        if response.status != 200:
            raise ConnectionError(f"etcd answered {response.status}")
        return json.load(response)


def put_until_committed(port: int) -> None:
    deadline_s = time.monotonic() + 30
    while time.monotonic() < deadline_s:
        try:
            post_request(port, "kv/put", json.dumps(encode_put("probe", 8)), ATTEMPT_TIMEOUT_S)
            return
        except OSError:
            time.sleep(0.002)
    raise TimeoutError(f"etcd on port {port} committed nothing in 30 s")


@contextmanager
def run_cluster() -> Iterator[dict[int, subprocess.Popen[bytes]]]:
    """Yield the members by client port, with the leader first."""
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
        ports = [listener.getsockname()[1] for listener in listeners]
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    cluster = ",".join(f"member{index}={urls[3 + index]}" for index in range(3))
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        members = {}
        for index in range(3):
            command = [
                *("etcd", "--name", f"member{index}", "--initial-cluster", cluster),
                *("--listen-client-urls", urls[index], "--advertise-client-urls", urls[index]),
                *("--listen-peer-urls", urls[3 + index]),
                *("--initial-advertise-peer-urls", urls[3 + index]),
            ]
            member = subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL)
            members[ports[index]] = stack.enter_context(member)
            stack.callback(member.kill)
        for port in members:
            put_until_committed(port)
        yield {port: members[port] for port in sorted(members, key=is_follower)}


def is_follower(port: int) -> bool:
    status = post_request(port, "maintenance/status", "{}")
    return bool(status["leader"] != status["header"]["member_id"])


def measure_failover_s(fault: signal.Signals) -> float:
    """Return the time from `fault` on the leader to the next commit."""
    with run_cluster() as members:
        leader_port, follower_port, _ = members
        start_s = time.perf_counter()
        members[leader_port].send_signal(fault)
        put_until_committed(follower_port)
        return time.perf_counter() - start_s


def measure_cell_commits_ms() -> float:
    """Return the median time to commit one share for every cell, 16 transactions at a time."""
    puts = [{"request_put": encode_put(f"cell{cell}", 8)} for cell in range(CELL_COUNT)]
    bodies = [
        json.dumps({"success": puts[start : start + KEYS_PER_TRANSACTION]})
        for start in range(0, CELL_COUNT, KEYS_PER_TRANSACTION)
    ]
    durations_s = []
    with run_cluster() as members, ThreadPoolExecutor(16) as pool:
        port = next(iter(members))
        for _ in range(15):
            start_s = time.perf_counter()
            list(pool.map(lambda body: post_request(port, "kv/txn", body), bodies))
            durations_s.append(time.perf_counter() - start_s)
    return 1000 * statistics.median(durations_s)


def measure_etcd(trial_count: int = 5) -> dict[str, Any]:
    failovers_s = {
        name: sorted(round(measure_failover_s(fault), 3) for _ in range(trial_count))
        for name, fault in [("killed_s", signal.SIGKILL), ("frozen_s", signal.SIGSTOP)]
    }
    return failovers_s | {"cell_commits_ms": round(measure_cell_commits_ms(), 1)}


if __name__ == "__main__":
    print(json.dumps(measure_etcd()))
