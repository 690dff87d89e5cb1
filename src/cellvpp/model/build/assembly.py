"""Builds the models of a grid: joins its MV and LV networks, and reserves defaults in both."""

from typing import Final

import numpy as np

from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.defaults import CellArrays, FeederArrays
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.envelopes.safety.network import (
    PHASE_SHARE,
    Network,
    build_network,
    get_connection_buses,
)
from cellvpp.envelopes.safety.self_supply import add_self_supply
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
    withhold_defaults,
)
from cellvpp.grid.model import FIXED_LOAD_VAR, FIXED_LOAD_W, FIXED_ROW_COUNT, Forest, Grid
from cellvpp.grid.transposition import split_asymmetry
from cellvpp.model.build.calibration import Calibration
from cellvpp.model.build.cell_losses import bound_cell_losses
from cellvpp.model.build.defaults import compute_defaults, compute_signed_defaults
from cellvpp.model.build.equipment import add_zones, apply_reverse_ratings, apply_voltage_margins
from cellvpp.model.build.imbalance import add_cell_imbalance
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import (
    EXPORT,
    GRANT_ROW_COUNT,
    IMPORT,
    NO_GENERATION_W,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)

ModelArrays = tuple[FeederArrays, CellArrays]

_RELAXED_FIELDS: Final = ["is_rating_waived", "relaxation"]
_MAX_EXCESS: Final = 1e4  # of squared voltage; a larger relaxation is too coarse in float32


def build_models(grid: Grid, planning: Planning) -> tuple[FeederModel, CellModel]:
    """Build both models, with no defaults for homes that would worsen an unavoidable violation."""
    arrays, withholding = assemble_arrays(grid, planning, may_withhold=True)
    withholding = withhold_defaults(withholding, arrays[0].network, arrays[1].network)
    usable_w = _compute_usable_w(grid, planning, withholding) * withholding.is_default_allowed
    supplied, is_stopped = _cover_self_supply(grid, planning, arrays[0])
    usable_w[EXPORT, is_stopped] = 0
    defaults_w = compute_defaults(planning, supplied, arrays[1], usable_w)
    (feeder_arrays, cell_arrays), checks = _reserve_defaults(grid, arrays, defaults_w)
    if checks:
        raise UnsafeNetworkError(list_violations(checks, grid))
    signed_w = compute_signed_defaults(feeder_arrays, cell_arrays, withholding)
    if is_stopped.any():
        signed_w = signed_w.copy()
        signed_w[EXPORT, is_stopped] = NO_GENERATION_W
    return FeederModel(feeder_arrays), CellModel(cell_arrays, withholding, signed_w)


def _cover_self_supply(
    grid: Grid, planning: Planning, arrays: FeederArrays
) -> tuple[FeederArrays, BoolArray]:
    """Return `arrays` with the taps' swing under self-supply, in the trees that can carry it.

    Also mark the homes of the other trees, whose defaults must forbid generation.
    """
    feeders = np.arange(grid.feeder_count, dtype=np.int32)
    swung = FeederModel(arrays._replace(network=add_self_supply(arrays.network, planning)))
    fits = swung.evaluate_fit(arrays.default_grants, feeders)
    home_counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
    network = add_self_supply(arrays.network, planning, fits)
    return arrays._replace(network=network), ~fits.repeat(home_counts)


def _compute_usable_w(grid: Grid, planning: Planning, withholding: Withholding) -> Int32Array:
    cap_w = grid.compute_caps_w(planning.compute_load_bound_w(1))
    return np.minimum(get_register(grid).installed_w, cap_w) * withholding.is_allowed


def _reserve_defaults(
    grid: Grid, arrays: ModelArrays, limits_w: Int32Array
) -> tuple[ModelArrays, list[TreeCheck]]:
    """Make `limits_w` the defaults, and the least grants that they need the default grants.

    Also return the checks of the feeders that do not fit, and of their cells.
    """
    feeder_arrays, cell_arrays = arrays
    cells = np.arange(grid.cell_count, dtype=np.int32)
    feeders = np.arange(grid.feeder_count, dtype=np.int32)
    grants = CellModel(cell_arrays).compute_fitted_grants(limits_w, cells).astype(np.int32)
    fits, bands = FeederModel(feeder_arrays).compute_loading(grants, feeders)
    feeder_arrays = feeder_arrays._replace(default_grants=grants)
    cell_arrays = cell_arrays._replace(
        default_limits_w=limits_w, default_grants=grants, narrowest_bands=bands
    )
    checks = list(evaluate_trees(feeder_arrays, cell_arrays, feeders[~fits]))
    return (feeder_arrays, cell_arrays), checks


def assemble_arrays(
    grid: Grid, planning: Planning, *, may_withhold: bool = False, has_margins: bool = True
) -> tuple[ModelArrays, Withholding]:
    """Build the arrays of both models with no defaults.

    Unless `may_withhold`, raise `UnsafeNetworkError` if `grid` is unsafe with no device power.
    Unless `has_margins`, the coupling of phases has none, so the arrays are for checks only.
    """
    withholding = NO_WITHHOLDING
    builder = _ArrayBuilder(grid, planning, has_margins)
    arrays, checks = builder.build_arrays(withholding, None)
    while checks:  # margins that are fitted after a relaxation can expose further violations
        violations = list_violations(checks, grid)
        is_bounded = all(each.excess.max() < _MAX_EXCESS for each in checks)
        if not (may_withhold and violations and is_bounded):
            raise UnsafeNetworkError(violations or list(withholding.violations))
        mv, lv = (each.network for each in arrays)
        withholding = withhold_capacity(withholding, violations, mv, lv)
        for check in checks:
            relax_constraints(check)
        arrays, checks = builder.build_arrays(withholding, arrays[0].network)
    return arrays, withholding


class _ArrayBuilder:
    """Keeps one LV network, which `relax_constraints` changes in place, through all passes."""

    def __init__(self, grid: Grid, planning: Planning, has_margins: bool) -> None:
        self._grid, self._planning, self._has_margins = grid, planning, has_margins
        self._source_pu = _get_source_band_pu(grid, planning) * grid.mv.voltage_ratio
        self._ratio = grid.lv.voltage_ratio.astype(np.float64)
        cell_counts = np.diff(grid.mv.connection_start)
        self._no_load_pu = np.repeat(self._source_pu, cell_counts, axis=1) * self._ratio
        self._lv = build_network(grid.lv, None, self._no_load_pu[IMPORT], planning)
        self._calibrations = [
            Calibration(grid.lv, self._lv, planning, cell, band_pu)
            for cell, band_pu in enumerate(self._no_load_pu.T)
            if grid.lv.resistance_pu.shape[1] > 1 and has_margins
        ]

    def build_arrays(
        self, withholding: Withholding, relaxed_mv: Network | None
    ) -> tuple[ModelArrays, list[TreeCheck]]:
        """Build and check arrays whose MV network has the relaxations of `relaxed_mv`."""
        grid, planning, lv, source_pu = self._grid, self._planning, self._lv, self._source_pu
        limits_w = np.zeros((2, grid.home_count), np.int32)
        if self._calibrations:
            ceiling_w = int(2000 * max(planning.default_export_kw, planning.default_import_kw))
            largest_w = _compute_usable_w(grid, planning, withholding).clip(0, ceiling_w)
            scratch_w = np.zeros_like(limits_w)
            for calibration in self._calibrations:
                calibration.fit_margins(largest_w, scratch_w)
        mv = _build_mv_network(grid, planning, lv, source_pu, self._no_load_pu, self._has_margins)
        if relaxed_mv:
            mv.branches[_RELAXED_FIELDS] = relaxed_mv.branches[_RELAXED_FIELDS]
        grants = np.zeros((GRANT_ROW_COUNT, grid.cell_count), np.int32)
        feeder_arrays = FeederArrays(mv, source_pu**2 * [[-1.0], [1.0]], grants)
        cell_arrays = CellArrays(lv, self._ratio**2, limits_w, grants, grants[:BAND])
        return _reserve_defaults(grid, (feeder_arrays, cell_arrays), limits_w)


def _get_source_band_pu(grid: Grid, planning: Planning) -> Float64Array:
    """Return each feeder's highest (row EXPORT) and lowest (row IMPORT) source voltage."""
    return planning.list_source_ranges_pu(grid.source_voltage_pu)[::-1].copy()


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
    grid: Grid,
    planning: Planning,
    lv: Network,
    source_pu: Float64Array,
    lv_pu: Float64Array,
    has_imbalance: bool,
) -> Network:
    """Build the MV network, with each cell's fixed power and losses attached to its bus."""
    mv, _ = split_asymmetry(grid.mv)  # `add_cell_imbalance` bounds the asymmetry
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
    if phase_count > 1 and has_imbalance:
        imbalance[:] = add_cell_imbalance(network.branches, grid, planning)
    apply_reverse_ratings(network, grid)
    apply_voltage_margins(network, grid, planning)
    network = add_zones(network, grid, planning, source_pu, imbalance)
    return network._replace(cell_losses=cell_losses)
