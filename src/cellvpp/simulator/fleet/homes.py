"""One shard's homes: equipment, leases and actuation, with the audit watching every change."""

from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int16Array, Int32Array
from cellvpp.audit.field import FieldAudit
from cellvpp.control.gateway_protocol import Envelopes, Setpoints
from cellvpp.leases.terms import LeaseId
from cellvpp.simulator.fleet.actuation import (
    actuate_devices,
    compute_change_range,
    confirm_setpoints,
)
from cellvpp.simulator.fleet.equipment import Equipment, scatter_devices
from cellvpp.simulator.fleet.home_leases import HomeLeases
from cellvpp.simulator.fleet.link import ATTEMPT_OFFSETS_S
from cellvpp.simulator.fleet.scheduler import Scheduler

# The longest that a lapse goes unrecorded, whatever the physics step.
_LAPSE_RESOLUTION_S: Final = 0.25


class SimulatedHomes:
    """State is evaluated lazily: each method first applies what is due by the scheduler's time."""

    def __init__(
        self, equipment: Equipment, leases: HomeLeases, audit: FieldAudit, scheduler: Scheduler
    ) -> None:
        self.equipment, self.leases, self.audit = equipment, leases, audit
        self._scheduler = scheduler
        self._range_w = np.zeros_like(leases.state.held_w)
        self._newest_setpoint_id = self._delivered_envelope_id = LeaseId(0, 0)
        self._deferred_delivery: Callable[[], None] | None = None
        self._lapse_timer_s = np.inf
        self._observe_envelope_change()

    def expire_leases(self) -> None:
        if self._deferred_delivery:
            self._deferred_delivery()
            self._deferred_delivery = None
        has_lapsed = self.leases.expire_leases(self._scheduler.now_s)
        if has_lapsed is not None:
            self.audit.record_lapses(has_lapsed)
            self._observe_envelope_change()

    def actuate_devices(self) -> None:
        self.expire_leases()
        actuate_devices(self.equipment.powers, self.leases.state)
        self.audit.check_homes(self._scheduler.now_s)

    def update_change_range(self) -> None:
        compute_change_range(self.equipment.powers, self.leases.state, self._range_w)

    def reboot_homes(self, homes: Int32Array) -> None:
        self.expire_leases()
        self.leases.reboot_homes(homes, self._scheduler.now_s)
        self.audit.leases.observe_reboot(homes)
        self._observe_envelope_change()

    def deliver_envelopes(self, frame: Envelopes, is_delivered: BoolArray) -> None:
        now_s, home_start = self._scheduler.now_s, self.equipment.table.home_start
        self.expire_leases()
        if frame.lease_id != self._delivered_envelope_id:
            self._delivered_envelope_id = frame.lease_id
            self._check_worst_case()
        is_accepted = self.leases.accept_envelopes(frame, is_delivered, now_s)
        self.audit.leases.observe_envelopes(frame, is_accepted, home_start, now_s)
        self._observe_envelope_change()

    def deliver_setpoints(self, frame: Setpoints, is_delivered: BoolArray) -> Int16Array:
        """Return the change that each home in `is_delivered` confirms."""
        now_s = self._scheduler.now_s
        self.expire_leases()
        setpoint_w = scatter_devices(self.equipment.table, frame.change_w)
        deliver = partial(self._store_setpoints, frame, setpoint_w, is_delivered, now_s)
        is_newest = frame.lease_id > self._newest_setpoint_id
        self._newest_setpoint_id = max(self._newest_setpoint_id, frame.lease_id)
        if is_newest and self.leases.will_accept_setpoints(frame, now_s):
            # Every leased home accepts, so the answer need not wait for the per-home bookkeeping.
            self._deferred_delivery = deliver
            return confirm_setpoints(setpoint_w, self._range_w)
        deliver()
        confirmed_w = confirm_setpoints(self.leases.state.setpoint_w, self._range_w)
        confirmed_w *= self.leases.find_setpoint_holders(frame.lease_id)
        return confirmed_w

    def _store_setpoints(
        self, frame: Setpoints, setpoint_w: Int16Array, is_delivered: BoolArray, now_s: float
    ) -> None:
        is_accepted = self.leases.accept_setpoints(frame, setpoint_w, is_delivered, now_s)
        self.audit.check_setpoint_order(frame, is_accepted)

    def _observe_envelope_change(self) -> None:
        scheduler = self._scheduler
        self.update_change_range()
        self.audit.observe_held_envelopes()
        # One check after the last retry covers all the deliveries of a round.
        scheduler.call_at(scheduler.now_s + 2 * ATTEMPT_OFFSETS_S[-1], self._check_worst_case)
        if self.leases.next_lapse_s not in (self._lapse_timer_s, np.inf):
            self._lapse_timer_s = self.leases.next_lapse_s
            scheduler.call_at(self._lapse_timer_s + _LAPSE_RESOLUTION_S, self.expire_leases)

    def _check_worst_case(self) -> None:
        if job := self.audit.start_worst_case_check():
            self._scheduler.add_job(job)
