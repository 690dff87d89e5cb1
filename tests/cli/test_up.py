import json
import socket
import urllib.request

import psutil

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.simulator.field_plan import read_field_plan
from checks.harness.processes import block_until, has_exited, run_cli
from tests.live_cluster import start_cluster, write_scenario


def call_api(cluster, path, body=None):
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        cluster.urls[1] + path, body and json.dumps(body).encode(), headers
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


def test_cluster_dies_with_its_launcher_and_resumes_with_every_report(running_cluster, capsys):
    first, data_directory = running_cluster, running_cluster.data_directory
    assert (data_directory / "client.json").stat().st_mode & 0o777 == 0o600
    report = call_api(first, "/v1/dispatches", {"request_id": "a", "export_change_mw": -0.5})
    assert abs(report["delivered_mw"] + 0.5) < 0.01
    assert call_api(first, "/v1/homes/7")["lease"]["remaining_s"] > 0
    assert run_cli("up", "--data-dir", data_directory) == 2
    assert "in use" in capsys.readouterr().err
    assert (data_directory / "client.json").exists()

    children = psutil.Process(first.process.pid).children(recursive=True)
    first.process.kill()
    block_until(lambda: all(map(has_exited, children)))
    assert run_cli("up", "--data-dir", data_directory, "--preset", "town") == 2
    assert "another grid" in capsys.readouterr().err

    with start_cluster(data_directory) as second:
        assert (second.urls, second.token) == (first.urls, first.token)
        assert read_field_plan(ClusterDirectory(data_directory)).start_time_s == 12 * 3600 + 30
        stored = call_api(second, f"/v1/dispatches/{report['sequence']}")
        assert (stored["request_id"], stored["delivered_mw"]) == ("a", report["delivered_mw"])
        call_api(second, "/v1/simulation/events", {"kind": "cut_cells"})
        block_until(lambda: call_api(second, "/v1/capacity")["unavailable_cell_count"] == 1, 0.1)
    assert second.process.returncode == 0
    assert not (data_directory / "client.json").exists()


def test_restart_keeps_the_field_model(tmp_path):
    scenario = write_scenario(tmp_path, grid={"homes": 200}, field={"model": "realistic"})
    for arguments in (("--scenario", scenario), ()):
        with start_cluster(tmp_path / "data", *arguments):
            assert read_field_plan(ClusterDirectory(tmp_path / "data")).field.model == "realistic"
            assert list(tmp_path.glob("data/home-defaults/*/*.npy"))


def test_port_in_use_changes_nothing(tmp_path, capsys):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert run_cli("up", "--data-dir", tmp_path / "data", "--port", port) == 2
    assert str(port) in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == []


def test_client_file_of_another_cluster_is_kept(tmp_path, capsys):
    (tmp_path / "client.json").write_text("earlier")
    assert run_cli("up", "--data-dir", tmp_path) == 2
    assert "client.json" in capsys.readouterr().err
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


def test_simulate_reserves_its_port_and_refuses_one_in_virtual_time(tmp_path, capsys):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert run_cli("simulate", "town", "--output", tmp_path, "--port", port) == 2
    assert str(port) in capsys.readouterr().err
    assert run_cli("simulate", "town", "--virtual-time", "--port", port) == 2
    assert "--port cannot be combined with --virtual-time" in capsys.readouterr().err
