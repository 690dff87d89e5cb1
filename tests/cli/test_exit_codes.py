"""Exit status 2 means bad input, and that nothing has changed."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cellvpp.api import model_changes
from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.protocol.model_change import ChangeView, ModelView
from cellvpp.protocol.views import Status
from checks.harness.api import create_report
from checks.harness.processes import run_async
from tests.cli.test_api_commands import run_command, start_cluster_in

EXPIRED_TOKEN = ApiError("unauthorized", "the token has expired")
CHANGE = ChangeView(
    id=1,
    version=2,
    digest="second",
    stage="preparing",
    activation="when_prepared",
    finished_shard_count=0,
    blocking_home_count=0,
    blocking_homes=[],
    error=None,
    unready_gateways=[],
)
MODEL = ModelView(
    version=1,
    digest="first",
    shard_count=1,
    feeder_count=1,
    cell_count=1,
    home_count=1,
    change=CHANGE,
)
NEXT_CHANGE = replace(CHANGE, id=2, digest="third")
STATUS = Status(node=0, dispatcher_head=0, nodes=[], groups=[])
HOLD = ("dispatch", "--export-change-mw", 1, "--hold-s", 30)


async def run_with_responses(tmp_path, monkeypatch, arguments, **responses):
    """Return the exit status if each named method of the client gives these results in turn."""
    monkeypatch.setattr("cellvpp.cli.dispatch.RENEWAL_INTERVAL_S", 0.01)
    monkeypatch.setattr(model_changes, "POLL_INTERVAL_S", 0.01)
    for method, results in responses.items():
        monkeypatch.setattr(Client, method, AsyncMock(side_effect=results))
    async with start_cluster_in(tmp_path):
        return await run_command(tmp_path, *arguments)


@pytest.mark.parametrize(
    ("earlier_results", "expected"),
    [
        ([], 2),
        ([ApiError("unavailable", "no head")], 2),
        ([ApiError("outcome_unknown", "no answer")], 1),
        ([create_report(1)], 1),
    ],
)
@run_async
async def test_hold_whose_token_expires(tmp_path, monkeypatch, earlier_results, expected):
    results = [*earlier_results, EXPIRED_TOKEN]
    assert await run_with_responses(tmp_path, monkeypatch, HOLD, post_target=results) == expected


@run_async
async def test_limit_whose_token_expires_while_it_waits(tmp_path, monkeypatch, capsys):
    arguments = "limit", "set", "storm", "--feeder", 0, "--export-mw", 0
    responses = {"set_limit": [Mock(is_met=False, home_count=1)], "list_limits": [EXPIRED_TOKEN]}

    assert await run_with_responses(tmp_path, monkeypatch, arguments, **responses) == 1
    assert "limit storm was set" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("next_result", "expected"),
    [
        (EXPIRED_TOKEN, 1),
        (replace(MODEL, version=2, digest="second", change=NEXT_CHANGE), 0),
        (replace(MODEL, version=3, digest="third", change=NEXT_CHANGE), 1),
    ],
)
@run_async
async def test_change_whose_end_is_not_seen(tmp_path, monkeypatch, next_result, expected):
    responses = {"get_model": [MODEL, next_result], "confirm_model_change": [MODEL]}
    status = await run_with_responses(tmp_path, monkeypatch, ("model", "confirm"), **responses)
    assert status == expected


@run_async
async def test_recovery_whose_token_expires_while_it_waits(tmp_path, monkeypatch):
    arguments = "recover", "--accept-data-loss"
    responses = {"get_status": [STATUS, STATUS, EXPIRED_TOKEN], "recover_groups": [STATUS]}
    assert await run_with_responses(tmp_path, monkeypatch, arguments, **responses) == 1


@run_async
async def test_drain_whose_token_expires_while_it_waits(tmp_path, monkeypatch):
    responses = {"drain_node": [STATUS], "get_status": EXPIRED_TOKEN}
    assert await run_with_responses(tmp_path, monkeypatch, ("drain", 0), **responses) == 1


@pytest.mark.parametrize(
    ("names", "expected"), [(["cluster.toml"], 1), (["cluster.toml", "host.toml"], 2)]
)
@run_async
async def test_stopped_local_cluster_is_unavailable(tmp_path, names, expected):
    for name in names:
        (tmp_path / name).touch()
    assert await run_command(tmp_path, "status") == expected


@pytest.mark.parametrize(
    "arguments",
    [
        ("set", "storm", "--home", "\udcff", "--export-mw", 0),
        ("set", "\udcff", "--home", 0, "--export-mw", 0),
        ("lift", "\udcff"),
    ],
)
@run_async
async def test_name_that_is_not_utf8_is_bad_input(tmp_path, monkeypatch, capsys, arguments):
    arguments = "limit", *arguments
    assert await run_with_responses(tmp_path, monkeypatch, arguments, list_limits=[Mock()]) == 2
    assert "not valid UTF-8" in capsys.readouterr().err
