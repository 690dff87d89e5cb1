"""`cellvpp migrate`: open the directory of an earlier release."""

from pathlib import Path
from typing import Annotated

import typer

from cellvpp.cli.host_options import print_hosts
from cellvpp.cli.output import print_next_command
from cellvpp.control.warm_up import compile_kernels
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import FORMAT_VERSION
from cellvpp.deployment.migration import migrate_directory
from cellvpp.deployment.provisioning import list_host_names


def run_command(
    path: Annotated[
        Path, typer.Argument(help="The output directory of `cellvpp init`, or a data directory.")
    ],
) -> None:
    """Convert a cluster of 0.1.0 or 0.2.0, and compile the nodes' kernels. It is safe to repeat."""
    directory = ClusterDirectory(path)
    is_current = directory.read_format_version() == FORMAT_VERSION
    migrate_directory(directory, typer.echo)
    config = directory.load_config()
    typer.echo("Compiling the nodes' kernels, so that they start at once.")
    compile_kernels(directory.load_index().phase_count)
    if is_current:
        typer.echo(f"{path} needs no conversion. Next: stop every host, and start this release.")
    elif (path / "hosts").is_dir():
        typer.echo("Stop every host, and copy each of these directories over its host's:")
        print_hosts(config, list_host_names(config), path)
        typer.echo("Next, on every host: systemctl start cellvpp")
    elif directory.host_file.exists():
        typer.echo("Copy cluster.toml and model/ to every other host, and then start them all.")
    else:
        print_next_command("up", "--data-dir", path)
