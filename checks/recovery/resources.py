"""Runs the faults of `checks.recovery.schedule` with three resources, judged by true power.

`north` is the whole first shard, so that its true power is known. `south` shares the second shard
with `default`. Each has a block, and a desk adds a change to those of `north` and `south`. The
faults start with a settlement period, whose rows must hold the true energy and survive the restore.

python -m checks.recovery.resources
"""

import asyncio
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import pairwise

import numpy as np

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.audit.lost_dispatch import remove_metering
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.records import RecordReader
from cellvpp.simulator.virtual.checkers.final_values import bound_mean_change_w
from checks.harness.processes import block_until
from checks.recovery.schedule import SCENARIO, TOLERANCE_MW, ScheduleCheck, run_check

BLOCKS_MW = {"north": -0.2, "south": 0.06, "default": -0.25}
POSTS_MW = {"north": 0.05, "south": -0.02}
INTERVAL_S = 4.0
PERIOD_S = 300
MAX_STEP_S = 2.0  # a longer gap between two samples is a restart of the fleet
SAMPLE_S = 10  # of settlement
MAX_UNMEASURED_S = 60  # polled homes have no estimate while the gateway or all nodes restart
MAX_ENERGY_ERROR = 0.01


def compare_energy(rows, samples_mwh):
    """Compare the sum of `rows` with the bounds of the true energy of each sample, (samples, 2).

    It must be within 1%, and the range of final rows must hold the true energy.
    A partial row does not say which samples it omits, so it may omit the highest or the lowest.
    """
    lows_mwh, highs_mwh = np.sort(samples_mwh, axis=0).T
    counts = [round(row.measured_s / SAMPLE_S) for row in rows]
    if min(counts) * SAMPLE_S < PERIOD_S - MAX_UNMEASURED_S:
        return f"only {min(counts) * SAMPLE_S} s are measured", False
    true_low_mwh = min(lows_mwh[:count].sum() for count in counts)
    true_high_mwh = max(highs_mwh[-count:].sum() for count in counts)
    measured_mwh = sum(row.measured_mwh for row in rows)
    ranges_mwh = [measured_mwh + MAX_ENERGY_ERROR * abs(measured_mwh) * np.array([-1, 1])]
    if all(row.status == "final" for row in rows):
        ranges_mwh.append(np.sum([(row.final_low_mwh, row.final_high_mwh) for row in rows], 0))
    return (
        f"{np.round(ranges_mwh, 5).tolist()} MWh, for {true_low_mwh:.5f} to {true_high_mwh:.5f}",
        all(low <= true_high_mwh and true_low_mwh <= high for low, high in ranges_mwh),
    )


class ResourceCheck(ScheduleCheck):
    scenario = SCENARIO | {"grid": {"homes": 2400, "cells": 12, "feeders": 6}}
    resources = tuple(BLOCKS_MW)

    def run_steps(self):
        self._answers, self._final_values = [], {}
        self._is_trading, self._is_finished = threading.Event(), threading.Event()
        with ThreadPoolExecutor() as executor:
            desks = [executor.submit(self._run_desk, name) for name in POSTS_MW]
            try:
                super().run_steps()
            finally:
                self._is_finished.set()
            for desk in desks:
                desk.result()

    def _run_desk(self, name):
        """Each post reads the credentials again, because the restore moves them."""

        async def post_target():
            async with Client(read_client_config(self._cluster.operator.path)) as client:
                return await client.post_target(POSTS_MW[name], resource=name)

        due_s = time.monotonic()
        while not self._is_finished.wait(due_s - time.monotonic()):
            due_s = time.monotonic() + INTERVAL_S
            if self._is_trading.is_set():
                with suppress(ApiError, OSError, ValueError):
                    self._answers.append((name, asyncio.run(post_target())))

    def _add_blocks(self):
        first_shard, second_shard, *_ = self._cluster.operator.load_index().shards
        self._run_command("resource", "set", "north", *first_shard.feeders)
        self._run_command("resource", "set", "south", second_shard.feeders[0])
        for name, change_mw in BLOCKS_MW.items():
            options = "--duration", 1800, "--export-change-mw", change_mw, "--resource", name
            self._run_command("schedule", "add", *options)
        self._is_trading.set()
        start_s = (time.time() // PERIOD_S + 1) * PERIOD_S
        self._period_start = datetime.fromtimestamp(start_s, UTC)
        time.sleep(max(start_s - time.time(), 0))

    def _check_restore(self):
        block_until(
            lambda: all(row.status != "pending" for row in self._read_rows().values()),
            INTERVAL_S,
            2 * PERIOD_S,
        )
        rows = self._read_rows()
        self._check_settlement(rows)
        super()._check_restore()
        energies = [
            {name: (row.requested_mwh, row.measured_mwh) for name, row in each.items()}
            for each in (rows, self._read_rows())
        ]
        self._record_result(f"restored settlement: {energies[1]}", energies[0] == energies[1])

    def _read_rows(self):
        """Return each resource's settlement row of the period in which the faults start."""
        period = self._period_start, self._period_start + timedelta(seconds=PERIOD_S)

        async def read_pages(client):
            return {name: await client.get_settlement(*period, name) for name in self.resources}

        pages = self._cluster.call_api(read_pages)
        return {name: page.intervals[0] for name, page in pages.items()}

    def _check_settlement(self, rows):
        """The rows of `north`, and the sums of all rows, must hold the true energy."""
        start_s, series = self._period_start.timestamp(), self._read_shards()
        for names, shards in (["north"], series[:1]), (list(rows), series):
            samples_mwh = [
                bound_mean_change_w(shards, time_s, time_s + SAMPLE_S) * SAMPLE_S / 3.6e9
                for time_s in np.arange(start_s, start_s + PERIOD_S, SAMPLE_S)
            ]
            detail, has_passed = compare_energy([rows[name] for name in names], samples_mwh)
            self._record_result(f"settlement of {names}: {detail}", has_passed)
        for name, row in rows.items():
            posted_mw = BLOCKS_MW[name], BLOCKS_MW[name] + POSTS_MW.get(name, 0)
            mean_mw = row.requested_mwh * 3600 / row.target_s
            is_requested = min(posted_mw) - 1e-4 <= mean_mw <= max(posted_mw) + 1e-4
            self._record_result(f"request of {name}: {row}", is_requested)

    def _is_on_target(self, changes_w, block_mw):
        """The blocks run unless `block_mw` is 0."""
        targets_mw = {
            name: POSTS_MW.get(name, 0) + bool(block_mw) * change_mw
            for name, change_mw in BLOCKS_MW.items()
        }
        north_error_mw = changes_w[0] / 1e6 - targets_mw["north"]
        total_error_mw = sum(changes_w.values()) / 1e6 - sum(targets_mw.values())
        return max(abs(north_error_mw), abs(total_error_mw)) <= TOLERANCE_MW

    def _check_reports(self, step):
        answers, self._answers = self._answers, []
        if step == "restore, unconfirmed":  # the backup lacks the later answers and final values
            answers, self._final_values = answers[-1:], {}
        super()._check_reports(step)
        stored = {key: remove_metering(report) for key, report in self._reports.items()}
        lost = [
            report.sequence
            for name, report in answers
            if report.resource != name or stored.get(report.sequence) != remove_metering(report)
        ]
        self._record_result(f"{step}: {len(answers)} answers, {lost} lost", answers and not lost)
        self._check_final_values(step)

    def _check_final_values(self, step):
        """A final value never changes, and each new one of `north` holds its true mean."""
        old_values, self._final_values = (
            self._final_values,
            {
                key: each.final_range_mw
                for key, each in self._reports.items()
                if each.final_range_mw
            },
        )
        errors = [key for key, old in old_values.items() if self._final_values.get(key) != old]
        series, checked_count = self._read_shards()[0], 0
        reports = [report for report in self._reports.values() if report.resource == "north"]
        for report, next_report in pairwise(reports):
            start_s = report.issued_at.timestamp()
            end_s = min(start_s + INTERVAL_S, next_report.issued_at.timestamp())
            first, last = series[0].searchsorted([start_s, end_s])
            is_sampled = 0 < first < last < len(series[0])
            is_sampled = is_sampled and np.diff(series[0, first - 1 : last + 1]).max() < MAX_STEP_S
            if is_sampled and report.final_range_mw and report.sequence not in old_values:
                low_mw, high_mw = bound_mean_change_w([series], start_s, end_s) / 1e6
                checked_count += 1
                if report.final_range_mw[0] > high_mw or report.final_range_mw[1] < low_mw:
                    errors.append(f"{report.final_range_mw} for {low_mw:.4f} to {high_mw:.4f}")
        self._record_result(
            f"{step}: {checked_count} final values, errors {errors}", checked_count and not errors
        )

    def _read_shards(self):
        """Return each shard's times and true changes, of shape (2, steps)."""
        directory = get_host_directory(self._cluster.operator, "field").path / "records"
        steps = defaultdict(list)
        for time_s, fields in RecordReader(directory, "gateway-0", dict).read_new():
            if fields["type"] == "StepSample":
                steps[fields["shard"]].append((time_s, fields["change_w"]))
        return [np.transpose(steps[shard]) for shard in sorted(steps)]


if __name__ == "__main__":
    run_check(ResourceCheck)
