"""Both tiers of a shard, with everything about them that no reading changes."""

from typing import Any, Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.feeder_losses import FeederLosses
from cellvpp.envelopes.safety.load_effects import bound_load_effect
from cellvpp.envelopes.safety.network import (
    PHASE_SHARE,
    UNLIMITED,
    compute_phase_rating_va,
    get_connection_buses,
    sum_subtrees,
)
from cellvpp.envelopes.safety.regulation import Regulation
from cellvpp.envelopes.safety.reserved_loads import ReservedLoads
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    Box,
    Reach,
    compute_usage,
    get_power_w,
    require_box,
)
from cellvpp.envelopes.safety.trees import (
    ABSORBED_VAR_PER_W,
    EITHER,
    Trees,
    accumulate_paths,
    bound_unbalanced_effect,
    build_cell_tier,
    build_feeder_tier,
    mark_single_ground,
)
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import (
    ExitBranches,
    find_exit_branches,
    find_exit_cables,
    join_feeders,
)
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    PHASORS,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.simd import create_zeros, load_vector, pad_lanes
from cellvpp.numerics.vectorisation import get_span

# The flow per watt of export that absorbs: 1.12 by itself, and more beside the load's own var.
_ABSORBING_VA_PER_W: Final = 1.2
_PADDED_SHARE: Final = np.pad(PHASE_SHARE, ((0, 0), (0, 1)))


class Tiers:
    """The feeders of a substation are one tree. Arrays of rows have the shape of `sweeps`."""

    def __init__(self, grid: Grid, planning: Planning, *, has_readings: bool = True) -> None:
        """Without `has_readings`, no later sample corrects the limits."""
        self.grid, self.planning = join_feeders(grid), planning
        self.cells = build_cell_tier(self.grid, planning)
        self.feeders = build_feeder_tier(self.grid, planning)
        self.ratio, self.feeder_count = grid.lv.voltage_ratio, grid.feeder_count
        forest, phase_count = self.feeders.forest, self.cells.trees.phase_count
        self.port_buses = get_connection_buses(forest)[::phase_count]  # (cells,)
        port_phases = (forest.connection_phases >> 1).reshape(-1, phase_count)
        self.port_nodes = self.port_buses[:, None], port_phases  # selects (cells, P) of MV rows
        self.mv_buses = np.setdiff1d(np.arange(len(forest.parent)), self.port_buses)
        home_counts = np.diff(grid.lv.connection_start)
        share_w = planning.compute_load_bound_w(home_counts) / home_counts.clip(1)
        self.planned_load_w = share_w.astype(np.float32).repeat(home_counts)
        self.has_device: BoolArray = np.any(grid.homes, axis=0)
        self.reserved_loads = ReservedLoads(grid, planning.reactive_ratio)
        self.cell_unmetered_pu = accumulate_paths(self.cells.forest, self.cells.unmetered_pu)
        self.regulation = Regulation(
            self.grid,
            planning,
            self.feeders,
            self.mv_buses,
            has_readings and planning.measured_state,
        )
        self.feeders = self.feeders._replace(trees=self.regulation.trees)
        self.mixes_phases = self._mark_mixing_branches()
        self.charging_pu = self._compute_charging_imbalance_pu()
        self._set_source_bands()
        self._set_ratings(find_exit_branches(grid))
        self._set_voltage_margins()
        self._set_change_bounds()
        self._choose_absorbing_cells()
        self._set_loss_bounds()

    def bound_unread_load_w(self, is_unread: BoolArray) -> Float32Array:
        """Return the load of the marked homes, if nothing is known about it."""
        reserved_w = self.reserved_loads.compute_unread_w(is_unread)
        return np.asarray(self.planned_load_w * is_unread + reserved_w)

    def sum_ports(self, box_w: Box, reach: Reach | None = None) -> Float32Array:
        """Sum the homes' powers to shape (2, ports)."""
        return sum_ports(self.cells.trees, box_w, reach)

    def sum_absorbing_ports(
        self, trees: Trees, limits_w: Int32Array, reach: Reach
    ) -> tuple[Float32Array, Float32Array]:
        """Return the ports' reach, and their export with no sure absorption in the cells' `trees`.

        That is infinite where no home absorbs.
        """
        sums_w = _sum_ports(trees, limits_w, reach, True)
        return sums_w[:2], sums_w[2]

    def refer_to_cells(self, feeder_pu: Float32Array) -> Float32Array:
        """Return the value of `feeder_pu`, of shape (MV buses, ...), at each cell's LV source."""
        return np.ascontiguousarray((feeder_pu[self.port_nodes].T * self.ratio).T)

    def compute_usage(self, power_w: Float32Array) -> tuple[Float32Array, Float32Array]:
        """Return the rows of each tier that the homes' box uses, through both tiers."""
        feeder_usage = compute_usage(self.feeders.trees, self.sum_ports(power_w))
        usage = compute_usage(self.cells.trees, power_w)
        terminal_pu = self.refer_to_cells(feeder_usage[VOLTAGE])
        usage[VOLTAGE] += self.cells.trees.expand_to_buses(terminal_pu)
        return usage, feeder_usage

    def derate_feeders(self, rating_factor: Float32Array) -> Float32Array:
        """Return the power that each MV branch carries at its rating, of shape (buses, P, 2)."""
        derated_va = np.maximum(
            self._feeder_rating_va, UNLIMITED * (not self.planning.thermal_limits)
        )
        factors = rating_factor[self._exit_feeders]
        exit_va = self._exit_rating_va * factors[:, None, None]
        derated_va[self._exit_buses[factors < 1]] = exit_va[factors < 1]
        return derated_va

    def derate_totals(self, rating_factor: Float32Array) -> Float32Array:
        """Return the most that a derated feeder's totals put on its first branch, (buses, 1, 1).

        One path's defaults may exceed its derated rating, so the other paths must make up for it.
        """
        total_va = np.full((len(self._feeder_rating_va), 1, 1), UNLIMITED, np.float32)
        derated_va = np.minimum(self._capacity_va * rating_factor, UNLIMITED)
        total_va[self._first_buses[rating_factor < 1], 0, 0] = derated_va[rating_factor < 1]
        return total_va

    def derate_cables(self, rating_factor: Float32Array) -> tuple[Int64Array, Float32Array]:
        """Return the LV buses that a derate scales, and their power at V_min, (buses, 1, 1)."""
        factors = rating_factor[self._cable_feeders]
        derated_va = self._cable_rating_va * factors[:, None, None]
        return self._cable_buses[factors < 1], derated_va[factors < 1]

    def _mark_mixing_branches(self) -> BoolArray:
        """Mark the MV branches that may have a delta winding below them, in shape (buses, 1, 1)."""
        is_mixing = self.feeders.trees.expand_to_buses(~mark_single_ground(self.grid))
        is_mixing[self.mv_buses] |= ~self.grid.grounding.mark_grounded(len(self.mv_buses))
        return np.asarray(is_mixing[:, None, None])

    def _compute_charging_imbalance_pu(self) -> Float32Array:
        """Return what the charging of lines with under three phases adds to each MV phase.

        The buses' bases have the balanced part. Beside delta windings, only readings show the rest.
        """
        grid, forest, bus_count = self.grid, self.feeders.forest, len(self.mv_buses)
        flow_var = np.zeros((1, len(forest.parent), self.cells.trees.phase_count), np.float32)
        if flow_var.shape[2] > 1:
            shifts_deg = [np.resize(each, bus_count) for each in grid.grounding.get_shifts_deg()]
            phasors = PHASORS * np.exp(1j * np.radians(shifts_deg).T)
            charging_var = grid.charging.get_unbalanced_var(bus_count)[:, None] / phasors**2
            flow_var[0, self.mv_buses] = 2 / 3 * charging_var.real
        flow_var *= ~self.mixes_phases[..., 0]
        sum_subtrees(forest.bus_start, forest.parent, flow_var)
        reactance_pu = self.feeders.trees.branches["impedance_pu"].imag
        return np.asarray(
            accumulate_paths(forest, np.einsum("bq,bqp->bp", flow_var[0], reactance_pu))
        )

    def _set_source_bands(self) -> None:
        """The model has each source at the middle of its band. `feeder_prior_pu` has the rest."""
        grid, planning, trees = self.grid, self.planning, self.feeders.trees
        bands_pu = [planning.get_source_range_pu([pu]) for pu in grid.source_voltage_pu.tolist()]
        self._lowest_pu, highest_pu = np.array(bands_pu, np.float32).T * grid.mv.voltage_ratio
        self.source_pu = np.outer(
            (highest_pu + self._lowest_pu) / 2, np.ones(trees.phase_count, "f4")
        )
        half_width_pu = trees.expand_to_buses((highest_pu - self._lowest_pu) / 2)
        half_width_pu = self.regulation.list_half_widths_pu(half_width_pu)
        unmetered_pu = accumulate_paths(self.feeders.forest, self.feeders.unmetered_pu)
        self.source_error_pu: Float32Array = half_width_pu  # (MV buses,) half of a band's width
        self.feeder_prior_pu = half_width_pu[:, None, None] + unmetered_pu
        # The most by which the residuals of two phases of one MV bus differ, of shape (buses,).
        unbalanced_pu = bound_unbalanced_effect(self.feeders, grid.mv, self.mv_buses)
        self.phase_difference_pu = 2 * half_width_pu + unbalanced_pu.max(axis=1).sum(axis=1)
        terminal_pu = self.cells.trees.expand_to_buses(self.refer_to_cells(self.feeder_prior_pu))
        self.cell_prior_pu: Float32Array = terminal_pu + self.cell_unmetered_pu

    def _set_voltage_margins(self) -> None:
        """`feeder_margin_pu` is how far each MV row's limit is inside the planning limit."""
        edges_pu = np.array([self.planning.voltage_max_pu, self.planning.voltage_min_pu])
        limits_pu = self.grid.voltage_margins.compute_limits_pu(len(self.mv_buses), *edges_pu)
        self.feeder_margin_pu = np.zeros_like(self.feeder_prior_pu, np.float32)
        self.feeder_margin_pu[self.mv_buses] = abs(limits_pu - edges_pu)[:, None]

    def _set_ratings(self, exits: ExitBranches) -> None:
        """A feeder's rating is also published as power, so a high voltage does not raise it."""
        grid, planning, trees = self.grid, self.planning, self.feeders.trees
        self.cell_rating_va: Any = compute_phase_rating_va(grid.lv)[:, None, None]
        if not planning.thermal_limits:
            self.cell_rating_va = np.float32(UNLIMITED)
        rating_va = np.full_like(self.feeder_prior_pu, UNLIMITED)
        rating_va[self.mv_buses] = compute_phase_rating_va(grid.mv)[:, None, None]
        # The current that an MV branch carries, as power at 1 pu, of shape (buses, 1, 1).
        self.feeder_current_rating_va: Any = rating_va[:, :1, :1].copy()
        if not planning.thermal_limits:
            self.feeder_current_rating_va = np.float32(UNLIMITED)
        # A cell's rating limits its port only during a derate.
        ports = self.port_buses[exits.cells]
        rating_va[ports] = exits.cell_rating_va[:, None, None]
        derating = np.resize(grid.substations.reverse_derating, len(self.mv_buses))
        rating_va[self.mv_buses, :, EXPORT] *= 1 - derating[:, None]
        self.rated_export_pu = trees.expand_to_buses(self._lowest_pu.clip(max=1))[:, None]
        rating_va[..., EXPORT] *= self.rated_export_pu
        rating_va[..., IMPORT] *= planning.voltage_min_pu
        self._exit_buses = np.append(self.mv_buses[exits.buses], ports)
        self._exit_feeders = np.append(exits.bus_feeders, exits.cell_feeders)
        self._exit_rating_va = rating_va[self._exit_buses]
        self._first_buses, self._capacity_va = self.mv_buses[exits.first_buses], exits.capacity_va
        rating_va[ports] = UNLIMITED
        self._feeder_rating_va: Float32Array = rating_va
        self._cable_buses, self._cable_feeders = find_exit_cables(grid, exits)
        cable_va = grid.lv.rating_va[self._cable_buses, None, None]
        self._cable_rating_va = cable_va * np.float32(planning.voltage_min_pu)

    def _set_change_bounds(self) -> None:
        """`unread_power` adds the change of unmetered MV power."""
        change, cells, feeders = self.planning.direct_change, self.cells.trees, self.feeders.trees
        step_w, drift_w = (
            np.full_like(self.planned_load_w, 1000 * power_kw)
            for power_kw in (change.load_step_kw, change.load_drift_kw)
        )
        port_step_w, port_drift_w = self.sum_ports(np.stack([step_w, drift_w]))
        self.feeder_change = bound_load_effect(feeders, port_drift_w, False)
        self.feeder_change += bound_load_effect(feeders, port_step_w.clip(max=step_w[0]), True)
        self.feeder_change[VOLTAGE] += np.float32(change.source_step_pu)
        self.cell_change = bound_load_effect(cells, drift_w, False)
        # Load can drift down as well.
        self.cell_change[FLOW, ..., EXPORT] = self.cell_change[FLOW, ..., IMPORT] / 4
        self.cell_change += bound_load_effect(cells, step_w, True)
        terminal_pu = self.refer_to_cells(self.feeder_change[VOLTAGE])
        self.cell_change[VOLTAGE] += cells.expand_to_buses(terminal_pu) + self.cell_unmetered_pu
        home_counts = compute_usage(cells, np.ones((2, len(step_w)), np.float32))[FLOW, ..., IMPORT]
        self.planned_flow_w = self.planning.compute_load_bound_w(home_counts).astype(np.float32)

    def _choose_absorbing_cells(self) -> None:
        """A three-phase cell absorbs if its solar reaches the upper limit well before a rating."""
        solar_w, feeders = self.grid.homes.solar_w.astype(np.float32), self.feeders.trees
        usage, feeder_usage = self.compute_usage(np.stack([solar_w, np.zeros_like(solar_w)]))
        trees, source_pu = self.cells.trees, feeders.expand_to_buses(self.source_pu)
        tap_pu = self.regulation.compute_tap_rise_pu(source_pu, 0j * source_pu)
        no_load_pu = self.refer_to_cells(source_pu + tap_pu)[:, 0]
        rise_pu, loading = (
            np.maximum.reduceat(rows[..., EXPORT].max(axis=1), trees.bus_start[:-1])
            for rows in (usage[VOLTAGE], usage[FLOW] / self.cell_rating_va)
        )
        cell_start = self.grid.mv.connection_start
        rating_va = self.derate_feeders(np.ones(self.feeder_count, np.float32))
        feeder_loading = (feeder_usage[FLOW] / rating_va)[..., EXPORT].max(axis=1)
        feeder_loading = np.maximum.reduceat(feeder_loading, feeders.bus_start[:-1])
        loading = np.maximum(loading, feeder_loading.repeat(np.diff(cell_start)))
        room_pu = (self.planning.voltage_max_pu - no_load_pu) * (
            _ABSORBING_VA_PER_W * loading
        ).clip(1)
        self.is_absorbing = (
            (rise_pu > room_pu)
            & self.planning.reactive_power
            & self.planning.measured_state
            & (trees.phase_count > 1)
        )
        self.derate_export(self.is_absorbing)

    def _set_loss_bounds(self) -> None:
        """Both depend on the devices' ratings, because no limit admits more."""
        homes, trees, planning = self.grid.homes, self.cells.trees, self.planning
        rated_w = np.stack([homes.solar_w, homes.ev_charger_w]) + homes.battery_w
        installed_w = rated_w.astype(np.float32)
        rating_va = np.full(len(self.source_error_pu), np.ravel(self.feeder_current_rating_va))
        cell_va = np.full(len(trees.branches), np.ravel(self.cell_rating_va), np.float32)
        rating_va[self.port_buses] = cell_va[trees.bus_start[:-1]]
        ports = self.port_buses, self.sum_ports(installed_w)
        tiers = self.cells, self.feeders
        self.losses = FeederLosses(tiers, ports, installed_w, rating_va, planning)

        base_w = np.where(trees.expand_to_connections(self.is_absorbing), 0, np.inf)
        usage = compute_usage(add_absorption(trees, base_w.astype(np.float32)), installed_w)
        path_pu = trees.branches["impedance_pu"].sum(axis=1)
        path_pu = accumulate_paths(self.cells.forest, path_pu)
        others_pu = usage[VOLTAGE, ..., IMPORT] - path_pu.real * usage[FLOW, ..., IMPORT]
        # A single-phase home below the branch also has the neutral's drop on its own phase.
        is_single = np.bitwise_count(self.cells.forest.connection_phases) == 1
        single_w = compute_usage(trees, installed_w * is_single)[FLOW, ..., IMPORT]
        own_pu = trees.branches["impedance_pu"].diagonal(0, 1, 2).real
        others_pu -= (accumulate_paths(self.cells.forest, own_pu) - path_pu.real) * single_w
        absorbed_pu = path_pu.imag * trees.expand_to_buses(self.is_absorbing)[:, None]
        rise_pu = (path_pu.real - ABSORBED_VAR_PER_W * absorbed_pu).clip(0)
        export_w = cell_va[:, None] * planning.voltage_min_pu / self.cell_export_va_per_w
        export_w = np.minimum(export_w, usage[FLOW, ..., EXPORT])
        # How far each LV bus rises while its branch exports its rating, and how far the devices
        # that do not export through that branch can lower it. The shape is that of rows.
        self.cell_export_shift_pu: Float32Array = np.stack(
            [
                rise_pu * export_w / planning.voltage_max_pu,
                others_pu.clip(0) / planning.voltage_min_pu**2,
            ],
            axis=-1,
            dtype=np.float32,
        )

    def derate_export(self, is_absorbing: BoolArray) -> None:
        """Make the ratings cover the reactive power of the cells that are marked."""
        trees, margin = self.cells.trees, np.float32(_ABSORBING_VA_PER_W - 1)
        self.cell_export_va_per_w = 1 + margin * trees.expand_to_buses(is_absorbing)[:, None]
        # Delta windings also add up to 14% of current from an importing phase to an exporting one.
        self.feeder_export_va_per_w = 1 + margin * (trees.phase_count > 1)


def add_absorption(trees: Trees, base_w: Float32Array | None) -> Trees:
    """Let each connection's export absorb above its `base_w`, which may be infinite."""
    if base_w is None:
        return trees
    return trees._replace(base_column=(base_w < np.inf) * np.uint8(EITHER), base_w=base_w)


def sum_ports(trees: Trees, box_w: Box, reach: Reach | None = None) -> Float32Array:
    """Sum the powers of the homes of `trees` to shape (2, ports)."""
    return _sum_ports(trees, require_box(box_w, reach), reach, False)[:2]


@kernel
def _sum_ports(trees: Trees, box_w: Box, reach: Reach | None, has_base: bool) -> Float32Array:
    """Return the export, the import and, if `has_base`, the unabsorbed export: (3, ports)."""
    phase_count, tree_count = len(trees.slots[0].load_effect), len(trees.bus_start) - 1
    port_w = np.empty((3, tree_count * phase_count), np.float32)
    template = pad_lanes(create_zeros(trees.slots[0].share))
    for tree in range(tree_count):
        export_w = import_w = base_w = 0 * load_vector(_PADDED_SHARE, (0,), template)
        absorbing_phases = 0  # a mask
        for home in get_span(trees.connection_start, tree):
            phase_set = trees.connection_set[home] * (phase_count > 1)
            shares = load_vector(_PADDED_SHARE, (phase_set,), template)
            power_w = get_power_w(box_w, reach, EXPORT, home)
            export_w += shares * power_w
            import_w += shares * get_power_w(box_w, reach, IMPORT, home)
            if has_base:
                base_w += shares * min(power_w, trees.base_w[home])
                absorbing_phases |= (phase_set + 1) * (trees.base_column[home] != EXPORT)
        for phase in range(phase_count):
            port = tree * phase_count + phase
            port_w[EXPORT, port], port_w[IMPORT, port] = export_w[phase], import_w[phase]
            port_w[2, port] = base_w[phase] if absorbing_phases >> phase & 1 else np.inf
    return port_w
