"""`cellvpp envelopes`: limits for one network file."""

import csv
import gc
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import numpy as np
import typer
from rich.console import Console

from cellvpp.cli.export import stage_output
from cellvpp.cli.network_options import OpenBranches
from cellvpp.cli.output import print_next_command
from cellvpp.envelopes.planning import Planning, Policy
from cellvpp.envelopes.study import (
    DEFAULT_PLANNING,
    DEFAULT_REQUEST_KW,
    Envelope,
    Forecast,
    Study,
    forecast_network,
    study_network,
)
from cellvpp.envelopes.study.load_fit import fit_network_load
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import list_network_files
from cellvpp.grid.series.options import NO_OPTIONS, TableOptions
from cellvpp.spreadsheets import escape_formula

MAX_SENSITIVITY_COUNT: Final = 20_000_000
_TABLE_PANEL: Final = "Options for --loads"
_REQUEST_HELP: Final = (
    f"Default: {DEFAULT_REQUEST_KW:g}; with --loads, what the file's devices can use."
)


def _create_table_option(metavar: str, help_text: str) -> Any:
    return typer.Option(metavar=metavar, help=help_text, rich_help_panel=_TABLE_PANEL)


class _PlanningFile(msgspec.Struct):
    planning: dict[str, Any]


def run_command(
    network: Annotated[
        Path,
        typer.Argument(
            help="An OpenDSS master file, pandapower JSON or a directory of CSV tables."
        ),
    ],
    output: Annotated[Path, typer.Option(help="The CSV file to write.")] = Path("envelopes.csv"),
    export_kw: Annotated[
        float | None, typer.Option(help=f"Export requested by each home. {_REQUEST_HELP}")
    ] = None,
    import_kw: Annotated[
        float | None, typer.Option(help=f"Import requested by each home. {_REQUEST_HELP}")
    ] = None,
    loads: Annotated[
        Path | None,
        typer.Option(help="A forecast, as NEM12 or a table: timestamp, connection_point, load_kw."),
    ] = None,
    column: Annotated[
        list[str] | None,
        _create_table_option("TITLE=NAME", "Read a column as NAME, such as load_kwh."),
    ] = None,
    ignore_column: Annotated[
        list[str] | None, _create_table_option("TITLE", "Ignore a column; * is all unknown ones.")
    ] = None,
    channel: Annotated[
        list[str] | None,
        _create_table_option(
            "VALUE=QUANTITY", "Read a channel as load, import, export or solar, or ignore it."
        ),
    ] = None,
    unit: Annotated[
        str | None, _create_table_option("UNIT", "Of the readings, if the table states none.")
    ] = None,
    interval_min: Annotated[
        float | None, _create_table_option("MINUTES", "Of a reading, if the times do not show it.")
    ] = None,
    time_zone: Annotated[
        str | None, _create_table_option("ZONE", "Count UTC times from midnight in this IANA zone.")
    ] = None,
    assign_in_turn: Annotated[
        bool,
        typer.Option(
            "--assign-in-turn",
            help="Share typical profiles among all homes.",
            rich_help_panel=_TABLE_PANEL,
        ),
    ] = False,
    load_kw: Annotated[
        float | None,
        typer.Option(help="Uncontrolled load per home. Default: a bound with diversity."),
    ] = None,
    fit_load: Annotated[
        bool,
        typer.Option(
            "--fit-load", help="Fit the load bound to --loads, or else to the file's own loads."
        ),
    ] = False,
    power_factor: Annotated[
        float | None, typer.Option(help="Of uncontrolled load, lagging. Default: 0.95.")
    ] = None,
    source_voltage_pu: Annotated[
        tuple[float, float] | None,
        typer.Option(metavar="MIN MAX", help="On its own base. Default: the file's, +-0.005."),
    ] = None,
    nominal_voltage_v: Annotated[
        float | None, typer.Option(help="The line-to-neutral base of the limits. Default: 230.")
    ] = None,
    policy: Annotated[
        Policy | None,
        typer.Option(metavar="NAME", help="proportional (the default), equal or max-total."),
    ] = None,
    no_thermal_limits: Annotated[
        bool, typer.Option("--no-thermal-limits", help="Ignore line and transformer ratings.")
    ] = False,
    planning: Annotated[
        Path | None,
        typer.Option(help="A TOML file with a planning table. Options override it."),
    ] = None,
    open_branch: OpenBranches = None,
    skip_invalid_cells: Annotated[
        bool,
        typer.Option("--skip-invalid-cells", help="Keep invalid cells as uncontrolled load."),
    ] = False,
    keep_load_bound: Annotated[
        bool,
        typer.Option("--keep-load-bound", help="Refuse a network instead of withholding capacity."),
    ] = False,
    sensitivities: Annotated[
        Path | None, typer.Option(help="Also write voltage sensitivities to this CSV file.")
    ] = None,
) -> None:
    """Compute envelopes for one network file, with no cluster."""
    # A large network is millions of acyclic objects; frequent collection costs a third of the time.
    gc.set_threshold(100_000)
    options = {
        "load_kw": load_kw,
        **dict.fromkeys(
            ("load_diversity_kw", "load_appliance_kw"), None if load_kw is None else 0.0
        ),
        "power_factor": power_factor,
        "source_voltage_pu": source_voltage_pu,
        "nominal_voltage_v": nominal_voltage_v,
        "policy": policy,
        "thermal_limits": False if no_thermal_limits else None,
    }
    outputs = [path for path in (output, sensitivities) if path]
    _validate_outputs(outputs, [*list_network_files(network), *filter(None, [planning, loads])])
    if fit_load and load_kw is not None:
        raise InputError("--fit-load and --load-kw both set the load bound; use only one of them")
    if loads and sensitivities and not fit_load:
        raise InputError("--sensitivities does not depend on --loads; use only one of them")
    table_options = _convert_table_options(
        columns=_split_pairs("--column", column),
        ignore_columns=ignore_column or (),
        channels=_split_pairs("--channel", channel),
        unit=unit,
        interval_min=interval_min,
        time_zone=time_zone,
        assign_in_turn=assign_in_turn,
    )
    if not loads and table_options != NO_OPTIONS:
        raise InputError("the options for columns, units and times need --loads")
    requests_kw = {"export_kw": export_kw, "import_kw": import_kw}
    arguments: dict[str, Any] = {
        **{name: value for name, value in requests_kw.items() if value is not None},
        "planning": _resolve_planning(planning, options),
        "open_branches": open_branch or (),
        "skip_invalid_cells": skip_invalid_cells,
        "reduce_load_bound": not keep_load_bound,
    }
    with Console(stderr=True).status("Computing envelopes; the first run compiles kernels"):
        lines: list[str] = []
        if fit_load:
            names = "planning", "open_branches", "skip_invalid_cells"
            fit_arguments = {name: arguments[name] for name in names}
            arguments["planning"], lines = fit_network_load(
                network, loads, table_options=table_options, **fit_arguments
            )
        if loads and not fit_load:
            forecast = forecast_network(network, loads, table_options=table_options, **arguments)
            lines = _write_forecast(forecast, output)
        else:
            lines += _write_study(study_network(network, **arguments), output, sensitivities)
    typer.echo("\n".join(lines))
    has_planning = fit_load or any(value is not None for value in (planning, *options.values()))
    flags = [f"--open-branch={name}" for name in open_branch or ()]
    flags += ["--skip-invalid-cells"] * skip_invalid_cells
    _print_next_step(network, outputs, flags, has_planning)


def _split_pairs(option: str, texts: list[str] | None) -> dict[str, str]:
    pairs: dict[str, str] = {}
    for text in texts or ():
        key, _, value = text.rpartition("=")
        if not (key and value) or pairs.setdefault(key, value) != value:
            raise InputError(f"{option} needs one name after each title and =, but has {text!r}")
    return pairs


def _convert_table_options(**values: object) -> TableOptions:
    try:
        return msgspec.convert(values, TableOptions)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid option for --loads: {error}") from error


def _write_study(study: Study, output: Path, sensitivities: Path | None) -> list[str]:
    """Return the notes and the summary."""
    with stage_output(output) as output_draft:
        _write_table(output_draft, Envelope._fields, study.envelopes)
        if sensitivities:
            _validate_sensitivity_count(study)
            header = ("bus", "phase", "connection_point", "voltage_pu_per_kw")
            with stage_output(sensitivities, "--sensitivities") as sensitivities_draft:
                _write_table(sensitivities_draft, header, _list_sensitivities(study))
    return [*study.notes, _summarise_study(study)]


def _write_forecast(forecast: Forecast, output: Path) -> list[str]:
    """Return the notes and the summary."""
    totals_kw: dict[str, dict[float, float]] = {"Export": {}, "Import": {}}

    def iterate_rows() -> Iterator[tuple[object, ...]]:
        for time_s, envelopes in forecast.rows:
            totals_kw["Export"][time_s] = sum(envelope.export_limit_kw for envelope in envelopes)
            totals_kw["Import"][time_s] = sum(envelope.import_limit_kw for envelope in envelopes)
            time_value = int(time_s) if time_s.is_integer() else time_s
            yield from ((time_value, *envelope) for envelope in envelopes)

    with stage_output(output) as draft:
        _write_table(draft, ("time_s", *Envelope._fields), iterate_rows())
    return forecast.notes + [
        f"{direction} limits: {min(by_time.values()):,.1f} to {max(by_time.values()):,.1f} kW in "
        f"total, lowest at time_s = {min(by_time, key=by_time.__getitem__):.10g}"
        for direction, by_time in totals_kw.items()
    ]


def _print_next_step(
    network: Path, outputs: list[Path], flags: list[str], has_planning: bool
) -> None:
    arguments = ["--network", str(network), *flags, "--data-dir", "runs/network"]
    if has_planning:
        typer.echo("A cluster takes these options from the [planning] table of a scenario.")
        arguments = ["--help"]
    typer.echo(f"Wrote {' and '.join(map(str, outputs))}")
    print_next_command("up", *arguments)


def _resolve_planning(path: Path | None, options: dict[str, Any]) -> Planning:
    values = msgspec.structs.asdict(DEFAULT_PLANNING)
    try:
        if path:
            values |= msgspec.toml.decode(path.read_text("utf-8-sig"), type=_PlanningFile).planning
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read the planning table of {path}: {error}") from error
    values |= {name: value for name, value in options.items() if value is not None}
    try:
        return msgspec.convert(values, Planning)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid planning value: {error}") from error


def _validate_outputs(outputs: list[Path], inputs: list[Path]) -> None:
    used = {path.resolve() for path in inputs}
    for path in outputs:
        if path.resolve() in used:
            raise InputError(f"writing {path} would overwrite an input or the other output")
        if path.is_dir() or not path.parent.is_dir():
            raise InputError(f"cannot write {path}: it must be a file in an existing directory")
        used.add(path.resolve())


def _validate_sensitivity_count(study: Study) -> None:
    lv = study.source.grid.lv
    bus_counts = np.diff(lv.bus_start).astype(np.int64)
    count = lv.resistance_pu.shape[1] * bus_counts @ np.diff(lv.connection_start)
    if count > MAX_SENSITIVITY_COUNT:
        raise InputError(
            f"--sensitivities would write {count:,} rows; the limit is {MAX_SENSITIVITY_COUNT:,}. "
            "Use Study.compute_sensitivities in Python, one cell at a time."
        )


def _list_sensitivities(study: Study) -> Iterator[tuple[object, ...]]:
    for cell in range(study.source.grid.cell_count):
        buses, connection_points, matrix = study.compute_sensitivities(cell)
        phases = ["ABC"] if matrix.shape[1] == 1 else list("ABC")
        labels = product(buses, phases, connection_points)
        for label, value in zip(labels, matrix.round(10).ravel().tolist(), strict=True):
            yield *label, value


def _write_table(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(header)
        writer.writerows(
            [escape_formula(value) if isinstance(value, str) else value for value in row]
            for row in rows
        )


def _summarise_study(study: Study) -> str:
    grid = study.source.grid
    lines = [f"Connection points: {grid.home_count:,}; cells: {grid.cell_count:,}"]
    for direction, limits_kw in (
        ("Export", [envelope.export_limit_kw for envelope in study.envelopes]),
        ("Import", [envelope.import_limit_kw for envelope in study.envelopes]),
    ):
        lines.append(
            f"{direction} limits: {sum(limits_kw):,.1f} kW in total; {min(limits_kw):.2f} to "
            f"{max(limits_kw):.2f} kW each, median {np.median(limits_kw):.2f} kW"
        )
    return "\n".join(lines)
