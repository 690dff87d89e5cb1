"""Divides a home's envelope between its battery and its solar inverter. The functions are pure.

These are the power rules of the gateway protocol, for a solar inverter that does not report its
available power. So only the battery follows setpoints, and solar power takes the room that is left.
"""

import math
from typing import Final, NamedTuple

SOLAR_HEADROOM_W: Final = 100  # that the battery leaves, so that limited solar power can rise


class Limits(NamedTuple):
    export_w: float
    import_w: float


class Sample(NamedTuple):
    """A home's powers. A device that is absent or unreachable has 0."""

    load_w: float  # less the power of an unreachable inverter, so it can be negative
    solar_w: float
    max_solar_w: float
    battery_w: float
    min_battery_w: float
    max_battery_w: float
    probe_w: float = 0  # positive: raises the preferred power; negative: lowers the ceiling
    unmetered_w: float = 0  # the most that unreachable inverters export, if `load_w` omits them

    @property
    def preferred_battery_w(self) -> float:
        return clamp_value(
            self.load_w + max(self.probe_w, 0) - self.solar_w,
            self.min_battery_w,
            self.max_battery_w,
        )

    def compute_ceiling_w(self, limits: Limits) -> float:
        """Return the highest sum of the devices' powers."""
        return max(limits.export_w + self.load_w - self.unmetered_w, 0)


class Plan(NamedTuple):
    battery_w: float
    solar_limit_w: float
    baseline_battery_w: float


def clamp_value(value: float, minimum: float, maximum: float) -> float:
    """Return `value` inside the bounds. `minimum` applies if they conflict."""
    return max(minimum, min(value, maximum))


def plan_powers(sample: Sample, limits: Limits, change_w: float) -> Plan:
    """Return the settings for a `change_w` from the baseline, which is self-consumption."""
    ceiling_w = sample.compute_ceiling_w(limits) + min(sample.probe_w, 0)
    headroom_w = clamp_value(sample.max_solar_w - sample.solar_w, 0, SOLAR_HEADROOM_W)
    lowest_w = max(sample.min_battery_w, -limits.import_w - sample.solar_w)
    highest_w = min(sample.max_battery_w, ceiling_w - sample.solar_w - headroom_w)
    baseline_w = clamp_value(sample.preferred_battery_w, lowest_w, highest_w)
    battery_w = clamp_value(baseline_w + change_w, lowest_w, highest_w)
    # Solar power uses neither a dispatched charge, nor one that the battery has yet to draw.
    room_w = ceiling_w - max(battery_w, baseline_w, sample.battery_w)
    return Plan(battery_w, clamp_value(room_w, 0, sample.max_solar_w), baseline_w)


def compute_excess_w(sample: Sample, limits: Limits, battery_w: float, solar_w: float) -> float:
    """Return how far these powers are outside `limits`, at the sample's load. NaN is infinite."""
    export_excess_w = battery_w + solar_w - sample.compute_ceiling_w(limits)
    import_excess_w = -limits.import_w - battery_w - min(solar_w, sample.solar_w)
    is_known = math.isfinite(battery_w + solar_w)
    return max(export_excess_w, import_excess_w, 0) if is_known else math.inf
