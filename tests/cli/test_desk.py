import json
from datetime import UTC, datetime, timedelta

import pytest

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterSpec
from cellvpp.deployment.local_cluster import prepare_local_cluster
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_plan import create_field_plan, write_field_plan
from cellvpp.simulator.scenario import load_scenario
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import run_cli
from tests.live_cluster import SMALL_GRID, write_scenario


def test_desk_and_audit_work_on_a_provisioned_cluster(tmp_path):
    desk = {"interval_s": 1, "targets": [{"at_s": 0, "export_change_mw": -0.5}]}
    kill = {"at_s": 1, "kind": "kill_node", "node": 0}
    scenario = tmp_path / "scenario.toml"
    with LiveCluster(tmp_path) as cluster:
        hosts = [*map(cluster.create_host, "abc"), cluster.create_host("field", nodes=0, fleets=1)]
        table = {"duration_s": 3, "grid": SMALL_GRID, "desk": desk, "events": [kill]}
        cluster.initialise_cluster(table, hosts)
        cluster.start_hosts(*"abc")
        # The fleet gets its origin once it is ready, so that no start-up time is assumed.
        field = get_host_directory(cluster.operator, "field")
        write_field_plan(field, create_field_plan(load_scenario(scenario)))
        cluster.supervisor.start("field", "cellvpp.simulator.fleet_process", str(field.path), "0")
        cluster.wait_until_ready()
        start = datetime.now(UTC) + timedelta(seconds=5)
        write_field_plan(field, create_field_plan(load_scenario(scenario), start.timestamp()))
        options = ["--start-at", start.isoformat(), "--output"]
        assert cluster.run_command("desk", scenario, *options, tmp_path / "desk") == 0
        assert cluster.run_command("desk", scenario, *options, tmp_path / "late") == 2

    hosts_directory, output = cluster.operator.path / "hosts", tmp_path / "audit"
    assert run_cli("audit", scenario, hosts_directory, "--output", output) == 2
    exit_code = run_cli("audit", scenario, tmp_path / "desk", hosts_directory, "--output", output)
    summary = json.loads((output / "summary.json").read_text())
    assert (summary["failures"], set(summary["violations"].values())) == ([], {0})
    assert exit_code == (summary["skipped_fraction"] > 0.01)  # as it is on a busy machine
    assert (summary["on_target_count"], summary["events"]) == (3, [])
    assert summary["unforced_lapse_count"] == 0
    for row in map(json.loads, (output / "dispatches.jsonl").read_text().splitlines()):
        assert row["delivered_mw"] == pytest.approx(row["true_mw"], rel=0.02)


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"desk": {"interval_s": 11}}, "target_validity_s = 12"),
        ({"events": [{"at_s": 1, "kind": "cut_cells", "cells": 1, "link": "feeder"}]}, "link"),
        ({"events": [{"at_s": 1, "kind": "derate_feeders", "feeders": 4, "factor": 1}]}, "only 3"),
    ],
)
def test_desk_refuses_a_scenario_that_the_cluster_cannot_follow(tmp_path, capsys, table, cause):
    directory, output = ClusterDirectory(tmp_path / "data"), tmp_path / "output"
    start = datetime.now(UTC) + timedelta(seconds=60)
    with prepare_local_cluster(directory, ClusterSpec(GridSpec(**SMALL_GRID)), 3, 1):
        directory.write_client_file()
        scenario = write_scenario(tmp_path, **table)
        options = ["--data-dir", directory.path, "--start-at", start.isoformat()]
        assert run_cli("desk", scenario, *options, "--output", output) == 2
    assert cause in capsys.readouterr().err
    assert not output.exists()
