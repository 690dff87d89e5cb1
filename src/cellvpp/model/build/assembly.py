"""Builds the models of a grid: joins its MV and LV networks, and reserves defaults in both."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.arrays import (
    EXPORT,
    GRANT_ROW_COUNT,
    IMPORT,
    MAX_HOUSEHOLD_POWER_W,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.envelopes.allocation.cells import CellArrays
from cellvpp.envelopes.allocation.feeders import FeederArrays
from cellvpp.envelopes.allocation.problem import create_scratch
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.envelopes.safety.network import (
    EXEMPTION_FIELDS,
    MEASURED_MARGINS,
    PHASE_SHARE,
    Network,
    build_network,
    get_connection_buses,
)
from cellvpp.envelopes.safety.paths import compute_sensitivity_row
from cellvpp.envelopes.violations import (
    TreeCheck,
    UnsafeNetworkError,
    evaluate_trees,
    list_violations,
)
from cellvpp.envelopes.withholding import (
    NO_WITHHOLDING,
    Withholding,
    relax_constraints,
    withhold_capacity,
)
from cellvpp.grid.model import FIXED_LOAD_VAR, FIXED_LOAD_W, FIXED_ROW_COUNT, Forest, Grid
from cellvpp.model.build.calibration import CLIMB_COUNT, Calibration
from cellvpp.model.build.cell_losses import bound_cell_losses
from cellvpp.model.build.defaults import compute_defaults, compute_signed_defaults
from cellvpp.model.build.equipment import add_zones, apply_reverse_ratings
from cellvpp.model.build.imbalance import add_cell_imbalance
from cellvpp.model.build.margin_cache import MarginCache
from cellvpp.model.register import get_register

ModelArrays = tuple[FeederArrays, CellArrays]

_RELAXED_FIELDS: Final = ["is_rating_waived", "relaxation"]
_CALIBRATION_THREAD_COUNT: Final = 8
_MAX_EXCESS: Final = 1e4  # of squared voltage; a larger relaxation is too coarse in float32


def build_models(
    grid: Grid,
    planning: Planning,
    climb_count: int = CLIMB_COUNT,
    margins: MarginCache | None = None,
) -> tuple[FeederModel, CellModel]:
    """Build both models, with zero limits for homes that would worsen an unavoidable violation.

    With a `climb_count` of 0, three-phase margins cover uncontrolled power only.
    """
    margins = margins or MarginCache()
    arrays, withholding = assemble_arrays(
        grid, planning, climb_count, may_withhold=True, margins=margins
    )
    cap_w = grid.get_contracts().cap_w
    installed_w = np.minimum(get_register(grid).installed_w, cap_w) * withholding.is_allowed
    defaults_w = compute_defaults(planning, *arrays, installed_w)
    if withholding.violations and planning.measured_state:
        cell_arrays = _prepare_withheld_cells(
            grid, planning, arrays[1], withholding, climb_count, margins
        )
        arrays = arrays[0], cell_arrays
    (feeder_arrays, cell_arrays), checks = _reserve_defaults(grid, planning, arrays, defaults_w)
    if checks:
        raise UnsafeNetworkError(list_violations(checks, grid))
    # Compile the kernels of `find_binding_constraints` now, not on a running node's event loop.
    compute_extremes(cell_arrays.network, 0, defaults_w, np.ones(2))
    compute_sensitivity_row(cell_arrays.network, 0, 0)
    signed_w = compute_signed_defaults(feeder_arrays, cell_arrays, withholding, grid.homes)
    return FeederModel(feeder_arrays, planning), CellModel(
        cell_arrays, planning, withholding, cap_w, signed_w
    )


def _reserve_defaults(
    grid: Grid, planning: Planning, arrays: ModelArrays, limits_w: Int32Array
) -> tuple[ModelArrays, list[TreeCheck]]:
    """Make `limits_w` the defaults, and the least grants that they need the default grants.

    Also return the checks of the feeders that do not fit, and of their cells.
    """
    feeder_arrays, cell_arrays = arrays
    cells = np.arange(grid.cell_count, dtype=np.int32)
    feeders = np.arange(grid.feeder_count, dtype=np.int32)
    grants = CellModel(cell_arrays, planning).compute_least_grants(limits_w, cells).astype(np.int32)
    fits, bands, root_va = FeederModel(feeder_arrays, planning).compute_loading(
        grants, np.ones(len(feeders), np.float32), feeders
    )
    feeder_arrays = feeder_arrays._replace(default_grants=grants, default_root_va=root_va)
    cell_arrays = cell_arrays._replace(
        default_limits_w=limits_w, default_grants=grants, narrowest_bands=bands
    )
    checks = list(evaluate_trees(feeder_arrays, cell_arrays, feeders[~fits]))
    return (feeder_arrays, cell_arrays), checks


def assemble_arrays(
    grid: Grid,
    planning: Planning,
    climb_count: int | None = CLIMB_COUNT,
    *,
    may_withhold: bool = False,
    margins: MarginCache | None = None,
) -> tuple[ModelArrays, Withholding]:
    """Build the arrays of both models with no defaults.

    Unless `may_withhold`, raise `UnsafeNetworkError` if `grid` is unsafe with no device power.
    Without a `climb_count`, three-phase cells get no margins, so the arrays are for checks only.
    """
    withholding = NO_WITHHOLDING
    arrays, checks = _build_arrays(grid, planning, climb_count, withholding, None, margins)
    while checks:  # margins that are fitted after a relaxation can expose further violations
        violations = list_violations(checks, grid)
        is_bounded = all(each.excess.max() < _MAX_EXCESS for each in checks)
        if not (may_withhold and violations and is_bounded):
            raise UnsafeNetworkError(violations or list(withholding.violations))
        mv, lv = (each.network for each in arrays)
        withholding = withhold_capacity(withholding, violations, mv, lv)
        for check in checks:
            relax_constraints(check, withholding, mv, lv)
        arrays, checks = _build_arrays(grid, planning, climb_count, withholding, arrays, margins)
    return arrays, withholding


def _build_arrays(
    grid: Grid,
    planning: Planning,
    climb_count: int | None,
    withholding: Withholding,
    relaxed: ModelArrays | None,
    margins: MarginCache | None,
) -> tuple[ModelArrays, list[TreeCheck]]:
    """Build and check arrays that have the relaxations and waivers of `relaxed`."""
    source_pu = _get_source_band_pu(grid, planning) * grid.mv.voltage_ratio
    terminal_pu = np.repeat(source_pu, np.diff(grid.mv.connection_start), axis=1)
    ratio = grid.lv.voltage_ratio.astype(np.float64)
    lv = build_network(grid.lv, None, terminal_pu[IMPORT] * ratio, planning)
    if relaxed:
        lv.branches[_RELAXED_FIELDS] = relaxed[1].network.branches[_RELAXED_FIELDS]
    grants = np.zeros((GRANT_ROW_COUNT, grid.cell_count), np.int32)
    limits_w = np.zeros((2, grid.home_count), np.int32)
    cell_arrays = CellArrays(lv, *create_scratch(lv), ratio**2, limits_w, grants, grants[:BAND])
    if grid.lv.resistance_pu.shape[1] > 1 and climb_count is not None:
        model = CellModel(cell_arrays, planning, withholding)
        _calibrate_cells(grid, planning, model, range(grid.cell_count), climb_count, margins)
    mv = _build_mv_network(grid, planning, lv, source_pu, terminal_pu * ratio)
    if relaxed:
        mv.branches[_RELAXED_FIELDS] = relaxed[0].network.branches[_RELAXED_FIELDS]
    feeder_arrays = FeederArrays(
        mv,
        *create_scratch(mv),
        source_squares=source_pu**2 * [[-1.0], [1.0]],
        default_grants=grants,
        root_rating_va=grid.mv.rating_va[grid.mv.bus_start[:-1]].astype(np.float64),
        default_root_va=np.zeros((2, grid.feeder_count)),
    )
    return _reserve_defaults(grid, planning, (feeder_arrays, cell_arrays), limits_w)


def _calibrate_cells(
    grid: Grid,
    planning: Planning,
    model: CellModel,
    cells: Iterable[int],
    climb_count: int,
    margins: MarginCache | None,
    thread_count: int = 1,
) -> None:
    """Threads gain only where the climbs are long: otherwise they contend for the interpreter."""
    source_pu = _get_source_band_pu(grid, planning) * grid.mv.voltage_ratio
    terminal_pu = np.repeat(source_pu, np.diff(grid.mv.connection_start), axis=1)
    installed_w = get_register(grid).installed_w

    def calibrate_cell(cell: int) -> None:
        homes = slice(*grid.lv.connection_start[cell : cell + 2])
        is_allowed = model.withholding.select_homes(homes).is_allowed
        if not is_allowed.any():
            return
        shared = model.arrays.network
        arrays = model.arrays._replace(
            network=shared._replace(buses=np.zeros(len(shared.buses), shared.buses.dtype))
        )
        own_model = CellModel(arrays, planning, model.withholding)  # with its own scratch space
        limit_w = int(installed_w[:, homes].max(initial=MAX_HOUSEHOLD_POWER_W))
        calibration = Calibration(
            grid.lv, planning, own_model, cell, terminal_pu[:, cell], max_limit_w=limit_w
        )
        settings = planning, terminal_pu[:, cell], limit_w, is_allowed, climb_count
        fit_margins = partial(calibration.fit_margins, climb_count)
        if margins:
            margins.calibrate_cell(grid.lv, model.arrays.network, cell, settings, fit_margins)
        else:
            fit_margins()

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(calibrate_cell, cells))


def _prepare_withheld_cells(
    grid: Grid,
    planning: Planning,
    arrays: CellArrays,
    withholding: Withholding,
    climb_count: int,
    cache: MarginCache,
) -> CellArrays:
    """Prepare for the leases that the measured state allows where the planning bounds allow none.

    A cell with no default at all needs no voltage band until it has readings. A three-phase cell
    gets margins from the boxes that it admits with no load, in which import stands in for load.
    """
    lv, first_homes = arrays.network, grid.lv.connection_start[:-1]
    has_default = np.logical_or.reduceat(withholding.is_allowed.any(axis=0), first_homes)
    for name in EXEMPTION_FIELDS:
        lv.branches[name][~has_default.repeat(np.diff(lv.bus_start))] = np.inf
    if grid.lv.resistance_pu.shape[1] == 1:
        return arrays
    cells = np.flatnonzero(np.logical_or.reduceat(~withholding.is_allowed.all(axis=0), first_homes))
    unloaded = replace(planning, load_kw=0.0, load_diversity_kw=0.0)
    network = build_network(grid.lv, None, lv.rating_voltage_pu, unloaded)
    roots, margins = lv.bus_start[cells], np.zeros(len(cells), MEASURED_MARGINS)
    uncalibrated = network.branches[roots]
    model = CellModel(arrays._replace(network=network), unloaded)
    _calibrate_cells(
        grid, unloaded, model, cells.tolist(), climb_count, cache, _CALIBRATION_THREAD_COUNT
    )
    margins["cell"], margins["unbalance_margin"] = cells, network.unbalance_margin[cells]
    margins["added_deviation"] = (network.branches["deviation"][roots] - uncalibrated["deviation"])[
        :, 0
    ]
    margins["rating_factor"] = network.branches["rating_va"][roots] / uncalibrated["rating_va"]
    return arrays._replace(measured_margins=margins)


def _get_source_band_pu(grid: Grid, planning: Planning) -> Float64Array:
    """Return each feeder's highest (row EXPORT) and lowest (row IMPORT) source voltage."""
    if planning.source_voltage_pu is not None:
        return np.outer(planning.source_voltage_pu[::-1], np.ones(grid.feeder_count))
    tolerance_pu = np.array(
        [[planning.source_tolerance_pu], [-planning.source_tolerance_pu]], np.float64
    )
    return grid.source_voltage_pu + tolerance_pu


def _sum_cell_power(grid: Grid, power: Float32Array) -> Float64Array:
    """Sum a table like `grid.lv.fixed_power` to shape (FIXED_ROW_COUNT, cells)."""
    if not power.size:
        return np.zeros((FIXED_ROW_COUNT, grid.cell_count))
    return np.add.reduceat(power.sum(axis=2), grid.lv.bus_start[:-1], axis=1).astype(np.float64)


def _attach_cell_power(mv: Forest, cell_power: Float64Array) -> Float32Array:
    """Return a table like `mv.fixed_power` that has each cell's power at its bus."""
    bus_count, phase_count, _ = mv.resistance_pu.shape
    bus_power = np.zeros((FIXED_ROW_COUNT, bus_count, phase_count), np.float32)
    share = PHASE_SHARE[mv.connection_phases - 1] if phase_count > 1 else np.ones(1)
    for row, power in zip(bus_power, cell_power, strict=True):
        np.add.at(row, get_connection_buses(mv), power[:, None] * share)
    return bus_power


def _build_mv_network(
    grid: Grid, planning: Planning, lv: Network, source_pu: Float64Array, lv_pu: Float64Array
) -> Network:
    """Build the MV network, with each cell's fixed power and losses attached to its bus."""
    mv = grid.mv
    bus_count, phase_count, _ = mv.resistance_pu.shape
    rise, drop = lv.max_squared_pu - lv_pu[EXPORT] ** 2, lv_pu[IMPORT] ** 2 - lv.min_squared_pu
    base_losses, factors = bound_cell_losses(lv, np.stack([rise, drop]))
    cell_power = _sum_cell_power(grid, grid.lv.fixed_power)
    cell_power[[FIXED_LOAD_W, FIXED_LOAD_VAR]] += base_losses
    fixed_power = _attach_cell_power(mv, cell_power) + (
        mv.fixed_power if mv.fixed_power.size else 0
    )
    metered_power = _attach_cell_power(mv, _sum_cell_power(grid, grid.lv.metered_power))
    buses = get_connection_buses(mv)
    cell_losses = np.zeros(bus_count, factors.dtype)
    for name in factors.dtype.names or ():
        np.maximum.at(cell_losses[name], buses, factors[name])
    cell_losses["is_single"] = np.bincount(buses, minlength=bus_count) == 1
    # A feeder's rating is also published as power, so it takes no credit for a high voltage.
    rating_voltage_pu = np.minimum(source_pu[IMPORT], 1.0)
    home_counts = np.diff(grid.lv.connection_start)
    forest = mv._replace(fixed_power=fixed_power, metered_power=metered_power)
    network = build_network(forest, home_counts, rating_voltage_pu, planning)
    imbalance = np.zeros(bus_count, np.float32)
    if phase_count > 1:
        imbalance[:] = add_cell_imbalance(network.branches, grid, planning)
    apply_reverse_ratings(network, grid)
    network = add_zones(network, grid, planning, source_pu, imbalance)
    return network._replace(cell_losses=cell_losses)
