"""Follows docs/operations.md from a running cluster of the earlier release to an audited job."""

import sys
import time
from datetime import UTC, datetime

import msgspec

from cellvpp.runtime.records import RecordReader
from checks.upgrade.cluster import FIELD_HOST, NODE_HOSTS
from checks.upgrade.stored_state import list_differences, read_stored_state
from checks.upgrade.workload import HISTORY_PERIOD_S, format_start_time, write_toml

SETTLE_S = 90  # for limits to reach their level
# Reports count a lapse for 300 s, but a new fleet does not know that its offline homes lapsed.
FLEET_RESTART_DELAY_S = 360
HISTORY_DELAY_S = 30  # from the end of a period until its rows and reports are final
REMOVED_PLANNING_KEYS = ("voltage_credit", "export_stop_fraction", "polled_change")
MIN_LEASED_FRACTION = 0.95  # of the homes that held a lease before


def check_upgrade(cluster):
    """Print the measurements, and return the failures."""
    period = get_final_period()
    old_state = read_stored_state(cluster.call_api, *period)
    old_capacity = _report_capacity(cluster, "before")
    records = RecordReader(cluster.get_host_directory(FIELD_HOST) / "records", "gateway-0", dict)
    _check_true_voltages(records, "before")

    cluster.python = sys.executable
    cluster.run_command("migrate", cluster.get_host_directory(NODE_HOSTS[0]))
    start_s = time.monotonic()
    cluster.stop_hosts(*NODE_HOSTS)
    cluster.start_nodes()
    cluster.wait_until_ready()
    print(f"ready after {time.monotonic() - start_s:.0f} s")
    failures = list_differences(old_state, read_stored_state(cluster.call_api, *period))
    time.sleep(SETTLE_S)
    leased_count = _report_capacity(cluster, "after")["leased_home_count"]
    if leased_count < MIN_LEASED_FRACTION * old_capacity["leased_home_count"]:
        failures.append(f"only {leased_count} homes hold a lease")
    return failures + _check_true_voltages(records, "after") + _run_main_job(cluster)


def get_final_period():
    end_s = (time.time() - HISTORY_DELAY_S) // HISTORY_PERIOD_S * HISTORY_PERIOD_S
    times = (datetime.fromtimestamp(time_s, UTC) for time_s in (end_s - 3 * 3600, end_s))
    return [f"{each:%Y-%m-%dT%H:%M:%SZ}" for each in times]


def _report_capacity(cluster, label):
    capacity = cluster.call_api("/v1/capacity")
    keys = ("leased_home_count", "alarm_cell_count", "baseline_mw", "up_mw", "down_mw")
    print(label, {key: capacity[key] for key in keys})
    return capacity


def _check_true_voltages(reader, label):
    """Return the violations in physics steps. The old audit's worst cases assume the old rules."""
    records = [record for _, record in reader.read_new()]
    samples = [record for record in records if record["type"] == "IntervalSample"]
    lowest_pu = min(sample["voltage_min_pu"] for sample in samples)
    highest_pu = max(sample["voltage_max_pu"] for sample in samples)
    print(f"{label}: {lowest_pu:.3f} to {highest_pu:.3f} pu")
    details = [record["detail"] for record in records if record["type"] == "Violation"]
    return [detail for detail in details if not detail.startswith("worst case")]


def _run_main_job(cluster):
    """Upgrade the fleet, activate the held model change, and audit the case's targets."""
    case_path, desk_directory = cluster.directory / "case.toml", cluster.directory / "desk"
    case = msgspec.toml.decode(case_path.read_bytes())
    for key in REMOVED_PLANNING_KEYS:
        case.get("planning", {}).pop(key, None)
    write_toml(case_path, case)
    cluster.stop_hosts(FIELD_HOST)
    start_options = "--start-at", format_start_time(FLEET_RESTART_DELAY_S)
    cluster.start_fleet("--scenario", case_path, *start_options)
    cluster.wait_until_ready()
    cluster.run_command("model", "confirm")
    cluster.run_command("model", "apply", "--yes")
    for limit in cluster.call_api("/v1/limits")["limits"]:
        cluster.run_command("limit", "lift", limit["name"])
    cluster.call_api("/v1/feeders/0/derate", {"factor": 1.0})
    cluster.run_command("desk", case_path, *start_options, "--output", desk_directory)
    _report_capacity(cluster, "end")
    cluster.stop_hosts(FIELD_HOST, *NODE_HOSTS)
    directories = desk_directory, cluster.operator_directory / "hosts"
    output = "--output", cluster.directory / "audit"
    exit_code = cluster.run_command("audit", case_path, *directories, *output, check=False)
    return [f"the audit exited with {exit_code}; see commands.log"] if exit_code else []
