"""The import pipeline: read, validate, assemble, and check safety with no controllable power."""

from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.assembly import assemble_arrays
from cellvpp.envelopes.calibration import CLIMB_COUNT
from cellvpp.envelopes.load_assumptions import LoadAssumption, list_load_assumptions
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.violations import UnsafeNetworkError
from cellvpp.errors import InputError
from cellvpp.grid.importers.assembly import assemble_grid
from cellvpp.grid.importers.connections import Connections, is_too_large
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import Findings, ImportOptions, Network
from cellvpp.grid.importers.penetration import add_drawn_devices, resolve_penetrations
from cellvpp.grid.importers.validation import SKIP_HINT, validate_network
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid

_MAX_ASSUMPTION_NAME_COUNT: Final = 3
_SUGGESTED_HEADROOM_PU: Final = 0.01  # what a suggested source voltage leaves for export


class ImportedGrid(NamedTuple):
    source: StoredGrid
    planning: Planning  # with the load bound that applies
    is_too_large: list[bool]  # for a home, by connection point
    notes: list[str]  # assumptions, then warnings


def import_cluster_grid(path: Path, spec: GridSpec, planning: Planning) -> ImportedGrid:
    """Import a network with the devices that the cluster will control."""
    network = read_network(path)
    for source in network.sources:
        if (
            planning.source_voltage_pu is None
            and source.imbalance_pu > planning.source_tolerance_pu + 1e-9
        ):
            raise InputError(
                f"{source.name} is unbalanced by {source.imbalance_pu:.4f} pu; "
                "set planning.source_tolerance_pu to at least that"
            )
    penetrations = resolve_penetrations(spec, network)
    options = ImportOptions(
        skip_invalid_cells=spec.skip_invalid_cells,
        reduce_load_bound=spec.reduce_load_bound,
        reserve_large_loads=spec.reserve_large_loads,
        replaced_kinds=tuple(penetrations),
    )
    imported = import_network(network, planning, options)
    grid = add_drawn_devices(imported.source.grid, penetrations, spec.seed)
    return imported._replace(source=StoredGrid(grid, imported.source.names))


def import_network(
    network: Network, planning: Planning, options: ImportOptions, climb_count: int = CLIMB_COUNT
) -> ImportedGrid:
    """Return a grid that is safe with no controllable power, or raise `InputError`."""
    nominal_v = planning.nominal_voltage_v
    radial, skipped_roots = validate_network(network, nominal_v, options.skip_invalid_cells)
    candidates = list_load_assumptions(planning, network, options.reduce_load_bound)
    index = 0
    while True:
        load = candidates[index]
        connections = Connections(network, radial, skipped_roots, load.compute_bound_va, options)
        if not connections.loads:
            lines = [f"- {line}" for line in network.warnings.format_lines()]
            raise InputError("\n".join(["no valid cell has a low-voltage load", *lines]))
        if load.covers_file_loads:
            connections.reserve_excess_loads(load.compute_bound_va)
        source = assemble_grid(network, radial, connections, nominal_v)
        try:
            assemble_arrays(source.grid, load.planning, climb_count)
            break
        except UnsafeNetworkError as error:
            index = (index + 1) % len(candidates)
            if index == 0:
                cells = _skip_unsafe_cells(error, source, network, load, options)
                skipped_roots |= {radial.get_bus(source.get_bus_name(cell, 0)) for cell in cells}
    if candidates[0].covers_file_loads and not load.covers_file_loads:
        network.warnings.add(
            "the limits are NOT safe at the loads in the file, which can break a limit with no "
            "controllable power at all"
        )
    if index:
        network.warnings.add(
            f"the network is unsafe if {candidates[0].describe_bound()}, which is the default "
            f"bound. Limits hold only while {load.describe_bound()}. State your own bound "
            "with --load-kw (planning.load_kw and planning.load_diversity_kw in a scenario)"
        )
    notes = _list_notes(network, connections, load, source)
    return ImportedGrid(source, load.planning, list(map(is_too_large, connections.loads)), notes)


def _skip_unsafe_cells(
    error: UnsafeNetworkError,
    source: StoredGrid,
    network: Network,
    load: LoadAssumption,
    options: ImportOptions,
) -> set[int]:
    """Return the unsafe cells and warn of them, or raise an error that has the user's names."""
    findings, planning = Findings(), load.planning
    for violation in error.violations:
        if violation.level == "lv":
            bus = source.get_bus_name(violation.tree, violation.bus)
        else:
            bus = source.names.mv_buses[source.grid.mv.bus_start[violation.tree] + violation.bus]
        if violation.kind == "overload":
            findings.add("overload of the branch to bus", f"{bus} ({violation.value:.0%})")
        else:
            findings.add(f"{violation.kind} at bus", f"{bus} ({violation.value:.3f} pu)")
    cells = {violation.tree for violation in error.violations if violation.level == "lv"}
    is_skippable = 0 < len(cells) < source.grid.cell_count
    if is_skippable and options.skip_invalid_cells:
        for statement, names in findings.names_by_statement.items():
            network.warnings.add(f"skipped, {statement}", *names)
        return cells
    lines = [
        "the network is unsafe before any dispatch:",
        *(f"- {line}" for line in findings.format_lines()),
        f"This assumes that {load.describe_bound()}. Check --load-kw, "
        "--source-voltage-pu and --no-thermal-limits (the [planning] table in a scenario).",
    ]
    large_loads = [each.name for each in network.loads if is_too_large(each)]
    if large_loads and options.reserve_large_loads:
        lines.append(
            f"It also reserves the file's power of {len(large_loads)} large loads, such as "
            f"{large_loads[0]}. To hold them to the same bound, set grid.reserve_large_loads = "
            "false in a scenario, or omit --reserve-large-loads."
        )
    if all(each.kind == "overvoltage" for each in error.violations):
        highest_pu = max(each.value for each in error.violations)
        lines.append(_suggest_source_voltage(source, planning, highest_pu))
    raise InputError("\n".join(lines + [SKIP_HINT] * is_skippable)) from error


def _suggest_source_voltage(source: StoredGrid, planning: Planning, highest_pu: float) -> str:
    min_pu, max_pu = _get_source_range_pu(source, planning)
    fitting_pu = max_pu * planning.voltage_max_pu / highest_pu
    suggested_pu = round(fitting_pu - _SUGGESTED_HEADROOM_PU, 2)
    return (
        f"The source is at {max_pu:.3f} pu, and must be under about {fitting_pu:.3f} pu. "
        "If it can be lowered, set "
        f"--source-voltage-pu {min(min_pu, suggested_pu):.4g} {suggested_pu:.4g}"
    )


def _get_source_range_pu(source: StoredGrid, planning: Planning) -> tuple[float, float]:
    setpoints_pu, tolerance_pu = (
        source.grid.source_voltage_pu.tolist(),
        planning.source_tolerance_pu,
    )
    default = min(setpoints_pu) - tolerance_pu, max(setpoints_pu) + tolerance_pu
    return planning.source_voltage_pu or default


def _list_notes(
    network: Network, connections: Connections, load: LoadAssumption, source: StoredGrid
) -> list[str]:
    planning = load.planning
    grid, nominal_v = source.grid, planning.nominal_voltage_v
    source_min_pu, source_max_pu = _get_source_range_pu(source, planning)
    no_load_v = nominal_v * np.sort(grid.lv.voltage_ratio)
    assumptions = [
        f"voltage limits {planning.voltage_min_pu:g} to {planning.voltage_max_pu:g} pu of "
        f"{nominal_v:g} V; thermal limits {'on' if planning.thermal_limits else 'off'}",
        f"source voltage {source_min_pu:.4f} to {source_max_pu:.4f} pu of its own base, so "
        f"{source_min_pu * no_load_v[0]:.1f} to {source_max_pu * no_load_v[-1]:.1f} V at no load",
        load.describe_bound(),
        f"{planning.policy} policy; devices at unity power factor; defaults of up to "
        f"{planning.default_export_kw:g} kW export and {planning.default_import_kw:g} kW import",
        *network.assumptions.format_lines(_MAX_ASSUMPTION_NAME_COUNT),
        *connections.assumptions.format_lines(_MAX_ASSUMPTION_NAME_COUNT),
    ]
    warnings = network.warnings.format_lines() + connections.warnings.format_lines()
    return [f"assumed: {line}" for line in assumptions] + [f"warning: {line}" for line in warnings]
