"""The progress of a long computation: a bar in a terminal, and otherwise a line at intervals."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from typing import Final

import typer
from rich.console import Console
from rich.progress import Progress

LINE_INTERVAL_S: Final = 10.0


@contextmanager
def show_progress(description: str, step_count: int) -> Iterator[Callable[[], None]]:
    """Yield the function to call after each step."""
    console, printed_s = Console(), time.monotonic()
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        progress.add_task(description, total=step_count)
        (task,) = progress.tasks

        def advance_task() -> None:
            nonlocal printed_s
            progress.advance(task.id)
            if progress.disable and time.monotonic() - printed_s >= LINE_INTERVAL_S:
                printed_s, line = time.monotonic(), f"{description}: {task.percentage:.0f}%"
                if remaining_s := task.time_remaining:
                    line += f", about {timedelta(seconds=remaining_s)} left"
                typer.echo(line)

        yield advance_task
