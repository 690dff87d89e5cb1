"""The import pipeline: read, validate, assemble, and check safety with no controllable power."""

from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.violations import UnsafeNetworkError
from cellvpp.envelopes.withholding import Withholding
from cellvpp.errors import InputError
from cellvpp.grid.importers.assembly import assemble_grid
from cellvpp.grid.importers.connections import Connections, is_too_large
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ImportOptions, Network
from cellvpp.grid.importers.penetration import add_drawn_devices, resolve_penetrations
from cellvpp.grid.importers.radial import RadialNetwork
from cellvpp.grid.importers.refusal import build_refusal
from cellvpp.grid.importers.split_customers import join_split_customers
from cellvpp.grid.importers.validation import SKIP_HINT, validate_network
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.grid.substations import split_feeders
from cellvpp.model.build.assembly import assemble_arrays
from cellvpp.model.build.import_messages import (
    group_violations,
    list_notes,
    list_refusal_hints,
    list_withholding_notes,
)
from cellvpp.model.build.load_assumptions import LoadAssumption, assume_load, assume_mean_load
from cellvpp.model.imported_keys import list_imported_keys
from cellvpp.model.tables.register_file import apply_register


class ImportedGrid(NamedTuple):
    source: StoredGrid
    planning: Planning  # with the network's `ambiguous_tap_factor`
    is_too_large: list[bool]  # for a home, by connection point
    notes: list[str]  # assumptions, then warnings
    withholding: Withholding
    imported_keys: tuple[str, ...]  # of `planning`, on which `source` depends


class _Candidate(NamedTuple):
    """The grid under one assumption about load."""

    connections: Connections
    source: StoredGrid
    withholding: Withholding


def import_cluster_grid(path: Path, spec: GridSpec, planning: Planning) -> ImportedGrid:
    """Import a network with the devices that the cluster will control."""
    if not spec.reserve_large_loads:
        raise InputError(
            "grid.reserve_large_loads = false gave unsafe limits; remove it, "
            f"and correct in {path} any load or device whose size is wrong"
        )
    network = read_network(path, spec.open_branches)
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
        may_withhold=spec.reduce_load_bound,
        replaced_kinds=tuple(penetrations),
    )
    imported = import_network(network, planning, options)
    grid = add_drawn_devices(imported.source.grid, penetrations, spec.seed)
    notes = imported.notes + list_withholding_notes(imported.withholding, imported.source, planning)
    grid = split_feeders(grid)
    if spec.register:
        grid = apply_register(grid, Path(spec.register))
    planning = replace(imported.planning, imported_keys=imported.imported_keys)
    return imported._replace(source=StoredGrid(grid), planning=planning, notes=notes)


def import_network(network: Network, planning: Planning, options: ImportOptions) -> ImportedGrid:
    """Return the grid with its notes, or raise `InputError`."""
    importer = _Importer(network, planning.nominal_voltage_v, options)
    factor = _compute_ambiguous_tap_factor(network, importer.radial)
    planning = replace(planning, ambiguous_tap_factor=factor)
    load = assume_load(planning)
    connections, source, withholding = importer.build_grid(load)
    notes = list_notes(network, connections, load, source)
    too_large = list(map(is_too_large, connections.loads))
    keys = list_imported_keys(
        has_skipped_homes=connections.has_skipped_homes,
        has_customer_groups=connections.has_customer_groups,
        has_uncontrolled_areas=connections.has_uncontrolled_areas,
        has_file_loads=load.covers_file_loads and any(each.power_va for each in connections.loads),
        has_unbalanced_source=any(each.imbalance_pu > 1e-9 for each in network.sources),
    )
    return ImportedGrid(source, load.planning, too_large, notes, withholding, keys)


def _compute_ambiguous_tap_factor(network: Network, radial: RadialNetwork) -> float:
    """Return how far the ambiguous taps on any path can lower the voltage of a bus."""
    if not network.ambiguous_taps:
        return 1.0
    fractions: dict[int | None, float] = defaultdict(lambda: 1.0)  # by bus
    for branch, fraction in network.ambiguous_taps:
        index = radial.find_bus(branch.to_bus)
        fractions[index] = min(fractions[index], fraction)
    for index, bus in enumerate(radial.buses):
        fractions[index] *= fractions[bus.parent]
    return float(min(fractions.values()))


class _Importer:
    """Builds the grid of one validated network, and keeps the set of skipped cells."""

    def __init__(self, network: Network, nominal_v: float, options: ImportOptions) -> None:
        self._network, self._nominal_v = network, nominal_v
        self._options = options
        self.radial, self._skipped_roots = validate_network(
            network, nominal_v, options.skip_invalid_cells
        )
        join_split_customers(network, self.radial)

    def build_grid(self, load: LoadAssumption) -> _Candidate:
        """Withhold capacity only from a network that passes the plausibility check."""
        may_skip = self._options.skip_invalid_cells
        if not self._options.may_withhold:
            return self._build_candidate(load, may_skip=may_skip, may_withhold=False)
        candidate, skipped_count = None, len(self._skipped_roots)
        with suppress(InputError):  # a plausibility check names the cause more precisely
            candidate = self._build_candidate(load, may_skip=False, may_withhold=True)
        if candidate and not candidate.withholding.violations:
            return candidate
        self._check_plausibility(assume_mean_load(load.planning), may_skip)
        if candidate and len(self._skipped_roots) == skipped_count:
            return candidate
        return self._build_candidate(load, may_skip=may_skip, may_withhold=True)

    def _check_plausibility(self, load: LoadAssumption, may_skip: bool) -> None:
        """Violations in a minority of cells are no refusal.

        Uncontrolled MV power is left out: its bound is far wider than any state that occurs.
        """
        while True:
            source = self._assemble_grid(self._sort_connections(load), load.planning)
            mv = source.grid.mv._replace(fixed_power=0 * source.grid.mv.fixed_power)
            try:
                assemble_arrays(source.grid._replace(mv=mv), load.planning, has_margins=False)
                return
            except UnsafeNetworkError as error:
                if 2 * len(error.violations) < source.grid.cell_count:
                    return
                self._skip_unsafe_cells(error, source, load, may_skip)

    def _build_candidate(
        self, load: LoadAssumption, *, may_skip: bool, may_withhold: bool
    ) -> _Candidate:
        """Skip unsafe cells if `may_skip`, or raise an error that has the user's names."""
        while True:
            connections = self._sort_connections(load)
            source = self._assemble_grid(connections, load.planning)
            try:
                _, withholding = assemble_arrays(
                    source.grid, load.planning, may_withhold=may_withhold
                )
                return _Candidate(connections, source, withholding)
            except UnsafeNetworkError as error:
                self._skip_unsafe_cells(error, source, load, may_skip)

    def _assemble_grid(self, connections: Connections, planning: Planning) -> StoredGrid:
        limits_pu = planning.voltage_max_pu, planning.voltage_min_pu
        return assemble_grid(self._network, self.radial, connections, self._nominal_v, limits_pu)

    def _sort_connections(self, load: LoadAssumption) -> Connections:
        connections = Connections(
            self._network, self.radial, self._skipped_roots, load.compute_bound_va, self._options
        )
        if not connections.loads:
            raise build_refusal("no valid cell has a low-voltage load", self._network.warnings)
        if load.covers_large_loads:
            connections.reserve_large_loads()
        if load.covers_file_loads:
            connections.reserve_excess_loads(load.compute_bound_va)
        return connections

    def _skip_unsafe_cells(
        self,
        error: UnsafeNetworkError,
        source: StoredGrid,
        load: LoadAssumption,
        may_skip: bool,
    ) -> None:
        cells = {violation.tree for violation in error.violations if violation.level == "lv"}
        is_skippable = 0 < len(cells) < source.grid.cell_count
        findings = group_violations(error.violations, source)
        if not (is_skippable and may_skip):
            hints = list_refusal_hints(error.violations, source, load) + [SKIP_HINT] * is_skippable
            heading = "the network is unsafe before any dispatch:"
            raise build_refusal(heading, findings, *hints) from error
        for statement, names in findings.names_by_statement.items():
            self._network.warnings.add(f"skipped, {statement}", *names)
        self._skipped_roots |= {
            self.radial.get_bus(source.grid.get_bus_name(cell, 0)) for cell in cells
        }
