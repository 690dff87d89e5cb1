"""`cellvpp restore`: new data directories from a backup."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from cellvpp.backup.credentials import is_operator_directory
from cellvpp.backup.layout import BackupDirectory
from cellvpp.backup.restore import restore_cluster
from cellvpp.cli.host_options import print_hosts
from cellvpp.cli.output import print_next_command, print_warning, report_disk_error
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import list_host_names
from cellvpp.errors import InputError
from cellvpp.runtime.tokens import TOKENS_FILE


def run_command(
    backup_path: Annotated[Path, typer.Argument(metavar="DIR", help="From `cellvpp backup`.")],
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory.")] = Path(
        "restored"
    ),
    operator_path: Annotated[
        Path | None,
        typer.Option(
            "--data-dir",
            help="The operator's directory, whose credentials stay. Without it, all are new. "
            "CELLVPP_DATA_DIR does not set it.",
        ),
    ] = None,
) -> None:
    """Make a cluster's data directories from a backup, after every disk is lost."""
    backup = BackupDirectory(backup_path)
    survivor = ClusterDirectory(operator_path) if operator_path else None
    if survivor and not is_operator_directory(survivor, backup):
        raise InputError(
            f"--data-dir {operator_path} is not the operator's directory of the cluster "
            f"in {backup_path}"
        )
    with report_disk_error(output_directory):
        index = restore_cluster(backup, output_directory, datetime.now(UTC), survivor)
    typer.echo(
        f"Wrote {output_directory}, with model version {index.version}. Make sure that no node of "
        f"the lost cluster runs.\nOnce all nodes are up, they wait "
        f"{index.timing.lease_expiry_s:.0f} s for its leases to expire."
    )
    config = ClusterDirectory(output_directory).load_config()
    if survivor:
        typer.echo(f"Every credential that {survivor.path} accepts stays valid.")
    else:
        certificates = " and certificate" if config.tls else ""
        print_warning(
            f"without --data-dir, every token{certificates} is new. Give each desk its token from "
            f"{output_directory / TOKENS_FILE}, and issue the personal tokens again."
        )
    if not survivor and config.tls:
        print_warning(
            f"give each desk {output_directory / 'ca.pem'}, and each gateway its new directory."
        )
    if config.tls:
        typer.echo("Copy each of these directories to an empty directory on its host:")
        print_hosts(config, list_host_names(config), output_directory)
        typer.echo("Next, on each host: cellvpp host --data-dir DIRECTORY")
    else:
        print_next_command("up", "--data-dir", output_directory)
