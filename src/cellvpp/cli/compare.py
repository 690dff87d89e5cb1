"""`cellvpp compare`: two runs side by side, in the terminal and as one HTML file."""

import shlex
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.table import Table
from rich.text import Text

from cellvpp.cli.export import stage_output
from cellvpp.simulator.report.figures import PROMISES, compute_promise_verdict, list_figures
from cellvpp.simulator.report.page import render_page
from cellvpp.simulator.report.run import Run, read_run


def run_command(
    first_directory: Annotated[Path, typer.Argument(metavar="A", help="A run's output directory.")],
    second_directory: Annotated[Path, typer.Argument(metavar="B", help="Another one.")],
    output_path: Annotated[
        Path | None, typer.Option("--output", help="The HTML file.", show_default="B/compare.html")
    ] = None,
) -> None:
    """Set two runs side by side, such as a flaw and its fix."""
    runs = [read_run(first_directory), read_run(second_directory)]
    output_path = output_path or second_directory / "compare.html"
    with stage_output(output_path) as path:
        path.write_text(render_page(runs), encoding="utf-8")
    Console(markup=False, emoji=False).print(create_comparison_table(*runs))
    typer.echo(f"Wrote {output_path}")
    typer.echo(f"Next: python3 -m webbrowser {shlex.quote(output_path.resolve().as_uri())}")


def create_comparison_table(first: Run, second: Run) -> Table:
    table = Table("", f"A: {first.title}", f"B: {second.title}", box=None)
    for promise in PROMISES:
        verdicts = (compute_promise_verdict(run.summary, promise) for run in (first, second))
        cells = (Text(verdict.text, verdict.terminal_color) for verdict in verdicts)
        table.add_row(promise.name, *cells)
    second_figures = list_figures(second)
    for label, value in list_figures(first).items():
        table.add_row(label, value, second_figures[label])
    return table
