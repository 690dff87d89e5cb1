import json
from datetime import UTC, datetime, timedelta

from cellvpp.runtime.provisioning import get_host_directory
from cellvpp.simulator.field_plan import create_field_plan, write_field_plan
from cellvpp.simulator.scenario import load_scenario
from tests.live_cluster import SMALL_GRID
from tests.runtime.live_cluster import LiveCluster
from tests.support import run_cli


def test_desk_and_audit_work_on_a_provisioned_cluster(tmp_path):
    desk = {"interval_s": 1, "targets": [{"at_s": 0, "export_change_mw": -0.5}]}
    scenario = tmp_path / "scenario.toml"
    with LiveCluster(tmp_path) as cluster:
        hosts = [*map(cluster.create_host, "abc"), cluster.create_host("field", nodes=0, fleets=1)]
        cluster.initialise_cluster({"duration_s": 3, "grid": SMALL_GRID, "desk": desk}, hosts)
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
    assert run_cli("audit", scenario, tmp_path / "desk", hosts_directory, "--output", output) == 0
    assert json.loads((output / "summary.json").read_text())["on_target_count"] == 3
