"""The options of the commands that import a network file."""

from typing import Annotated

import typer

OpenBranches = Annotated[
    list[str] | None,
    typer.Option(
        "--open-branch", metavar="NAME", help="Leave out this line, switch or transformer."
    ),
]
