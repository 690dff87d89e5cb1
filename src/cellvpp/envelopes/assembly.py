"""Joins the MV and LV networks of a grid, and reserves defaults in both."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float64Array, Int32Array
from cellvpp.envelopes.cell_kernels import CellArrays, compute_least_grants
from cellvpp.envelopes.cell_losses import bound_cell_losses
from cellvpp.envelopes.feeder_kernels import FeederArrays, FeederState, check_grants
from cellvpp.envelopes.grants import GRANT_ROW_COUNT
from cellvpp.envelopes.network import PHASE_SHARE, Network, build_network, get_connection_buses
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.model import FIXED_LOAD_VAR, FIXED_LOAD_W, FIXED_ROW_COUNT, Grid


def assemble_arrays(grid: Grid, planning: Planning) -> tuple[FeederArrays, CellArrays]:
    """Build the arrays of both models, with every default at zero."""
    source_pu = _get_source_band_pu(grid, planning) * grid.mv.voltage_ratio
    ratio = grid.lv.voltage_ratio.astype(np.float64)
    lv_pu = np.repeat(source_pu, np.diff(grid.mv.connection_start), axis=1) * ratio
    lv = build_network(grid.lv, np.ones(grid.home_count, np.int32), lv_pu[IMPORT], planning)
    limits_w = np.zeros((2, grid.home_count), np.int32)
    grants = np.zeros((GRANT_ROW_COUNT, grid.cell_count), np.int32)
    feeder_arrays = FeederArrays(
        network=_build_mv_network(grid, planning, lv, source_pu, lv_pu),
        source_squares=source_pu**2 * [[-1.0], [1.0]],
        home_counts=np.diff(grid.lv.connection_start),
        default_grants=grants,
        root_rating_va=grid.mv.rating_va[grid.mv.bus_start[:-1]].astype(np.float64),
        default_root_va=np.zeros((2, grid.feeder_count)),
    )
    cell_arrays = CellArrays(lv, ratio**2, limits_w, grants, grants[:2])
    return reserve_defaults(feeder_arrays, cell_arrays, limits_w)


def reserve_defaults(
    feeder_arrays: FeederArrays, cell_arrays: CellArrays, limits_w: Int32Array
) -> tuple[FeederArrays, CellArrays]:
    """Make `limits_w` the defaults, and the least grants that they need the default grants."""
    cells = np.arange(len(cell_arrays.squared_ratio), dtype=np.int32)
    feeders = np.arange(len(feeder_arrays.root_rating_va), dtype=np.int32)
    grants = compute_least_grants(cell_arrays.network, cell_arrays.squared_ratio, limits_w, cells)
    state = FeederState(np.empty_like(grants[:2]), np.empty((2, len(feeders))))
    fits = check_grants(feeder_arrays, grants, np.ones(len(feeders), np.float32), feeders, state)
    if not fits.all():
        raise InputError(f"feeders {feeders[~fits]} are unsafe with no controllable power")
    return (
        feeder_arrays._replace(default_grants=grants, default_root_va=state.root_va),
        cell_arrays._replace(
            default_limits_w=limits_w, default_grants=grants, narrowest_bands=state.narrowest_bands
        ),
    )


def _get_source_band_pu(grid: Grid, planning: Planning) -> Float64Array:
    """Return each feeder's highest (row EXPORT) and lowest (row IMPORT) source voltage."""
    if planning.source_voltage_pu is not None:
        return np.outer(planning.source_voltage_pu[::-1], np.ones(grid.feeder_count))
    tolerance_pu = np.array([[planning.source_tolerance_pu], [-planning.source_tolerance_pu]])
    return grid.source_voltage_pu + tolerance_pu


def _build_mv_network(
    grid: Grid, planning: Planning, lv: Network, source_pu: Float64Array, lv_pu: Float64Array
) -> Network:
    """Build the MV network, with each cell's losses attached to its bus."""
    mv = grid.mv
    bus_count, phase_count, _ = mv.resistance_pu.shape
    headroom = np.stack(
        [lv.max_squared_pu - lv_pu[EXPORT] ** 2, lv_pu[IMPORT] ** 2 - lv.min_squared_pu]
    )
    base_losses, factors = bound_cell_losses(lv, np.zeros((2, grid.home_count), np.int32), headroom)
    buses = get_connection_buses(mv)
    share = PHASE_SHARE[mv.connection_phases - 1] if phase_count > 1 else np.ones(1)
    fixed_power = np.zeros((FIXED_ROW_COUNT, bus_count, phase_count), np.float32)
    if mv.fixed_power.size:
        fixed_power += mv.fixed_power
    for row, loss in zip((FIXED_LOAD_W, FIXED_LOAD_VAR), base_losses.T, strict=True):
        np.add.at(fixed_power[row], buses, loss[:, None] * share)
    cell_losses = np.zeros((bus_count, factors.shape[1]), np.float32)
    np.maximum.at(cell_losses, buses, factors)
    home_counts = np.diff(grid.lv.connection_start)
    forest = mv._replace(fixed_power=fixed_power)
    network = build_network(forest, home_counts, source_pu[IMPORT], planning)
    return network._replace(cell_losses=cell_losses)
