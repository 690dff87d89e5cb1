"""The floor of one dispatch: only the work that no design can avoid.

Two serial majority commits with fsync, one Numba pass to int16 setpoints, loopback TCP, one clamp
pass, and one acknowledgement bit per device. There is no HTTP, TLS, feeder tier, logged report or
background work. Node 0 is the dispatcher; node i replicates to nodes i + 1 and i + 2.
"""

import argparse
import json
import multiprocessing
import os
import selectors
import socket
import struct
import tempfile
import time
from collections import Counter
from multiprocessing.connection import Connection
from pathlib import Path

import numba
import numpy as np

from cellvpp.numerics.arrays import Int16Array
from cellvpp.runtime.process.affinity import divide_cores, pin_process

MESSAGE = struct.Struct("<BBi")  # kind, log, sequence
APPEND, APPENDED, SHARE, DONE = range(4)
TARGET_LOG, SHARE_LOG = range(2)
LOG_BLOCK = bytes(4096)
LOG_BLOCK_COUNT = 1024
WARM_UP_COUNT = 10


@numba.njit("void(int16[::1], int32, int16[::1])")
def scale_setpoints(flexibility_w: Int16Array, fraction: int, setpoints_w: Int16Array) -> None:
    for device in range(len(flexibility_w)):
        setpoints_w[device] = np.int32(flexibility_w[device] * fraction) >> 16


@numba.njit("int64(int16[::1], int16[::1])")
def clamp_setpoints(setpoints_w: Int16Array, limits_w: Int16Array) -> int:
    total_w = 0
    for device in range(len(setpoints_w)):
        setpoints_w[device] = min(setpoints_w[device], limits_w[device])
        total_w += setpoints_w[device]
    return total_w


def connect_pair() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pair = socket.create_connection(listener.getsockname()), listener.accept()[0]
    for connection in pair:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return pair


def run_fleet(node: socket.socket, device_count: int) -> None:
    limits_w = np.random.default_rng(1).integers(0, 5000, device_count, np.int16)
    setpoints_w, answered_bits = np.zeros(device_count, np.int16), bytes(device_count // 8)
    while node.recv_into(setpoints_w.data, 0, socket.MSG_WAITALL):
        node.sendall(clamp_setpoints(setpoints_w, limits_w).to_bytes(8) + answered_bits)


class FloorNode:
    """One process with one log, which it syncs once for everything that has arrived."""

    def __init__(
        self, index: int, peers: dict[int, socket.socket], fleet: socket.socket, device_count: int
    ) -> None:
        self.index, self.peers, self.fleet = index, peers, fleet
        self.flexibility_w = np.random.default_rng(index).integers(0, 5000, device_count, np.int16)
        self.setpoints_w = np.zeros(device_count, np.int16)
        self.unsynced: list[tuple[int, int, int]] = []
        self.copy_counts: Counter[tuple[int, int]] = Counter()
        self.done_count = self.write_count = 0

    def run(
        self, directory: Path, dispatch_count: int, interval_s: float, pipe: Connection
    ) -> None:
        self.log = os.open(directory / f"{self.index}.log", os.O_CREAT | os.O_WRONLY)
        os.write(self.log, LOG_BLOCK * LOG_BLOCK_COUNT)
        os.fsync(self.log)
        self.selector = selectors.DefaultSelector()
        for sender, connection in [*self.peers.items(), (None, self.fleet)]:
            self.selector.register(connection, selectors.EVENT_READ, sender)
        while self.index:
            self.handle_events()
        latencies_s = []
        for sequence in range(WARM_UP_COUNT + dispatch_count):
            time.sleep(interval_s)
            start_s, self.done_count = time.perf_counter(), 0
            self.replicate(TARGET_LOG, sequence)
            while self.done_count <= len(self.peers):
                self.handle_events()
            latencies_s.append(time.perf_counter() - start_s)
        pipe.send_bytes(json.dumps(latencies_s[WARM_UP_COUNT:]).encode())

    def handle_events(self) -> None:
        events = self.selector.select(0 if self.unsynced else None)
        for key, _ in events:
            if key.data is None:
                self.fleet.recv(8 + len(self.setpoints_w) // 8, socket.MSG_WAITALL)
                self.send(0, DONE, 0, 0)
            else:
                data = self.peers[key.data].recv(MESSAGE.size, socket.MSG_WAITALL)
                self.handle_message(key.data, *MESSAGE.unpack(data))
        if not events:
            self.sync_log()

    def sync_log(self) -> None:
        self.write_count += 1
        os.pwrite(self.log, LOG_BLOCK, self.write_count % LOG_BLOCK_COUNT * len(LOG_BLOCK))
        os.fdatasync(self.log)
        synced, self.unsynced = self.unsynced, []
        for leader, log, sequence in synced:
            self.send(leader, APPENDED, log, sequence)

    def handle_message(self, sender: int, kind: int, log: int, sequence: int) -> None:
        if kind == APPEND:
            self.unsynced.append((sender, log, sequence))
        elif kind == SHARE:
            self.replicate(SHARE_LOG, sequence)
        elif kind == DONE:
            self.done_count += 1
        else:
            self.copy_counts[log, sequence] += 1
            if self.copy_counts[log, sequence] == 2:
                self.apply_entry(log, sequence)

    def apply_entry(self, log: int, sequence: int) -> None:
        if log == TARGET_LOG:
            for node in [*self.peers, self.index]:
                self.send(node, SHARE, 0, sequence)
        else:
            scale_setpoints(self.flexibility_w, sequence * 997 % 65_536, self.setpoints_w)
            self.fleet.sendall(self.setpoints_w.data)

    def replicate(self, log: int, sequence: int) -> None:
        for offset in (1, 2, 0):
            self.send((self.index + offset) % (len(self.peers) + 1), APPEND, log, sequence)

    def send(self, node: int, *message: int) -> None:
        if node == self.index:
            self.handle_message(node, *message)
        else:
            self.peers[node].sendall(MESSAGE.pack(*message))


def measure_floor(
    device_count: int, node_count: int, dispatch_count: int = 300, interval_s: float = 0.05
) -> dict[str, float]:
    """Return the p50, p99 and maximum latency in milliseconds."""
    context = multiprocessing.get_context("fork")
    peers: list[dict[int, socket.socket]] = [{} for _ in range(node_count)]
    for first in range(node_count):
        for second in range(first):
            peers[first][second], peers[second][first] = connect_pair()
    receiver, sender = context.Pipe(duplex=False)
    processes = []
    with tempfile.TemporaryDirectory() as directory:
        for index in range(node_count):
            node_end, fleet_end = connect_pair()
            node = FloorNode(index, peers[index], node_end, device_count // node_count)
            arguments = Path(directory), dispatch_count, interval_s, sender
            processes += [
                context.Process(target=node.run, args=arguments),
                context.Process(target=run_fleet, args=(fleet_end, device_count // node_count)),
            ]
        for process, cores in zip(processes, divide_cores([1] * len(processes)), strict=True):
            process.start()
            pin_process(process.pid, cores)
        try:
            latencies_ms = 1000 * np.array(json.loads(receiver.recv_bytes()))
        finally:
            for process in processes:
                process.kill()
                process.join()
    percentiles_ms = np.percentile(latencies_ms, [50, 99, 100]).round(2).tolist()
    return dict(zip(["p50", "p99", "max"], percentiles_ms, strict=True))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=3_200_000)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--dispatches", type=int, default=300)
    parser.add_argument("--interval-s", type=float, default=0.05)
    options = parser.parse_args()
    result = measure_floor(options.devices, options.nodes, options.dispatches, options.interval_s)
    print(json.dumps(result))
