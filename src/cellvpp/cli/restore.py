"""`cellvpp restore`: new data directories from a backup."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from cellvpp.backup.layout import BackupDirectory
from cellvpp.backup.restore import restore_cluster
from cellvpp.cli.host_options import print_hosts
from cellvpp.cli.output import print_next_command
from cellvpp.deployment.provisioning import list_host_names


def run_command(
    backup_path: Annotated[Path, typer.Argument(metavar="DIR", help="From `cellvpp backup`.")],
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")] = Path(
        "restored"
    ),
) -> None:
    """Make a cluster's data directories from a backup, after every disk is lost."""
    backup = BackupDirectory(backup_path)
    index = restore_cluster(backup, output_directory, datetime.now(UTC))
    typer.echo(
        f"Wrote {output_directory}, with model version {index.version}. Make sure that no node of "
        f"the lost cluster runs.\nOnce all nodes are up, they wait "
        f"{index.timing.lease_expiry_s:.0f} s for its leases to expire."
    )
    if (config := backup.operator.load_config()).tls:
        typer.echo("Copy each of these directories to an empty directory on its host:")
        print_hosts(config, list_host_names(config), output_directory)
        typer.echo("Next, on each host: cellvpp host --data-dir DIRECTORY")
    else:
        print_next_command("up", "--data-dir", output_directory)
