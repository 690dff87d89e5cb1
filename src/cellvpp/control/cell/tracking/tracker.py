"""Chooses the commands of one resource in a shard, and predicts what its reachable homes do.

    exact --late answers, or readings that keep contradicting the answers--> learning
    learning --an exact and instant response, large enough to refute those readings--> exact

Both states use the same control law. While the field is exact, the response is instant and the
residual zero, so setpoints sum to the shares. While it learns, it reads the meters every second.
"""

from collections.abc import Callable, Iterable
from copy import copy
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import ACKNOWLEDGED
from cellvpp.control.cell.evidence.estimator import Answers
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.polling import Poller
from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking import doubt
from cellvpp.control.cell.tracking.baseline_trend import BaselineTrend
from cellvpp.control.cell.tracking.compliance import RESPONSE_TIMEOUT_S, DeviceReadings
from cellvpp.control.cell.tracking.control_law import ControlLaw, FrameTimes
from cellvpp.control.cell.tracking.division import (
    Command,
    compute_pulse_fractions,
    divide_commands,
    sum_offers,
)
from cellvpp.control.cell.tracking.field_detection import FieldDetector
from cellvpp.control.cell.tracking.floors import Floors, sum_metered_baselines_w
from cellvpp.control.cell.tracking.frozen_meters import FrozenMeterDetector
from cellvpp.control.cell.tracking.late_homes import (
    MAX_LINK_DELAY_S,
    AnswerSample,
    compute_late_fraction,
    compute_prompt_fraction,
    estimate_link_delay_s,
)
from cellvpp.control.cell.tracking.limit_steps import LimitSteps
from cellvpp.control.cell.tracking.memory import TrackerMemory
from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.cell.tracking.readings import (
    CellTotals,
    ShardReading,
    find_usable_cells,
    merge_readings,
)
from cellvpp.control.cell.tracking.remainders import Remainders
from cellvpp.control.cell.tracking.sums import sum_kinds
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.terms import LeaseRequest
from cellvpp.market.charger_rotation import locate_charging
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.market.offers import DOWN, Offers, scale_battery_offers, split_by_side
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import (
    BATTERY,
    KIND_COUNT,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.masks import count_marked, sum_marked
from cellvpp.protocol.entries import DispatchLog, OpenLoop
from cellvpp.protocol.forecast import Estimate
from cellvpp.protocol.gateway_frames import LAPSED, NO_ANSWER, OFFLINE, MeterReading
from cellvpp.protocol.messages import MeteredBaseline

_MAX_LATE_FRACTION: Final = 0.1  # of the homes; fewer late answers are losses, not slow links
_SOLAR_MARGIN: Final = 0.04  # most of a curtailed inverter's error of 5% in its available power
_ONSET_FACTOR: Final = 3.75  # of a trend's error: a cloud's first readings understate its slope
_TYPICAL_LINK_DELAY_S: Final = 1.0  # of slow links, until a final acknowledgement measures it


class Tracker:
    """Plans commands and estimates their effect. `DispatchLoop` commits and sends them."""

    def __init__(
        self,
        context: HeadContext,
        log: DispatchLog,
        model: ShardModel,
        scope: ResourceScope,
        telemetry: TelemetryStore,
        offering: CellOffering,
        poller: Poller,
        request_readings: Callable[[], None],
    ) -> None:
        """Offers and readings count only in `scope`. `request_readings` follows `is_learning`."""
        self._scope, self._request_readings = scope, request_readings
        self.terms = log.shares.terms if log.shares else PlanTerms()  # of the newest shares
        self._poller, self._is_direct = poller, ~model.register.is_polled
        self._context, self._shard = context, model.shard
        self._telemetry, self._offering = telemetry, offering
        home_counts = scope.mask_cells(telemetry.home_counts.astype(np.int64))
        self._has_polled_homes = telemetry.count_homes(model.register.is_polled) > 0
        self.observer = PlantObserver(len(home_counts))
        self._law = ControlLaw(self.observer, scope.home_count)
        self._share_w = 0  # of the newest plan
        self._pulse_fractions = np.zeros((len(home_counts), KIND_COUNT))  # of the offers
        self._trend = BaselineTrend(home_counts)
        self._limit_steps = LimitSteps(scope.mask_homes(self._is_direct), context.timing.renewal_s)
        self._masked_offers: tuple[Offers, Offers] | None = None  # before and after the mask
        self._floors = Floors(len(home_counts))
        self._remainders = Remainders(context.timing.margins.settle_s)
        self._measured_sums: tuple[list[tuple[Gateway, LeaseRequest]], Int64Array] | None = None
        self._frozen_meters = FrozenMeterDetector(len(home_counts), self._sum_measured_w)
        self._memory = TrackerMemory(
            context, log, scope, self.observer, self._law, offering.compliance
        )
        self._device_counts = np.diff(telemetry.table.band_start).reshape(-1, KIND_COUNT)
        # Unresponsive devices are tested against the readings, which only learning asks for.
        self.is_learning = bool(log.tracking) or self._has_unresponsive_devices()
        if self.is_learning:
            offering.record.link_delay_s = self.observer.model.link_delay_s
        self._is_addressed: BoolArray = scope.cells  # by the newest command
        # (cells,) how far the readings that feedback cannot use are from the prediction.
        self._unexplained_w = np.zeros(len(home_counts))
        self._detector = FieldDetector(
            self._is_direct, context.timing.dispatch_interval_s, scope.homes
        )
        self._answer_samples = self._memory.answer_samples
        self._timed_dispatches_s: dict[int, float] = {}  # by gateway id, their starts
        self._pending_frames: dict[int, tuple[Gateway, MeterReading, float]] = {}  # by gateway id
        self._reading: ShardReading | None = None
        self._compared_s = -np.inf  # when device readings were last compared with setpoints
        self._totals = CellTotals(*np.zeros((6, len(home_counts)), np.int64))
        self._totals_s = self._planned_s = self._metered_s = -np.inf
        self.has_prompt_answers = bool(
            log.shares and log.shares.has_prompt_answers and not log.tracking
        )

    @property
    def _offers(self) -> Offers:
        offers = self._offering.offers
        if not self._masked_offers or self._masked_offers[0] is not offers:
            self._masked_offers = offers, self._scope.mask_record(offers)
        return self._masked_offers[1]

    def adopt_commands(self, predecessors: Iterable["Tracker"]) -> None:
        """Continue from the trackers that have had this one's cells, whose sums do not apply."""
        histories = [each.observer.commands for each in predecessors]
        for history in histories:
            history.record_expiry(self._context.now_s)
        self.observer.commands.merge_histories(histories, self._scope.cells)
        self.observer.discard_samples()
        self._compared_s = self._context.now_s  # the predecessors have compared this round
        self.record_offers()

    def record_answers(self, gateway: Gateway, confirmed_w: Int32Array, started_s: float) -> None:
        """Estimate the link delay from the first final acknowledgement of a dispatch."""
        if not self.is_learning or self._timed_dispatches_s.get(gateway.id) == started_s:
            return
        self._timed_dispatches_s[gateway.id], waited_s = started_s, self._context.now_s - started_s
        is_offering = self._find_offering_homes()[gateway.homes] & self._is_direct[gateway.homes]
        home_count = int(np.count_nonzero(is_offering))
        answer_count = int(np.count_nonzero(is_offering & (confirmed_w != NO_ANSWER)))
        self._answer_samples[gateway.id] = AnswerSample(home_count, answer_count, waited_s)
        if (delay_s := estimate_link_delay_s(self._answer_samples.values())) is not None:
            self._set_link_delay(delay_s)

    def record_late_answers(self, answers: Answers) -> None:
        """Devices that once answered promptly stay instant if only their links slow down."""
        if self.is_learning or not (reachable_count := answers.reachable_count.sum()):
            return
        if answers.unacknowledged_count.sum() > _MAX_LATE_FRACTION * reachable_count:
            if not self.has_prompt_answers:
                self.observer.model.assume_unknown_response()
            self._start_learning()
            self._set_link_delay(_TYPICAL_LINK_DELAY_S)
            self._memory.commit_state()
        elif not self.has_prompt_answers:
            self._context.commit(OpenLoop(self._scope.resource), lambda: None)
        self.has_prompt_answers = True

    def compare_reading(self, gateway: Gateway, frame: MeterReading, answers_w: Int32Array) -> None:
        """Start to learn if a gateway's homes have not made the change that they confirmed."""
        counted_w = np.full_like(answers_w, NO_ANSWER)
        np.copyto(counted_w, answers_w, where=self._find_offering_homes()[gateway.homes])
        reading = self._mask_reading(
            merge_readings([(gateway, frame, 0.0)], self._has_polled_homes, 0.0)
        )
        if self._detector.detect_mismatch(gateway, reading, counted_w, self._context.now_s):
            self._start_learning()

    def get_available_w(self, addressed: BoolArray) -> Int64Array:
        """Return the offers that commands to the `addressed` cells may use."""
        available_w = self._offers.available_w.copy()
        available_w[~addressed] = 0
        return scale_battery_offers(available_w, self.terms.battery_fraction)

    def record_share(self, share_w: int) -> None:
        self._law.record_share(share_w, self._context.now_s)

    def plan_command(
        self, share_w: int, addressed: BoolArray, due_s: float, expiry_s: float
    ) -> Command:
        """Return the command for `share_w`, pro rata among the `addressed` cells."""
        self._planned_s = now_s = self._context.now_s
        self._share_w = share_w
        self.observer.commands.record_expiry(now_s)
        return self._compute_command(share_w, addressed, FrameTimes(now_s, due_s, expiry_s))

    def compute_step_w(self, command: Command) -> int:
        """Return by how much `command` changes the kinds' present or held commands."""
        history, first_w = self.observer.commands, (command.pulse or command).band_w
        present_w = first_w.sum(axis=0) - history.sum_commands_w(self._context.now_s)
        held_w = (command.band_w - history.band_w).sum(axis=0)
        return int(max(np.abs(present_w).sum(), np.abs(held_w).sum()))

    def record_command(self, command: Command, is_addressed: BoolArray, expiry_s: float) -> None:
        # Feedback compares each cell's reading with its own command.
        table, setpoints_w = self._telemetry.table, self._offering.setpoints_w
        band_w = locate_charging(table, command.band_w, setpoints_w, self._scope.cells)
        if pulse := command.pulse:
            pulse = pulse._replace(band_w=pulse.band_w + band_w - command.band_w)
        self.observer.commands.record_command(band_w, self._context.now_s, expiry_s, pulse)
        self._is_addressed = is_addressed
        if self.is_learning:
            self._memory.commit_state()

    def record_offers(self) -> None:
        """Use the telemetry from which the newest offers were computed."""
        offering, now_s = self._offering, self._context.now_s
        if offering.limits:
            self._limit_steps.record_limits(offering.limits, offering.flexibility.baseline_w, now_s)
        if not self.is_learning:
            return
        scope = self._scope
        self._pulse_fractions = scope.expand_cells(
            compute_pulse_fractions(scope.table, offering.flexibility.device_w, offering.has_pulses)
        )
        previous_counts = self._totals.offering_count
        self._sum_telemetry()
        if now_s <= self._metered_s + CORRECTION_PERIOD_S:
            self._send_baseline()
        # The homes that have stopped offering take their part of the past commands with them.
        kept = np.where(previous_counts, self._totals.offering_count / previous_counts.clip(1), 1)
        self.observer.commands.scale_commands(kept.clip(max=1)[:, None])
        if now_s < self._compared_s + 0.75 * self._context.timing.renewal_s:
            return
        self._compared_s = now_s
        ignored_w = offering.compliance.record_readings(
            scope.table,
            DeviceReadings(
                offering.list_least_setpoints_w(scope.device_range),
                self._telemetry.measured_w,
                offering.flexibility.device_baseline_w,
                self._telemetry.powers.preferred_w,
                self._find_offering_homes(),
                self._find_timely_homes(),
            ),
            self.observer.commands.find_steady_kinds(now_s - RESPONSE_TIMEOUT_S),
        )
        offering.withdraw_unresponsive()
        commanded_w = self.observer.commands.band_w.sum(axis=0)
        fractions = np.abs(ignored_w) / np.maximum(np.abs(commanded_w), 1)
        self.observer.exclude_commands(fractions)

    def record_reading(self, gateway: Gateway, frame: MeterReading) -> bool:
        """Return whether `frame` ends a period: each gateway has sent one, or `gateway` two."""
        frames, now_s = self._pending_frames, self._context.now_s
        is_repeat = gateway.id in frames
        frames[gateway.id] = gateway, frame, now_s
        if not is_repeat and len(frames) < len(self._telemetry.list_requests()):
            return False
        self._pending_frames = {}
        reading = merge_readings(frames.values(), self._has_polled_homes, now_s)
        self._offering.record.departures.record_counts(reading.home_count, reading.age_s, now_s)
        self._update_estimates(self._mask_reading(reading), reading.home_count)
        return True

    def compute_solar_margin(self) -> float:
        """Return the fraction by which homes should request more than their available solar.

        A curtailed inverter only estimates that power. An envelope at the estimate would cut off
        the negative errors, and the sum of the others would be a shortfall that no meter shows.
        """
        solar_steps_w = self.observer.commands.sum_steps_w()[:, SOLAR]
        return _SOLAR_MARGIN * bool(self.is_learning and (solar_steps_w.cumsum() <= -1).any())

    def find_slow_cells(self, is_final: bool) -> BoolArray:
        """Mark the cells whose homes may follow setpoints without an acknowledgement.

        That needs a gateway that still waits or has slow links, and no reading of zero homes.
        """
        is_slow = np.full(
            len(self._is_addressed),
            not is_final or self.observer.model.link_delay_s > self._context.timing.retry_s / 2,
        )
        if reading := self._get_fresh_reading():
            is_slow &= reading.home_count > 0
        return is_slow

    def add_prediction(
        self, estimate: Estimate, answers: Answers, end_s: float, moving_goal_w: int | None
    ) -> None:
        """Add the reachable homes' change at `end_s`, with corrections towards any moving goal."""
        offers, commands = self._offers, self.observer.commands
        fractions = answers.reachable_count / offers.leased_home_count.clip(1)
        if self.is_learning:
            estimate.closed_loop_count[:] = self._scope.cells
            self.observer.commands = copy(commands)
            if moving_goal_w is not None:
                self._assume_corrections(moving_goal_w, end_s)
            else:
                self._assume_feedback(estimate, fractions, end_s)
            self._predict_response(estimate, answers, fractions, end_s, moving_goal_w is not None)
            self.observer.commands = commands
            self._add_late_homes(estimate, answers, end_s)
            self._add_remainders(estimate, answers, end_s)
        else:
            estimate.delivered_w[:] = answers.reachable_w
            missed = self._detector.compute_missed_fraction(int(answers.reachable_w.sum()))
            missed_w = split_by_side(-missed * answers.reachable_w)
            estimate.bias_w[:] += missed_w
            estimate.error_w[:] += missed_w
        estimate.expected_w[:] += estimate.delivered_w
        band_w = commands.band_w * fractions[:, None]
        doubt.add_saturation(estimate, band_w, offers.available_w, self._device_counts)
        if reading := self._get_fresh_reading():
            offline_counts = self._totals.offline_count
            missing = fractions - reading.home_count / offers.leased_home_count.clip(1)
            home_counts = self._scope.mask_cells(self._telemetry.home_counts)
            returned = 1 - (home_counts - reading.home_count) / offline_counts.clip(1)
            doubt.add_unreported_homes(
                estimate, offers, missing.clip(0), returned.clip(0, offline_counts)
            )

    def _predict_response(
        self,
        estimate: Estimate,
        answers: Answers,
        fractions: Float64Array,
        end_s: float,
        follows_baseline: bool,
    ) -> None:
        """`fractions` are the reachable parts of the cells' offering homes."""
        observer, offers = self.observer, self._offers
        home_count = int(offers.leased_home_count.sum())
        weights = answers.reachable_count / max(home_count, 1)
        sun_w, onset_w = self._trend.predict_solar_step_w(end_s), self._trend.compute_onset_w(end_s)
        trend_w = self._trend.compute_errors_w(end_s)
        unclipped_w = observer.predict_bands_w(end_s)
        observer.commands.clip_commands(self._floors.floors_w)
        band_w = observer.predict_bands_w(end_s)
        # `sun_w` omits the ramp's acceleration.
        lowest_w = min(sun_w, self._trend.predict_step_w(end_s)) - _ONSET_FACTOR * trend_w[DOWN]
        loss_w, largest_loss_w = self._floors.predict_losses_w(
            band_w[:, SOLAR].sum(), observer.model.gains[SOLAR], sun_w, lowest_w
        )
        weather_w = np.array([largest_loss_w - loss_w, loss_w])  # the ramp may also end
        delivered_w = band_w.sum(axis=1) * fractions
        delivered_w += weights * (observer.compute_residual_w(self._context.now_s) + loss_w)
        plant_home_count = self.terms.home_count or int(
            self._context.topology.layout.home_start[-1]
        )
        steepest_w = sun_w + float(onset_w @ (1, -1))
        bias_w = np.hypot(
            observer.compute_bias_w(end_s, home_count, plant_home_count),
            doubt.compute_battery_loss_w(observer.commands.band_w, offers.available_w, steepest_w),
        )
        response_w = np.outer(weights, bias_w)
        bias_w = np.outer(weights, bias_w + weather_w)
        bias_w += split_by_side(self._unexplained_w * fractions)
        # Offers assume the newest limits, which devices may not follow yet. Only meters show that.
        clipped_w = sum_kinds(unclipped_w - band_w) * ~self._floors.is_metered
        bias_w += split_by_side(clipped_w * fractions)
        is_measured = any(sample.answer_count for sample in self._answer_samples.values())
        if not is_measured and answers.unacknowledged_count.any():
            # Until the delay is measured, the newest commands may not have arrived at all.
            late_w = observer.predict_bands_w(end_s - MAX_LINK_DELAY_S).sum(axis=1) * fractions
            # A late response and a slow one together stay within the range of the commands.
            range_w = observer.commands.compute_range_w(-np.inf) * fractions[:, None]
            room_w = range_w - np.outer(delivered_w, (1, -1)) - response_w
            bias_w += np.minimum(split_by_side(late_w - delivered_w), room_w.clip(0))
        estimate.delivered_w[:] = delivered_w
        estimate.bias_w[:] += bias_w
        error_w = weather_w + observer.compute_spread_w(end_s)
        error_w += doubt.MAX_FREQUENT_BIAS_W * self._scope.home_count / plant_home_count
        error_w = np.minimum(bias_w.sum(axis=0), error_w)
        estimate.error_w[:] = np.outer(self._scope.cells, error_w) / self._scope.cells.sum()
        estimate.error_w[:] += np.outer(weights, trend_w[::-1]) * follows_baseline
        estimate.trend_w[:] = np.outer(weights, np.hypot(trend_w, onset_w))

    def _add_late_homes(self, estimate: Estimate, answers: Answers, end_s: float) -> None:
        """A home that the newest setpoints miss at `end_s` holds any unexpired ones, or none."""
        if not answers.unacknowledged_count.any():
            return
        now_s, timing = self._context.now_s, self._context.timing
        samples = list(self._answer_samples.values())
        fraction = compute_late_fraction(samples, timing.dispatch_interval_s)
        if reading := self._get_fresh_reading():
            counts, elapsed_s = answers.reachable_count, timing.dispatch_interval_s
            fraction = min(fraction, 1 - compute_prompt_fraction(reading, counts, elapsed_s))
        range_w = self.observer.commands.compute_range_w(now_s - timing.target_validity_s)
        range_w *= answers.is_addressed[:, None]
        # Until the delay is measured, `_predict_response` assumes that any home may be late.
        estimate.late_w[:] = (fraction if samples else 1) * range_w
        error_w = fraction * (range_w - np.outer(estimate.delivered_w, (1, -1))).clip(0)
        estimate.error_w[:] += error_w
        estimate.bias_w[:] += error_w

    def _add_remainders(self, estimate: Estimate, answers: Answers, end_s: float) -> None:
        """No meter shows a remainder, so it may be anything up to twice its prediction."""
        counts = self._offers.leased_home_count, answers.reachable_count
        self._remainders.record_outcome(self.observer.commands, *counts, self._context.now_s)
        remainder_w = self._remainders.predict_power_w(self.observer.model, end_s)
        estimate.expected_w[:] += remainder_w
        estimate.common_w[:] += np.abs(remainder_w).reshape(-1, 1)

    def _find_offering_homes(self) -> BoolArray:
        return self._scope.mask_homes(self._offering.is_offering)

    def _has_unresponsive_devices(self) -> bool:
        return bool(self._scope.devices[self._offering.compliance.unresponsive].any())

    def _mask_reading(self, reading: ShardReading) -> ShardReading:
        time_s, *arrays = reading
        return ShardReading._make([time_s, *map(self._scope.mask_cells, map(np.asarray, arrays))])

    def _find_timely_homes(self) -> BoolArray:
        """Mark the homes that have acknowledged the newest setpoints, or whose readings are recent.

        A setpoint's validity counts from its home's request, which is as old as its reading. On a
        slower link, it expires before the next one arrives, so a healthy device may not move.
        """
        timing = self._context.timing
        max_age_ms = 1000 * (timing.target_validity_s - timing.dispatch_interval_s)
        has_answered = self._offering.record.evidence.commands.state == ACKNOWLEDGED
        return np.asarray(has_answered | (self._telemetry.reading_age_ms <= max_age_ms))

    def _get_fresh_reading(self) -> ShardReading | None:
        oldest_s = self._context.now_s - 2 * CORRECTION_PERIOD_S
        return self._reading if self._reading and self._reading.time_s > oldest_s else None

    def _assume_corrections(self, goal_w: int, end_s: float) -> None:
        """Add to the observer's commands those that will follow the baseline until `end_s`."""
        expiry_s, planned_s = self.observer.commands.expiry_s, self._planned_s
        planned_s = max(planned_s, self._context.now_s - CORRECTION_PERIOD_S)
        ramp = self._trend.predict_ramp(planned_s + self._compute_response_s())
        last_s, period_s = end_s - CORRECTION_PERIOD_S / 2, CORRECTION_PERIOD_S
        for time_s in np.arange(last_s, self._context.now_s, -period_s)[::-1].tolist():
            moved_w = goal_w - ramp.predict_step_w(time_s - planned_s)
            times = FrameTimes(time_s, time_s, expiry_s)
            band_w, pulse = self._compute_command(moved_w, self._is_addressed, times)
            self.observer.commands.record_command(band_w, time_s, max(expiry_s, end_s), pulse)

    def _assume_feedback(self, estimate: Estimate, fractions: Float64Array, end_s: float) -> None:
        """Add the correction that follows a reading. The bias covers its loss."""
        observer, interval_s = self.observer, self._context.timing.dispatch_interval_s
        time_s = end_s - interval_s + 1.5 * CORRECTION_PERIOD_S
        if self._context.now_s < time_s < (expiry_s := observer.commands.expiry_s):
            uncorrected_w = observer.predict_bands_w(end_s)
            times = FrameTimes(time_s, end_s, expiry_s)
            band_w, pulse = self._compute_command(self._share_w, self._is_addressed, times)
            observer.commands.record_command(band_w, time_s, expiry_s, pulse)
            lost_w = (uncorrected_w - observer.predict_bands_w(end_s)).sum(axis=1)
            estimate.bias_w[:] += split_by_side(lost_w * fractions)

    def _compute_command(self, share_w: float, addressed: BoolArray, times: FrameTimes) -> Command:
        available_w = self.get_available_w(addressed)
        if self.is_learning:
            solar_w, floors_w = available_w[:, DOWN, SOLAR], self._floors.floors_w
            solar_w[:] = np.minimum(solar_w, -(1 + _SOLAR_MARGIN) * floors_w[:, SOLAR])
        fractions = self._pulse_fractions * self.is_learning
        commands = self._law.compute_commands(share_w, *sum_offers(available_w, fractions), times)
        return divide_commands(commands, available_w, fractions, self._scope.home_count)

    def _update_estimates(self, reading: ShardReading, metered_counts: Float64Array) -> None:
        """`metered_counts` has the homes in the reading of each cell, also outside the scope."""
        self.observer.commands.record_expiry(self._context.now_s)
        offering_counts, now_s = self._totals.offering_count, reading.time_s
        is_usable = find_usable_cells(reading, self._totals) & self._find_live_meters(reading)
        # Without a quorum no offers are computed, so `_totals` would not show the lapses.
        is_usable &= now_s < self._totals_s + self._context.timing.offer_validity_s
        is_usable &= self._is_addressed
        self._reading = reading
        command_w = float(self.observer.commands.band_w.sum())
        if self.observer.is_exact(reading) and self._detector.refute_mismatches(reading, command_w):
            self._reset_response()
            return
        predicted_w = self.observer.predict_bands_w(now_s - self.observer.model.link_delay_s)
        error_w = reading.direct_change_w - sum_kinds(predicted_w)
        failing_w = self._offering.estimator.estimate_failing_w(now_s, self._scope)
        self._offering.record.series.record_reading(
            np.where(self._scope.cells, error_w, np.nan), metered_counts, failing_w
        )
        self._unexplained_w = np.nan_to_num(error_w) * (
            ~is_usable & (reading.home_count >= offering_counts.clip(1))
        )
        self._floors.record_reading(reading, is_usable)
        if not is_usable.any():
            return
        age_s = self.observer.model.link_delay_s
        # A gateway that follows the protocol of 0.3.0 includes polled homes in the age.
        has_age = reading.age_s < np.where(self._has_polled_homes, MAX_LINK_DELAY_S, np.inf)
        if (cells := is_usable & has_age).any():
            age_s = float(np.average(reading.age_s[cells], weights=reading.home_count[cells]))
        floors_w, offering_count = self._floors.floors_w, int(offering_counts.sum())
        self.observer.record_reading(reading, is_usable, age_s, offering_count, floors_w)
        round_trip_s = self.observer.model.link_delay_s + age_s
        steps_w = self._limit_steps.sum_metered_w(now_s, round_trip_s)
        self._trend.record_reading(reading, is_usable, age_s, steps_w)
        self._metered_s = now_s
        self._send_baseline()

    def _find_live_meters(self, reading: ShardReading) -> BoolArray:
        meters, command_w = self._frozen_meters, self.observer.commands.band_w
        measured_s = self._totals_s - self._offering.record.compute_status_delay_s()
        has_changed = meters.record_reading(reading, command_w)
        return has_changed | meters.find_steady_cells(reading, command_w, measured_s)

    def _sum_measured_w(self) -> Int64Array:
        """Each meter reading needs these sums, which change only with the telemetry."""
        requests = self._telemetry.list_requests()
        if self._measured_sums is None or self._measured_sums[0] != requests:
            table, measured_w = self._scope.table, self._telemetry.measured_w
            is_online = self._telemetry.status != OFFLINE
            band_w = sum_metered_baselines_w(
                table, measured_w, measured_w, is_online, self._is_direct
            )
            self._measured_sums = requests, self._scope.expand_cells(band_w)
        return self._measured_sums[1]

    def _send_baseline(self) -> None:
        now_s, response_s = self._context.now_s, self._compute_response_s()
        effect_s = now_s + CORRECTION_PERIOD_S / 2 + response_s
        steps_w = self._limit_steps.predict_sum_w(effect_s)
        mean_w = self._totals.baseline_w / self._totals.offering_count.clip(1)
        drift_w = self._trend.compute_drift_w(mean_w, now_s, steps_w)
        ramp = self._trend.predict_ramp(now_s)
        baseline = MeteredBaseline(
            DISPATCHER_GROUP,
            self._shard.id,
            round(self._offers.baseline_w.sum() + drift_w),
            ramp.slope_w_per_s,
            response_s,
            ramp.acceleration_w_per_s2,
            self._scope.feeder_members,
            *self._trend.describe_edges(),
        )
        self._context.send_to_head(baseline)

    def _compute_response_s(self) -> float:
        return float(self.observer.model.compute_rise_times_s(0.5)[BATTERY])

    def _start_learning(self) -> None:
        self.is_learning, self._law.probe_end_s = True, np.inf
        self._sum_telemetry()
        self._request_readings()
        for gateway in self._telemetry.gateways.values():
            self._poller.poll_gateway(gateway)

    def _reset_response(self) -> None:
        self.observer.reset_response()
        self._answer_samples.clear()
        self._set_link_delay(0.0)
        if not self._has_unresponsive_devices():
            self.is_learning, self._law.probe_end_s = False, -np.inf
            self._request_readings()
            self._memory.commit_exact_field()

    def _set_link_delay(self, delay_s: float) -> None:
        self.observer.model.link_delay_s = self._offering.record.link_delay_s = delay_s

    def _sum_telemetry(self) -> None:
        offering, telemetry, scope = self._offering, self._telemetry, self._scope
        home_start = scope.table.home_start
        self._totals_s, is_direct = self._context.now_s, offering.is_offering & self._is_direct
        if polled := offering.polled:
            self._trend.record_polled_homes(polled.sun_gains, polled.sun_read_s)
        is_metered = offering.is_offering | ((telemetry.status != OFFLINE) > self._is_direct)
        sums = (
            count_marked((telemetry.status == LAPSED) & self._is_direct, home_start),
            count_marked(telemetry.status == OFFLINE, home_start),
            sum_marked(telemetry.compute_expected_load_w(), is_metered, home_start),
            sum_marked(offering.flexibility.baseline_w, is_direct, home_start),
            count_marked(is_metered, home_start),
        )
        self._totals = CellTotals(
            self._offers.leased_home_count,
            *(scope.expand_cells(each.astype(np.int64)) for each in sums),
        )
        powers_w = offering.flexibility.device_baseline_w, telemetry.measured_w
        band_w = scope.expand_cells(
            sum_metered_baselines_w(scope.table, *powers_w, is_metered, self._is_direct)
        )
        # A voltage may reduce the offers, but not what the devices can do.
        fractions = offering.offer_fractions[:, DOWN, None].clip(1e-3)
        self._floors.record_offers(self._offers.available_w[:, DOWN] / fractions, band_w)
