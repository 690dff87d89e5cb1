"""Turns a home's lease into controls.

A lease becomes one control, or with blocks several that follow each other without a gap:

    now ---- envelope ---- block start ---- block limits ---- block end ---- envelope ---- lease end

No control allows more than its lease's envelope, or ends after that lease.
"""

import math
import secrets
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from envoy_schema.server.schema.sep2.event import EventStatusType

from cellvpp.gateways.csip_aus import batteries
from cellvpp.gateways.csip_aus.documents import ControlBase, Event
from cellvpp.gateways.csip_aus.evidence import (
    ENERGISE_MODE,
    FIXED_VAR_MODE,
    Declarations,
)
from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.numerics.arrays import EXPORT, UNKNOWN

_STANDARD_RAMP_RATE: Final = 27  # `setGradW`, in 0.01% of the rating per second
_MAX_RAMP_RATE: Final = 2**16 - 1


class Limits(NamedTuple):
    """Magnitudes, except that `export_w` can be negative."""

    export_w: int
    import_w: int
    is_energised: bool = True

    @property
    def forbids_generation(self) -> bool:
        return self.export_w < 0 or not self.is_energised


NO_POWER: Final = Limits(0, 0)


class _Period(NamedTuple):
    end_s: float
    limits: Limits
    block_slot: int | None = None
    battery_w: int | None = None


@dataclass(slots=True)
class Control:
    event: Event
    limits: Limits = NO_POWER
    envelope: Limits = NO_POWER  # differs from `limits` in a block
    block_slot: int | None = None
    served_s: float = -math.inf
    battery_w: int | None = None  # in a block
    has_limit_terms: tuple[bool, ...] = (False, False)  # for export and import, in a block
    shard: int = -1
    lease_id: int = 0  # packed; 0 if the control must release nothing
    default_version: int = 0
    older_end_time: int = 0  # until which a client without newer controls may resume an older one
    is_received: bool = False
    started_s: float = math.inf  # when the client's response arrived, on the monotonic clock

    @property
    def is_live(self) -> bool:
        return self.event.status in (EventStatusType.Scheduled, EventStatusType.Active)


class ControlPlanner:
    """Unix time is the monotonic time plus `unix_offset_s`.

    A step of the system clock therefore cannot extend the controls of clients that follow this
    server's time.
    """

    def __init__(self, homes: HomeTable, unix_offset_s: float) -> None:
        self._homes, self.unix_offset_s = homes, unix_offset_s

    def compute_unix_time(self, monotonic_s: float) -> int:
        return math.floor(monotonic_s + self.unix_offset_s)

    def create_base(
        self, home: int | None, declarations: Declarations, limits: Limits
    ) -> ControlBase:
        """The generation and load limits are always present, because py20305 keeps an omitted one.

        `opModExpLimW` is a magnitude, so a negative export limit becomes a generation limit of 0.
        """
        installed_w, modes = self._get_installed_w(home), declarations.get_served_modes()
        generation_w = declarations.rating_w or installed_w[EXPORT]
        if home is not None and self._homes.rows["battery_rating_w"][home]:
            generation_w = max(generation_w, installed_w[EXPORT])  # `setMaxW` may omit solar power
        return ControlBase(
            export_w=0 if limits.forbids_generation else limits.export_w,
            import_w=limits.import_w,
            generation_w=0 if limits.forbids_generation else generation_w,
            load_w=max(*installed_w, declarations.rating_w or 1),
            is_energised=limits.is_energised if modes & ENERGISE_MODE else None,
            is_zero_var=bool(modes & FIXED_VAR_MODE),
        )

    def _get_installed_w(self, home: int | None) -> list[int]:
        return [0, 0] if home is None else self._homes.rows["installed_w"][home].tolist()

    def compute_ramp_rate(self, home: int | None, declarations: Declarations) -> int:
        """`setGradW` refers to the inverter's rating, but a limit can span every device's."""
        installed_w = self._get_installed_w(home)
        span_w = max(*installed_w, declarations.rating_w or 1)
        least_rating_w = declarations.compute_least_rating_w(installed_w)
        ramp_rate = math.ceil(10_000 * span_w / least_rating_w / max(self._homes.terms.settle_s, 1))
        return min(max(ramp_rate, _STANDARD_RAMP_RATE), _MAX_RAMP_RATE)

    def plan_controls(self, home: int, declarations: Declarations, now_s: float) -> list[Control]:
        """Return the controls of the home's newest lease, in the order of time.

        Each has `rampTms`, because py20305 applies the default when a replacement omits a mode.
        """
        row, now = self._homes.rows[home], self.compute_unix_time(now_s)
        if row["expiry_s"] + self.unix_offset_s < now + 1:
            return []
        # The ledger charges the lease for `settle_s` after its end, so the client's ramp must fit.
        limits_w = np.minimum(row["limits_w"], row["default_w"].clip(0) + row["ramp_span_w"])
        envelope = Limits(int(limits_w[0]), int(limits_w[1]), bool(row["is_energised"]))
        periods: list[_Period] = []
        earlier_blocks: list[tuple[float, float, float]] = []  # start, end, battery power
        for slot, ((start_s, end_s), block_w) in enumerate(
            zip(row["block_spans_s"], row["block_limits_w"], strict=True)
        ):
            if max(start_s, now_s) < end_s:
                export_w, import_w = np.where(
                    block_w == UNKNOWN, limits_w, block_w.clip(max=limits_w)
                )
                block = Limits(int(export_w), int(import_w), envelope.is_energised)
                change_w = UNKNOWN if envelope.forbids_generation else row["block_battery_w"][slot]
                span_s = max(start_s, now_s), min(end_s, row["expiry_s"])
                max_w = batteries.compute_sustained_w(row, span_s, earlier_blocks)
                battery_w = batteries.plan_target_w(row, int(change_w), *block[:2], max_w)
                earlier_blocks.append((*span_s, battery_w or 0))
                if (block_w != UNKNOWN).any() or battery_w is not None:
                    periods += _Period(start_s, envelope), _Period(end_s, block, slot, battery_w)
        controls: list[Control] = []
        start, ramp_s = now, float(min(row["control_ramp_s"], self._homes.terms.settle_s))
        for end_s, limits, block_slot, battery_w in [*periods, _Period(math.inf, envelope)]:
            end = self.compute_unix_time(min(max(end_s, now_s), row["expiry_s"]))
            if start < end:
                base = self.create_base(home, declarations, limits)._replace(ramp_s=ramp_s)
                if row["battery_mode"] == batteries.STORAGE_TARGET_MODE:
                    base = base._replace(storage_target_w=battery_w)
                elif battery_w is not None and declarations.rating_w:
                    base = base._replace(fixed_fraction=battery_w / declarations.rating_w)
                status = EventStatusType.Active if start == now else EventStatusType.Scheduled
                event = Event(secrets.token_hex(12).upper(), base, now, start, end, now, status)
                controls.append(Control(event, limits, envelope, block_slot, now_s, battery_w))
                if block_slot is not None:
                    has_terms = row["block_limits_w"][block_slot] != UNKNOWN
                    controls[-1].has_limit_terms = tuple(has_terms.tolist())
                start = end
        return controls
