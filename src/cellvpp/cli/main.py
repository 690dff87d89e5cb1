"""The `cellvpp` command.

Command NAME is the function `run_command` of the module `cellvpp.cli.NAME`, or its `app` of
subcommands. Only that module is imported, so an API client or `--help` never waits for Numba.
"""

import os
import sys
from collections.abc import Sequence
from importlib import import_module, metadata
from typing import Annotated, Final

import typer

from cellvpp.api.errors import ApiError
from cellvpp.errors import InputError

_SUMMARIES_BY_GROUP: Final = {
    "Operate": {
        "status": "Print the nodes, groups and capacity of a running cluster.",
        "limit": "Set, list and lift limits on the export or import of a region.",
        "model": "Export, compare and change the model of a running cluster.",
        "curtailment": "Rank cells by the solar energy that they lost in a period.",
        "backup": "Copy a running cluster.",
        "token": "Issue, list and revoke the API tokens of named people.",
    },
    "Trade": {
        "dispatch": "Post a target to a running cluster and print the report.",
        "schedule": "Set, show and cancel blocks of power that run without a desk.",
        "resource": "Define regions of feeders that take targets of their own.",
        "export": "Write a running cluster's reports to a CSV file.",
        "settlement": "Print a period's energy and score, and write its 5-minute table.",
    },
    "Study and simulate": {
        "up": "Run a cluster and a simulated fleet until interrupted.",
        "simulate": "Play a scenario on a cluster and a simulated fleet, and audit it.",
        "envelopes": "Compute envelopes for one network file, with no cluster.",
        "compare": "Set two runs side by side.",
        "desk": "Play a scenario's targets against a running cluster.",
        "audit": "Check the collected records of a run against the promises.",
        "seeds": "Check the promises under random faults in virtual time.",
    },
    "Deploy": {
        "init": "Write the cluster file, certificates and tokens for several machines.",
        "host": "Run every node and fleet of one machine.",
        "node": "Run one node of a cluster.",
        "fleet": "Run one gateway with its simulated homes.",
        "gateway": "Connect real devices to a cluster.",
        "wait": "Wait until every group has all of its replicas.",
        "grow": "Add hosts to a running cluster.",
        "drain": "Move every replica off a node.",
        "rekey": "Renew the certificates, replace the tokens, or revoke a key.",
        "migrate": "Convert the directory of an earlier release.",
    },
    "Recover": {
        "recover": "Continue after a majority of replicas is lost permanently.",
        "restore": "Make a cluster's data directories from a backup.",
    },
}
COMMAND_SUMMARIES: Final = {
    name: summary for group in _SUMMARIES_BY_GROUP.values() for name, summary in group.items()
}
_GROUP_TITLES: Final = {
    name: title for title, group in _SUMMARIES_BY_GROUP.items() for name in group
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"cellvpp {metadata.version('cellvpp')}")
        raise typer.Exit


def _declare_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
    ] = False,
) -> None:
    """Typer reads the options that precede a command from this signature."""


def create_app(invoked_command: str | None) -> typer.Typer:
    """Return the application. Commands other than `invoked_command` only appear in its help."""
    app = typer.Typer(
        help="Dispatch millions of homes as one voltage-safe virtual power plant.",
        callback=_declare_global_options,
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
    )
    for name, summary in COMMAND_SUMMARIES.items():
        if name != invoked_command:
            app.command(name, help=summary, rich_help_panel=_GROUP_TITLES[name])(lambda: None)
        elif hasattr(module := import_module(f"cellvpp.cli.{name}"), "app"):
            app.add_typer(module.app, name=name, no_args_is_help=True)
        else:
            app.command(name)(module.run_command)
    return app


def main(arguments: Sequence[str] | None = None) -> None:
    """Run a command and raise `SystemExit`: 2 for bad input, 1 for an unavailable cluster."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # idle BLAS threads spin when NumPy loads
    arguments = sys.argv[1:] if arguments is None else arguments
    invoked_command = next((word for word in arguments if not word.startswith("-")), None)
    try:
        create_app(invoked_command)(arguments, prog_name="cellvpp")
    except InputError as error:
        typer.echo(f"error: {error}", err=True)
        raise SystemExit(2) from None
    except ApiError as error:
        typer.echo(f"error: {error.describe_failure()}", err=True)
        raise SystemExit(1 if error.is_retryable else 2) from None
