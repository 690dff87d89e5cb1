"""The scenario, the port and the output directory of the commands that play or audit a run."""

import re
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Annotated, Final

import typer

from cellvpp.errors import InputError
from cellvpp.simulator.scenario import list_bundled_names

DEFAULT_OUTPUT_PARENT: Final = Path("runs")

ScenarioArgument = Annotated[
    str,
    typer.Argument(
        metavar="SCENARIO", help=f"A scenario file, or one of: {', '.join(list_bundled_names())}."
    ),
]
OutputOption = Annotated[
    Path | None,
    typer.Option(help="A new or empty directory.", show_default="a new one under runs/"),
]
PortOption = Annotated[
    int | None,
    typer.Option(min=1, max=65_535, help="The API port of node 0. The others count up."),
]


def check_port(port: int | None, node_count: int) -> None:
    if port and port + node_count > 65_536:
        raise InputError(f"--port {port} leaves no port for node {65_536 - port}")


def check_output_directory(output: Path | None) -> None:
    if output is not None and output.exists() and (not output.is_dir() or any(output.iterdir())):
        raise InputError(f"--output {output} exists and is not an empty directory")


def create_output_directory(output: Path | None, scenario_name: str) -> Path:
    """Create `output`, or else a directory with a unique name under `runs/`."""
    check_output_directory(output)
    path = output or DEFAULT_OUTPUT_PARENT
    safe_name = re.sub(r"\W+", "-", scenario_name)[:40]
    try:
        path.mkdir(parents=True, exist_ok=True)
        if output is None:
            prefix = f"{safe_name}-{datetime.now():%Y%m%d-%H%M%S}-"
            path /= Path(tempfile.mkdtemp(prefix=prefix, dir=path)).name
    except OSError as error:
        raise InputError(f"cannot create the output directory {path}: {error.strerror}") from error
    return path
