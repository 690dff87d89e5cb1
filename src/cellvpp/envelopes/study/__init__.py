"""Envelopes for one network file, with no cluster: `cellvpp envelopes` as a function."""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.envelopes.curves.default_screen import find_unsafe_curves
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.binding import describe_binding_constraints, describe_full_branches
from cellvpp.envelopes.plans.offline import Allocation, run_steps
from cellvpp.envelopes.safety.planned_state import bound_state
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study.forecast import LoadForecast, compute_caps_w
from cellvpp.envelopes.study.refinement import allocate_study
from cellvpp.envelopes.study.sensitivities import Sensitivities, compute_sensitivities, find_feeder
from cellvpp.envelopes.study.tightest_buses import list_tightest_bus_notes
from cellvpp.envelopes.withholding import NO_WITHHOLDING, Withholding
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ALL_PHASES, Findings, ImportOptions, list_phases
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.model import NO_CAP, Homes
from cellvpp.grid.profile_matching import HomeKeys, match_profiles
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.grid.series.options import NO_OPTIONS, TableOptions
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.import_messages import list_withholding_notes, name_violations
from cellvpp.model.build.network_import import ImportedGrid, import_network
from cellvpp.numerics.arrays import EXPORT, IMPORT, NO_GENERATION_W, Int32Array

DEFAULT_REQUEST_KW: Final = 10.0
MAX_REQUEST_KW: Final = 1000.0
MAX_FORECAST_ROW_COUNT: Final = 10_000_000  # times, multiplied by connection points
UNSAFE_CURVE_WARNING: Final = "unsafe volt-var curve"

DEFAULT_PLANNING: Final = Planning()  # as in a cluster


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
    tiers: Tiers  # of the grid with devices that match `request_w`
    models: tuple[FeederModel, CellModel]
    request_w: Int32Array  # (2, homes)


def study_network(
    path: Path | str,
    *,
    export_kw: float = DEFAULT_REQUEST_KW,
    import_kw: float = DEFAULT_REQUEST_KW,
    planning: Planning = DEFAULT_PLANNING,
    skip_invalid_cells: bool = False,
    reduce_load_bound: bool = True,
    open_branches: Collection[str] = (),
) -> Study:
    """Compute limits when every connection point requests `export_kw` and `import_kw`.

    Raises `InputError`, naming the elements, if the network is invalid or unsafe.
    """
    options = ImportOptions(skip_invalid_cells, may_withhold=reduce_load_bound)
    requests = _import_requests(path, open_branches, export_kw, import_kw, planning, options)
    source, notes, planning = requests.imported.source, requests.imported.notes, requests.planning
    cap_w = compute_caps_w(requests.tiers)
    tiers, (feeders, cells) = requests.tiers, requests.models
    networks = feeders.arrays.network, cells.arrays.network, feeders.arrays.source_squares
    state = bound_state(tiers, *networks)
    allocation = allocate_study(tiers, cells, state, np.minimum(requests.request_w, cap_w))
    screen_steps = find_unsafe_curves(tiers, requests.request_w, allocation.limits_w)
    unsafe_homes = np.flatnonzero(run_steps(screen_steps)).tolist()
    notes += _list_curve_notes(map(source.grid.get_home_name, unsafe_homes))
    notes += list_tightest_bus_notes(tiers, state.cells)
    withholding = cells.withholding
    notes += list_withholding_notes(withholding, source, planning)
    named = withholding._replace(violations=name_violations(withholding.violations, source))
    envelopes = _list_envelopes(requests, allocation, cap_w, named)
    for home in unsafe_homes:
        envelopes[home] = _add_warning(envelopes[home], UNSAFE_CURVE_WARNING)
    is_zero = (allocation.limits_w == 0) & (requests.request_w > 0) & withholding.is_allowed
    notes += _list_zero_limit_notes(compress(envelopes, is_zero.any(axis=0)))
    return Study(envelopes, notes, source, planning)


def forecast_network(
    path: Path | str,
    loads_path: Path | str,
    *,
    export_kw: float | None = None,
    import_kw: float | None = None,
    planning: Planning = DEFAULT_PLANNING,
    skip_invalid_cells: bool = False,
    reduce_load_bound: bool = True,
    open_branches: Collection[str] = (),
    table_options: TableOptions = NO_OPTIONS,
) -> Forecast:
    """Like `study_network`, for each time in the meter data at `loads_path`.

    By default each home requests what its devices can use, unless the network has no device.
    """
    options = ImportOptions(skip_invalid_cells, may_withhold=reduce_load_bound)
    requests = _import_requests(path, open_branches, export_kw, import_kw, planning, options)
    imported, grid = requests.imported, requests.tiers.grid
    homes = HomeKeys(grid.list_names("homes"))
    profiles = read_csv_profiles(Path(loads_path), homes, table_options)
    profiles = match_profiles(Path(loads_path), profiles, homes, table_options.assign_in_turn)
    if (row_count := len(profiles.times_s) * grid.home_count) > MAX_FORECAST_ROW_COUNT:
        raise InputError(
            f"{loads_path} would give {row_count:,} limits, for {grid.home_count:,} connection "
            f"points; the maximum is {MAX_FORECAST_ROW_COUNT:,}"
        )
    forecast = LoadForecast(profiles, grid)
    defaults_w = requests.models[1].signed_defaults_w
    allocations = forecast.iterate_allocations(requests.tiers, defaults_w, requests.request_w)
    rows = (
        (time_s, _list_forecast_envelopes(requests, allocation, load_w))
        for time_s, allocation, load_w in allocations
    )
    return Forecast(rows, imported.notes + forecast.list_notes(imported.planning))


def _list_forecast_envelopes(
    requests: _Requests, allocation: Allocation, load_w: Int32Array
) -> list[Envelope]:
    """An export limit that forbids generation becomes the net export of the home's load alone."""
    envelopes = _list_envelopes(requests, allocation, compute_caps_w(requests.tiers, load_w))
    lowest_w = -load_w.clip(0)
    for home in np.flatnonzero(allocation.limits_w[EXPORT] <= NO_GENERATION_W).tolist():
        envelope = envelopes[home]._replace(export_limit_kw=int(lowest_w[home]) / 1000)
        envelopes[home] = _add_warning(envelope, "no generation")
    return envelopes


def _add_warning(envelope: Envelope, warning: str) -> Envelope:
    return envelope._replace(warning="; ".join(filter(None, [envelope.warning, warning])))


def _list_curve_notes(unsafe_names: Iterable[str]) -> list[str]:
    findings = Findings()
    for name in unsafe_names:
        findings.add("warning: the limits hold only if its volt-var curve is disabled", name)
    return findings.format_lines(MAX_NAME_COUNT)


def _list_zero_limit_notes(envelopes: Iterable[Envelope]) -> list[str]:
    findings = Findings()
    for envelope in envelopes:
        name = f"{envelope.connection_point} ({envelope.binding_constraint})"
        findings.add("warning: a limit is zero, because a constraint has no capacity left", name)
    return findings.format_lines(MAX_NAME_COUNT)


def _import_requests(
    path: Path | str,
    open_branches: Collection[str],
    export_kw: float | None,
    import_kw: float | None,
    planning: Planning,
    options: ImportOptions,
) -> _Requests:
    for name, value in (("export_kw", export_kw), ("import_kw", import_kw)):
        if value is not None and not 0 <= value <= MAX_REQUEST_KW:
            raise InputError(f"{name} must be from 0 to {MAX_REQUEST_KW:g}, not {value}")
    network = read_network(Path(path), open_branches)
    imbalance_pu = max((source.imbalance_pu for source in network.sources), default=0.0)
    tolerance_pu = max(planning.source_tolerance_pu, float(imbalance_pu))
    planning = msgspec.structs.replace(planning, source_tolerance_pu=tolerance_pu)
    imported = import_network(network, planning, options)
    if imported.planning.ambiguous_tap_factor < 1:  # a study reports the band that it used
        setpoints_pu = [source.voltage_pu for source in network.sources]
        band_pu = imported.planning.get_source_range_pu(setpoints_pu)
        planning = msgspec.structs.replace(
            imported.planning, source_voltage_pu=band_pu, ambiguous_tap_factor=1.0
        )
        imported = imported._replace(planning=planning)
    grid = imported.source.grid
    request_w, note = _compute_requests(grid.homes, export_kw, import_kw)
    imported.notes.insert(0, note)
    no_device = np.zeros_like(request_w[EXPORT])
    homes = Homes(request_w[EXPORT], no_device, no_device, request_w[IMPORT])
    grid = grid._replace(homes=homes)
    tiers = Tiers(grid, imported.planning, has_readings=False)
    models = build_models(grid, imported.planning)
    return _Requests(imported, planning, tiers, models, request_w)


def _compute_requests(
    homes: Homes, export_kw: float | None, import_kw: float | None
) -> tuple[Int32Array, str]:
    """Return the requests, of shape (2, homes), and the note that states them."""
    request_w = np.array([homes.solar_w + homes.battery_w, homes.ev_charger_w + homes.battery_w])
    default_kw, amounts = None if request_w.any() else DEFAULT_REQUEST_KW, []
    for direction, stated_kw in (EXPORT, export_kw), (IMPORT, import_kw):
        request_kw = default_kw if stated_kw is None else stated_kw
        if request_kw is not None:
            request_w[direction] = round(1000 * request_kw)
        amounts.append("its devices' rated" if request_kw is None else f"{request_kw:g} kW")
    return request_w, f"assumed: each home requests {amounts[0]} export and {amounts[1]} import"


def _iterate_constraints(
    requests: _Requests, allocation: Allocation, cap_w: Int32Array, withholding: Withholding
) -> Iterator[list[str]]:
    """Yield the binding constraints of each cell's homes."""
    limits_w, grant, rows, feeder_rows, planner = allocation
    grid, grants = requests.tiers.grid, grant.to_rows(np.zeros_like(grant.total_w))
    prices = planner.compute_binding_prices()
    for feeder in range(grid.feeder_count):
        for cell, budget_causes in describe_full_branches(feeder_rows, grants, feeder).items():
            ceilings_w = {"the connection's contractual cap": cap_w}
            homes = slice(*grid.lv.connection_start[cell : cell + 2])
            causes = withholding.select_homes(homes).cause
            for cause in np.unique(causes[causes >= 0]):
                description = withholding.violations[cause].describe()
                ceiling_w = np.where(withholding.cause == cause, 0, NO_CAP)
                ceilings_w[f"withheld, assumed load alone can cause {description}"] = ceiling_w
            curtailment = requests.request_w, limits_w
            yield describe_binding_constraints(
                rows, prices, cell, curtailment, ceilings_w, budget_causes
            )


def _list_envelopes(
    requests: _Requests,
    allocation: Allocation,
    cap_w: Int32Array,
    withholding: Withholding = NO_WITHHOLDING,
) -> list[Envelope]:
    source, is_too_large = requests.imported.source, requests.imported.is_too_large
    defaults_w = np.minimum(requests.models[1].signed_defaults_w, allocation.limits_w)
    limits_kw = (np.vstack([allocation.limits_w, defaults_w]).T / 1000).tolist()
    lv, envelopes = source.grid.lv, []
    is_balanced = lv.resistance_pu.shape[1] == 1
    for cell, constraints in enumerate(
        _iterate_constraints(requests, allocation, cap_w, withholding)
    ):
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
