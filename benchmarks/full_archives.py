"""Runs real processes whose dispatcher has all the state that the documents promise.

python -m benchmarks.full_archives DIRECTORY

The old state is synthetic: it is added to a backup, which is then restored. Each of 200 resources
follows a schedule of 48 hours, while a follower is paused, the head is killed, a disk is replaced
and a backup is made. All resources have the same old reports. To save disk space, only
`--distinct` of them have their own files of those; every other part is each resource's own.
"""

import argparse
import asyncio
import json
import random
import shutil
import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.api_archive import create_random_report
from cellvpp.backup.layout import BackupDirectory
from cellvpp.consensus.blobs import create_blob, read_part
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import export_checkpoint
from cellvpp.control.dispatcher import report_archive
from cellvpp.control.dispatcher.operator_log import RETAINED_OPERATION_COUNT
from cellvpp.control.dispatcher.settlement.table import SettlementTable
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.protocol.entries import Settled
from cellvpp.protocol.operator_log import Operation
from cellvpp.protocol.schedule import Block
from cellvpp.protocol.settlement import SampleColumn
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, encode_frame
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import run_cli

NAMES = [f"region-{index}" for index in range(200)]
HOSTS = ["host-0", "host-1", "host-2"]
SCENARIO = {"grid": {"preset": "town", "homes": 12_000, "cells": 201, "feeders": 201}}
INTERVAL_S = 4
TIMEOUT_S = 600


def create_archive_parts(last_sequence, report_count, now):
    archive, rng = report_archive.ReportArchive(), random.Random(1)
    for age in range(report_count, 0, -1):
        report = create_random_report(age, rng)
        sequence, issued_at = last_sequence - 201 * age, now - timedelta(seconds=4 * age + 600)
        archive.add(replace(report, sequence=sequence, issued_at=issued_at, final_mw=rng.random()))
    return archive.create_snapshot()


def vary_part(part, number):
    """Return a segment's summary or content with another digest, by its earliest time."""
    earliest, *fields = msgspec.msgpack.decode(read_part(part))
    encoded = msgspec.msgpack.encode([earliest - timedelta(microseconds=number), *fields])
    return create_blob(encoded, part.reference.is_resident)


def create_settlement(day_count, now):
    samples = np.random.default_rng(1).random((day_count * 8640, len(SampleColumn)), np.float32)
    table, start_s = SettlementTable(), (int(now.timestamp()) // 300 - 288 * day_count - 1) * 300
    table.add_samples(Settled("", start_s, samples))
    return table


def add_operations(state, now):
    rng = random.Random(1)
    for number in range(RETAINED_OPERATION_COUNT):
        blocks = [
            {"starts_at": now + timedelta(minutes=5 * (number + index)), "duration_s": 300.0}
            | {"export_change_mw": round(rng.uniform(-5, 5), 3)}
            for index in range(100)
        ]
        terms = {"kind": "set_schedule", "arguments": {"blocks": blocks}, "outcome": "done"}
        operation = Operation(id=str(number), requested_at=now, operator=None, **terms)
        state.operator_log.store_operation(operation)


def add_old_state(backup, day_count, distinct_count):
    """Return the oldest report."""
    created_at, checkpoint = backup.read_manifest().created_at, backup.read_checkpoint(0)
    stored, state = checkpoint.groups[0], DispatcherState()
    state.restore_snapshot(stored.snapshot_parts)
    header, *parts = create_archive_parts(state.last_sequence, 21_600 * day_count, created_at)
    settlement = create_settlement(day_count + 1, created_at)
    for number, name in enumerate(NAMES):
        own_parts = [
            vary_part(part, number) if number < distinct_count or part.reference[2] else part
            for part in parts
        ]
        resource, rows = state.resources[name], bytearray(read_part(settlement.rows))
        resource.archive.restore_snapshot([header, *own_parts])
        rows[4] = number  # the low byte of a sum
        resource.settlement = SettlementTable(bytes(rows), settlement.recent)
    add_operations(state, created_at)
    snapshot = Snapshot(stored.log.base, stored.log.membership, state.create_snapshot())
    with backup.get_checkpoint_file(0).open("wb") as file:
        for record in checkpoint.drains, *export_checkpoint(0, stored.term, snapshot):
            file.write(encode_frame([record], EXPORTED_SEGMENT))
        size_bytes = sum(len(read_part(part)) for part in snapshot.parts)
        print(f"state: {size_bytes / 1e9:.1f} GB, stored as {file.tell() / 1e9:.1f} GB", flush=True)
    (backup.path / "backup.toml").unlink()
    backup.write_manifest(created_at)
    return state.resources[NAMES[0]].archive.list_page(report_archive.ListReports(1)).dispatches[0]


async def create_resources(client):
    for feeder, name in enumerate(NAMES):
        await client.set_resource(name, [feeder])


async def set_schedules(client):
    start = datetime.now(UTC)
    blocks = [
        Block(start + timedelta(minutes=5 * index), 300, export_change_mw=-0.01)
        for index in range(575)
    ]
    for name in NAMES:
        await client.set_schedule(blocks, resource=name)


class Benchmark:
    def __init__(self, cluster):
        self.cluster = cluster

    def get_group(self):
        return self.cluster.get_status().groups[0]

    def find_node_process(self, node_id):
        host = psutil.Process(self.cluster.supervisor.processes[HOSTS[node_id]].pid)
        return next(each for each in host.children() if "node" in each.cmdline())

    def wait_until_healthy(self):
        deadline_s = time.monotonic() + TIMEOUT_S
        time.sleep(2)
        while any(each.state != "healthy" for each in self.cluster.get_status().groups):
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the cluster is not healthy after {TIMEOUT_S} s")
            time.sleep(1)

    def list_stalls_s(self, host, since):
        lines = (line for line in self.cluster.read_log(host).splitlines() if "stalled" in line)
        records = (json.loads(line) for line in lines)
        return [
            each["duration_s"] for each in records if datetime.fromisoformat(each["time"]) > since
        ]

    def count_missed_intervals(self, since, until):
        async def count_gaps(client, name):
            start = since - timedelta(seconds=2 * INTERVAL_S)
            reports = client.iterate_reports(since=start, until=until, resource=name)
            times = [each.issued_at.timestamp() async for each in reports] or [start.timestamp()]
            gaps_s = np.diff([*times, until.timestamp()])
            return int(np.maximum(gaps_s // INTERVAL_S - 1, 0).sum())

        async def count_all_gaps(client):
            counts = []
            for name in NAMES[::10]:
                counts.append(await count_gaps(client, name))
                await asyncio.sleep(0.05)
            return sum(counts)

        return self.cluster.call_api(count_all_gaps)

    def run_phase(self, action):
        since = datetime.now(UTC)
        action()
        self.wait_until_healthy()
        duration_s = (datetime.now(UTC) - since).total_seconds()
        time.sleep(2 * INTERVAL_S)
        until = datetime.now(UTC)
        stalls_s = [max(self.list_stalls_s(host, since), default=0) for host in HOSTS]
        sizes_mb = [self.find_node_process(node).memory_info().rss >> 20 for node in range(3)]
        print(
            f"{action.__name__:<16} {duration_s:5.0f} s; head {self.get_group().head}; "
            f"missed intervals of 20 resources: {self.count_missed_intervals(since, until)}; "
            f"longest stalls {np.round(stalls_s, 2)} s; resident {sizes_mb} MB",
            flush=True,
        )

    def run_steadily(self):
        time.sleep(40)

    def pause_follower(self):
        process = self.find_node_process((self.get_group().head + 1) % 3)
        process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        process.send_signal(signal.SIGCONT)

    def kill_head(self):
        self.find_node_process(self.get_group().head).kill()

    def replace_disk(self):
        node_id = (self.get_group().head + 1) % 3
        self.cluster.stop_host(HOSTS[node_id])
        directory = get_host_directory(self.cluster.operator, HOSTS[node_id])
        shutil.rmtree(directory.get_node_directory(node_id))
        self.cluster.start_hosts(HOSTS[node_id])

    def make_backup(self):
        assert self.cluster.run_command("backup", "--output", self.cluster.path / "second") == 0
        size_bytes = BackupDirectory(self.cluster.path / "second").get_checkpoint_file(0).stat()
        print(f"the backup has {size_bytes.st_size / 1e9:.1f} GB")
        shutil.rmtree(self.cluster.path / "second")

    def check_oldest_report(self, expected):
        async def list_reports(client):
            finds = (client.find_report(expected.request_id, resource=name) for name in NAMES)
            return [await each for each in finds]

        assert self.cluster.call_api(list_reports) == [expected] * len(NAMES)


def run_benchmark(directory, days, distinct, port):
    directory.mkdir()
    with LiveCluster(directory) as cluster:
        hosts = [
            {"name": name, "address": "127.0.0.1", "port": port + node, "api_port": port + 5 + node}
            for node, name in enumerate(HOSTS)
        ] + [{"name": "field", "nodes": 0, "fleets": 1}]
        cluster.initialise_cluster(SCENARIO, hosts)
        cluster.start_hosts(*HOSTS, "field")
        cluster.wait_until_ready()
        cluster.call_api(create_resources)
        assert cluster.run_command("backup", "--output", directory / "first") == 0
        for name in *HOSTS, "field":
            cluster.stop_host(name)
        oldest_report = add_old_state(BackupDirectory(directory / "first"), days, distinct)
        start_s, options = time.monotonic(), ("--data-dir", cluster.operator.path)
        cluster.operator = ClusterDirectory(directory / "restored")
        output = "--output", cluster.operator.path
        assert run_cli("restore", directory / "first", *output, *options) == 0
        print(f"restore: {time.monotonic() - start_s:.0f} s", flush=True)
        shutil.rmtree(directory / "first")
        cluster.start_hosts(*HOSTS, "field")
        cluster.wait_until_ready()
        cluster.call_api(set_schedules)
        time.sleep(3 * INTERVAL_S)
        benchmark = Benchmark(cluster)
        for action in (
            *(benchmark.run_steadily, benchmark.pause_follower, benchmark.kill_head),
            *(benchmark.replace_disk, benchmark.kill_head, benchmark.make_backup),
        ):
            benchmark.run_phase(action)
            benchmark.check_oldest_report(oldest_report)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, with 15 GB free")
    parser.add_argument("--days", type=int, default=30, help="of reports")
    parser.add_argument("--distinct", type=int, default=32)
    parser.add_argument("--port", type=int, default=22100, help="the first of 10")
    run_benchmark(**vars(parser.parse_args()))
