"""The model of a shard's cells for one lease horizon, which follows their readings."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    PHASORS,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.compiler import kernel
from cellvpp.envelopes.hierarchy import CellModel, FeederModel
from cellvpp.envelopes.measured import conditions, loads, solution
from cellvpp.envelopes.measured.export_effects import write_export_effects
from cellvpp.envelopes.measured.readings import (
    ANNOUNCED,
    EXPORT_W,
    LEAST_LIVE,
    MOST_LIVE,
    ConnectionReadings,
    HomeState,
    Readings,
    derive_home_states,
)
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.envelopes.safety.network import (
    CREDIT,
    EXEMPTION_FIELDS,
    PHASE_SHARE,
    Network,
    get_branches,
    sum_paths,
)
from cellvpp.vectorisation import get_span

_BUSES_PER_SLICE: Final = 40_000  # over the squared phase count; a few milliseconds
_ANCHOR_STEP_PU: Final = 0.001  # the resolution of a reading
_LONE_CURVE_EXTENT: Final = 40_000  # 0.04 pu
_THREE_PHASE_TOLERANCE: Final = 0.04  # of the allocation; 0.15 curtails two more points
_MAX_FEEDER_VAR_PER_W: Final = 0.8  # of a cell's export: its absorption and its losses
_SIGNS: Final = np.array([[1], [-1]])  # a band row is minus this times a voltage
_NO_ANCHOR: Final = np.iinfo(np.int32).max
_MIN_READING_FRACTION: Final = 0.9  # of a cell's homes, for an estimate of its terminal voltage


class MeasuredCells:
    """`model` starts at the planning bounds, and withholds nothing."""

    def __init__(
        self,
        planned_models: tuple[FeederModel, CellModel],
        planning: Planning,
        change: ChangeBound,
        *,
        allows_credit: bool,
    ) -> None:
        feeders, planned = planned_models
        arrays, network = planned.arrays, planned.arrays.network
        self._planning = planning
        self._bounds = _add_measured_margins(
            loads.create_load_bounds(network, planning, change, may_exceed_planning=True), planned
        )
        self._home_start = network.connection_start
        self._home_counts = np.diff(self._home_start)
        self._ratio = np.sqrt(arrays.squared_ratio)
        cell_count, phase_count = len(self._ratio), network.buses["loss_w"].shape[1]
        if phase_count > 1:
            credited = self._bounds.network._replace(
                credits=np.zeros(len(network.branches), CREDIT)
            )
            self._bounds = self._bounds._replace(network=credited)
        source_pu = np.sqrt(abs(feeders.arrays.source_squares))
        cell_counts = np.diff(feeders.arrays.network.connection_start)
        source_pu = source_pu.repeat(cell_counts, axis=1)
        half_width_pu = (source_pu[EXPORT] - source_pu[IMPORT]) / 2
        step_pu = np.minimum(change.source_step_pu, half_width_pu)
        self._solutions = solution.create_solutions(
            network, source_pu.mean(axis=0) * self._ratio, step_pu
        )._replace(kept_fraction=1.0 - planning.export_stop_fraction)
        best_bands = -(_SIGNS * source_pu[::-1] + 2 * step_pu) / BAND_UNIT_PU
        self.model = CellModel(
            arrays._replace(
                network=self._bounds.network,
                default_grants=arrays.default_grants.copy(),
                narrowest_bands=best_bands.astype(np.int32),
            ),
            planning,
            cap_w=planned.cap_w,
        )
        if phase_count > 1:
            tolerance = min(self.model.method.tolerance, _THREE_PHASE_TOLERANCE)
            self.model.method = self.model.method._replace(tolerance=tolerance)
            for cell in range(cell_count):
                self._write_export_effects(cell, self._solutions.absorption[cell])
        is_withheld = np.broadcast_to(
            ~planned.withholding.is_allowed, arrays.default_limits_w.shape
        )
        is_withheld = self._count_homes(is_withheld[EXPORT] | is_withheld[IMPORT]) > 0
        # Any other cell's default grant protects it from its neighbours.
        self._requires_band = is_withheld & (cell_counts > 1).repeat(cell_counts)
        # A curve starts at the required band, so that of a lone cell must not be far too wide.
        self._widest_bands = arrays.default_grants[BAND:].copy()
        lone_bands = np.maximum(self._widest_bands, arrays.narrowest_bands - _LONE_CURVE_EXTENT)
        np.copyto(self._widest_bands, lone_bands, where=is_withheld & ~self._requires_band)
        self.allows_credit = allows_credit and planning.voltage_credit and phase_count > 1
        self.allows_absorption = np.zeros(cell_count, np.bool_)
        if self.allows_credit and planning.reactive_power:
            self._allow_absorption(feeders.arrays.network)
        # A balanced cell under a narrow source band would gain nothing from them.
        self.needs_connection_readings = bool(
            phase_count > 1
            or network.branches["metered_flow"][..., 2:].any()
            or (half_width_pu > step_pu + solution.VOLTAGE_ERROR_PU).any()
        )
        row_count = 1 + (loads.GENERATION_W if self.needs_connection_readings else loads.LOAD_W)
        self._power = np.zeros((row_count, self._home_start[-1]), np.int32)
        self._power[loads.HOME_COUNT] = 1
        share_w = planning.compute_load_bound_w(self._home_counts) / self._home_counts.clip(1)
        self._planned_share_w = share_w.astype(np.int32)
        slice_index = network.bus_start[:-1] * phase_count**2 // _BUSES_PER_SLICE
        cells = np.arange(cell_count, dtype=np.int32)
        self._slices = np.split(cells, np.flatnonzero(np.diff(slice_index)) + 1)
        self._anchors = np.full((2, 2, cell_count), _NO_ANCHOR, np.int32)  # the last two updates
        self._reading_counts = np.zeros(cell_count, np.int32)
        self._unmetered_pu = bound_unmetered_deviations(network) / 2
        self._has_exemptions = is_withheld | self.needs_connection_readings
        self._exact = np.zeros((conditions.CONDITION_ROW_COUNT, cell_count), np.int64)
        self._exact[conditions.REQUIRED_BANDS] = arrays.default_grants[BAND:]
        self._exact[conditions.TERMINAL_RANGE] = conditions.UNMEASURED_RANGE_PU / BAND_UNIT_PU
        self._exact[conditions.IS_UNRESPONSIVE] = 1
        self.conditions: Int32Array = np.full(self._exact.shape, UNKNOWN, np.int32)
        self.credited_w = np.zeros(cell_count, np.int64)  # the export and limits that earn credit
        # Per cell, counters of the changes to its load bounds, and to any part of its model.
        self.load_revision, self.revision = np.zeros((2, cell_count), np.int64)

    @property
    def has_credit(self) -> BoolArray:
        return self._solutions.has_credit

    def update_conditions(self, readings: Readings) -> None:
        list(self.update_conditions_in_steps(readings))

    def update_conditions_in_steps(self, readings: Readings) -> Iterator[None]:
        """Until the last step, some cells of `model` still have the previous readings."""
        network, exact = self._bounds.network, self._exact
        _assume_loads(
            network,
            readings.load_w,
            self._planned_share_w,
            self._bounds.change.drift_w,
            self._power[loads.LOAD_W],
            exact,
        )
        homes = voltage_mpu = None
        if self.needs_connection_readings:
            connections = readings.connections or _create_unknown_readings(len(readings.load_w))
            homes = derive_home_states(
                self._home_start,
                readings.load_w,
                connections,
                self._planning.reactive_ratio,
                self._bounds.change.drift_w,
                self._power,
            )
            self.credited_w = np.add.reduceat(
                homes.credited[EXPORT_W] + homes.charges_w.sum(axis=0), self._home_start[:-1]
            )
            extras = self._power[loads.LAGGING_VAR :]
            exact[conditions.EXCESS_POWER] = np.add.reduceat(extras, self._home_start[:-1], axis=1)
            if self.allows_credit:
                self._store_absorption(connections)
                exact[conditions.UNBALANCED_EXPORT] = self._measure_imbalance_w(
                    homes, connections, readings.load_w != UNKNOWN
                )
            voltage_mpu = self._select_voltages(readings.load_w, connections)
        for cells in self._slices:
            yield
            is_stored, exceeds = self.load_revision[cells] == 0, np.zeros(len(cells), np.bool_)
            loads.update_bounds(self._bounds, self._power, cells, is_stored, exceeds)
            self.load_revision[cells] += is_stored
            self._has_exemptions[cells] |= exceeds
            if homes and voltage_mpu is not None:
                self._solve_cells(homes, cells)
                self._anchor_cells(voltage_mpu, cells)
            changed = cells[is_stored | self.allows_credit]
            self.revision[changed] += 1
            self._update_exemptions(changed[self._has_exemptions[changed]])
        self.conditions = conditions.hold_conditions(self.conditions, exact, self._home_counts)
        required = self.conditions[conditions.REQUIRED_BANDS]
        np.copyto(required, self._widest_bands, where=~self._requires_band)
        self.model.default_grants[BAND:] = required

    def anchor_grants(self, grants: Int32Array) -> Int32Array:
        """Return `grants`, with a wider band where the last two readings were too near its edge.

        So a wrong impedance or tap can only take capacity away, and a cell never counts on what
        its neighbours happen to leave unused.
        """
        anchored = grants.copy()
        np.minimum(grants[BAND:], self._anchors.max(axis=0), out=anchored[BAND:])
        return anchored

    def summarise_assumptions(self) -> Int32Array:
        """Return the rows of `conditions`, of the anchored bands, and of `has_credit`."""
        return np.vstack([self.conditions, self._anchors.max(axis=0), self.has_credit])

    def compute_export_thresholds_mpu(self) -> Int32Array:
        """Return the voltages at which each home reduces and stops its export, shape (2, homes)."""
        squared_pu = self._planning.voltage_max_pu**2 - self._solutions.threshold_margins.clip(
            max=0.2
        )
        stop_mpu = (1000 * (np.sqrt(squared_pu) - solution.VOLTAGE_ERROR_PU) + 0.5).astype(np.int32)
        return np.stack([stop_mpu - round(1000 * solution.RESPONSE_WIDTH_PU), stop_mpu])

    @contextmanager
    def assume_absorption(self, cell: int, var_per_kw: int) -> Iterator[None]:
        """Let `model` have only this absorption in `cell`, for a trial allocation."""
        self._write_export_effects(cell, np.full(2, var_per_kw / 1000, np.float32))
        try:
            yield
        finally:
            self._write_export_effects(cell, self._solutions.absorption[cell])

    def _write_export_effects(self, cell: int, absorption: Float32Array) -> None:
        network, defaults_w = self._bounds.network, self.model.default_limits_w
        write_export_effects(network, cell, absorption, defaults_w, self._solutions.paths)

    def _allow_absorption(self, mv: Network) -> None:
        """Where it could lower a terminal that a neighbour may need, it would block the export."""
        reactance_pu = mv.branches["reactance_pu"][:, 0, -1].copy()
        drop_pu = (
            _MAX_FEEDER_VAR_PER_W * reactance_pu - mv.branches["resistance_pu"][:, 0, -1]
        ).clip(0)
        for path_pu in (reactance_pu, drop_pu):
            sum_paths(mv.bus_start, mv.branches["parent"].astype(np.int32), path_pu)
        first_cells, cell_counts = mv.connection_start[:-1], np.diff(mv.connection_start)
        buses = mv.bus_start[:-1].repeat(cell_counts) + mv.connection_bus
        has_weak_cell = np.logical_or.reduceat(self._requires_band, first_cells)
        self.allows_absorption[:] = (drop_pu[buses] == 0) | ~has_weak_cell.repeat(cell_counts)
        if mv.zones.size:  # their bounds on a tap's delay count only active power
            is_regulated = np.logical_or.reduceat(mv.zones["is_regulated"], mv.bus_start[:-1])
            self.allows_absorption &= ~is_regulated.repeat(cell_counts)
        lv, is_lone = self._bounds.network, (cell_counts == 1).repeat(cell_counts)
        lv.credits["feeder_reactance_pu"][lv.bus_start[:-1]] = reactance_pu[buses] * is_lone

    def _store_absorption(self, readings: ConnectionReadings) -> None:
        """A home that a model change adds has no ratio yet, and no export either."""
        var_per_kw = readings.absorbed_var_per_kw
        first_homes, absorption = self._home_start[:-1], self._solutions.absorption
        largest = np.maximum.reduceat(var_per_kw, first_homes, axis=1)
        least = largest[LEAST_LIVE].repeat(self._home_counts)
        np.copyto(least, var_per_kw[LEAST_LIVE], where=readings.may_export)
        absorption[:, 0] = np.minimum.reduceat(least, first_homes) / 1000
        absorption[:, 1] = largest[MOST_LIVE] / 1000
        self._exact[conditions.ABSORBED_VAR_PER_KW] = largest[ANNOUNCED]

    def _solve_cells(self, homes: HomeState, cells: Int32Array) -> None:
        bounds, solutions = self._bounds, self._solutions
        if len(bounds.network.credits):
            defaults_w = self.model.default_limits_w
            solution.solve_three_phase_cells(bounds, homes, defaults_w, solutions, cells)
        else:
            power = homes.net_export_w, homes.net_export_var
            solution.solve_home_voltages(bounds.network, power, solutions, cells)

    def _count_homes(self, is_counted: BoolArray) -> Int32Array:
        return np.add.reduceat(is_counted, self._home_start[:-1], dtype=np.int32)

    def _measure_imbalance_w(
        self, homes: HomeState, readings: ConnectionReadings, is_known: BoolArray
    ) -> Float64Array:
        """Return each cell's negative sequence of export. An offline home is at its charge."""
        device_w = readings.baseline_w.clip(0) * is_known
        export_w = np.where(readings.may_export, device_w, readings.charges_w[EXPORT])
        absorbed_var = homes.credited[EXPORT_W] * (readings.absorbed_var_per_kw[ANNOUNCED] / 1000)
        phasors = (PHASE_SHARE @ PHASORS)[self._bounds.network.connection_set]
        active, reactive = np.add.reduceat(
            phasors * [export_w, absorbed_var], self._home_start[:-1], axis=1
        )
        return np.asarray(np.abs([active + 1j * reactive, active - 1j * reactive]).max(axis=0))

    def _select_voltages(self, load_w: Int32Array, readings: ConnectionReadings) -> Int32Array:
        """Return the voltages that come with a power reading, and choose the cells with credit."""
        is_known = (load_w != UNKNOWN) & (readings.net_export_w != UNKNOWN)
        is_known &= readings.voltage_mpu != UNKNOWN
        self._reading_counts = self._count_homes(is_known)
        is_unresponsive = readings.may_export & ~readings.has_voltage_response
        self.has_credit[:] = self.allows_credit & (self._count_homes(is_unresponsive) == 0)
        self._exact[conditions.IS_UNRESPONSIVE] = ~self.has_credit
        self.has_credit[self._reading_counts < solution.MIN_READING_COUNT] = False
        return np.where(is_known, readings.voltage_mpu, UNKNOWN)

    def _anchor_cells(self, voltage_mpu: Int32Array, cells: Int32Array) -> None:
        solutions = self._solutions
        estimates_pu = solution.estimate_no_load_voltages(
            self._home_start, voltage_mpu, solutions, cells
        )
        is_estimated = ~np.isnan(estimates_pu[solution.MEDIAN])
        solutions.no_load_pu[cells[is_estimated]] = estimates_pu[
            solution.MEDIAN, is_estimated
        ].clip(0.8, 1.2)
        terminal_pu = estimates_pu / self._ratio[cells]
        edge_pu = _SIGNS * terminal_pu[:2] + solutions.source_step_pu[cells]
        edge_pu -= self._unmetered_pu[:, cells]
        bands = np.rint(-edge_pu / _ANCHOR_STEP_PU) * round(_ANCHOR_STEP_PU / BAND_UNIT_PU)
        self._anchors[1][:, cells] = self._anchors[0][:, cells]
        self._anchors[0][:, cells] = np.where(is_estimated, bands, _NO_ANCHOR)
        range_pu = _SIGNS * terminal_pu[solution.MEDIAN] + terminal_pu[solution.UNCERTAINTY]
        range_pu += self._unmetered_pu[::-1, cells]
        is_estimated &= (
            self._reading_counts[cells] >= _MIN_READING_FRACTION * self._home_counts[cells]
        )
        range_pu = np.where(is_estimated, range_pu, conditions.UNMEASURED_RANGE_PU)
        self._exact[conditions.TERMINAL_RANGE, cells] = range_pu / BAND_UNIT_PU

    def _update_exemptions(self, cells: Int32Array) -> None:
        """Also find the band that a cell needs if its default grant does not cover its load."""
        model, withheld = self.model, cells[self._requires_band[cells]]
        if len(withheld):
            for cell in withheld.tolist():
                get_branches(model.arrays.network, cell)[EXEMPTION_FIELDS] = (
                    -np.inf,
                    -np.inf,
                    np.inf,
                )
            bands = model.compute_least_grants(model.default_limits_w, withheld)[BAND:]
            squared_pu = self._planning.voltage_max_pu**2 - self._solutions.idle_rise[withheld]
            credited = -np.sqrt(squared_pu.clip(0)) / self._ratio[withheld] / BAND_UNIT_PU
            is_wider = self.has_credit[withheld] & (credited < bands[EXPORT])
            is_wider &= ~model.default_grants[:BAND, withheld].any(axis=0)
            bands[EXPORT, is_wider] = credited[is_wider]
            default_bands = self._widest_bands[:, withheld]
            self._exact[conditions.REQUIRED_BANDS, withheld] = np.maximum(bands, default_bands)
        loads.update_exemptions(self._bounds, model.default_limits_w, cells)


def _add_measured_margins(bounds: loads.LoadBounds, planned: CellModel) -> loads.LoadBounds:
    if not len(planned.arrays.measured_margins):
        return bounds
    network = bounds.network._replace(unbalance_margin=bounds.network.unbalance_margin.copy())
    planned_branches = bounds.planned.copy()
    for cell, margin, deviation, rating_factor in planned.arrays.measured_margins:
        network.unbalance_margin[cell] = margin
        get_branches(network, cell)["rating_va"] *= rating_factor
        for branches in (network.branches, planned_branches):
            branches["deviation"][network.bus_start[cell]] += deviation
    return bounds._replace(network=network, planned=planned_branches)


def _create_unknown_readings(home_count: int) -> ConnectionReadings:
    unknown, zeros = np.full(home_count, UNKNOWN, np.int32), np.zeros((3, home_count), np.int32)
    nobody = np.zeros(home_count, np.bool_)
    return ConnectionReadings(
        unknown, unknown, unknown, zeros[0], zeros[1], nobody, nobody, zeros[:2], zeros
    )


@kernel
def bound_unmetered_deviations(network: Network) -> Float64Array:
    """Return the largest rise and drop of squared voltage from unmetered power, (2, cells)."""
    largest = np.zeros((2, len(network.bus_start) - 1))
    path = np.zeros((2, len(network.buses)))
    for direction, cell in np.ndindex(largest.shape):
        branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
        path[direction, len(branches)] = 0.0
        for bus, branch in enumerate(branches):
            own = 0.0
            for phase in range(len(branch.deviation)):
                node = phase, direction
                own = max(own, branch.deviation[node] - branch.metered_deviation[node])
            path[direction, bus] = path[direction, branch.parent] + own
            largest[direction, cell] = max(largest[direction, cell], path[direction, bus])
    return largest


@kernel
def _assume_loads(
    network: Network,
    load_w: Int32Array,
    planned_share_w: Int32Array,
    drift_w: float,
    assumed_w: Int32Array,
    exact: Int64Array,
) -> None:
    """Update `assumed_w`, and write its sums to the conditions `exact`.

    A home without a reading keeps its last one, or has its share of the planning bound if more.
    """
    phase_count = len(network.buses[0].loss_w)
    for cell in range(len(planned_share_w)):
        homes, total_w = get_span(network.connection_start, cell), 0
        for home in homes:
            fallback_w = max(assumed_w[home], planned_share_w[cell])
            assumed_w[home] = fallback_w if load_w[home] == UNKNOWN else load_w[home]
            total_w += assumed_w[home]
        exact[conditions.TOTAL_LOAD, cell], exact[conditions.PHASE_LOAD, cell] = total_w, 0
        for phase in range(phase_count if phase_count > 1 else 0):
            phase_w = 0.0
            for home in homes:
                is_counted = PHASE_SHARE[network.connection_set[home], phase] >= 0.5
                phase_w += is_counted * (assumed_w[home] + drift_w)
            exact[conditions.PHASE_LOAD, cell] = max(exact[conditions.PHASE_LOAD, cell], phase_w)
