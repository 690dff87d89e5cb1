"""`cellvpp limit` and its routes, on a live cluster."""

import http.client
import json

import pytest

from checks.harness.processes import block_until, run_cli

TERMS = {"feeders": [0], "export_limit_mw": 0}


def call_api(cluster, method, path, body=None, token=None):
    connection = http.client.HTTPConnection(cluster.urls[1].removeprefix("http://"))
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    connection.request(method, path, body and json.dumps(body), headers)
    with connection.getresponse() as response:
        result = response.status, json.load(response)
    connection.close()
    return result


def test_limit_is_set_by_name_listed_and_lifted(running_cluster, capsys):
    def run_limit(*arguments):
        return run_cli("limit", *arguments, "--data-dir", running_cluster.data_directory)

    elements = ("--feeder", "Feeder-1", "--cell", 0, "--home", "home-2999")
    assert run_limit("set", "Sturm Süd?", *elements, "--export-mw", 0, "--duration", 600) == 0
    assert run_limit("list") == 0
    assert "Sturm Süd?: met, until" in capsys.readouterr().out
    _, home = call_api(running_cluster, "GET", "/v1/homes/2999")
    assert home["envelope"]["export_limit_w"] == home["default"]["export_limit_w"] == 0
    assert run_limit("set", "Sturm Süd?", *elements, "--import-mw", 0, "--timeout", 1) == 1
    assert "NOT MET" in capsys.readouterr().out
    assert run_limit("lift", "Sturm Süd?") == 0
    assert run_limit("lift", "Sturm Süd?") == 2
    assert run_limit("set", "storm", "--cell", "nowhere", "--export-mw", 0) == 2
    assert run_limit("set", "storm", "--cell", 0, "--export-mw", "nan") == 2
    assert run_limit("set", "storm", "--cell", 0, "--export-mw", 9, "--duration", 1) == 0
    block_until(lambda: not call_api(running_cluster, "GET", "/v1/limits")[1]["limits"], 0.1)


def test_emergency_stop_forbids_generation(running_cluster, capsys):
    options = "--data-dir", running_cluster.data_directory
    assert run_cli("limit", "set", "fire", "--cell", 0, "--stop-inverters", *options) == 0
    assert "fire: met\n  emergency stop" in capsys.readouterr().out
    _, cell = call_api(running_cluster, "GET", "/v1/cells/0")
    assert run_cli("limit", "lift", "fire", *options) == 0

    generators = [home for home in cell["homes"] if home["register"]["solar_w"]]
    assert {home["default"]["export_limit_w"] for home in generators} == {-1_000_000}


def test_limit_can_list_thousands_of_homes(running_cluster):
    terms = {"homes": list(range(3000)), "export_limit_mw": 100}
    assert call_api(running_cluster, "PUT", "/v1/limits/all", terms)[1]["home_count"] == 3000
    assert call_api(running_cluster, "DELETE", "/v1/limits/all", token="wrong")[0] == 401
    assert call_api(running_cluster, "DELETE", "/v1/limits/all")[0] == 200


@pytest.mark.parametrize(
    ("changes", "expected_status", "expected_text"),
    [
        ({"feeders": []}, 422, "at least one id"),
        ({"feeders": [3]}, 404, "no feeder 3"),
        ({"homes": [2**31]}, 422, "homes"),
        ({"export_limit_mw": None}, 422, "is required"),
        ({"export_limit_mw": 1, "stops_inverters": True}, 422, "must be 0"),
        ({"export_limit_mw": -1}, 422, "export_limit_mw"),
        ({"expires_at": "2001-01-01T00:00:00Z"}, 422, "in the past"),
        ({"expires_at": "9999-12-31T23:59:59-10:00"}, 422, "expires_at"),
    ],
)
def test_invalid_limit_is_refused(running_cluster, changes, expected_status, expected_text):
    status, error = call_api(running_cluster, "PUT", "/v1/limits/invalid", TERMS | changes)
    assert status == expected_status and expected_text in error["message"]


def test_anomalies_are_collected_from_every_shard(running_cluster):
    status, anomalies = call_api(running_cluster, "GET", "/v1/anomalies")
    assert (status, anomalies["unreported_shard_count"], anomalies["homes"]) == (200, 0, [])
    assert call_api(running_cluster, "GET", "/v1/anomalies?feeder=3")[0] == 404
