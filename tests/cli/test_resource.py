"""`cellvpp resource` and its routes, on a live cluster."""

import json

import pytest

from checks.harness.processes import block_until, run_cli
from tests.cli.test_limit import call_api


def test_resource_is_defined_dispatched_exported_and_deleted(running_cluster, capsys, tmp_path):
    def run_command(*arguments):
        return run_cli(*arguments, "--data-dir", running_cluster.data_directory)

    def read_json(*arguments):
        capsys.readouterr()
        assert run_command(*arguments, "--json") == 0
        return json.loads(capsys.readouterr().out)

    # The block of another test may still be committed.
    block_until(lambda: run_command("resource", "set", "north", "feeder-1") == 0, 1.0)
    try:
        assert run_command("resource", "set", "south", 0, 1) == 2
        default, north = read_json("resource", "list")["resources"]
        assert (north["feeders"], default["home_count"] + north["home_count"]) == ([1], 3000)
        report = read_json("dispatch", "--resource", "north", "--export-change-mw", -0.05)
        assert (report["resource"], report["target_mw"]) == ("north", -0.05)
        schedule = read_json("schedule", "reserve", 1.5, "--resource", "north")
        assert (schedule["resource"], schedule["minimum_stored_mwh"]) == ("north", 1.5)
        assert read_json("schedule", "clear", "--resource", "north")["minimum_stored_mwh"] == 1.5
        assert read_json("schedule", "show")["minimum_stored_mwh"] == 0
    finally:
        assert run_command("resource", "delete", "north") == 0
    assert run_command("dispatch", "--resource", "north", "--export-change-mw", 0) == 2
    assert run_command("export", "--resource", "north", "--output", tmp_path / "north.csv") == 0
    _, row = (tmp_path / "north.csv").read_text().splitlines()
    assert row.startswith(f"{report['sequence']},")
    _, page = call_api(running_cluster, "GET", "/v1/operations?descending=true&limit=1")
    assert page["operations"][0]["kind"] == "delete_resource"


@pytest.mark.parametrize(
    ("method", "path", "body", "status"),
    [
        ("PUT", "/v1/resources/a%20b", {"feeders": [0]}, 422),
        ("PUT", "/v1/resources/a%0A", {"feeders": [0]}, 422),
        ("PUT", "/v1/resources/a", {"feeders": []}, 422),
        ("PUT", "/v1/resources/a", {"feeders": [0.5]}, 422),
        ("PUT", "/v1/resources/a", {"feeders": [99]}, 422),
        ("PUT", "/v1/resources/default/schedule", {"blocks": [], "minimum_stored_mwh": -1}, 422),
        ("GET", "/v1/resources/a", None, 404),
        ("GET", "/v1/dispatches/stream?resource=a&cursor=0", None, 404),
    ],
)
def test_invalid_request_is_refused(running_cluster, method, path, body, status):
    assert call_api(running_cluster, method, path, body)[0] == status
