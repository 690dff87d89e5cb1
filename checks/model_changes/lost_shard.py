"""Checks on real processes that a changed model outlives every replica of one shard.

python -m checks.model_changes.lost_shard
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.model.index import load_index
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until

SCENARIO = {
    "grid": {"homes": 600, "cells": 8, "feeders": 4},
    "cluster": {"cells_per_group": 4},
    "timing": {"lease_extension_s": 0},
}
NODE_HOSTS = [f"host-{node_id}" for node_id in range(5)]


def change_every_shard(cluster):
    """Return the digests of the new model's files."""
    settings_path = cluster.path / "settings.toml"
    settings_path.write_text("[planning]\ndefault_export_kw = 0.1\n")
    assert cluster.run_command("model", "apply", "--settings", settings_path, "--yes") == 0
    assert cluster.run_command("wait", "--timeout-s", 60) == 0
    digest = cluster.call_api(lambda client: client.get_model()).digest
    digests = load_index(
        get_host_directory(cluster.operator, "host-0").store, digest
    ).list_digests()
    assert set(digests[1:]).isdisjoint(cluster.operator.load_index().list_digests())
    return digests


def replace_hosts(cluster, node_ids):
    """Lose the nodes' disks, recover, and start them from the files that `init` wrote."""
    names = [NODE_HOSTS[node_id] for node_id in node_ids]
    cluster.kill_hosts(*names)
    for name in names:
        shutil.rmtree(path := get_host_directory(cluster.operator, name).path)
        shutil.copytree(cluster.path / "first" / name, path)
    time.sleep(cluster.operator.load_index().timing.lease_expiry_s + 5)
    assert cluster.run_command("recover", *node_ids, "--accept-data-loss") == 0
    cluster.start_hosts(*names)
    assert cluster.run_command("wait", "--timeout-s", 120) == 0


def check_model(cluster):
    def count_incomplete_hosts():
        stores = [get_host_directory(cluster.operator, name).store for name in NODE_HOSTS]
        return sum(not all(digest in store for digest in digests) for store in stores)

    def has_every_lease():
        capacity = cluster.call_api(lambda client: client.get_capacity())
        return capacity.leased_home_count == capacity.home_count

    hosts = [*map(cluster.create_host, NODE_HOSTS), cluster.create_host("field", nodes=0, fleets=1)]
    cluster.initialise_cluster(SCENARIO, hosts)
    shutil.copytree(cluster.operator.path / "hosts", cluster.path / "first")
    cluster.start_hosts(*NODE_HOSTS, "field")
    cluster.wait_until_ready()
    digests = change_every_shard(cluster)
    assert count_incomplete_hosts() == 0
    replace_hosts(cluster, cluster.get_status().groups[2].replicas)
    assert count_incomplete_hosts() == 0
    block_until(has_every_lease, 0.5)
    commands = (
        ("model", "export", cluster.path / "tables"),
        ("model", "apply", cluster.path / "tables", "--yes"),
        ("backup", "--output", cluster.path / "backup"),
    )
    return all(cluster.run_command(*command) == 0 for command in commands)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
        is_passed = check_model(live_cluster)
    sys.exit(not is_passed)
