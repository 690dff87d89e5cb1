"""The options of the commands that import a network file."""

from pathlib import Path
from typing import Annotated

import typer

OpenBranches = Annotated[
    list[str] | None,
    typer.Option(
        "--open-branch", metavar="NAME", help="Leave out this line, switch or transformer."
    ),
]
RegisterPath = Annotated[
    Path | None,
    typer.Option("--register", help="A CSV file with the devices and contracts of its homes."),
]
