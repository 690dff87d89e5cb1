"""The offers of a shard's cells, and the setpoints that are drawn from them."""

import numpy as np

from cellvpp.control.cell.baseline_steps import BaselineSteps
from cellvpp.control.cell.endurance.estimator import EnduranceEstimator
from cellvpp.control.cell.evidence.estimator import HomeEstimator
from cellvpp.control.cell.evidence.memory import EvidenceMemory
from cellvpp.control.cell.evidence.record import EvidenceRecord, SentLeases
from cellvpp.control.cell.polled.estimator import PolledEstimator
from cellvpp.control.cell.polled.issuer import BlockIssuer
from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.cell.tracking.compliance import ComplianceMonitor
from cellvpp.control.cell.tracking.division import Command, divide_pulse
from cellvpp.control.cell.undispatched.estimator import ReboundEstimator
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.shedding import Priority
from cellvpp.control.shard_model import ShardModel
from cellvpp.market.charger_rotation import rotate_setpoints
from cellvpp.market.devices import expand_to_devices
from cellvpp.market.flexibility import (
    HomeLimits,
    compute_flexibility,
    create_flexibility,
    scale_flexibility,
)
from cellvpp.market.offers import create_offers
from cellvpp.market.setpoints import divide_bands
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    BoolArray,
    Float32Array,
    Int32Array,
)
from cellvpp.protocol.forecast import create_forecast
from cellvpp.protocol.gateway_frames import PULSE_CONTROL


class CellOffering:
    """`offers` holds the sums of `flexibility`. It and `forecast` are replaced, not changed."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
    ) -> None:
        register, cell_count = model.register, len(telemetry.home_counts)
        self._context, self._telemetry = context, telemetry
        self._is_dispatchable = ~(register.is_polled | register.is_opted_out)
        self.record = EvidenceRecord(context, model, telemetry)
        self.memory = EvidenceMemory(context, state, model, self.record)
        self.estimator = HomeEstimator(self.record, telemetry, register.is_polled, context.timing)
        self.rebounds = ReboundEstimator(context, state, model, telemetry, self.record)
        self._baseline_steps = BaselineSteps(context, state, model.shard, telemetry, self.record)
        self.polled: PolledEstimator | None = None
        self.blocks: BlockIssuer | None = None
        if (terms := context.timing.polled) and register.is_polled.any():
            held = state.blocks.held if state.blocks else None
            self.polled = PolledEstimator(context, self.record, telemetry, register, terms, held)
            self.blocks = BlockIssuer(context, state, model, telemetry, self.polled)
        self.compliance = ComplianceMonitor(telemetry.table)
        self.limits: HomeLimits | None = None  # that the homes hold, as of `offers`
        self._endurance = EnduranceEstimator(
            context, telemetry, register, self.rebounds, state.energy
        )
        self.flexibility = create_flexibility(telemetry.table)
        self.offers, self.forecast = create_offers(cell_count), create_forecast(cell_count)
        # (cells, 2) by direction: the part of each device's range that the voltages let it offer.
        self.offer_fractions: Float32Array = np.ones((cell_count, 2), np.float32)
        self.is_exempt: BoolArray = np.zeros((2, len(telemetry.status)), np.bool_)  # from those
        self.offered_s = -np.inf
        self.lease_age_s = 0.0  # by which leases are shorter than new ones, as their grants end
        self._mean_offer_w = np.zeros((cell_count, 2))  # per home, up and down
        self.setpoints_w: Int32Array = np.zeros(len(telemetry.table.home), np.int32)  # in force
        self.pulse_w: Int32Array | None = None  # what devices follow before `setpoints_w`
        self._setpoint_expiries_s = np.full(cell_count, np.inf)
        self._has_pulse = np.zeros(cell_count, np.bool_)

    @property
    def is_offering(self) -> BoolArray:
        return np.asarray(self.record.is_offering)

    @property
    def has_pulses(self) -> BoolArray:
        """Mark the homes that follow pulses."""
        return np.asarray(self._telemetry.capabilities & PULSE_CONTROL > 0)

    def update_offers(self, leases: SentLeases) -> None:
        """Recompute the offers from the newest telemetry and the envelopes that homes hold."""
        telemetry, flexibility, now_s = self._telemetry, self.flexibility, self._context.now_s
        if (is_expired := now_s >= self._setpoint_expiries_s).any():
            devices = expand_to_devices(telemetry.table, is_expired)
            zeros_w = np.zeros_like(self.setpoints_w)
            self._store_setpoints(is_expired, devices, zeros_w, None, np.inf)
        if self.offered_s == -np.inf:
            self.memory.restore_evidence(leases)
        limits, offers = self.record.record_round(leases), create_offers(len(telemetry.home_counts))
        compute_flexibility(
            telemetry.table, telemetry.powers, limits, self._is_dispatchable, flexibility, offers
        )
        if (is_reduced := self.offer_fractions < 1).any():
            offers.withheld_w[:] += offers.available_w.sum(axis=2)
            scale_flexibility(
                telemetry.table, self.offer_fractions, self.is_exempt, flexibility, offers
            )
            offers.withheld_w[:] -= offers.available_w.sum(axis=2)
        self.compliance.choose_test_setpoints(flexibility, now_s)
        self.offers, self.limits, self.offered_s = offers, limits, now_s
        self.withdraw_unresponsive()
        for gateway, _ in telemetry.list_requests():
            if gateway.is_responsive:
                offers.stored_wh[gateway.cells] += gateway.stored_wh
                offers.storable_wh[gateway.cells] += gateway.storable_wh
        has_no_lease = offers.leased_home_count == 0
        offers.unavailable_cell_count[:] = has_no_lease & (telemetry.home_counts > 0)
        if self.polled and self.blocks:
            self.polled.update_offers(limits, flexibility, self.compliance.counts.sum(), offers)
            self.blocks.update_offers(leases.limits_w, limits.is_offering, is_reduced, offers)
        self.forecast = self.estimator.complete_offers(offers, now_s)
        self.rebounds.record_round(self.list_changes_w())
        self.forecast.rebound_w[:] = self.rebounds.forecast_rebounds_w()
        self._endurance.update_offers(self.offers, flexibility, limits.is_offering)
        self._baseline_steps.add_bounds(offers, flexibility.baseline_w)
        if self.polled:
            self.polled.add_blocks(offers, self.forecast)
        if self._context.is_shed(Priority.REPLANNING):
            self.offers.overload_w[:] = self.offers.withheld_w * ~is_reduced
        self._estimate_lost_offers()
        self._estimate_lease_age()
        self.memory.commit_round(flexibility.lapse_change_w)

    def list_changes_w(self, devices: slice = np.s_[:]) -> Int32Array:
        """Return the change that unexpired setpoints or a block ask of each device."""
        setpoints_w: Int32Array = self.setpoints_w[devices]
        if (is_expired := self._context.now_s >= self._setpoint_expiries_s).any():
            setpoints_w = (
                setpoints_w * expand_to_devices(self._telemetry.table, ~is_expired)[devices]
            )
        return setpoints_w + self.polled.device_changes_w[devices] if self.polled else setpoints_w

    def list_least_setpoints_w(self, devices: slice) -> Int32Array:
        """Return the setpoints, with those of `devices` limited to what their pulse asks too."""
        if self.pulse_w is None:
            return self.setpoints_w
        least_w, pulse_w = self.setpoints_w.copy(), self.pulse_w[devices]
        least_w[devices] = least_w[devices].clip(pulse_w.clip(max=0), pulse_w.clip(0))
        return least_w

    def withdraw_unresponsive(self) -> None:
        powers = self._telemetry.powers
        self.offers = self.compliance.withdraw_offers(powers, self.flexibility, self.offers)

    def replace_setpoints(
        self,
        command: Command,
        scope: ResourceScope,
        is_addressed: BoolArray,
        expiry_s: float,
        has_real_chargers: bool,
    ) -> None:
        """Divide `command` among the devices of `scope`."""
        table, flexibility, band_w = self._telemetry.table, self.flexibility, command.band_w
        setpoints_w = divide_bands(
            band_w, self.offers.available_w, table.band_start, flexibility.device_w
        )
        if has_real_chargers and band_w[:, EV_CHARGER].any():
            setpoints_w = rotate_setpoints(scope.table, setpoints_w, flexibility, self.offered_s)
        self.compliance.add_test_setpoints(setpoints_w)
        pulse_w = None
        if command.pulse:
            excess_w = command.pulse.band_w - band_w
            pulse_w = divide_pulse(
                table, excess_w, setpoints_w, flexibility.device_w, self.has_pulses
            )
            # The range of a home that does not answer then covers both commands.
            self.record.record_setpoints(pulse_w, is_addressed, expiry_s)
        self.record.record_setpoints(setpoints_w, is_addressed, expiry_s)
        self._store_setpoints(scope.cells, scope.devices, setpoints_w, pulse_w, expiry_s)

    def _store_setpoints(
        self,
        cells: BoolArray,
        devices: BoolArray,
        setpoints_w: Int32Array,
        pulse_w: Int32Array | None,
        expiry_s: float,
    ) -> None:
        """Replace those of `cells`, which have the `devices`."""
        self._setpoint_expiries_s[cells], self._has_pulse[cells] = expiry_s, pulse_w is not None
        if not cells.all():
            if self._has_pulse.any():
                old_w = self.setpoints_w if self.pulse_w is None else self.pulse_w
                pulse_w = _merge_setpoints(
                    setpoints_w if pulse_w is None else pulse_w, old_w, devices
                )
            setpoints_w = _merge_setpoints(setpoints_w, self.setpoints_w, devices)
        self.setpoints_w, self.pulse_w = setpoints_w, pulse_w

    def _estimate_lost_offers(self) -> None:
        """Unreachable homes would offer about as much as their neighbours do."""
        offered_w, counts = (
            self.offers.available_w.sum(axis=2),
            self.offers.leased_home_count[:, None],
        )
        if counts.any():
            shard_mean_w = offered_w.sum(axis=0) / counts.sum()
            self._mean_offer_w = np.where(counts, offered_w / counts.clip(1), shard_mean_w)
        self.offers.lost_w[:] = self._mean_offer_w * (self._telemetry.home_counts[:, None] - counts)

    def _estimate_lease_age(self) -> None:
        """A cell's leases end together, so its first home stands for it."""
        homes = self._telemetry.table.home_start[:-1].clip(max=len(self.is_offering) - 1)
        expiry_s = self.record.evidence.leases.latest_expiry_s[homes]
        ages_s = (self.offered_s + self.record.lease_s - expiry_s)[self.is_offering[homes]]
        self.lease_age_s = float(ages_s.clip(0).sum() / max(len(ages_s), 1))


def _merge_setpoints(new_w: Int32Array, old_w: Int32Array, is_new: BoolArray) -> Int32Array:
    """Return a new array, because the history keeps `old_w`. This is faster than `np.where`."""
    merged_w = old_w.copy()
    np.copyto(merged_w, new_w, where=is_new)
    return merged_w
