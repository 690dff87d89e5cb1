"""`cellvpp token`: personal API tokens, whose names the operator log records."""

from pathlib import Path
from typing import Annotated

import typer

from cellvpp.api.client import validate_resource_name
from cellvpp.cli.host_options import OperatorPath
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import distribute_tokens
from cellvpp.errors import InputError
from cellvpp.runtime.tokens import (
    TOKENS_FILE,
    Permission,
    PersonalToken,
    add_personal_token,
    remove_personal_token,
)

app = typer.Typer(help="Issue, list and revoke the API tokens of named people.")

Name = Annotated[str, typer.Argument(help="The person, as the operator log will name them.")]


@app.command("issue")
def issue_token(
    name: Name,
    operator_path: OperatorPath,
    permission: Annotated[Permission, typer.Option(help="Each includes those before it.")],
    resources: Annotated[
        list[str] | None, typer.Option("--resource", help="Allow only this resource. Repeatable.")
    ] = None,
) -> None:
    """Print a new token. Only its digest is stored, so it cannot be shown again."""
    names = tuple(map(validate_resource_name, resources)) if resources else None
    operator = _open_operator_directory(operator_path)
    revoked_node_ids = operator.load_config().revoked_nodes
    with operator.lock("token"):
        tokens, token = add_personal_token(
            operator.load_tokens(), name, permission, revoked_node_ids, names
        )
        distribute_tokens(operator, tokens)
    typer.echo(token)
    _print_next_step("accept")


@app.command("revoke")
def revoke_token(name: Name, operator_path: OperatorPath) -> None:
    """Remove a person's token."""
    operator = _open_operator_directory(operator_path)
    with operator.lock("token"):
        distribute_tokens(operator, remove_personal_token(operator.load_tokens(), name))
    _print_next_step("refuse")


@app.command("list")
def list_tokens(operator_path: OperatorPath) -> None:
    """Print the permission and the name of each valid personal token."""
    tokens = ClusterDirectory(operator_path).load_tokens()
    for person in tokens.people:
        typer.echo(_format_person(person))
    for previous in tokens.list_unexpired():
        expiry = f"until {previous.expires_at:%Y-%m-%dT%H:%M:%SZ}"
        for person in previous.people:
            typer.echo(f"{_format_person(person)} ({expiry})")


def _format_person(person: PersonalToken) -> str:
    scope = f" [{', '.join(person.resources)}]" if person.resources else ""
    return f"{person.permission:<9}{person.name}{scope}"


def _open_operator_directory(path: Path) -> ClusterDirectory:
    """A change in a host's directory would reach no other host, and the next copy would undo it."""
    directory = ClusterDirectory(path)
    if directory.host_file.exists():
        raise InputError(
            f"{path} is a host's directory; pass the output directory of `cellvpp init`"
        )
    directory.load_config()  # a lock would create a directory that is missing
    return directory


def _print_next_step(verb: str) -> None:
    typer.echo(
        f"Nodes {verb} the token once they restart with the new {TOKENS_FILE}: "
        "copy each host's directory again, and restart one host at a time.",
        err=True,
    )
