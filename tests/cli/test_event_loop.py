import asyncio

import pytest
import typer

from cellvpp.cli.event_loop import run_until_signal
from cellvpp.simulator.live.waiting import RunError


def test_error_in_nested_task_groups_is_printed_as_one_line(capsys):
    async def raise_error():
        async with asyncio.TaskGroup(), asyncio.TaskGroup():
            raise RunError("node-0 exited")

    with pytest.raises(typer.Exit) as raised:
        run_until_signal(raise_error())
    assert (raised.value.exit_code, capsys.readouterr().err) == (1, "error: node-0 exited\n")
