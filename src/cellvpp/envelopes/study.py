"""Envelopes for one network file, with no cluster: `cellvpp envelopes` as a function."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.envelopes.models import Demand
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ALL_PHASES, Findings, ImportOptions, list_phases
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.model import Grid, Homes
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.import_messages import list_withholding_notes, name_violations
from cellvpp.model.build.network_import import ImportedGrid, import_network
from cellvpp.study.forecast import LoadForecast
from cellvpp.study.refinement import StudyAllocation, allocate_study
from cellvpp.study.sensitivities import Sensitivities, compute_sensitivities, find_feeder

DEFAULT_REQUEST_KW: Final = 10.0
MAX_REQUEST_KW: Final = 1000.0
MAX_FORECAST_ROW_COUNT: Final = 10_000_000  # times, multiplied by connection points

# A study takes the source voltage from the file as it is.
DEFAULT_PLANNING: Final = Planning(source_tolerance_pu=0.0)


class Envelope(NamedTuple):
    """One connection point's limits: a row of the output table."""

    connection_point: str
    export_limit_kw: float
    import_limit_kw: float
    default_export_kw: float
    default_import_kw: float
    binding_constraint: str
    cell: int
    bus: str
    phases: str
    warning: str


@dataclass(frozen=True)
class Study:
    envelopes: list[Envelope]
    notes: list[str]  # every assumption and warning
    source: StoredGrid
    planning: Planning

    def compute_sensitivities(self, cell: int) -> Sensitivities:
        """Return one cell's sensitivities, with the source at the middle of its band."""
        setpoint_pu = self.source.grid.source_voltage_pu[find_feeder(self.source, cell)]
        voltage_pu = float(np.mean(self.planning.source_voltage_pu or setpoint_pu))
        return compute_sensitivities(self.source, cell, voltage_pu)


class Forecast(NamedTuple):
    """The limits for each row of a load forecast."""

    rows: Iterator[tuple[float, list[Envelope]]]  # with their `time_s`; computed as they are read
    notes: list[str]


class _Requests(NamedTuple):
    imported: ImportedGrid
    planning: Planning  # as stated, with a tolerance for the sources' imbalance
    grid: Grid  # with devices that match `demand`
    demand: Demand


def study_network(
    path: Path | str,
    *,
    export_kw: float = DEFAULT_REQUEST_KW,
    import_kw: float = DEFAULT_REQUEST_KW,
    planning: Planning = DEFAULT_PLANNING,
    skip_invalid_cells: bool = False,
    reduce_load_bound: bool = True,
) -> Study:
    """Compute limits when every connection point requests `export_kw` and `import_kw`.

    Raises `InputError`, naming the elements, if the network is invalid or unsafe.
    """
    options = ImportOptions(skip_invalid_cells, may_withhold=reduce_load_bound)
    imported, planning, grid, demand = _import_requests(
        path, export_kw, import_kw, planning, options
    )
    source, model_planning, is_too_large, notes, _ = imported
    allocation = allocate_study(grid, model_planning, demand)
    withholding = allocation.cell_model.withholding
    violations = name_violations(withholding.violations, source)
    allocation.cell_model.withholding = withholding._replace(violations=violations)
    notes += list_withholding_notes(withholding, source, planning)
    envelopes = _list_envelopes(source, is_too_large, demand, allocation)
    is_zero = (allocation.limits_w == 0) & (demand.request_w > 0) & withholding.is_allowed
    notes += _list_zero_limit_notes(compress(envelopes, is_zero.any(axis=0)))
    return Study(envelopes, notes, source, planning)


def forecast_network(
    path: Path | str,
    loads_path: Path | str,
    *,
    export_kw: float = DEFAULT_REQUEST_KW,
    import_kw: float = DEFAULT_REQUEST_KW,
    planning: Planning = DEFAULT_PLANNING,
    skip_invalid_cells: bool = False,
    reduce_load_bound: bool = True,
) -> Forecast:
    """Like `study_network`, for each row of a table with `time_s` and a column of kW per home."""
    profiles = read_csv_profiles(Path(loads_path))
    options = ImportOptions(skip_invalid_cells, may_withhold=reduce_load_bound)
    imported, _, grid, demand = _import_requests(path, export_kw, import_kw, planning, options)
    if (row_count := len(profiles.times_s) * grid.home_count) > MAX_FORECAST_ROW_COUNT:
        raise InputError(
            f"{loads_path} would give {row_count:,} limits, for {grid.home_count:,} connection "
            f"points; the maximum is {MAX_FORECAST_ROW_COUNT:,}"
        )
    forecast = LoadForecast(profiles, grid)
    rows = (
        (time_s, _list_envelopes(imported.source, imported.is_too_large, demand, allocation))
        for time_s, allocation in forecast.iterate_allocations(imported.planning, demand)
    )
    return Forecast(rows, imported.notes + forecast.list_notes(imported.planning))


def _list_zero_limit_notes(envelopes: Iterable[Envelope]) -> list[str]:
    findings = Findings()
    for envelope in envelopes:
        name = f"{envelope.connection_point} ({envelope.binding_constraint})"
        findings.add("warning: a limit is zero, because a constraint has no capacity left", name)
    return findings.format_lines(MAX_NAME_COUNT)


def _import_requests(
    path: Path | str, export_kw: float, import_kw: float, planning: Planning, options: ImportOptions
) -> _Requests:
    for name, value in (("export_kw", export_kw), ("import_kw", import_kw)):
        if not 0 <= value <= MAX_REQUEST_KW:
            raise InputError(f"{name} must be from 0 to {MAX_REQUEST_KW:g}, not {value}")
    network = read_network(Path(path))
    imbalance_pu = max((source.imbalance_pu for source in network.sources), default=0.0)
    tolerance_pu = max(planning.source_tolerance_pu, float(imbalance_pu))
    planning = msgspec.structs.replace(planning, source_tolerance_pu=tolerance_pu)
    imported = import_network(network, planning, options, climb_count=0)
    request = f"assumed: each home requests {export_kw:g} kW export and {import_kw:g} kW import"
    imported.notes.insert(0, request)
    grid, request_kw = imported.source.grid, (export_kw, import_kw)
    request_w = np.rint(np.outer(request_kw, np.full(grid.home_count, 1000))).astype(np.int32)
    no_device = np.zeros_like(request_w[EXPORT])
    homes = Homes(request_w[EXPORT], no_device, no_device, request_w[IMPORT])
    demand = Demand(need_w=np.zeros_like(request_w), request_w=request_w)
    return _Requests(imported, planning, grid._replace(homes=homes), demand)


def _list_envelopes(
    source: StoredGrid, is_too_large: list[bool], demand: Demand, allocation: StudyAllocation
) -> list[Envelope]:
    lv = source.grid.lv
    feeder_model, cell_model, limits_w, grants = allocation
    full_branches = [
        pair
        for feeder in range(source.grid.feeder_count)
        for pair in feeder_model.find_full_branches(
            grants, feeder_model.full_rating_factor, feeder, source.grid
        )
    ]
    limits_kw = (np.vstack([limits_w, cell_model.default_limits_w]).T / 1000).tolist()
    is_balanced = lv.resistance_pu.shape[1] == 1
    envelopes = []
    for cell in range(source.grid.cell_count):
        constraints = cell_model.find_binding_constraints(
            demand, limits_w, grants, cell, source.grid, budget_causes=full_branches[cell]
        )
        for home, constraint in enumerate(constraints, start=lv.connection_start[cell]):
            phases = list_phases(ALL_PHASES if is_balanced else lv.connection_phases[home])
            export_limit_kw, import_limit_kw, default_export_kw, default_import_kw = limits_kw[home]
            envelope = Envelope(
                connection_point=source.grid.get_home_name(home),
                export_limit_kw=export_limit_kw,
                import_limit_kw=import_limit_kw,
                default_export_kw=default_export_kw,
                default_import_kw=default_import_kw,
                binding_constraint=constraint,
                cell=cell,
                bus=source.grid.get_bus_name(cell, lv.connection_bus[home]),
                phases="".join("ABC"[phase] for phase in phases),
                warning="too large for a home" if is_too_large[home] else "",
            )
            envelopes.append(envelope)
    return envelopes
