"""Checks on real processes, by true power, that a block needs no desk through each kind of fault.

It also checks that a restored schedule waits for its confirmation, and that no report is lost.

python -m checks.recovery.schedule
"""

import sys
import tempfile
import time
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.records import RecordReader
from cellvpp.simulator.field_plan import read_field_plan, write_field_plan
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import run_cli

SCENARIO = {
    "grid": {"homes": 1200, "cells": 6, "feeders": 3},
    "field": {
        "polled_fraction": 0.8,
        "polled_battery_fraction": 0.5,
        "poll_interval_s": 10,
        "battery_state_of_charge": 0.6,
    },
    "timing": {"lease_extension_s": 0},
}
NODE_HOSTS = ["host-0", "host-1", "host-2"]
BLOCK_MW = -0.5
TOLERANCE_MW = 0.02
HOLD_S = 12.0  # longer than a poll interval
TIMEOUT_S = 180.0


class ScheduleCheck:
    scenario = SCENARIO
    resources = ("default",)

    def __init__(self, cluster):
        self._cluster, self._reports, self.failures = cluster, {}, []

    def run_steps(self):
        cluster = self._cluster
        hosts = [*map(cluster.create_host, NODE_HOSTS)]
        cluster.initialise_cluster(
            self.scenario, [*hosts, cluster.create_host("field", nodes=0, fleets=1)]
        )
        self._start_hosts()
        self._add_blocks()
        self._check_power("start", BLOCK_MW)
        head = NODE_HOSTS[cluster.get_status().dispatcher_head]
        cluster.kill_hosts(head)
        self._check_power("failover", BLOCK_MW)
        cluster.start_hosts(head)
        self._run_command("wait")
        self._change_model()
        self._check_power("model change", BLOCK_MW)
        cluster.kill_hosts("field")
        cluster.start_hosts("field")
        self._check_power("gateway restart", BLOCK_MW)
        cluster.kill_hosts(*NODE_HOSTS)
        cluster.start_hosts(*NODE_HOSTS)
        self._run_command("wait")
        self._check_power("restart of every node", BLOCK_MW)
        self._check_restore()

    def _add_blocks(self):
        self._change_schedules("add", "--duration", 1800, "--export-change-mw", BLOCK_MW)

    def _change_schedules(self, *arguments):
        for name in self.resources:
            self._run_command("schedule", *arguments, "--resource", name)

    def _check_restore(self):
        cluster, backup_path = self._cluster, self._cluster.path / "backup"
        self._run_command("backup", "--output", backup_path)
        saved_reports = self._reports.copy()
        self._change_schedules("cancel")
        self._check_power("cancellation", 0)
        newest_sequence, self._reports = max(self._reports), saved_reports
        cluster.kill_hosts(*NODE_HOSTS, "field")
        old_path = cluster.operator.path.rename(cluster.path / "old-operator")
        options = "--output", cluster.operator.path, "--data-dir", old_path
        self._record_result("restore", run_cli("restore", backup_path, *options) == 0)
        # A backup does not describe the simulated field, whose homes poll every 10 s.
        plan = read_field_plan(get_host_directory(ClusterDirectory(old_path), "field"))
        write_field_plan(get_host_directory(cluster.operator, "field"), plan)
        self._start_hosts()
        self._check_power("restore, unconfirmed", 0)
        self._record_result("is_confirmed", not cluster.call_api(Client.get_schedule).is_confirmed)
        self._change_schedules("confirm")
        started_at = datetime.now(UTC)
        self._check_power("restore, confirmed", BLOCK_MW)
        sequences = [key for key, each in self._reports.items() if each.issued_at > started_at]
        self._record_result("new sequences", min(sequences, default=0) > newest_sequence)

    def _start_hosts(self):
        self._cluster.start_hosts(*NODE_HOSTS, "field")
        self._cluster.wait_until_ready()

    def _change_model(self):
        tables = self._cluster.path / "tables"
        self._run_command("model", "export", tables)
        rows = (tables / "homes.csv").read_text().splitlines()
        (tables / "homes.csv").write_text("\n".join([*rows, f"new,{rows[-1].partition(',')[2]}"]))
        self._run_command("model", "apply", tables, "--yes", "--allow-withholding")

    def _check_power(self, step, expected_mw):
        """Wait until the true change has stayed at `expected_mw` for `HOLD_S`."""
        directory = get_host_directory(self._cluster.operator, "field").path / "records"
        reader, changes_w = RecordReader(directory, "gateway-0", dict), {}
        started_s = missed_s = time.time()
        shard_count = len(self._cluster.operator.load_index().shards)
        while time.time() - started_s < TIMEOUT_S and time.time() - missed_s < HOLD_S:
            time.sleep(0.5)
            for time_s, fields in reader.read_new():
                if fields["type"] == "StepSample" and time_s > started_s:
                    changes_w[fields["shard"]] = fields["change_w"]
            if len(changes_w) < shard_count or not self._is_on_target(changes_w, expected_mw):
                missed_s = time.time()
        detail = f"{step}: {changes_w} W by shard, after {missed_s - started_s:.0f} s"
        self._record_result(detail, time.time() - missed_s >= HOLD_S)
        self._check_reports(step)

    def _is_on_target(self, changes_w, block_mw):
        return abs(sum(changes_w.values()) / 1e6 - block_mw) <= TOLERANCE_MW

    async def _list_reports(self, client):
        """Return the reports of each resource in turn."""
        return [
            report
            for name in self.resources
            async for report in client.iterate_reports(resource=name)
        ]

    def _check_reports(self, step):
        reports = self._cluster.call_api(self._list_reports)
        by_sequence = {report.sequence: report for report in reports}
        is_unchanged = all(
            (new := by_sequence.get(key)) and new.expected_range_mw == old.expected_range_mw
            for key, old in self._reports.items()
        )
        is_ordered = len(by_sequence) == len(reports) and all(
            first.sequence < second.sequence
            for first, second in pairwise(reports)
            if first.resource == second.resource
        )
        self._record_result(f"{step}: {len(reports)} reports", is_unchanged and is_ordered)
        self._reports = by_sequence

    def _run_command(self, *arguments):
        if status := self._cluster.run_command(*arguments):
            raise RuntimeError(f"cellvpp {arguments} exited with {status}")

    def _record_result(self, detail, has_passed):
        print("pass" if has_passed else "FAIL", detail, flush=True)
        self.failures += [detail] * (not has_passed)


def run_check(check_type):
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as cluster:
        check = check_type(cluster)
        check.run_steps()
    sys.exit(bool(check.failures))


if __name__ == "__main__":
    run_check(ScheduleCheck)
