"""The import pipeline: read, validate, assemble, and check safety with no controllable power."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cellvpp.envelopes.assembly import assemble_arrays
from cellvpp.envelopes.calibration import CLIMB_COUNT
from cellvpp.envelopes.import_messages import (
    BOUND_HINT,
    group_violations,
    list_notes,
    list_refusal_lines,
    list_withholding_notes,
)
from cellvpp.envelopes.load_assumptions import (
    DEFAULT_BOUND_KW,
    LoadAssumption,
    list_plausibility_checks,
)
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.violations import UnsafeNetworkError
from cellvpp.envelopes.withholding import Withholding
from cellvpp.errors import InputError
from cellvpp.grid.importers.assembly import assemble_grid
from cellvpp.grid.importers.connections import Connections, is_too_large
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ImportOptions, Network
from cellvpp.grid.importers.penetration import add_drawn_devices, resolve_penetrations
from cellvpp.grid.importers.validation import SKIP_HINT, validate_network
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid


class ImportedGrid(NamedTuple):
    source: StoredGrid
    planning: Planning  # with the load bound that applies
    is_too_large: list[bool]  # for a home, by connection point
    notes: list[str]  # assumptions, then warnings
    withholding: Withholding


class _Candidate(NamedTuple):
    """The grid under one assumption about load."""

    load: LoadAssumption
    connections: Connections
    source: StoredGrid
    withholding: Withholding

    def count_withheld_limits(self) -> int:
        return int((~self.withholding.is_allowed).sum())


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
    notes = imported.notes + list_withholding_notes(imported.withholding, imported.source, planning)
    return imported._replace(source=StoredGrid(grid, imported.source.names), notes=notes)


def import_network(
    network: Network, planning: Planning, options: ImportOptions, climb_count: int = CLIMB_COUNT
) -> ImportedGrid:
    """Return the grid and the load bound that applies, or raise `InputError`.

    A bound other than the default is the user's statement, and the network must be safe under it.
    """
    importer = _Importer(network, planning.nominal_voltage_v, options, climb_count)
    is_default = (planning.load_kw, planning.load_diversity_kw) == DEFAULT_BOUND_KW
    requested = LoadAssumption(planning, covers_file_loads=is_default)
    if is_default and options.reduce_load_bound:
        load, connections, source, withholding = importer.choose_candidate(requested)
    else:
        load, connections, source, withholding = importer.build_candidate(requested, options)
    if load != requested:
        network.assumptions.add(
            f"half of the default load bound, because the network cannot carry it all. {BOUND_HINT}"
        )
    notes = list_notes(network, connections, load, source)
    too_large = list(map(is_too_large, connections.loads))
    return ImportedGrid(source, load.planning, too_large, notes, withholding)


class _Importer:
    """Builds the grid of one validated network, and keeps the set of skipped cells."""

    def __init__(
        self, network: Network, nominal_v: float, options: ImportOptions, climb_count: int
    ) -> None:
        self._network, self._nominal_v = network, nominal_v
        self._options, self._climb_count = options, climb_count
        self._radial, self._skipped_roots = validate_network(
            network, nominal_v, options.skip_invalid_cells
        )

    def choose_candidate(self, default: LoadAssumption) -> _Candidate:
        """Use the reduced bound only if it withholds fewer limits than the default bound."""
        candidates, skipped_count = [], len(self._skipped_roots)
        with suppress(InputError):  # the default bound can be too large to bound the losses
            options = self._options._replace(skip_invalid_cells=False)
            candidates.append(self.build_candidate(default, options, may_withhold=True))
        if candidates and not candidates[0].withholding.violations:
            return candidates[0]
        for load in list_plausibility_checks(default.planning):
            self.build_candidate(load, self._options._replace(reserve_large_loads=False))
        reduced = default.halve_bound()
        candidates.append(self.build_candidate(reduced, self._options, may_withhold=True))
        if len(self._skipped_roots) > skipped_count:
            return self.choose_candidate(default)
        if not candidates[-1].withholding.is_allowed.any():
            return candidates[-1]  # its violations are the ones to remove first
        return min(candidates, key=_Candidate.count_withheld_limits)

    def build_candidate(
        self, load: LoadAssumption, options: ImportOptions, may_withhold: bool = False
    ) -> _Candidate:
        """Skip unsafe cells if `options` permit it, or raise an error that has the user's names."""
        while True:
            connections = self._sort_connections(load, options)
            source = assemble_grid(self._network, self._radial, connections, self._nominal_v)
            try:
                _, withholding = assemble_arrays(
                    source.grid, load.planning, self._climb_count, may_withhold=may_withhold
                )
                return _Candidate(load, connections, source, withholding)
            except UnsafeNetworkError as error:
                self._skip_unsafe_cells(error, source, load, options)

    def _sort_connections(self, load: LoadAssumption, options: ImportOptions) -> Connections:
        connections = Connections(
            self._network, self._radial, self._skipped_roots, load.compute_bound_va, options
        )
        if not connections.loads:
            lines = [f"- {line}" for line in self._network.warnings.format_lines()]
            raise InputError("\n".join(["no valid cell has a low-voltage load", *lines]))
        connections.reserve_large_loads(load.covers_file_loads)
        if load.covers_file_loads:
            connections.reserve_excess_loads(load.compute_bound_va)
        return connections

    def _skip_unsafe_cells(
        self,
        error: UnsafeNetworkError,
        source: StoredGrid,
        load: LoadAssumption,
        options: ImportOptions,
    ) -> None:
        cells = {violation.tree for violation in error.violations if violation.level == "lv"}
        is_skippable = 0 < len(cells) < source.grid.cell_count
        if not (is_skippable and options.skip_invalid_cells):
            large_loads = [each.name for each in self._network.loads if is_too_large(each)]
            reserved_loads = large_loads if options.reserve_large_loads else []
            lines = list_refusal_lines(error.violations, source, load, reserved_loads)
            raise InputError("\n".join(lines + [SKIP_HINT] * is_skippable)) from error
        findings = group_violations(error.violations, source)
        for statement, names in findings.names_by_statement.items():
            self._network.warnings.add(f"skipped, {statement}", *names)
        self._skipped_roots |= {
            self._radial.get_bus(source.get_bus_name(cell, 0)) for cell in cells
        }
