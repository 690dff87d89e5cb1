"""Runs `examples/afternoon.py` on real processes through a failover, and checks true power.

python -m checks.afternoon [--field realistic]

The example uses only the public client. This check compares each stored report with the true change
of its resource: the sum of the simulated field's records and of the power of the SunSpec homes,
which `cellvpp gateway sunspec` drives over Modbus TCP. It takes about 5 minutes.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np

from cellvpp.api.client import Client
from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.audit.records import FieldRecord, StepSample
from cellvpp.audit.true_power import compute_tolerance_w, select_step_w
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.records import RecordReader
from checks.afternoon.batteries import check_batteries, record_batteries
from checks.afternoon.deployment import start_cluster
from checks.harness.live_cluster import LiveCluster

EXAMPLE = Path(__file__).parents[2] / "examples" / "afternoon.py"
FEEDERS = {"north": [0, 2, 4], "south": [1, 3, 5]}  # as the example defines them
AFTERNOON_S, FAILOVER_S, EVENING_S = 120.0, 42.0, 40.0
SETTLEMENT_S = 60.0  # until the last energy is in the settlement table
SAMPLE_LEAD_S = 0.05  # before the next target
MIN_ON_TARGET_FRACTIONS = {"ideal": 0.9, "realistic": 0.5}
MAX_INACCURATE_COUNT = 1  # of each resource's reports
MAX_ENERGY_ERROR = {"ideal": 0.01, "realistic": 0.03}
MIN_SUNSPEC_ENERGY_FRACTION = 0.04  # so that a settlement without it exceeds `MAX_ENERGY_ERROR`


def create_scenario(field):
    return {
        "grid": {"homes": 12_000, "cells": 60, "feeders": 6},
        "field": {"model": field, "battery_state_of_charge": 0.6},
        "start_time": "15:00",
        "duration_s": 3600,
        # For the field's records only. The example defines them in the cluster.
        "resources": [{"name": name, "feeders": feeders} for name, feeders in FEEDERS.items()],
    }


def read_true_changes(cluster, resource, batteries):
    """Return a function from Unix times to the resource's true change in MW."""
    directory = get_host_directory(cluster.operator, "field").records
    steps = defaultdict(list)
    for time_s, record in RecordReader(directory, "gateway-0", FieldRecord).read_new():
        if isinstance(record, StepSample):
            steps[record.shard].append((time_s, select_step_w(record, resource)[0] / 1e6))
    shards = [np.array(rows).T for rows in steps.values()]
    return lambda times_s: (
        batteries.interpolate_change_mw(times_s)
        + sum(
            changes_mw[step_times_s.searchsorted(times_s) - 1]
            for step_times_s, changes_mw in shards
        )
    )


def play_afternoon(cluster):
    """Return the failover's time, and the check of the energy that is left for the evening."""
    command = [sys.executable, EXAMPLE, cluster.operator.path, "--duration-s", str(AFTERNOON_S)]
    with subprocess.Popen(command) as trader:
        time.sleep(FAILOVER_S)
        head = cluster.get_status().dispatcher_head
        cluster.kill_hosts(f"host-{head}")
        failover_s = time.time()
        print(f"killed the dispatcher's head, node {head}", flush=True)
    if trader.returncode:
        raise RuntimeError(f"the example exited with {trader.returncode}")
    stored_mwh = cluster.call_api(lambda client: client.get_capacity(resource="south")).stored_mwh
    reserve_mwh = cluster.call_api(lambda client: client.get_schedule("south")).minimum_stored_mwh
    time.sleep(EVENING_S)
    for resource in FEEDERS:
        cluster.call_api(partial(Client.set_schedule, blocks=[], resource=resource))
    time.sleep(SETTLEMENT_S)
    return failover_s, (
        f"{stored_mwh:.3f} MWh stored, for a reserve of {reserve_mwh:.3f}",
        stored_mwh >= reserve_mwh > 0,
    )


def check_resource(cluster, resource, field, batteries):
    """Yield a description of each check, and whether it has passed."""

    async def read_resource(client):
        reports = [each async for each in client.iterate_reports(resource=resource)]
        return (await client.get_resource(resource)).home_count, reports

    home_count, reports = cluster.call_api(read_resource)
    measure_mw = read_true_changes(cluster, resource, batteries)
    starts_s = np.array([each.issued_at.timestamp() for each in reports])
    yield f"longest gap {np.diff(starts_s).max():.1f} s", np.diff(starts_s).max() < 20
    ends_s = np.minimum(starts_s[:-1] + 4, starts_s[1:])
    intervals = [
        each
        for each in zip(reports, starts_s, ends_s, strict=False)
        if each[0].final_mw is not None
    ]
    whole = [
        (report, measure_mw(end_s - SAMPLE_LEAD_S))
        for report, start_s, end_s in intervals
        if end_s > start_s + 3.5
    ]
    errors = [text for each in whole if (text := describe_inaccuracy(*each, home_count))]
    yield (
        f"{len(errors)} of {len(whole)} reports inaccurate {errors}",
        len(errors) <= MAX_INACCURATE_COUNT,
    )
    limited = [each for each in whole if each[0].shortfall_by_cause_mw.reserve > 0]
    is_met = [
        abs(true_mw - report.target_mw)
        <= compute_tolerance_w(1e6 * report.target_mw, home_count) / 1e6
        for report, true_mw in whole
        if not report.shortfall_by_cause_mw.reserve
    ]
    yield (
        f"{sum(is_met)} of {len(is_met)} intervals on target",
        np.mean(is_met) >= MIN_ON_TARGET_FRACTIONS[field],
    )
    final_mws = sum(report.final_mw * (end_s - start_s) for report, start_s, end_s in intervals)
    true_mws = sum(
        measure_mw(np.arange(start_s, end_s, 0.02)).sum() * 0.02 for _, start_s, end_s in intervals
    )
    error = final_mws / true_mws - 1
    yield (
        f"final energy differs from the true one by {error:+.2%}",
        abs(error) <= MAX_ENERGY_ERROR[field],
    )
    total = cluster.call_api(partial(Client.get_settlement, resource=resource)).total
    times_s = np.arange(starts_s[0], time.time(), 0.02)
    true_mwh = measure_mw(times_s).sum() * 0.02 / 3600
    error = total.measured_mwh / true_mwh - 1
    yield (
        f"the settlement differs from the true energy by {error:+.2%}",
        abs(error) <= MAX_ENERGY_ERROR[field],
    )
    fraction = batteries.interpolate_change_mw(times_s).sum() / measure_mw(times_s).sum()
    yield f"SunSpec homes deliver {fraction:.1%} of it", fraction >= MIN_SUNSPEC_ENERGY_FRACTION
    if resource == "south":
        yield f"{len(limited)} reports limited by the reserve", len(limited) >= 3
        last, true_mw = [each for each in whole if each[0].block_starts_at][-1]
        yield (
            f"the evening block delivers {true_mw:.3f} of {last.target_mw:.3f} MW",
            last.is_scheduled and true_mw > 0.95 * last.target_mw > 0,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--field", choices=list(MAX_ENERGY_ERROR), default="ideal")
    field = parser.parse_args().field
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as cluster:
        homes, read_homes = start_cluster(cluster, create_scenario(field), FEEDERS)
        with record_batteries(cluster, homes, read_homes) as records:
            failover_s, reserve_result = play_afternoon(cluster)
        results = [reserve_result]
        for resource, record in records.items():
            checks = [
                *check_resource(cluster, resource, field, record),
                *check_batteries(record, failover_s),
            ]
            results += [(f"{resource}: {detail}", has_passed) for detail, has_passed in checks]
    for detail, has_passed in results:
        print("pass" if has_passed else "FAIL", detail)
    sys.exit(not all(has_passed for _, has_passed in results))


if __name__ == "__main__":
    main()
