"""Carries what a shard has learnt through a failover, in the cell group's log."""

from typing import Final

import numpy as np

from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.tracking.compliance import ComplianceMonitor
from cellvpp.control.cell.tracking.control_law import ControlLaw
from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.host.context import HeadContext
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.entries import OpenLoop, TrackingState, UnresponsiveDevices

# `UnresponsiveDevices` has a byte per home, so a small change waits for this period.
_FLAG_PERIOD_S: Final = 120.0
_URGENT_FLAG_FRACTION: Final = 0.005  # of the homes


class TrackingCheckpoints:
    """Nothing waits for these entries: losing one costs only accuracy."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        observer: PlantObserver,
        law: ControlLaw,
        compliance: ComplianceMonitor,
    ) -> None:
        self._context, self._state = context, state
        self._observer, self._law, self._compliance = observer, law, compliance
        self._logged_devices, self._flags_logged_s = compliance.unresponsive, context.now_s

    def commit_state(self) -> None:
        observer, now_s = self._observer, self._context.now_s
        entry = TrackingState(
            observer.model.values,
            None,
            observer.model.link_delay_s,
            observer.compute_residual_w(now_s),
            now_s - observer.commands.sent_s,
            observer.commands.sum_steps_w().cumsum(axis=0),
            [(now_s - time_s, share_w) for time_s, share_w in self._law.recent_shares],
        )
        self._context.commit(entry, lambda: None)
        self._commit_flags()

    def commit_exact_field(self) -> None:
        self._flags_logged_s = -np.inf
        self._commit_flags()
        self._context.commit(OpenLoop(), lambda: None)

    def restore_state(self, device_counts: Int32Array) -> None:
        """Continue from the log. Past commands are divided among the cells like the newest one."""
        if self._state.unresponsive:
            self._compliance.restore_flags(self._state.unresponsive.home_flags)
            self._logged_devices = self._compliance.unresponsive
        if not (entry := self._state.tracking):
            return
        # Clocks differ, so assume the entry's mean age. Learning waits for that error to decay.
        observer, interval_s = self._observer, self._context.timing.dispatch_interval_s
        logged_s = self._context.now_s - interval_s / 2
        observer.model.restore_values(entry.response)
        observer.model.link_delay_s = entry.link_delay_s
        observer.learns_from_s = self._context.now_s + 2 * interval_s
        observer.restore_residual(entry.residual_w, logged_s)
        weights = device_counts.astype(np.float64)  # for a kind whose newest command is zero
        if (shares := self._state.shares) and shares.band_w is not None:
            weights += np.abs(shares.band_w)
        weights /= weights.sum(axis=0).clip(1)
        for age_s, kind_w in zip(entry.command_age_s, entry.commands_w, strict=True):
            observer.commands.record_command(weights * kind_w, logged_s - age_s)
        for age_s, share_w in entry.recent_shares:
            self._law.record_share(share_w, logged_s - age_s)

    def _commit_flags(self) -> None:
        devices, now_s = self._compliance.unresponsive, self._context.now_s
        if devices is self._logged_devices:
            return
        urgent_count = _URGENT_FLAG_FRACTION * self._state.ledger.limits.shape[1]
        is_urgent = abs(len(devices) - len(self._logged_devices)) > urgent_count
        if is_urgent or now_s >= self._flags_logged_s + _FLAG_PERIOD_S:
            self._logged_devices, self._flags_logged_s = devices, now_s
            self._context.commit(UnresponsiveDevices(self._compliance.create_flags()), lambda: None)
