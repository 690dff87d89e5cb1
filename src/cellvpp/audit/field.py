"""Runs the field-side checkers over one shard, and turns their findings into records."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence

import numpy as np

from cellvpp.audit import records
from cellvpp.audit.binding import find_binding_elements
from cellvpp.audit.curtailment import CurtailmentMeter
from cellvpp.audit.derates import compute_derate_ratings_va
from cellvpp.audit.dispatches import DispatchObserver
from cellvpp.audit.leases import LeaseChecker
from cellvpp.audit.network.conditions import HISTORY_S
from cellvpp.audit.network.feeder import Failure
from cellvpp.audit.network.shard import ShardNetwork, TrueWorld
from cellvpp.audit.network.steps import StepChecker
from cellvpp.audit.network.worst_case import WorstCaseChecker
from cellvpp.audit.power_flow import MAXIMUM, Injections, PowerFlow, Solution
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.resources import ResourceMeter
from cellvpp.audit.substations import list_substation_ratings
from cellvpp.audit.tracking import TrackingMeter
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import find_outlets, find_source_start, join_feeders
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import (
    EXPORT,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
    Selection,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.timing import Timing


class FieldAudit:
    def __init__(
        self,
        grid: Grid,
        world: TrueWorld,
        devices: DeviceTable,
        limits: NetworkLimits,
        timing: Timing,
        powers: HomePowers,
        state: ControllerState,
        recorder: Recorder,
        decay_s: float,
        model_default_w: Int32Array,
        resources: Mapping[str, Sequence[int]] | None = None,
    ) -> None:
        self._grid, self._limits, self._recorder = grid, limits, recorder
        self._powers, self._state = powers, state
        self.leases = LeaseChecker(state.default_w, timing, decay_s)
        self.network = ShardNetwork(join_feeders(grid), world, limits, timing)
        self._worst_case = WorstCaseChecker(self.network, powers, state, self._record_failure)
        self._steps = StepChecker(self.network, powers, state, recorder)
        self.curtailment = CurtailmentMeter(grid.lv.connection_start)
        self._resources = ResourceMeter(resources, grid, devices, recorder) if resources else None
        # One for each resource in the shard.
        self.observers = (
            self._resources.list_observers()
            if self._resources
            else [DispatchObserver(devices, recorder)]
        )
        self._tracking = TrackingMeter(powers, state, self.network.is_polled)
        self._is_impaired = np.zeros(grid.home_count, np.bool_)
        self._rating_factor = np.zeros(grid.feeder_count, np.float32)
        self._feeder_home_start = grid.lv.connection_start[grid.mv.connection_start]
        self._model_default_w = _sum_by_feeder(model_default_w, self._feeder_home_start)
        self._held_sums_w = np.full((2, 2, grid.feeder_count), -1)

    def set_link_faults(self, is_cut_off: BoolArray, is_impaired: BoolArray) -> None:
        """Say which homes the scenario has cut off, and whose links it has impaired at all."""
        self._is_impaired = is_impaired
        self._tracking.set_cut_off_homes(is_cut_off)
        for observer in self.observers:
            observer.set_impaired_homes(is_impaired)

    def record_confirmation(self, frame: Setpoints) -> None:
        """A frame that addresses no cell belongs to a resource only if the shard has just one."""
        for observer in self.observers:
            if len(self.observers) == 1 or (frame.addressed & observer.members).any():
                observer.record_confirmation(frame)

    def check_homes(self, now_s: float) -> None:
        for fault, count in self.leases.check_homes(self._powers, self._state, now_s).items():
            self._record_violation("expired_lease", count, f"{count} homes {fault}")

    def check_setpoint_order(self, frame: Setpoints, is_accepted: BoolArray) -> None:
        count = self.leases.observe_setpoints(frame, is_accepted)
        detail = f"{count} homes applied sequence {frame.lease_id.sequence} after a higher one"
        self._record_violation("dispatch_order", count, detail)

    def check_confirmations(
        self, confirmed_w: Int32Array, is_delivered: BoolArray, now_s: float
    ) -> None:
        count = self.leases.count_expired_confirmations(confirmed_w, is_delivered, now_s)
        detail = f"{count} homes confirm setpoints after their lease expired"
        self._record_violation("expired_lease", count, detail)

    def start_step(self, injections: Injections, load_var: Float32Array, now_s: float) -> None:
        """`load_var` is the part of `injections.reactive_var` that no device exports."""
        for failure in self._steps.start_step(injections, load_var, now_s):
            self._record_failure(failure)

    def check_step(self, solution: Solution, injections: Injections, feeders: range) -> None:
        """Check the true state of `feeders`, which `solution` holds for `injections`."""
        for failure in self._steps.check_feeders(solution, injections, feeders):
            self._record_failure(failure)

    def observe_held_envelopes(self, homes: Selection = slice(None)) -> None:
        """Record the sums after a change at `homes`, and keep the largest limits for a check."""
        self._worst_case.observe_limits(homes)
        sums_w = _sum_held_w(self._state.held_w, self._state.is_leased, self._feeder_home_start)
        if (sums_w != self._held_sums_w).any():
            self._held_sums_w = sums_w
            header = self._recorder.create_header()
            self._recorder.append(records.HeldEnvelopes(*header, self._grid.first_feeder, *sums_w))

    def repeat_records(self) -> None:
        """Record and check the held envelopes anew, and likewise the next ratings."""
        self._worst_case.request_full_check()
        self._held_sums_w = np.full_like(self._held_sums_w, -1)
        self._rating_factor = np.full_like(self._rating_factor, np.nan)
        self.observe_held_envelopes()

    def start_worst_case_check(self) -> Iterator[None] | None:
        """Return a task that checks the envelopes that have grown since the previous call.

        It checks their elementwise maximum, so call this at least once per round of leases.
        """
        return self._worst_case.end_round(self.leases.polled_s)

    def record_lapses(self, has_lapsed: BoolArray, was_offline: BoolArray | bool) -> None:
        self.leases.observe_lapses(has_lapsed)
        forced_count = int(np.count_nonzero(has_lapsed & (self._is_impaired | was_offline)))
        unforced_count = int(np.count_nonzero(has_lapsed)) - forced_count
        header = self._recorder.create_header()
        self._recorder.append(records.Lapses(*header, forced_count, unforced_count))

    def record_ratings(self, rating_factor: Float32Array) -> None:
        if np.array_equal(rating_factor, self._rating_factor):
            return
        mv, self._rating_factor = self._grid.mv, rating_factor
        exit_va = mv.rating_va * (mv.parent < 0) * mv.resistance_pu.shape[1]
        stored_default_w = _sum_by_feeder(self._state.default_w, self._feeder_home_start)
        rating_w = np.add.reduceat(exit_va, mv.bus_start[:-1], dtype=np.float64)
        feeders, outlets = find_outlets(self._grid)
        rating_w[feeders] = mv.rating_va[outlets] * mv.resistance_pu.shape[1]
        exit_w = compute_derate_ratings_va(self._grid) * mv.resistance_pu.shape[1]
        rating_w = np.where(rating_factor < 1, exit_w, rating_w)
        self._recorder.append(
            records.FeederRatings(
                *self._recorder.create_header(),
                first_feeder=self._grid.first_feeder,
                rating_w=np.where(self._limits.thermal_limits, rating_w, np.inf),
                rating_factor=rating_factor,
                default_w=np.maximum(stored_default_w, self._model_default_w),
                substations=list_substation_ratings(self._grid) * self._limits.thermal_limits,
            )
        )

    def record_step(self) -> None:
        resources = self._resources.measure_step(self._tracking) if self._resources else None
        header = self._recorder.create_header()
        self._recorder.append(
            records.StepSample(*header, *self._tracking.measure_step(), resources)
        )

    def record_interval(self, interval: int, devices: records.DeviceTotals) -> None:
        header = self._recorder.create_header()
        newest = max(self.observers, key=lambda observer: observer.sequence)
        sequence, is_polled, resources = newest.sequence, self.network.is_polled, None
        is_dispatched = self.leases.find_dispatched_homes(sequence) | is_polled
        tracking = self._tracking.measure_interval(~is_dispatched, newest.find_unaddressed_homes())
        if self._resources:
            resources = self._resources.measure_interval(self._tracking, self.leases, is_polled)
        range_pu = self._steps.pop_interval_range_pu()
        self._recorder.append(
            records.IntervalSample(
                *header, interval, sequence, tracking, devices, *range_pu, resources
            )
        )

    def record_feeder(self, feeder: int, source_pu: Float32Array) -> None:
        powers, state = self._powers, self._state
        homes = slice(*self._feeder_home_start[feeder : feeder + 2])
        self._recorder.append(
            records.FeederSample(
                *self._recorder.create_header(),
                feeder=self._grid.ids.feeders[feeder],
                is_leased=state.is_leased[homes].copy(),
                limits_w=state.held_w[:, homes].copy(),
                load_w=powers.load_w[homes].copy(),
                preferred_w=powers.preferred_w[:, homes].astype(np.int32),
                minimum_w=powers.minimum_w[:, homes].astype(np.int32),
                maximum_w=powers.maximum_w[:, homes].astype(np.int32),
                power_w=powers.actual_w[:, homes].astype(np.int32),
                source_voltage_pu=float(
                    source_pu.repeat(np.diff(find_source_start(self._grid)))[feeder]
                ),
            )
        )

    def record_summary(
        self, get_bus_name: Callable[[int, int], str], skipped_step_count: int
    ) -> None:
        grid, meter, worst_case, steps = self._grid, self.curtailment, self._worst_case, self._steps
        for failure in steps.flush_records():
            self._record_failure(failure)
        worst_case.finish_checks()
        joined, export_w = self.network.records, self._state.held_w[EXPORT].clip(0).astype("f4")
        source_pu = self._limits.source_band_pu[MAXIMUM]
        export_corner = Injections(export_w, np.zeros_like(export_w), source_pu, (0.0, 1.0))
        solution = PowerFlow(joined).try_solve_feeders(export_corner, range(joined.feeder_count))
        ranges = worst_case.live_box.voltages, steps.voltages  # what occurred was inside the box
        lowest_pu, highest_pu = zip(*(item.compute_overall_pu() for item in ranges), strict=True)
        starts = grid.lv.connection_start[:-1]
        homes = meter.find_most_curtailed_homes()
        self._recorder.append(
            records.CellSummary(
                *self._recorder.create_header(),
                cells=_label_cells(grid),
                voltage_min_pu=steps.voltages.minimum_pu.copy(),
                voltage_max_pu=steps.voltages.maximum_pu.copy(),
                solar_available_wh=np.add.reduceat(meter.available_wh, starts, dtype=np.float64),
                curtailed_wh=np.add.reduceat(meter.curtailed_wh, starts, dtype=np.float64),
                dispatch_curtailed_wh=np.add.reduceat(meter.dispatch_curtailed_wh, starts).tolist(),
                most_curtailed_home=grid.ids.homes.select_ids(homes),
                most_curtailed_wh=meter.curtailed_wh[homes],
                binding_element=find_binding_elements(joined, self._limits, solution, get_bus_name),
                curtailment_histogram=meter.compute_histogram(),
                worst_case_min_pu=min(lowest_pu),
                worst_case_max_pu=max(highest_pu),
                excused_voltage_count=steps.excused_count,
                longest_voltage_excursion_s=steps.excursions.longest_s,
                peak_loading=steps.peak_loading,
                diverged_step_count=steps.diverged_count,
                diverged_corner_count=worst_case.live_box.diverged_count,
                skipped_step_count=skipped_step_count,
                skipped_worst_case_count=worst_case.skipped_count,
                curtailed_wh_by_cause=meter.get_energy_by_cause_wh(),
                load_window_count=grid.cell_count
                * math.ceil(self._recorder.get_time_s() / HISTORY_S),
                change_bound_exit_count=steps.exit_count,
                due_step_count=steps.step_count + skipped_step_count,
                due_worst_case_count=worst_case.round_count,
                mean_range_pu=steps.compute_mean_range_pu(),
                reserve_ranges_pu={
                    "step": worst_case.step_voltages.compute_overall_pu(),
                    "coincidence": worst_case.coincidence_voltages.compute_overall_pu(),
                },
            )
        )

    def _record_failure(self, failure: Failure) -> None:
        self._record_violation(*failure)

    def _record_violation(self, kind: records.ViolationKind, count: int, detail: str) -> None:
        if count:
            header = self._recorder.create_header()
            self._recorder.append(records.Violation(*header, kind, count, detail))


def _label_cells(grid: Grid) -> records.CellLabels:
    feeders = np.arange(grid.feeder_count).repeat(np.diff(grid.mv.connection_start))
    return records.CellLabels(
        np.asarray(grid.ids.cells),
        list(map(grid.get_cell_name, range(grid.cell_count))),
        grid.ids.feeders.select_ids(feeders),
        list(map(grid.get_feeder_name, feeders.tolist())),
        np.diff(grid.lv.connection_start),
    )


def _sum_by_feeder(limits_w: Int32Array, home_start: Int32Array) -> Int64Array:
    return np.asarray(_sum_held_w(limits_w, np.zeros(limits_w.shape[1], np.bool_), home_start)[0])


@kernel
def _sum_held_w(limits_w: Int32Array, is_leased: BoolArray, home_start: Int32Array) -> Int64Array:
    """Return the sums of all homes and of those without a lease, of shape (2, 2, feeders).

    A negative export limit counts as zero: it still admits zero net export, at zero load.
    """
    sums_w = np.empty((2, 2, len(home_start) - 1), np.int64)
    for direction in range(2):
        for feeder in range(len(home_start) - 1):
            total_w = unleased_w = 0
            for home in get_span(home_start, feeder):
                limit_w = max(limits_w[direction, home], narrow_int32(0))
                total_w += limit_w
                unleased_w += limit_w * (not is_leased[home])
            sums_w[0, direction, feeder], sums_w[1, direction, feeder] = total_w, unleased_w
    return sums_w
