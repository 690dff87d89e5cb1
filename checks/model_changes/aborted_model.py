"""Checks on real processes that the fleet skips an aborted model with the next version's number.

python -m checks.model_changes.aborted_model
"""

import signal
import tempfile
import time
from pathlib import Path

from checks.harness.live_cluster import LiveCluster
from checks.model_changes.renamed_feeder import (
    SCENARIO,
    edit_table,
    read_true_exports_w,
    start_cluster,
)

SETTLING_S = 80  # above the lease expiry


def export_without_homes(cluster, name, home_count):
    """Return a directory with the active model's tables, less `home_count` homes."""
    directory = cluster.path / name
    assert cluster.run_command("model", "export", directory) == 0
    edit_table(directory, "homes", lambda rows: rows[:5].vstack(rows[5 + home_count :]))
    return directory


def check_fleet(cluster):
    start_cluster(cluster, SCENARIO | {"cluster": {"cells_per_group": 6}})
    aborted = export_without_homes(cluster, "aborted", 10)
    corrected = export_without_homes(cluster, "corrected", 1)
    assert cluster.run_command("model", "apply", aborted, "--yes", "--hold") == 0
    assert cluster.run_command("model", "abort") == 0
    fleet = cluster.supervisor.processes["field"]
    fleet.send_signal(signal.SIGSTOP)
    try:
        options = ["--yes", "--already-switched", "--disconnected"]
        assert cluster.run_command("model", "apply", corrected, *options) == 0
    finally:
        fleet.send_signal(signal.SIGCONT)

    time.sleep(SETTLING_S)
    model_count = cluster.call_api(lambda client: client.get_model()).home_count
    leased_count = cluster.call_api(lambda client: client.get_capacity()).leased_home_count
    fleet_count = len(read_true_exports_w(cluster))
    print(f"homes: {model_count} in the model, {fleet_count} in the fleet, {leased_count} leased")
    assert model_count == fleet_count == leased_count == SCENARIO["grid"]["homes"] - 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
        check_fleet(live_cluster)
