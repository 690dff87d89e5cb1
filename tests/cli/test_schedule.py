"""`cellvpp schedule` and its routes, on a live cluster."""

import json
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest

from cellvpp.cli import schedule
from checks.harness.processes import block_until, run_cli
from tests.cli.test_limit import call_api

PATH = "/v1/resources/default/schedule"


def create_block(start_s=3600, **changes):
    starts_at = (datetime.now(UTC) + timedelta(seconds=start_s)).isoformat()
    return {"starts_at": starts_at, "duration_s": 300, "export_change_mw": -0.1} | changes


def test_block_is_added_run_cancelled_and_logged(running_cluster, capsys, tmp_path):
    def run_schedule(*arguments):
        return run_cli("schedule", *arguments, "--data-dir", running_cluster.data_directory)

    def has_newest_target(target_mw):
        _, page = call_api(running_cluster, "GET", "/v1/dispatches?descending=true&limit=1")
        return [(each["target_mw"], each["is_scheduled"]) for each in page["dispatches"]] == [
            (target_mw, True)
        ]

    block_until(
        lambda: (
            call_api(
                running_cluster,
                "POST",
                "/v1/dispatches",
                {"request_id": "before-block", "export_change_mw": 0},
            )[0]
            == 200
        ),
        0.1,
    )
    path = tmp_path / "schedule.json"
    path.write_text(json.dumps({"blocks": [create_block(net_export_mw=1, export_change_mw=None)]}))
    assert run_schedule("set", path) == 0
    assert run_schedule("add", "--duration", 300, "--export-change-mw", -0.25) == 0
    block_until(lambda: has_newest_target(-0.25), 0.1)
    assert run_schedule("add", "--duration", 300, "--export-change-mw", 1) == 2
    assert run_schedule("add", "--duration", 299, "--export-change-mw", 1) == 2
    assert run_schedule("add", "--duration", 300, "--export-change-mw", "nan") == 2
    assert run_schedule("add", "--duration", 300, "--starts-at", "noon", "--net-export-mw", 1) == 2
    assert run_schedule("cancel") == run_schedule("confirm") == 0
    block_until(lambda: has_newest_target(0), 0.1)
    capsys.readouterr()
    assert run_schedule("show") == 0
    (line,) = capsys.readouterr().out.splitlines()
    assert line.endswith("net export 1 MW")
    assert run_schedule("clear") == 0
    _, page = call_api(running_cluster, "GET", "/v1/operations?descending=true&limit=3")
    assert [(each["kind"], each["outcome"]) for each in page["operations"]] == [
        ("set_schedule", "done"),
        ("set_schedule", "done"),
        ("cancel_block", "done"),
    ]


def test_schedule_takes_48_hours_of_the_shortest_blocks(running_cluster):
    start = datetime.now(UTC) + timedelta(seconds=200)
    blocks = [
        create_block(starts_at=(start + timedelta(seconds=300 * index)).isoformat(), ramp_s=30.5)
        for index in range(575)
    ]
    status, view = call_api(running_cluster, "PUT", PATH, {"blocks": blocks})
    assert (status, len(view["blocks"])) == (200, 575)
    empty = {"blocks": []}
    assert call_api(running_cluster, "PUT", PATH, empty, token="wrong")[0] == 401
    assert call_api(running_cluster, "PUT", f"{PATH}?read_version=1", empty)[0] == 409
    path = f"{PATH}?read_version={view['version']}"
    assert call_api(running_cluster, "PUT", path, empty)[1]["blocks"] == []
    assert call_api(running_cluster, "GET", "/v1/resources/north/schedule")[0] == 404


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"duration_s": 299}, "duration_s"),
        ({"ramp_s": 301}, "ramp_s"),
        ({"net_export_mw": 1}, "exactly one"),
        ({"export_change_mw": None}, "exactly one"),
        ({"starts_at": "2030-01-01T00:00:00"}, "timezone"),
        ({"starts_at": "9999-12-31T23:59:59-10:00"}, "starts_at"),
        ({"starts_at": "0001-01-01T00:00:00+10:00"}, "starts_at"),
        ({"starts_at": "2001-01-01T00:00:00Z"}, "has ended"),
        ({"power_mw": 1}, "power_mw"),
    ],
)
def test_invalid_block_is_refused(running_cluster, changes, expected_text):
    status, body = call_api(running_cluster, "PUT", PATH, {"blocks": [create_block(**changes)]})
    assert status == 422
    assert expected_text in body["message"]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_schedule_file_may_have_a_byte_order_mark(tmp_path, monkeypatch, encoding):
    (path := tmp_path / "schedule.json").write_text(
        json.dumps({"blocks": [create_block()]}), encoding
    )
    client = Mock()
    monkeypatch.setattr(schedule, "_run_operation", lambda _, operation, __: operation(client))

    assert run_cli("schedule", "set", path, "--data-dir", tmp_path) == 0

    (block,) = client.set_schedule.call_args.args[0]
    assert block.export_change_mw == -0.1


def test_empty_start_time_is_refused(tmp_path, capsys):
    options = "--duration", 300, "--net-export-mw", 1, "--data-dir", tmp_path

    assert run_cli("schedule", "add", "--starts-at", "", *options) == 2

    assert "--starts-at '' is not an RFC 3339 timestamp" in capsys.readouterr().err
