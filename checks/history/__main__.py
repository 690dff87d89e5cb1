"""Check that a live cluster's history is complete and true: python -m checks.history

The run has ten failovers, a model change, 200 readers, a truncated file and a retired host. It
takes 11 to 16 minutes, and exits with 1 if a check fails.
"""

import argparse
import asyncio
import math
import shutil
import sys
import tempfile
import time
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path
from statistics import fmean

import polars as pl
import psutil

from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.history.rows import deduplicate_rows
from cellvpp.protocol.history import MAX_SAMPLE_INTERVAL_S, PERIOD_S
from cellvpp.runtime.records import RecordReader
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until, has_exited
from checks.history.readers import create_session, export_months, format_span, store_month

CELL_GROUP = 2
ENERGY_TOLERANCE = 0.01
FAILOVER_COUNT = 10
READER_COUNT = 160
READ_DURATION_S = 60
LIMIT_NAME = "storm"


class HistoryCheck:
    def __init__(self, cluster, home_count):
        self.failures, self._cluster, self._home_count = [], cluster, home_count

    def run(self):
        cluster = self._cluster
        hosts = [cluster.create_host(f"host-{node_id}") for node_id in range(3)]
        hosts.append(cluster.create_host("field", nodes=0, fleets=1))
        grid = {"homes": self._home_count, "size_skew": 1.0}
        grid |= {"cells": self._home_count // 200, "feeders": max(self._home_count // 3333, 3)}
        cluster.initialise_cluster({"grid": grid, "start_time": "12:00:00"}, hosts)
        field = get_host_directory(cluster.operator, "field")
        shutil.copy(cluster.operator.client_file, field.client_file)  # it downloads the next model
        month_s = store_month(self._get_root(0))  # only on the host that is retired
        month = {path.name: path.read_bytes() for path in self._get_root(0).glob("homes/0/*")}
        cluster.start_hosts(*(host["name"] for host in hosts))
        cluster.wait_until_ready()
        cluster.call_api(
            lambda client: client.set_limit(LIMIT_NAME, feeders=[0], export_limit_mw=0)
        )

        since_s = get_next_period_s(time.time() + MAX_SAMPLE_INTERVAL_S)
        sleep_until(since_s)
        records = RecordReader(field.records, "gateway-0", dict)
        list(records.read_new())
        with cluster.run_desk(-self._home_count / 1e4, interval_s=4) as dispatches:
            for number in range(FAILOVER_COUNT):
                self._restart_head(is_planned=number % 2)
            self._apply_model()
            until_s = get_next_period_s(time.time() + READ_DURATION_S / 2)
            sleep_until(until_s - READ_DURATION_S / 2)
            self._check_readers(month_s, dispatches)
            path = self._get_root(1) / "homes/0" / min(month)
            path.write_bytes(month[path.name][:1000])
            self._replace_host()
            self._check_month(3, month)
            until_s = get_next_period_s(time.time())
            sleep_until(until_s)
            true_wh = sum_true_energy_wh(records, until_s - since_s)
            sleep_until(until_s + MAX_SAMPLE_INTERVAL_S)
        span_s = range(since_s, until_s, PERIOD_S)
        for node_id in (1, 2, 3):
            self._check_month(node_id, month)
            self._check_rows(node_id, span_s)
        asyncio.run(self._check_view(span_s))
        self._check_energy(span_s, true_wh)

    def _restart_head(self, is_planned):
        """A crash also kills the node's history processes. Its host starts it again."""
        status = self._cluster.get_status()
        group = status.groups[CELL_GROUP]
        node = psutil.Process(status.nodes[group.head].pid)
        if is_planned:
            node.terminate()
        else:
            for process in (node, *node.children()):
                process.kill()
        block_until(lambda: has_exited(node))
        assert self._cluster.run_command("wait") == 0
        assert self._cluster.get_status().groups[CELL_GROUP].epoch > group.epoch

    def _apply_model(self):
        path = self._cluster.path / "settings.toml"
        path.write_text("[planning]\ndefault_export_kw = 1.0\n")
        assert self._cluster.run_command("model", "apply", "--settings", path, "--yes") == 0
        assert self._cluster.call_api(lambda client: client.get_model()).version > 1

    def _replace_host(self):
        self._cluster.grow_cluster([self._cluster.create_host("host-3")])
        block_until(lambda: len(self._cluster.get_status().nodes) == 4)
        assert self._cluster.run_command("drain", 0) == 0
        self._cluster.stop_host("host-0")
        shutil.rmtree(self._get_root(0))

    def _check_readers(self, month_s, dispatches):
        operator, status = self._cluster.operator, self._cluster.get_status()
        records = RecordReader(get_host_directory(operator, "field").records, "gateway-0", dict)
        assert list(records.read_new())
        dispatches.clear()
        urls = [node.url for node in status.nodes if node.id != status.dispatcher_head]
        until_s = time.time() + READ_DURATION_S
        counts = asyncio.run(export_months(operator, urls, month_s, READER_COUNT, until_s))
        allowed = {f"{kind} {code}" for kind in ("history", "views") for code in (200, 429, 503)}
        required = {"history 200", "history 429", "views 200"}
        self._report(f"readers got {dict(counts)}", required <= set(counts) <= allowed)
        lapse_count = sum(
            record["forced_count"] + record["unforced_count"]
            for _, record in records.read_new()
            if record["type"] == "Lapses"
        )
        self._report(f"{lapse_count} leases lapsed under the readers", lapse_count == 0)
        latency_s = max(latency_s for _, latency_s in dispatches)
        self._report(
            f"the slowest of {len(dispatches)} reports took {latency_s:.2f} s", latency_s < 4
        )

    def _check_month(self, node_id, month):
        paths = [self._get_root(node_id) / "homes/0" / name for name in month]
        count = sum(path.exists() and path.read_bytes() == month[path.name] for path in paths)
        self._report(f"node {node_id} has {count} of {len(month)} stored days", count == len(month))

    def _read_rows(self, node_id, axis, span_s):
        rows = pl.scan_parquet(self._get_root(node_id) / axis / "*/*.parquet")
        return deduplicate_rows(rows.filter(pl.col("start").dt.epoch("s").is_in(span_s)).collect())

    def _check_energy(self, span_s, true_wh):
        period = [datetime.fromtimestamp(each, UTC) for each in (span_s.start, span_s.stop)]

        def fetch_settlement():
            return self._cluster.call_api(lambda client: client.get_settlement(*period)).total

        async def list_final_mw(client):
            return [report.final_mw async for report in client.iterate_reports(*period)]

        final_mw, rows = (
            self._cluster.call_api(list_final_mw),
            self._read_rows(1, "feeders", span_s),
        )
        self._report(f"{final_mw.count(None)} reports lack a final value", None not in final_mw)
        # The desk pauses during a failover, so its intervals do not cover the whole time.
        final_wh = 1e6 * fmean(filter(None, final_mw)) * len(span_s) * PERIOD_S / 3600
        stored_wh = rows["dispatched_wh"].sum() + rows["backfill_dispatched_wh"].sum()
        service = self._cluster.call_api(lambda client: client.get_export_service(*period)).total
        operator_wh = rows["curtailed_operator_wh"].sum()
        self._report(
            f"export service: {service.operator_wh} Wh lost to the limit; rows: {operator_wh}",
            operator_wh > 0 and math.isclose(service.operator_wh, operator_wh, rel_tol=1e-3),
        )
        block_until(lambda: fetch_settlement().status != "pending")
        total = fetch_settlement()
        self._report(f"settlement: {total}", total.status == "final")
        energies_wh = {"history": stored_wh, "final values": final_wh}
        for name, energy_wh in (energies_wh | {"settlement": 1e6 * total.measured_mwh}).items():
            text = f"{name}: {energy_wh:.0f} Wh, for a true {true_wh:.0f} Wh"
            self._report(text, math.isclose(energy_wh, true_wh, rel_tol=ENERGY_TOLERANCE))

    def _check_rows(self, node_id, span_s):
        rows = self._read_rows(node_id, "homes", span_s)
        count, expected_count = (
            (rows["observed_s"] == PERIOD_S).sum(),
            self._home_count * len(span_s),
        )
        self._report(
            f"node {node_id} has {count} of {expected_count} whole rows", count == expected_count
        )

    async def _check_view(self, span_s):
        operator = self._cluster.operator
        url = f"{operator.load_config().urls[-1]}/v1/feeders/0/history"
        async with (
            create_session(operator) as http,
            http.get(url, params=format_span(span_s)) as response,
        ):
            view = await response.json()
        rows = [(row["status"], row["export_operator_limit"]) for row in view["rows"]]
        is_complete = rows == len(span_s) * [("complete", LIMIT_NAME)]
        text = f"feeder 0 reads {rows}, with unreachable nodes {view['unreachable_nodes']}"
        self._report(text, is_complete and not view["unreachable_nodes"])

    def _get_root(self, node_id):
        directory = get_host_directory(self._cluster.operator, f"host-{node_id}")
        return directory.get_history_directory(node_id)

    def _report(self, text, has_passed):
        print("pass" if has_passed else "FAIL", text, flush=True)
        if not has_passed:
            self.failures.append(text)


def sum_true_energy_wh(records, duration_s):
    """Return the homes' change from their baseline, from the field's new audit records."""
    powers_w = defaultdict(list)  # by shard
    for _, record in records.read_new():
        if record["type"] == "IntervalSample":
            powers_w[record["shard"]].append(record["tracking"]["true_w"])
    return sum(map(fmean, powers_w.values())) * duration_s / 3600


def get_next_period_s(time_s):
    return math.ceil(time_s / PERIOD_S) * PERIOD_S


def sleep_until(time_s):
    time.sleep(max(time_s - time.time(), 0))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=30_000)
    home_count = parser.parse_args().homes
    directory = Path(tempfile.mkdtemp(prefix="cellvpp-history-"))
    print(f"The cluster's files are in {directory}, and stay there if a check fails.", flush=True)
    with LiveCluster(directory) as cluster:
        check = HistoryCheck(cluster, home_count)
        check.run()
    if check.failures:
        sys.exit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
