"""`cellvpp backup`: a copy of a running cluster."""

from pathlib import Path
from typing import Annotated

import typer

from cellvpp.backup.download import download_backup
from cellvpp.cli.api_client import run_with_client
from cellvpp.cli.host_options import OperatorPath
from cellvpp.cli.output import report_disk_error
from cellvpp.deployment.cluster_directory import ClusterDirectory


def run_command(
    operator_path: OperatorPath,
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")],
    base_directory: Annotated[
        Path | None,
        typer.Option("--base", help="An earlier backup, whose files are linked, not downloaded."),
    ] = None,
) -> None:
    """Copy a running cluster's reports, model, limits, derates, operator log and history."""
    operator = ClusterDirectory(operator_path)
    with report_disk_error(output_directory):
        run_with_client(
            operator_path,
            lambda client: download_backup(client, operator, output_directory, base_directory),
        )
    typer.echo(f"Wrote {output_directory}. It holds the cluster's secrets and customers' data.")
