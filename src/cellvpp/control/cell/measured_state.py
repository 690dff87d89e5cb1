"""The model of each lease horizon of a shard's cells, kept up to date with their telemetry."""

import math
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, KIND_COUNT, SOLAR, UNKNOWN, Int32Array, Int64Array
from cellvpp.control.cell.absorption import LOGGED_ROW_COUNT, AbsorptionLedger
from cellvpp.control.cell.leasing.fit_cache import FitCache
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.measured.cells import MeasuredCells
from cellvpp.envelopes.measured.inverters import InverterState
from cellvpp.envelopes.measured.readings import ConnectionReadings, Readings
from cellvpp.envelopes.models import CellModel
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.ledger import Ledger
from cellvpp.leases.terms import LeaseRequest
from cellvpp.protocol.gateway_frames import OFFLINE, REACTIVE_CONTROL, VOLTAGE_RESPONSE

# Of the available solar power. Under a darker cloud, the other phases have little left to export.
_FIRM_SOLAR_FRACTION: Final = 0.25


class MeasuredState:
    """Defaults keep to the planning bounds. Without `planning.measured_state`, so do leases."""

    def __init__(
        self,
        context: HeadContext,
        model: ShardModel,
        telemetry: TelemetryStore,
        logged: Int32Array | None = None,
    ) -> None:
        """`logged` has the rows of `list_assumptions` from the previous head's last round."""
        planning = context.settings.planning
        self._context, self._model, self._telemetry = context, model, telemetry
        changes = {Horizon.FAST: planning.direct_change}
        if context.timing.polled and model.register.is_polled.any():
            changes[Horizon.SLOW] = planning.polled_change
        self._horizons = {
            horizon: MeasuredCells(
                (model.feeders, model.cells),
                planning,
                change,
                allows_credit=horizon == Horizon.FAST,
            )
            for horizon, change in changes.items()
            if planning.measured_state
        }
        self.fast = self._horizons.get(Horizon.FAST)
        self.needs_home_readings = any(
            cells.needs_connection_readings for cells in self._horizons.values()
        )
        logged = None if logged is None else logged[-LOGGED_ROW_COUNT:]
        self.absorption = AbsorptionLedger(telemetry, context.timing, logged)
        self.readings = Readings(np.full(len(telemetry.status), UNKNOWN, np.int32))  # the newest
        self._requests: list[LeaseRequest] | None = None
        self._updated_s = -math.inf

    def get_model(self, horizon: Horizon) -> CellModel:
        cells = self._horizons.get(horizon)
        return cells.model if cells else self._model.cells

    def create_fit_cache(self, horizon: Horizon) -> FitCache:
        cells, home_start = self._horizons.get(horizon), self._telemetry.table.home_start
        return FitCache(self.get_model(horizon), home_start, cells.revision if cells else None)

    def anchor_grants(self, horizon: Horizon, grants: Int32Array) -> Int32Array:
        cells = self._horizons.get(horizon)
        return cells.anchor_grants(grants) if cells else grants

    def list_conditions(self) -> tuple[Int32Array, ...]:
        """Return those of the fast horizon and then, if it is in use, the slow one."""
        return tuple(cells.conditions for cells in self._horizons.values())

    def list_assumptions(self) -> list[Int32Array]:
        """Return what a round logs: each horizon's assumptions, and then the absorption."""
        parts = [cells.summarise_assumptions() for cells in self._horizons.values()]
        return parts and [*parts, self.absorption.summarise_ratios()]

    def estimate_inverters(self) -> InverterState:
        """Return their state without a dispatch."""
        telemetry, register = self._telemetry, self._model.register
        maximum_w, preferred_w = np.zeros((2, KIND_COUNT, len(telemetry.status)), np.int32)
        devices = self._list_kinds(), telemetry.table.home
        maximum_w[devices] = telemetry.powers.maximum_w
        preferred_w[devices] = telemetry.powers.preferred_w
        rating_va = register.installed_w[EXPORT]
        return InverterState.from_devices(rating_va, maximum_w, preferred_w, telemetry.load_w)

    def compute_export_thresholds_mpu(self) -> Int32Array | None:
        if not (self.fast and self.fast.allows_credit):
            return None
        is_responsive = self._telemetry.capabilities & VOLTAGE_RESPONSE
        return np.where(is_responsive, self.fast.compute_export_thresholds_mpu(), UNKNOWN)

    def is_outdated(self) -> bool:
        """Return whether the conditions are too old to ask for a grant with."""
        age_s = self._context.now_s - self._updated_s
        return bool(self._horizons) and age_s > self._context.timing.envelope_lease_s

    def update_models(self, ledger: Ledger, setpoints_w: Int32Array) -> Task:
        """Call this between rounds, after outdated telemetry has been discarded."""
        self._updated_s = self._context.now_s
        requests = [request for _, request in self._telemetry.list_requests()]
        if self._horizons and requests != self._requests:
            self._requests, self.readings = requests, self._collect_readings(ledger, setpoints_w)
            for cells in self._horizons.values():
                yield from cells.update_conditions_in_steps(self.readings)

    def _collect_readings(self, ledger: Ledger, setpoints_w: Int32Array) -> Readings:
        """A stale load may have drifted as far as a polled home's, and has no usable voltage."""
        telemetry, timing = self._telemetry, self._context.timing
        is_known = (telemetry.status != OFFLINE) & telemetry.has_load_reading
        is_stale = self._model.register.is_polled
        if self.needs_home_readings:
            is_stale = is_stale | (telemetry.reading_age_ms > 1000 * timing.envelope_lease_s)
            is_known &= telemetry.reading_age_ms <= 1000 * timing.slow_grant_lease_s
        load_w = telemetry.load_w
        if is_stale.any():
            drift_kw = self._context.settings.planning.polled_change.load_drift_kw
            load_w = load_w + is_stale * np.int32(1000 * drift_kw)
        load_w = np.where(is_known, load_w, UNKNOWN)
        if not self.needs_home_readings:
            return Readings(load_w)
        # A home's export counts only as far as it was measured, or as a dispatch holds it back.
        undispatched_w = telemetry.net_export_w - self._sum_devices(setpoints_w).clip(max=0)
        baseline_w = np.minimum(undispatched_w, ledger.limits[EXPORT]) + telemetry.load_w
        may_export = self._sum_devices(telemetry.powers.maximum_w.clip(0)) > 0
        may_export &= telemetry.status != OFFLINE
        charges_w = ledger.compute_charges(self._context.now_s)
        if self.fast:
            is_incapable = may_export & (telemetry.capabilities & REACTIVE_CONTROL == 0)
            self.absorption.update_ranges(
                charges_w[EXPORT] > ledger.default_charges[EXPORT],
                self.fast.allows_absorption & (telemetry.count_homes(is_incapable) == 0),
                self._context.now_s,
            )
        return Readings(
            load_w,
            ConnectionReadings(
                telemetry.net_export_w.copy(),
                telemetry.net_export_var.copy(),
                np.where(is_stale, UNKNOWN, telemetry.voltage_mpu),
                np.minimum(baseline_w, self._sum_devices(telemetry.powers.preferred_w)),
                self._compute_firm_power_w() * (is_known & ~is_stale),
                telemetry.capabilities & VOLTAGE_RESPONSE > 0,
                may_export,
                charges_w,
                self.absorption.list_home_ranges(),
            ),
        )

    def _compute_firm_power_w(self) -> Int32Array:
        """Return each home's device power under cloud, with its battery and its EV charging."""
        powers, is_solar = self._telemetry.powers, self._list_kinds() == SOLAR
        solar_w = (_FIRM_SOLAR_FRACTION * powers.maximum_w).astype(np.int32)
        return self._sum_devices(np.where(is_solar, solar_w, powers.minimum_w)).clip(0)

    def _list_kinds(self) -> Int64Array:
        band_sizes = np.diff(self._telemetry.table.band_start)
        return (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)

    def _sum_devices(self, power_w: Int32Array) -> Int32Array:
        telemetry = self._telemetry
        return np.bincount(telemetry.table.home, power_w, len(telemetry.status)).astype(np.int32)
