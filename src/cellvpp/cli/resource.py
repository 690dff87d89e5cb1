"""`cellvpp resource`: define the sets of feeders that take targets of their own."""

from typing import Annotated

import msgspec
import typer

from cellvpp.api.client import Client
from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.protocol.resources import ResourceList, ResourceView

app = typer.Typer(help="Define regions of feeders that take targets and schedules of their own.")

Name = Annotated[str, typer.Argument(help="Letters, digits, '_', '.' and '-'.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


@app.command("list")
def list_resources(data_directory: DataDirectory, as_json: AsJson = False) -> None:
    """Print each resource and its feeders."""
    _print_view(run_with_client(data_directory, Client.list_resources), as_json)


@app.command("set")
def set_resource(
    name: Name,
    feeders: Annotated[list[str], typer.Argument(help="Ids, which are digits, or names.")],
    data_directory: DataDirectory,
    as_json: AsJson = False,
) -> None:
    """Create a resource, or replace its feeders."""
    values = [int(each) if each.isascii() and each.isdigit() else each for each in feeders]
    view = run_with_client(data_directory, lambda client: client.set_resource(name, values))
    _print_view(view, as_json)


@app.command("delete")
def delete_resource(name: Name, data_directory: DataDirectory, as_json: AsJson = False) -> None:
    """Return a resource's feeders to the default resource. Its reports remain."""
    table = run_with_client(data_directory, lambda client: client.delete_resource(name))
    _print_view(table, as_json)


def _print_view(view: ResourceView | ResourceList, as_json: bool) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(view).decode())
        return
    for each in view.resources if isinstance(view, ResourceList) else [view]:
        feeders = " ".join(map(str, each.feeders)) or "none"
        typer.echo(f"{each.name}: {each.home_count:,} homes; feeders {feeders}")
