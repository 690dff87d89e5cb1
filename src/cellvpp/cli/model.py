"""`cellvpp model`: export, compare and change the model of a running cluster."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import typer

from cellvpp.api import model_changes
from cellvpp.api.client import Client
from cellvpp.cli.api_client import DataDirectory, report_error_after_effect, run_with_client
from cellvpp.cli.network_options import RegisterPath
from cellvpp.cli.output import print_next_command, print_next_step, print_warning
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import encode_toml
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.errors import InputError
from cellvpp.model.index import ModelIndex
from cellvpp.protocol.model_change import Activation, ChangeOptions, ChangeView, ModelView

LISTED_NAME_COUNT: Final = 5

app = typer.Typer(help="Export, compare and change the model of a running cluster.")

Network = Annotated[
    Path | None,
    typer.Argument(help="Exported tables, or any network file. Without it, only settings change."),
]
SettingsPath = Annotated[
    Path | None,
    typer.Option("--settings", help="A TOML file with the planning, timing and grid keys."),
]
AllowWithholding = Annotated[
    bool,
    typer.Option(
        "--allow-withholding", help="Give zero limits where load alone can violate a limit."
    ),
]


@app.command("export")
def export_model(
    output_directory: Annotated[Path, typer.Argument(metavar="DIRECTORY")],
    data_directory: DataDirectory,
) -> None:
    """Write the active model as tables that you can edit and apply."""
    # Imported here because Numba and Polars load slowly, and half of the commands need neither.
    from cellvpp.model.compiler import load_whole_grid
    from cellvpp.model.proposal import SETTINGS_FILE_NAME, ModelSettings
    from cellvpp.model.tables.files import write_tables
    from cellvpp.model.tables.tabulation import tabulate_grid

    if output_directory.is_file() or any(output_directory.glob("*")):
        raise InputError(f"{output_directory} exists and is not an empty directory")
    with _fetch_active_model(data_directory) as (active, store):
        tables = tabulate_grid(load_whole_grid(active, store))
    settings = encode_toml(ModelSettings(active.planning, active.timing))
    try:
        output_directory.mkdir(0o700, parents=True, exist_ok=True)  # the tables name every home
        write_tables(tables, output_directory)
        (output_directory / SETTINGS_FILE_NAME).write_bytes(settings)
    except OSError as error:
        raise InputError(f"cannot write {output_directory}: {error}") from error
    typer.echo(
        f"Version {active.version}: {len(tables.homes):,} homes, {len(tables.cells):,} cells."
    )
    print_next_step(
        output_directory, "model", "diff", output_directory, "--data-dir", data_directory
    )


@app.command("diff")
def diff_model(
    data_directory: DataDirectory,
    network: Network = None,
    settings_path: SettingsPath = None,
    register: RegisterPath = None,
    allow_withholding: AllowWithholding = False,
    output_path: Annotated[
        Path | None, typer.Option("--output", help="Write every change to this new CSV file.")
    ] = None,
) -> None:
    """List what would change, by name, with the effect on the homes' defaults."""
    if output_path and output_path.exists():
        raise InputError(f"{output_path} exists")
    with _fetch_active_model(data_directory) as (active, store):
        version = run_with_client(data_directory, Client.get_model).next_version
        index = _compile_model(
            active, store, data_directory, network, settings_path, version, register
        )
        _print_diff(active, index, store, allow_withholding, output_path)


@app.command("apply")
def apply_model(
    data_directory: DataDirectory,
    network: Network = None,
    *,
    settings_path: SettingsPath = None,
    register: RegisterPath = None,
    allow_withholding: AllowWithholding = False,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    hold: Annotated[
        bool,
        typer.Option("--hold", help="Keep limits safe on both networks until `model confirm`."),
    ] = False,
    already_switched: Annotated[
        bool,
        typer.Option("--already-switched", help="The network has changed: activate at once."),
    ] = False,
    disconnected: Annotated[
        bool,
        typer.Option("--disconnected", help="Every removed home is physically disconnected."),
    ] = False,
    timeout_s: Annotated[
        float | None,
        typer.Option("--timeout", min=1, max=86_400, help="Seconds to wait for the homes."),
    ] = None,
) -> None:
    """Change the running cluster's model. Repeat an interrupted command to resume it."""
    if hold and already_switched:
        raise InputError("--hold cannot be combined with --already-switched")
    activation: Activation = "on_confirmation" if hold else "when_prepared"
    options = ChangeOptions("at_once" if already_switched else activation, disconnected, timeout_s)
    with _fetch_active_model(data_directory) as (active, store):
        version = run_with_client(data_directory, Client.get_model).next_version
        index = _compile_model(
            active, store, data_directory, network, settings_path, version, register
        )
        if not _print_diff(active, index, store, allow_withholding):
            _check_no_other_change(data_directory, active)
            return
        if not yes:
            typer.confirm(f"Apply this as version {index.version}?", abort=True)
        view = run_with_client(
            data_directory,
            lambda client: model_changes.start_change(client, active, index, store, options),
        )
    _follow_change(data_directory, view)


@app.command("status")
def print_status(data_directory: DataDirectory) -> None:
    """Print the active version, and the progress of the newest change."""
    view = run_with_client(data_directory, Client.get_model)
    typer.echo(
        f"Version {view.version} is active: {view.home_count:,} homes, "
        f"{view.cell_count:,} cells, {view.feeder_count:,} feeders."
    )
    if (change := view.change) and change.stage != "active":
        progress = model_changes.format_progress(change, view.shard_count)
        lines = progress, change.error, model_changes.format_blocking_homes(change)
        typer.echo("\n".join(filter(None, lines)))


@app.command("confirm")
def confirm_change(data_directory: DataDirectory) -> None:
    """Activate a held change, once the network has been switched."""
    change = _find_open_change(data_directory)
    view = run_with_client(data_directory, lambda client: client.confirm_model_change(change.id))
    _follow_change(data_directory, view)


@app.command("abort")
def abort_change(data_directory: DataDirectory) -> None:
    """Abort the change in progress, and keep the active version."""
    change = _find_open_change(data_directory)
    view = run_with_client(data_directory, lambda client: client.abort_model_change(change.id))
    typer.echo(f"The change is aborted. Version {view.version} stays active.")


@contextmanager
def _fetch_active_model(data_directory: Path) -> Iterator[tuple[ModelIndex, DirectoryStore]]:
    """Yield a temporary store, into which only the files that this host lacks are downloaded."""
    with ClusterDirectory(data_directory).store.open_overlay() as store:
        yield (
            run_with_client(data_directory, partial(model_changes.fetch_model, store=store)),
            store,
        )


def _compile_model(
    active: ModelIndex,
    store: DirectoryStore,
    data_directory: Path,
    network: Path | None,
    settings_path: Path | None,
    version: int = 0,
    register: Path | None = None,
) -> ModelIndex:
    from cellvpp.model import proposal

    settings = proposal.update_settings(active, proposal.read_settings_file(settings_path, network))
    if network is None and settings.grid.network is not None:
        network = Path(settings.grid.network)
    tables_settings_path = proposal.find_settings_file(network)
    if settings_path and tables_settings_path and not settings_path.samefile(tables_settings_path):
        print_warning(f"{tables_settings_path} is not read, because --settings replaces it")
    changes = proposal.read_proposal(network, settings, register)
    for note in changes.notes:
        typer.echo(note)
    directory = ClusterDirectory(data_directory)
    provisioned = directory.load_config().gateways if directory.cluster_file.exists() else ()
    gateways = [*active.gateways, *provisioned[len(active.gateways) :]]
    return proposal.compile_proposal(active, changes, gateways, store, version)


def _print_diff(
    active: ModelIndex,
    index: ModelIndex,
    store: DirectoryStore,
    allow_withholding: bool,
    output_path: Path | None = None,
) -> bool:
    """Return whether anything changes. An unsafe model raises `InputError`."""
    from cellvpp.model.diff import compare_models
    from cellvpp.model.proposal import check_withholding
    from cellvpp.model.tables.files import write_table

    if not allow_withholding:
        check_withholding(active, index, store)
    diff = compare_models(active, index, store)
    if output_path:
        try:
            write_table(diff.changes, output_path)
        except OSError as error:
            raise InputError(f"cannot write {output_path}: {error}") from error
    if diff.changes.is_empty():
        typer.echo(f"Nothing differs from the active version {active.version}.")
    else:
        typer.echo("\n".join(diff.format_lines(LISTED_NAME_COUNT)))
    return not diff.changes.is_empty()


def _check_no_other_change(data_directory: Path, active: ModelIndex) -> None:
    """Raise `InputError` if an open change is about to replace `active`."""
    change = run_with_client(data_directory, Client.get_model).change
    if change and change.stage not in ("active", "aborted") and change.digest != active.digest:
        raise InputError(
            f"change {change.id} to version {change.version} is {change.stage}; "
            "wait for it, or end it with `cellvpp model abort`"
        )


def _find_open_change(data_directory: Path) -> ChangeView:
    change = run_with_client(data_directory, Client.get_model).change
    if change is None or change.stage in ("active", "aborted"):
        raise InputError("no model change is in progress")
    return change


def _follow_change(data_directory: Path, view: ModelView) -> None:
    with report_error_after_effect("the change was accepted: see `cellvpp model status`"):
        change = run_with_client(
            data_directory, lambda client: model_changes.follow_change(client, view, typer.echo)
        )
    if change.stage == "aborted":
        lines = [
            f"version {change.version} was not applied: {change.error}",
            model_changes.format_blocking_homes(change),
        ]
        if any(home.is_removed for home in change.blocking_homes):
            lines.append("If every removed home is physically disconnected, add --disconnected.")
        raise InputError("\n".join(filter(None, lines)))
    if change.stage == "prepared":
        typer.echo("Every limit is safe on both networks. Switch the network now.")
        print_next_command("model", "confirm", "--data-dir", data_directory)
