"""Closes the loop of one shard.

    open loop --late answers, or two readings that contradict the answers--> closed loop
    closed loop --readings that show an exact and instant response--> open loop

In open loop, setpoints sum exactly to the shares. In closed loop, the tracker reads the meters
every second, and chooses each band's command so that the true change meets the sum of the shares.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from statistics import fmean
from typing import Final

import numpy as np

from cellvpp.arrays import (
    BATTERY,
    KIND_COUNT,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.polling import Poller
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking.checkpoint import TrackingCheckpoints
from cellvpp.control.cell.tracking.control_law import ControlLaw
from cellvpp.control.cell.tracking.field_detection import FieldDetector
from cellvpp.control.estimation.acknowledgements import Tally
from cellvpp.control.estimation.baseline_trend import BaselineTrend
from cellvpp.control.estimation.compliance import DeviceReadings
from cellvpp.control.estimation.observer import PlantObserver
from cellvpp.control.estimation.readings import (
    CellTotals,
    ShardReading,
    find_usable_cells,
    merge_readings,
)
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.market.offers import BASELINE_W, DOWN, LEASED_HOME_COUNT, UP, sum_spans
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.forecast import EXPECTED, HIGH, LOW
from cellvpp.protocol.gateway_frames import LAPSED, NO_ANSWER, MeterReading
from cellvpp.protocol.messages import DELIVERED, ESTIMATE, MeteredBaseline

_METER_PERIOD_S: Final = 1.0
_MAX_LATE_FRACTION: Final = 0.1  # of a gateway's offering homes, in open loop
# A correction must change the commands by this fraction of the share, plus a power per home.
_MIN_CORRECTION_FRACTION: Final = 0.005
_MIN_CORRECTION_HOME_W: Final = 1.0
_SOLAR_MARGIN: Final = 0.04
_SATURATION_FRACTION: Final = 0.5  # of the offered solar, above which some inverters reach zero
_MAX_LINK_DELAY_S: Final = 5.0


class Tracker:
    """Plans commands and estimates their effect. `DispatchLoop` commits and sends them."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        offering: CellOffering,
        poller: Poller,
    ) -> None:
        self._poller, self._is_direct = poller, ~model.register.is_polled
        self._context, self._shard = context, model.shard
        self._telemetry, self._offering = telemetry, offering
        home_counts = telemetry.home_counts.astype(np.int64)
        has_polled_homes = telemetry.count_homes(model.register.is_polled) > 0
        self.observer = PlantObserver(has_polled_homes)
        self._law = ControlLaw(self.observer, len(model.shard.homes))
        self._trend = BaselineTrend(home_counts)
        self._checkpoints = TrackingCheckpoints(
            context, state, self.observer, self._law, offering.compliance
        )
        self.is_closed_loop = state.tracking is not None
        self._checkpoints.restore_state(home_counts)
        self._request_readings()
        # (cells,) how far the readings that feedback cannot use are from the prediction.
        self._unexplained_w = np.zeros(len(home_counts))
        self._detector = FieldDetector(has_polled_homes)
        self._link_delays_s: dict[int, float] = {}  # by gateway id
        self._expiry_s = context.now_s + context.timing.target_validity_s  # of the newest command
        self._pending_frames: dict[int, tuple[Gateway, MeterReading, float]] = {}  # by gateway id
        self._reading: ShardReading | None = None
        self._is_usable: BoolArray = np.zeros(len(home_counts), np.bool_)  # in that reading
        self._compared_s = -np.inf  # when device readings were last compared with setpoints
        self._totals = CellTotals(*np.zeros((4, len(home_counts)), np.int64))
        self._totals_s = self._planned_s = -np.inf
        self._has_prompt_answers = False

    def record_answers(self, gateway: Gateway, confirmed_w: Int32Array, waited_s: float) -> None:
        """Estimate the link delay from a final acknowledgement that took `waited_s`."""
        is_offering = self._offering.is_offering[gateway.homes] & self._is_direct[gateway.homes]
        if not (answer_count := int(np.count_nonzero(is_offering & (confirmed_w != NO_ANSWER)))):
            return
        fraction = answer_count / int(np.count_nonzero(is_offering))
        # If round trips are uniform from zero, the longest is `waited_s / fraction`.
        self._link_delays_s[gateway.id] = min(waited_s / fraction / 4, _MAX_LINK_DELAY_S)
        self.observer.model.link_delay_s = fmean(self._link_delays_s.values())
        if fraction < 1 - _MAX_LATE_FRACTION:
            self._close_loop()

    def record_prompt_answers(self) -> None:
        """Keep the open loop's assumption of instant devices, if links become slow later."""
        if not self._has_prompt_answers:
            self._has_prompt_answers = True
            self.observer.model.assume_instant_response()

    def compare_reading(self, gateway: Gateway, frame: MeterReading, tally: Tally) -> None:
        """Close the loop if most of a gateway's cells have not made the change they confirmed."""
        if not self.is_closed_loop and self._detector.detect_mismatch(gateway, frame, tally):
            self.observer.model.assume_unknown_response()
            self._close_loop()

    def record_share(self, share_w: int) -> None:
        self._law.record_share(share_w, self._context.now_s)

    def plan_commands(self, share_w: int, addressed: BoolArray, due_s: float) -> Int32Array:
        """Return commands (cells, kinds) for `share_w`, pro rata among the `addressed` cells."""
        self._record_expiry()
        available_w = self._offering.offers.available_w * addressed[:, None, None]
        total_w = available_w.sum(axis=0)
        commands_w = self._law.compute_commands_w(share_w, total_w, self._context.now_s, due_s)
        self._planned_s = self._context.now_s
        return _divide_commands(commands_w, available_w)

    def is_material_change(self, band_w: Int32Array, share_w: int) -> bool:
        change_w = np.abs((band_w - self.observer.commands.band_w).sum(axis=0)).sum()
        minimum_w = _MIN_CORRECTION_FRACTION * abs(share_w)
        return bool(change_w > minimum_w + _MIN_CORRECTION_HOME_W * len(self._shard.homes))

    def record_command(self, band_w: Int32Array | Int64Array, expiry_s: float) -> None:
        self._record_expiry()
        self.observer.commands.record_command(band_w.astype(np.float64), self._context.now_s)
        self._expiry_s = expiry_s
        if self.is_closed_loop:
            self._checkpoints.commit_state()

    def record_offers(self) -> None:
        """Use the telemetry from which the newest offers were computed."""
        offering, now_s = self._offering, self._context.now_s
        self._sum_telemetry()
        if now_s < self._compared_s + 0.75 * self._context.timing.renewal_s:
            return
        self._compared_s = now_s
        ignored_w = offering.compliance.record_readings(
            DeviceReadings(
                offering.setpoints_w,
                self._telemetry.measured_w,
                offering.flexibility.device_baseline_w,
                self._telemetry.powers.preferred_w,
                offering.is_offering,
            )
        )
        offering.withdraw_unresponsive()
        commanded_w = self.observer.commands.band_w.sum(axis=0)
        fractions = np.abs(ignored_w) / np.maximum(np.abs(commanded_w), 1)
        self.observer.exclude_commands(fractions)
        if offering.caps:
            offering.caps.set_direct_gains(self.observer.model.gains)

    def record_reading(self, gateway: Gateway, frame: MeterReading) -> bool:
        """Return whether `frame` ends a period: each gateway has sent one, or `gateway` two."""
        frames, now_s = self._pending_frames, self._context.now_s
        is_repeat = gateway.id in frames
        frames[gateway.id] = gateway, frame, now_s
        if not is_repeat and len(frames) < len(self._telemetry.list_requests()):
            return False
        self._pending_frames = {}
        self._update_estimates(merge_readings(frames.values(), len(self._shard.cells), now_s))
        return True

    def compute_solar_margin(self) -> float:
        """Return the fraction by which homes should request more than their available solar.

        A curtailed inverter only estimates that power. An envelope at the estimate would cut off
        the negative errors, and the sum of the others would be a shortfall that no meter shows.
        """
        solar_steps_w = self.observer.commands.sum_steps_w()[:, SOLAR]
        return _SOLAR_MARGIN * bool(self.is_closed_loop and (solar_steps_w.cumsum() <= -1).any())

    def find_metered_cells(self) -> BoolArray:
        """Mark the cells whose newest periodic reading is fresh and usable."""
        oldest_s = self._context.now_s - 2 * _METER_PERIOD_S
        is_fresh = self._reading is not None and self._reading.time_s > oldest_s
        return self._is_usable & (self.is_closed_loop and is_fresh)

    @contextmanager
    def assume_corrections(self, share_w: int, end_s: float) -> Iterator[None]:
        """Let predictions include the corrections of an absolute target that precede `end_s`."""
        observer, available_w = self.observer, self._offering.offers.available_w
        sent, observer.commands = observer.commands, copy(observer.commands)
        lead_s = CORRECTION_PERIOD_S
        planned_s = max(self._planned_s, self._context.now_s - CORRECTION_PERIOD_S)
        while (time_s := planned_s + lead_s) < end_s - CORRECTION_PERIOD_S / 2:
            goal_w = share_w - lead_s * self._trend.slope_w_per_s
            kind_w = self._law.compute_commands_w(goal_w, available_w.sum(axis=0), time_s, time_s)
            observer.commands.record_command(_divide_commands(kind_w, available_w), time_s)
            lead_s += CORRECTION_PERIOD_S
        try:
            yield
        finally:
            observer.commands = sent

    def apply_prediction(
        self, power_w: Int64Array, has_failed: BoolArray, end_s: float, has_corrections: bool
    ) -> None:
        """Replace the reachable homes' part of the outcome `power_w` with that at `end_s`."""
        observer, now_s = self.observer, self._context.now_s
        offering_counts = self._offering.offers.totals[:, LEASED_HOME_COUNT]
        weights = offering_counts / max(offering_counts.sum(), 1)
        predicted_w = observer.predict_bands_w(end_s).sum(axis=1)
        loss_w = self._predict_curtailment_loss_w(end_s)
        predicted_w += weights * (observer.compute_residual_w(now_s) + max(loss_w, 0))
        low_w, high_w = observer.compute_error_range_w(
            end_s, now_s, int(offering_counts.sum()), has_corrections
        )
        low_w, high_w = low_w - abs(loss_w), high_w + abs(loss_w)
        shift_w = (predicted_w.astype(np.int64) - power_w[:, DELIVERED]) * ~has_failed
        power_w[:, DELIVERED] += shift_w
        estimate_w = power_w[:, ESTIMATE]
        estimate_w[:, [EXPECTED, LOW, HIGH]] += shift_w[:, None]
        for column, error_w, select in ((LOW, low_w, np.minimum), (HIGH, high_w, np.maximum)):
            end_w = select(estimate_w[:, column], predicted_w + self._unexplained_w)
            end_w = np.where(self._unexplained_w, end_w, estimate_w[:, column])
            estimate_w[:, column] = end_w + weights * error_w

    def _predict_curtailment_loss_w(self, end_s: float) -> float:
        """An inverter at zero curtails its whole baseline, so its change follows the weather."""
        offered_w = max(int(self._offering.offers.available_w[:, DOWN, SOLAR].sum()), 1)
        fraction = -float(self.observer.commands.band_w[:, SOLAR].sum()) / offered_w
        saturation = min(max(fraction - _SATURATION_FRACTION, 0) / (1 - _SATURATION_FRACTION), 1)
        lead_s = max(end_s - self._context.now_s, 0) + self.observer.model.link_delay_s
        return -self._trend.slope_w_per_s * lead_s * saturation

    def _update_estimates(self, all_homes: ShardReading) -> None:
        self._record_expiry()
        # Only `kind_change_w` omits the polled homes, whose readings are minutes old.
        direct_w, has_polled_homes = all_homes.kind_change_w.sum(1), self.observer.has_polled_homes
        change_w = np.where(has_polled_homes, direct_w, all_homes.change_w)
        reading = all_homes._replace(change_w=change_w)
        offering_counts, now_s = self._totals.offering_count, reading.time_s
        is_usable = find_usable_cells(reading, self._reading, self._totals) & np.isfinite(change_w)
        # Without a quorum no offers are computed, so `_totals` would not show the lapses.
        is_usable &= now_s < self._totals_s + self._context.timing.offer_validity_s
        self._reading, self._is_usable = reading, is_usable
        if self._detector.detect_instant_response(reading, self.observer.commands.band_w):
            self._reset_response()
            return
        predicted_w = self.observer.predict_bands_w(now_s - self.observer.model.link_delay_s)
        error_w = reading.change_w - (predicted_w + self.observer.uncommanded_w).sum(axis=1)
        self._unexplained_w = np.nan_to_num(error_w) * (
            ~is_usable & (reading.home_count >= offering_counts.clip(1))
        )
        if not is_usable.any():
            return
        age_s = self.observer.model.link_delay_s
        if (weights := reading.home_count * is_usable * ~self.observer.has_polled_homes).any():
            age_s = float(np.average(reading.age_s, weights=weights))
        self.observer.record_reading(reading, is_usable, age_s, int(offering_counts.sum()))
        self._trend.record_reading(all_homes, is_usable, age_s)
        drift_w = self._trend.compute_drift_w(
            self._totals.baseline_w / offering_counts.clip(1), now_s
        )
        baseline = MeteredBaseline(
            DISPATCHER_GROUP,
            self._shard.id,
            round(self._offering.offers.totals[:, BASELINE_W].sum() + drift_w),
            self._trend.slope_w_per_s,
            float(self.observer.model.compute_rise_times_s(0.5)[BATTERY]),
        )
        self._context.send_to_head(baseline)

    def _close_loop(self) -> None:
        if not self.is_closed_loop:
            self.is_closed_loop = True
            self._sum_telemetry()
            self._request_readings()
            for gateway in self._telemetry.gateways.values():
                self._poller.poll_gateway(gateway)

    def _reset_response(self) -> None:
        """Only the closed loop tests unresponsive devices, so it stays closed for them."""
        self.observer.reset_response()
        if not len(self._offering.compliance.unresponsive):
            self.is_closed_loop = False
            self._request_readings()
            self._checkpoints.commit_open_loop()

    def _request_readings(self) -> None:
        self._poller.needs_device_readings |= self.is_closed_loop
        self._poller.meter_period_s = _METER_PERIOD_S * self.is_closed_loop

    def _record_expiry(self) -> None:
        commands = self.observer.commands
        if self._expiry_s <= self._context.now_s:
            commands.record_command(np.zeros_like(commands.band_w), self._expiry_s)
            self._expiry_s = np.inf

    def _sum_telemetry(self) -> None:
        offering, telemetry = self._offering, self._telemetry
        home_start = telemetry.table.home_start
        self._totals_s = self._context.now_s
        self._totals = CellTotals(
            offering.offers.totals[:, LEASED_HOME_COUNT],
            telemetry.count_homes(telemetry.status == LAPSED).astype(np.int64),
            sum_spans(telemetry.load_w * offering.is_offering, home_start),
            sum_spans(offering.flexibility.baseline_w * offering.is_offering, home_start),
        )


def _divide_commands(commands_w: Float64Array, available_w: Int64Array) -> Int32Array:
    total_w = available_w.sum(axis=0)
    bands = np.where(commands_w > 0, UP, DOWN), np.arange(KIND_COUNT)
    fractions = commands_w / np.maximum(total_w[bands], 1)
    band_w: Int32Array = np.rint(available_w[:, *bands] * fractions).astype(np.int32, order="C")
    return band_w
