"""The event loop of the commands that run until they finish or get a signal."""

import asyncio
import signal
from collections.abc import Coroutine
from typing import Any, TypeVar

import typer
import uvloop

from cellvpp.api.errors import ApiError
from cellvpp.simulator.live.waiting import RunError

ResultT = TypeVar("ResultT")


def run_until_signal(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine`. SIGINT and SIGTERM cancel it, and then raise `KeyboardInterrupt`."""

    async def run_cancellably() -> ResultT:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        try:
            return await task
        except ExceptionGroup as group:  # of a task group, which its first error cancels
            raise _get_first_error(group) from group

    try:
        return uvloop.run(run_cancellably())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None
    except (RunError, ApiError) as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None


def _get_first_error(error: Exception) -> Exception:
    return _get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
