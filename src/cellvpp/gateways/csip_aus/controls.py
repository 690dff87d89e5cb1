"""Tracks the controls and defaults that each client holds, and releases the older leases.

A lease is released only after a later control has started, its ramp has ended, a dated reading is
inside its envelope, and the client has received that control's default.
"""

import math
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np
from envoy_schema.server.schema.sep2.event import EventStatusType

from cellvpp.gateways.csip_aus.documents import ControlBase
from cellvpp.gateways.csip_aus.evidence import (
    ENERGISE_MODE,
    FIXED_VAR_MODE,
    ControlState,
    Declarations,
    set_fault,
)
from cellvpp.gateways.csip_aus.homes import POWER_TOLERANCE_W
from cellvpp.gateways.csip_aus.planning import NO_POWER, Control, ControlPlanner, Limits
from cellvpp.gateways.csip_aus.ramps import (
    record_fetched_blocks,
    record_replaced_limits,
    record_started_limits,
)
from cellvpp.numerics.arrays import EXPORT, IMPORT, NO_GENERATION_W, UNKNOWN
from cellvpp.protocol import home_faults

_MAX_CONTROLS_PER_RENEWAL: Final = 4
_CLIENT_CLOCK_LAG_S: Final = 2  # of a client that follows the `Time` resource's whole seconds
_UNCONFIRMED_POLL_COUNT: Final = 2  # after which a default without proof of receipt is a fault


class ServedDefault(NamedTuple):
    base: ControlBase
    ramp_rate: int
    limits: Limits = NO_POWER
    version: int = -1
    enabled_modes: int = 0


@dataclass(slots=True)
class Schedule:
    """The controls that one device has been served by this process, oldest first."""

    created_s: float  # any other control of its home was served before this monotonic time
    controls: list[Control] = field(default_factory=list)
    unfetched_controls: list[Control] = field(default_factory=list)  # the newest, until a fetch
    served_default: ServedDefault | None = None  # the newest
    unconfirmed_s: float = math.inf  # since when it has had no proof of receipt
    # These count only the defaults that it has received with its present modes:
    default_version: int = -1  # of the newest
    confirmed_s: float = math.inf  # of the first


class ControlIssuer(ControlPlanner):
    def serve_default(
        self, schedule: Schedule, home: int | None, declarations: Declarations, now_s: float
    ) -> ServedDefault:
        """Return the default, which for a home in no register is the safest.

        IEEE 2030.5 has no response for it. Until `confirm_default`, the client may hold any that
        it was served.
        """
        limits, version = Limits(NO_GENERATION_W, 0, is_energised=False), -1
        if home is not None:
            row = self._homes.rows[home]
            has_round = row["round_version"] >= 0
            is_energised = row["default_is_energised" if has_round else "served_is_energised"]
            modes = declarations.get_served_modes() & (FIXED_VAR_MODE | ENERGISE_MODE)
            is_energised &= not (row["has_unsafe_curve"] and modes == ENERGISE_MODE)
            export_w, import_w = row["default_w"].tolist()
            if not has_round:  # an export limit of 0 would let a stopped home supply itself
                export_w = min(export_w, int(row["served_default_w"][EXPORT]))
            limits = Limits(export_w, import_w, bool(is_energised))
            version = int(row["default_version"])
        default = ServedDefault(
            self.create_base(home, declarations, limits),
            self.compute_ramp_rate(home, declarations),
            limits,
            version,
            declarations.get_enabled_modes(),
        )
        if home is not None:
            row["served_default_w"] = np.maximum(row["served_default_w"], limits[:2])
            row["served_is_energised"] |= default.base.is_energised is not False
            if default != schedule.served_default:
                schedule.unconfirmed_s = min(schedule.unconfirmed_s, now_s)
            timeout_s = _UNCONFIRMED_POLL_COUNT * self._homes.terms.renewal_s
            set_fault(
                row, home_faults.UNCONFIRMED_DEFAULT, now_s >= schedule.unconfirmed_s + timeout_s
            )
            schedule.served_default = default
        return default

    def confirm_default(
        self, schedule: Schedule, home: int, default: ServedDefault, served_s: float
    ) -> None:
        """Record that the client has received `default`, unless it was served another since."""
        if default != schedule.served_default:
            return
        row, new_w = self._homes.rows[home : home + 1], np.array(default.limits[:2])
        if row["started_expiry_s"][0] <= served_s:
            old_w = row["served_default_w"][0]
            record_replaced_limits(row, old_w, new_w, served_s, self._homes.terms.settle_s)
        row["served_default_w"] = new_w
        row["served_is_energised"] = default.base.is_energised is not False
        set_fault(row[0], home_faults.UNCONFIRMED_DEFAULT, False)
        schedule.default_version, schedule.unconfirmed_s = default.version, math.inf
        schedule.confirmed_s = min(schedule.confirmed_s, served_s)

    def serve_controls(
        self, schedule: Schedule, home: int | None, declarations: Declarations, now_s: float
    ) -> list[Control]:
        """Issue the controls of the home's newest lease, and return all that have not ended."""
        controls, now = schedule.controls, self.compute_unix_time(now_s)
        # Clients resolve overlaps by `creationTime`, so it must increase strictly.
        if controls:
            interval_s = max(self._homes.terms.renewal_s / _MAX_CONTROLS_PER_RENEWAL, 1)
            is_due = now >= controls[-1].event.creation_time + interval_s
        else:
            is_due = now > self.compute_unix_time(schedule.created_s)
        if is_due and home is not None and self._homes.rows["is_leasable"][home]:
            self._issue_controls(schedule, home, declarations, now_s)
        controls = [control for control in schedule.controls if control.event.end_time > now]
        for event in (control.event for control in controls):
            if event.status == EventStatusType.Scheduled and event.start_time <= now:
                event.status, event.status_time = EventStatusType.Active, event.start_time
        if not controls and home is not None:  # a client cancels a control that is not listed
            row = self._homes.rows[home]
            row["fetched_s"], row["started_expiry_s"] = now_s, min(row["started_expiry_s"], now_s)
            self._record_blocks(home, [], now_s)
            schedule.unfetched_controls = []
        return sorted(controls, key=lambda control: -control.event.creation_time)

    def record_fetch(self, schedule: Schedule, home: int | None, now_s: float) -> None:
        """Call it for a reply that has controls. Until then the client keeps its older blocks."""
        if schedule.unfetched_controls and home is not None:
            self._record_blocks(home, schedule.unfetched_controls, now_s)
        schedule.unfetched_controls = []

    def cancel_controls(self, schedule: Schedule, now_s: float) -> None:
        """Withdraw the controls of a device that has moved to another home, or lost a limit."""
        self.reset_confirmations(schedule)
        schedule.created_s, schedule.unfetched_controls = now_s, []
        for event in (control.event for control in schedule.controls):
            event.status, event.status_time = (
                EventStatusType.Cancelled,
                self.compute_unix_time(now_s),
            )

    def reset_confirmations(self, schedule: Schedule) -> None:
        """Forget what the client has confirmed, because its modes or its home have changed."""
        schedule.served_default, schedule.default_version = None, -1
        schedule.confirmed_s = schedule.unconfirmed_s = math.inf
        for control in schedule.controls:
            control.lease_id = 0

    def record_response(
        self, schedule: Schedule, control: Control, state: ControlState, home: int, now_s: float
    ) -> None:
        """The home is leased from a start, for as long as it has received the next controls."""
        row = self._homes.rows[home : home + 1]
        is_followed = control.started_s == row["started_s"][0]
        if state is ControlState.REFUSED and (control.is_live or is_followed):
            set_fault(row[0], home_faults.REFUSED_CONTROL, True)
            for each in schedule.controls:
                each.started_s, each.is_received = math.inf, False
            row["started_expiry_s"] = min(row["started_expiry_s"][0], now_s)
        elif state is ControlState.STARTED and control.started_s == math.inf:
            control.started_s, control.is_received = now_s, True
            if control.is_live:
                self._record_start(schedule, control, home, now_s)
        elif state is ControlState.RECEIVED and control.is_live:
            control.is_received = True
            for each in schedule.controls:
                if each.started_s == row["started_s"][0] and row["started_expiry_s"][0] > now_s:
                    end_time = _find_received_end_time(schedule, each)
                    row["started_expiry_s"] = end_time - self.unix_offset_s
        elif state in (ControlState.COMPLETED, ControlState.WITHDRAWN) and control.is_live:
            control.is_received &= state is ControlState.COMPLETED
            has_successor = state is ControlState.COMPLETED and control is not schedule.controls[-1]
            if is_followed and not has_successor:
                row["started_expiry_s"] = min(row["started_expiry_s"][0], now_s)

    def _record_start(self, schedule: Schedule, control: Control, home: int, now_s: float) -> None:
        row, limits = self._homes.rows[home : home + 1], control.limits
        limits_w = np.array([limits.export_w if limits.is_energised else -1, limits.import_w])
        expiry_s = _find_received_end_time(schedule, control) - self.unix_offset_s
        record_started_limits(row, limits_w, now_s, expiry_s, self._homes.terms.settle_s)
        row["fetched_s"], row["fetched_limits_w"] = control.served_s, control.envelope[:2]
        set_fault(row[0], home_faults.REFUSED_CONTROL, False)

    def release_leases(self, schedule: Schedule, home: int) -> None:
        """Settle the newest control whose ramp ended before a reading inside its envelope.

        Later controls remain charged, so the reading may also be inside the limits of one of them.
        The export limit applies at the connection point, and the import limit to the devices.
        """
        row = self._homes.rows[home]
        site_w, device_w = float(row["site_export_w"]), float(row["device_export_w"])
        export_w = device_w if math.isnan(site_w) else site_w
        import_w = min(-site_w, row["installed_w"][IMPORT]) if math.isnan(device_w) else -device_w
        export_limit_w = import_limit_w = 0
        has_forbidden_generation = device_w > POWER_TOLERANCE_W or not row["is_reading_complete"]
        for control in reversed(schedule.controls):
            has_forbidden_generation &= control.envelope.forbids_generation
            export_limit_w = max(export_limit_w, control.envelope.export_w)
            import_limit_w = max(import_limit_w, control.envelope.import_w)
            if (
                control.lease_id
                and _find_received_end_time(schedule, control) >= control.older_end_time
                and control.started_s + self._homes.terms.settle_s <= row["reading_s"]
                and export_w <= export_limit_w + POWER_TOLERANCE_W
                and import_w <= import_limit_w + POWER_TOLERANCE_W
                and not has_forbidden_generation
                and control.shard == row["shard"]
                and control.default_version <= schedule.default_version
            ):
                row["settled_id"] = max(row["settled_id"], control.lease_id)
                if row["enabled_modes"] & FIXED_VAR_MODE:
                    confirmed_time = schedule.confirmed_s + self.unix_offset_s
                    row["is_volt_var_disabled"] |= control.event.creation_time + 1 > confirmed_time

    def _issue_controls(
        self, schedule: Schedule, home: int, declarations: Declarations, now_s: float
    ) -> None:
        row, terms, now = self._homes.rows[home], self._homes.terms, self.compute_unix_time(now_s)
        live = [each for each in schedule.controls if each.is_live and each.event.end_time > now]
        controls = self.plan_controls(home, declarations, now_s)
        if not controls or _list_terms(controls) == _list_terms(live):
            return
        for control in live:
            # A client might resume a superseded control that outlasts its replacement, or keep a
            # mode that its replacement lacks.
            event = control.event
            is_covered = event.start_time <= now and event.end_time <= controls[-1].event.end_time
            is_covered &= control.battery_w is None or controls[0].battery_w is not None
            event.status = EventStatusType.Superseded if is_covered else EventStatusType.Cancelled
            event.status_time = now
        # A control from before a restart cannot be cancelled, and may resume after a shorter one.
        older_end_s = max(schedule.created_s + terms.lease_s, row["inherited_expiry_s"])
        superseded = [
            old.event for old in schedule.controls if old.event.status == EventStatusType.Superseded
        ]
        older_end_time = max(
            [self.compute_unix_time(older_end_s), *(event.end_time for event in superseded)]
        )
        is_enforced = row["is_energised"] or row["enabled_modes"] & ENERGISE_MODE
        for control in controls:
            control.shard, control.default_version = int(row["shard"]), int(row["default_version"])
            control.lease_id = int(row["lease_id"]) if is_enforced else 0
            control.older_end_time = older_end_time
        schedule.unfetched_controls = controls
        if row["inherited_expiry_s"] > now_s and not schedule.controls:
            # The client drops the unlisted control from before a restart, so this one must be due.
            controls[0].event.start_time -= _CLIENT_CLOCK_LAG_S
        row["served_expiry_s"] = max(row["served_expiry_s"], row["expiry_s"])
        # A response can arrive after the end, and the reading that settles a control much later.
        oldest_end_time = now - terms.renewal_s - terms.settle_s - terms.clock_allowance_s
        kept = [old for old in schedule.controls if old.event.end_time > oldest_end_time]
        schedule.controls = kept + controls

    def _record_blocks(self, home: int, controls: list[Control], now_s: float) -> None:
        """Record the blocks in the newest `controls`, which may apply without a response."""
        row = self._homes.rows[home]
        period_s, ramp_s = row["block_period_s"], row["control_ramp_s"]
        period_s[1] = min(period_s[1], now_s + ramp_s)
        is_read = period_s[1] <= row["reading_s"] - row["reading_duration_s"]
        if is_read or period_s[0] > now_s:
            period_s[:] = -math.inf
        row["served_block_spans_s"], blocks_w = -math.inf, []
        for control in controls:
            if (slot := control.block_slot) is not None:
                span_s = np.subtract(
                    (control.event.start_time, control.event.end_time), self.unix_offset_s
                )
                limits_w, has_term = control.limits[:2], control.has_limit_terms
                row["served_block_spans_s"][slot] = span_s
                row["served_block_limits_w"][slot] = np.where(has_term, limits_w, UNKNOWN)
                battery_w = control.battery_w
                row["served_block_battery_w"][slot] = math.nan if battery_w is None else battery_w
                if period_s[1] == -math.inf:
                    period_s[0] = span_s[0]
                period_s[1] = span_s[1] + ramp_s
                room_w = -math.inf if battery_w is None else limits_w[EXPORT] - battery_w
                blocks_w.append((*limits_w, room_w))
        record_fetched_blocks(row, blocks_w, now_s + ramp_s)


def _find_received_end_time(schedule: Schedule, control: Control) -> int:
    """Return the end of `control`, or of the received controls of its lease that succeed it."""
    end_time = control.event.end_time
    for each in schedule.controls:
        is_next = each.served_s == control.served_s and each.event.start_time == end_time
        if is_next and each.is_received:
            end_time = each.event.end_time
    return end_time


def _list_terms(controls: list[Control]) -> list[tuple[ControlBase, int]]:
    return [(control.event.base, control.event.end_time) for control in controls]
