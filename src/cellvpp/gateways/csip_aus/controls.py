"""Turns leases into controls, and decides when a control releases the older leases."""

import math
import secrets
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np
from envoy_schema.server.schema.sep2.event import EventStatusType

from cellvpp.gateways.csip_aus.homes import HomeTable, record_replaced_limits
from cellvpp.gateways.csip_aus.reports import POWER_TOLERANCE_W
from cellvpp.gateways.csip_aus.starts import assume_overdue_caps, record_started_limits
from cellvpp.numerics.arrays import EXPORT, NO_GENERATION_W, UNKNOWN

_STANDARD_RAMP_RATE: Final = 27  # `setGradW`, in 0.01% of the rating per second
_MAX_RAMP_RATE: Final = 2**16 - 1
_MAX_OVERSIZING: Final = 2  # of registered panels against an inverter that has sent no `setMaxW`
_MAX_CONTROLS_PER_RENEWAL: Final = 4
# Without proof of receipt, one of the defaults of this many polls is assumed to have arrived.
_MAX_UNCONFIRMED_POLL_COUNT: Final = 3


class Limits(NamedTuple):
    """Magnitudes, except that `export_w` can be negative. `UNKNOWN` means no such limit."""

    export_w: int = UNKNOWN
    import_w: int = UNKNOWN
    generation_w: int = UNKNOWN
    load_w: int = UNKNOWN

    @property
    def forbids_generation(self) -> bool:
        return UNKNOWN < self.export_w < 0

    @property
    def has_cap(self) -> bool:
        return (self.generation_w, self.load_w) != (UNKNOWN, UNKNOWN)


class DeviceScale(NamedTuple):
    """What a device's controls depend on, apart from its limits."""

    generation_w: int  # stands for no generation cap
    load_w: int  # stands for no load cap
    ramp_rate: int  # `setGradW`
    supports_fixed_var: bool  # a setpoint of 0 var then replaces its volt-var response


@dataclass(slots=True)
class Control:
    """A `DERControl`. Its `*_time` fields are Unix times."""

    id: str  # the mRID without the enterprise number
    limits: Limits
    creation_time: int
    start_time: int
    end_time: int
    status_time: int
    status: EventStatusType = EventStatusType.Active
    ramp_s: float | None = None  # replaces the default control's ramp rate
    shard: int = -1
    lease_id: int = 0  # packed; 0 if the control must release nothing
    default_version: int = 0
    started_s: float = math.inf  # when the client's response arrived, on the monotonic clock


class ServedDefault(NamedTuple):
    limits: Limits
    version: int
    is_zero_var: bool
    served_s: float


@dataclass(slots=True)
class Schedule:
    """The controls that one device has been served by this process, oldest first."""

    created_s: float  # any other control of its home was served before this monotonic time
    controls: list[Control] = field(default_factory=list)
    default_version: int = -1  # of the newest default that it has received
    zero_var_since_s: float = math.inf  # since when every default that it may hold has set 0 var
    unconfirmed_defaults: list[ServedDefault] = field(default_factory=list)  # served since then


class ControlIssuer:
    """A control never ends after its lease, so the ledger's charge outlasts it.

    Unix time is the monotonic time plus `unix_offset_s`. A step of the system clock therefore
    cannot extend the controls of clients that follow this server's time.
    """

    def __init__(self, homes: HomeTable, unix_offset_s: float) -> None:
        self._homes, self.unix_offset_s = homes, unix_offset_s

    def compute_scale(
        self, home: int | None, rating_w: int | None, supports_fixed_var: bool
    ) -> DeviceScale:
        """`setGradW` refers to the inverter's `rating_w`, but a limit can span every device's."""
        installed_w = [0, 0] if home is None else self._homes.rows["installed_w"][home].tolist()
        span_w = max(*installed_w, rating_w or 1)
        least_rating_w = rating_w or (installed_w[EXPORT] or span_w) / _MAX_OVERSIZING
        ramp_rate = math.ceil(10_000 * span_w / least_rating_w / max(self._homes.terms.settle_s, 1))
        ramp_rate = min(max(ramp_rate, _STANDARD_RAMP_RATE), _MAX_RAMP_RATE)
        return DeviceScale(rating_w or installed_w[EXPORT], span_w, ramp_rate, supports_fixed_var)

    def compute_unix_time(self, monotonic_s: float) -> int:
        return math.floor(monotonic_s + self.unix_offset_s)

    def serve_default(
        self, schedule: Schedule, home: int | None, is_zero_var: bool, now_s: float
    ) -> ServedDefault:
        """Return the default, which for a home in no register is the safest.

        Until `confirm_default`, the client may also hold an earlier one.
        """
        if home is None:
            return ServedDefault(Limits(NO_GENERATION_W, 0), -1, is_zero_var, now_s)
        row, unconfirmed = self._homes.rows[home], schedule.unconfirmed_defaults
        limits, version = Limits(*row["default_w"].tolist()), int(row["default_version"])
        default = ServedDefault(limits, version, is_zero_var, now_s)
        row["served_default_w"] = np.maximum(row["served_default_w"], row["default_w"])
        if not is_zero_var:
            schedule.zero_var_since_s, row["is_volt_var_disabled"] = math.inf, False
        min_interval_s = self._homes.terms.renewal_s / 2  # closer requests are of one poll
        is_repeat = bool(unconfirmed) and default == unconfirmed[-1]._replace(served_s=now_s)
        if not is_repeat or now_s >= unconfirmed[-1].served_s + min_interval_s:
            unconfirmed.append(default)
        poll_count, poll_s = 0, math.inf
        for earlier in reversed(unconfirmed):
            if earlier.served_s <= poll_s - min_interval_s:
                poll_count, poll_s = poll_count + 1, earlier.served_s
            if poll_count == _MAX_UNCONFIRMED_POLL_COUNT:
                self.confirm_default(schedule, home, earlier)
                break
        return unconfirmed[-1]

    def confirm_default(self, schedule: Schedule, home: int, default: ServedDefault) -> None:
        """Record that the client holds `default`, or one that was served later."""
        if default not in (defaults := schedule.unconfirmed_defaults):
            return
        del defaults[: defaults.index(default)]
        row = self._homes.rows[home : home + 1]
        old_w, new_w = row["served_default_w"][0], np.max([each.limits[:2] for each in defaults], 0)
        if row["started_expiry_s"][0] <= default.served_s:
            record_replaced_limits(row, old_w, new_w, default.served_s, self._homes.terms.settle_s)
        row["served_default_w"] = new_w
        schedule.default_version = default.version
        if all(each.is_zero_var for each in defaults):
            schedule.zero_var_since_s = min(schedule.zero_var_since_s, default.served_s)
        del defaults[0]

    def serve_controls(self, schedule: Schedule, home: int | None, now_s: float) -> list[Control]:
        """Issue a control for the home's newest lease, and return all that have not ended."""
        controls, now = schedule.controls, self.compute_unix_time(now_s)
        # Clients resolve overlaps by `creationTime`, so it must increase strictly.
        if controls:
            interval_s = max(self._homes.terms.renewal_s / _MAX_CONTROLS_PER_RENEWAL, 1)
            is_due = now >= controls[-1].creation_time + interval_s
        else:
            is_due = now > self.compute_unix_time(schedule.created_s)
        if is_due and home is not None:
            self._issue_control(schedule, home, now_s)
        controls = [control for control in reversed(schedule.controls) if control.end_time > now]
        if not controls and home is not None:  # a client cancels a control that is not listed
            row = self._homes.rows[home]
            row["empty_poll_s"] = now_s
            row["started_expiry_s"] = min(row["started_expiry_s"], now_s)
            row["pending_expiry_s"] = -math.inf
        return controls

    def cancel_controls(self, schedule: Schedule, now_s: float) -> None:
        """Withdraw the controls of a device that has moved to another home."""
        schedule.created_s, schedule.default_version = now_s, -1
        schedule.zero_var_since_s, schedule.unconfirmed_defaults = math.inf, []
        for control in schedule.controls:
            control.status, control.lease_id = EventStatusType.Cancelled, 0
            control.status_time = self.compute_unix_time(now_s)

    def record_start(self, control: Control, home: int, now_s: float) -> None:
        control.started_s = min(control.started_s, now_s)
        if control.status == EventStatusType.Active and control.started_s == now_s:
            row = self._homes.rows[home : home + 1]
            expiry_s, ramp_s = control.end_time - self.unix_offset_s, self._homes.terms.settle_s
            record_started_limits(row, np.array(control.limits), now_s, expiry_s, ramp_s)
            row["pending_expiry_s"] = -math.inf

    def release_leases(
        self, schedule: Schedule, home: int, export_w: float, import_w: float, reading_s: float
    ) -> None:
        """Settle the newest control whose ramp ended before a reading inside its limits.

        Later controls remain charged, so the reading may also be inside the limits of one of them.
        """
        row = self._homes.rows[home]
        export_limit_w = import_limit_w = 0
        has_forbidden_generation = row["device_export_w"] > POWER_TOLERANCE_W
        has_forbidden_generation |= not row["is_reading_complete"]
        for control in reversed(schedule.controls):
            has_forbidden_generation &= control.limits.forbids_generation
            export_limit_w = max(export_limit_w, control.limits.export_w)
            import_limit_w = max(import_limit_w, control.limits.import_w)
            if (
                control.started_s + self._homes.terms.settle_s <= reading_s
                and export_w <= export_limit_w + POWER_TOLERANCE_W
                and import_w <= import_limit_w + POWER_TOLERANCE_W
                and not has_forbidden_generation
                and control.shard == row["shard"]
                and control.default_version <= schedule.default_version
            ):
                row["settled_id"] = max(row["settled_id"], control.lease_id)
                zero_var_time = schedule.zero_var_since_s + self.unix_offset_s
                row["is_volt_var_disabled"] |= control.creation_time + 1 > zero_var_time

    def _issue_control(self, schedule: Schedule, home: int, now_s: float) -> None:
        now = self.compute_unix_time(now_s)
        row, controls, terms = self._homes.rows[home], schedule.controls, self._homes.terms
        if (end := float(row["expiry_s"]) + self.unix_offset_s) < now + 1:
            return
        limits, end_time = Limits(*row["limits_w"].tolist()), math.floor(end)
        if now + 1 > row["cap_expiry_s"] + self.unix_offset_s:
            limits = Limits(limits.export_w, limits.import_w)
        if controls and (previous := controls[-1]).status == EventStatusType.Active:
            if (previous.limits, previous.end_time) == (limits, end_time):
                return
            is_covered = end_time >= previous.end_time  # otherwise a client might resume it
            previous.status_time = now
            previous.status = (
                EventStatusType.Superseded if is_covered else EventStatusType.Cancelled
            )
        control = Control(secrets.token_hex(12).upper(), limits, now, now, end_time, now)
        control.shard, control.default_version = int(row["shard"]), int(row["default_version"])
        if limits.has_cap or (controls and controls[-1].limits.has_cap):
            control.ramp_s = float(row["cap_ramp_s"])
        # A control from before a restart cannot be cancelled, and may resume after a shorter one.
        older_end_s = max(schedule.created_s + terms.lease_s, row["inherited_expiry_s"])
        if end_time >= self.compute_unix_time(older_end_s):
            control.lease_id = int(row["lease_id"])
        row["served_expiry_s"] = max(row["served_expiry_s"], row["expiry_s"])
        if row["pending_expiry_s"] > now_s:
            assume_overdue_caps(self._homes, np.array([home]), now_s)
        row["pending_s"], row["pending_expiry_s"] = now_s, end_time - self.unix_offset_s
        row["pending_caps_w"] = limits[2:]
        # A response can arrive after the end, and the reading that settles a control much later.
        oldest_end_time = now - terms.renewal_s - terms.settle_s - terms.clock_allowance_s
        schedule.controls = [*(old for old in controls if old.end_time > oldest_end_time), control]
