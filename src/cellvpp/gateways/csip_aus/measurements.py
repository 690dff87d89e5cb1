"""Combines the samples of one `EndDevice`'s meters into a measurement of its home.

A power is known only if each of its declared channels has a sample of the same period. A client
that draws new mRIDs at each start leaves its previous usage points behind, and those do not count.
"""

import math
from collections.abc import Iterable, Mapping
from itertools import combinations
from typing import Final, NamedTuple

from msgspec.structs import replace

from cellvpp.gateways.csip_aus.readings import Sample, UsagePoint
from cellvpp.leases.terms import LeaseClass

# Periods are the same if their ends differ by at most this time, or this part of their duration.
MAX_SKEW_S: Final = 5.0
_MAX_SKEW_FRACTION: Final = 0.1
_MIN_CONNECTED_FRACTION: Final = 0.5  # of the highest voltage; a phase below it is not connected
_MAX_RESIDUAL_V: Final = 10  # that an inverter reads while it is disconnected


class SiteEnergy(NamedTuple):
    time: float  # Unix time of the end of the site meter's period
    duration_s: float  # 0 unless its power is an average
    register_ws: float  # its net export since some start; NaN if it has no registers


class Measurement(NamedTuple):
    values: dict[str, float]  # by column of `HomeTable`; an unknown one is absent
    device_powers_w: dict[str, float]  # by device meter, with reverse flow positive; or none
    time: float  # Unix time of the end of its oldest sample
    newest_time: float  # and of its newest sample of active power
    duration_s: float
    expiry_time: float
    is_complete: bool  # it has each declared active power, and all are of the same period
    is_site_signed: bool  # the site meter has shown that its power is no magnitude
    is_trusted: bool  # each power is dated and possible, so it may release leases and count energy
    has_silent_meter: bool
    energy: SiteEnergy | None


class Meters:
    """`samples` is by usage point, then by reading. None is from before the Unix `start_time`."""

    def __init__(
        self,
        points: Mapping[str, UsagePoint],
        samples: Mapping[str, Mapping[str, Sample]],
        terms: LeaseClass,
        start_time: float,
    ) -> None:
        self._points, self._samples, self._start_time = points, samples, start_time
        self._timeout_s, self._clock_allowance_s = 2 * terms.renewal_s, terms.clock_allowance_s
        self._skew_s = min(MAX_SKEW_S, terms.renewal_s / 4)
        self._received_times = {
            mrid: max(
                [point.confirmed_time, *(s.received_time for s in samples.get(mrid, {}).values())]
            )
            for mrid, point in points.items()
        }

    def combine_samples(self, now: float, min_validity_s: float = 0.0) -> Measurement:
        """Return the voltage extremes, and each power summed over meters, phases and directions.

        It omits the samples that expire within `min_validity_s`.
        """
        replaced_ids, doubtful_ids = self.find_replaced_ids(now), self._find_doubtful_ids()
        now += min_validity_s
        ids = [mrid for mrid in self._points if mrid not in replaced_ids]
        site_ids = [mrid for mrid in ids if self._points[mrid].is_site]
        meters = {
            mrid: [] if mrid in doubtful_ids else self._select_terms([mrid], "device_export_w", now)
            for mrid in ids
            if _list_flows(self._points[mrid], "device_export_w")
        }
        terms = {
            name: self._select_terms(site_ids, name, now)
            for name in ("site_export_w", "site_export_var")
        }
        site, devices = (
            terms["site_export_w"],
            [term for meter in meters.values() for term in meter],
        )
        has_devices = all(meters.values()) and self._is_simultaneous(devices)
        values = {name: sum(term.value for term in each) for name, each in terms.items() if each}
        terms["device_export_w"] = devices if has_devices else []
        powers = site + terms["device_export_w"]
        if voltages := self._select_voltages(ids, now):
            voltages_v = [sample.value for sample in voltages]
            values["voltage_v"], values["lowest_voltage_v"] = max(voltages_v), min(voltages_v)
        used = [term for each in terms.values() for term in each] + voltages
        has_site_meter = any(_list_flows(self._points[mrid], "site_export_w") for mrid in site_ids)
        return Measurement(
            values,
            {mrid: sum(term.value for term in meters[mrid]) for mrid in meters if has_devices},
            min((sample.time for sample in used), default=-math.inf),
            max((sample.time for sample in powers), default=-math.inf),
            max((sample.duration_s for sample in powers), default=0),
            min(map(self._compute_expiry_time, used), default=-math.inf),
            has_devices and bool(site) == has_site_meter and self._is_simultaneous(site + devices),
            all(
                self._points[mrid].has_negative_power
                or self._has_both_directions(site_ids, "site_export_w")
                for mrid in site_ids
                if _list_flows(self._points[mrid], "site_export_w")
            ),
            all(sample.is_dated for sample in powers),
            any(self._is_silent(mrid, now) for mrid in ids if _has_power(self._points[mrid])),
            self._find_site_energy(site_ids, site, now),
        )

    def _has_both_directions(self, ids: list[str], quantity: str) -> bool:
        """Whether each channel of `quantity` is signed, or has one for the other direction."""
        flows = {
            (channel.phase, channel.scale > 0)
            for mrid in ids
            for channel in self._points[mrid].channels.values()
            if channel and channel.quantity == quantity and channel.is_directed
        }
        return all((phase, not is_reverse) in flows for phase, is_reverse in flows)

    def _find_site_energy(
        self, site_ids: list[str], site: list[Sample], now: float
    ) -> SiteEnergy | None:
        """Return None while the power, or a declared register of the same time, is missing."""
        if not site:
            return None
        time, duration_s = site[0].time, site[0].duration_s
        has_registers = any(_list_flows(self._points[mrid], "site_export_ws") for mrid in site_ids)
        if not (has_registers and self._has_both_directions(site_ids, "site_export_ws")):
            return SiteEnergy(time, duration_s, math.nan)
        registers = self._select_terms(site_ids, "site_export_ws", now)
        if not registers or abs(registers[0].time - time) > self._skew_s:
            return None
        return SiteEnergy(time, duration_s, sum(sample.value for sample in registers))

    def redeclare_point(self, mrid: str, now: float) -> UsagePoint:
        """Return a point that is posted again, as the newest if a later one had superseded it.

        A client may also declare its points in turn at each poll. So only the first repetition
        counts, and any after a timeout.
        """
        point = self._points[mrid]
        is_superseded = mrid in self._find_doubtful_ids() | self.find_replaced_ids(now)
        if is_superseded and (not point.is_redeclared or self._has_timed_out(mrid, now)):
            return replace(point, declared_time=now, is_redeclared=True)
        return point

    def find_replaced_ids(self, now: float) -> set[str]:
        """Return the usage points that others have replaced. A new sample reinstates one.

        A home has one connection point, so a second site meter shows a new start of the client.
        It replaces the first, and the device meters that were declared nearer in time to that.
        """
        replaced_ids = {
            mrid for mrid in self._find_doubtful_ids() if self._has_timed_out(mrid, now)
        }
        replaced_ids |= self._find_unused_ids(now)
        flows = {mrid: _list_flows(point, "site_export_w") for mrid, point in self._points.items()}
        ids = sorted(flows, key=lambda mrid: self._points[mrid].declared_time)
        for old_id, new_id in combinations(ids, 2):
            if flows[old_id] & flows[new_id]:
                new_time = self._points[new_id].declared_time
                middle_time = (self._points[old_id].declared_time + new_time) / 2
                replaced_ids |= {
                    mrid
                    for mrid, point in self._points.items()
                    if (mrid == old_id if point.is_site else point.declared_time <= middle_time)
                    and self._received_times[mrid] < new_time
                }
                replaced_ids |= self._find_abandoned_ids(old_id, new_id, now)
        return replaced_ids

    def _find_unused_ids(self, now: float) -> set[str]:
        """Return the device meters of each declaration that has never had a sample.

        They have shown no more than a device that was never declared. A meter that has had a
        sample, or was declared with one that has, may have failed, and so still counts.
        """
        used_times = [
            point.declared_time
            for mrid, point in self._points.items()
            if self._received_times[mrid]
        ]
        return {
            mrid
            for mrid, point in self._points.items()
            if not point.is_site
            and self._is_silent(mrid, now)
            and all(abs(point.declared_time - time) > self._skew_s for time in used_times)
        }

    def _find_abandoned_ids(self, old_id: str, new_id: str, now: float) -> set[str]:
        """Return the silent meters declared with site meter `new_id`, if `old_id` outlasted it."""
        old_time, new_time = (self._points[mrid].declared_time for mrid in (old_id, new_id))
        last_time = max(new_time, self._received_times[new_id])
        has_outlasted = self._received_times[old_id] > last_time
        if (
            not has_outlasted
            or self._has_timed_out(old_id, now)
            or not self._is_silent(new_id, now)
        ):
            return set()
        return {
            mrid
            for mrid, point in self._points.items()
            if (mrid == new_id or not point.is_site)
            and point.declared_time > old_time + self._skew_s
            and abs(point.declared_time - new_time) <= self._skew_s
            and self._is_silent(mrid, now)
            and self._received_times[mrid] <= last_time + self._skew_s
        }

    def _is_silent(self, mrid: str, now: float) -> bool:
        declared_time = self._points[mrid].declared_time
        return self._has_timed_out(mrid, now) and declared_time + self._timeout_s <= now

    def _has_timed_out(self, mrid: str, now: float) -> bool:
        return max(self._received_times[mrid], self._start_time) + self._timeout_s <= now

    def _find_doubtful_ids(self) -> set[str]:
        """Return the device meters with no sample since a later one, which may be the same."""
        times = {
            mrid: point.declared_time
            for mrid, point in self._points.items()
            if _list_flows(point, "device_export_w")
        }
        newest_time = max(times.values(), default=0)
        return {
            mrid
            for mrid, declared_time in times.items()
            if max(declared_time + self._skew_s, self._received_times[mrid]) < newest_time
        }

    def _select_voltages(self, ids: list[str], now: float) -> list[Sample]:
        """Return the samples of each connected phase: the site's, or else those of the devices."""
        samples = [
            (self._points[mrid].is_site, phase, sample)
            for mrid in ids
            for (phase, _), sample in self._collect_samples([mrid], "voltage_v", now).items()
            if sample and sample.value > _MAX_RESIDUAL_V
        ]
        # py20305 sends the line-to-line voltage of an inverter with several phases without a phase.
        phased_roles = {is_site for is_site, phase, _ in samples if phase}
        if True in phased_roles:  # the site meter's phases also replace a device's voltage
            phased_roles.add(False)
        samples = [each for each in samples if each[1] or each[0] not in phased_roles]
        highest_v = max((sample.value for *_, sample in samples), default=0)
        least_v = _MIN_CONNECTED_FRACTION * highest_v
        samples = [each for each in samples if each[2].value >= least_v]
        site_phases = {phase for is_site, phase, _ in samples if is_site}
        return [sample for is_site, phase, sample in samples if is_site or phase not in site_phases]

    def _select_terms(self, ids: list[str], quantity: str, now: float) -> list[Sample]:
        """Return one meter's samples of its total, or else of all its phases, or else none."""
        samples = self._collect_samples(ids, quantity, now)
        for is_total in (True, False):
            group = [sample for (phase, _), sample in samples.items() if (not phase) == is_total]
            terms = [sample for sample in group if sample]
            if terms and len(terms) == len(group) and self._is_simultaneous(terms):
                return terms
        return []

    def _collect_samples(
        self, ids: list[str], quantity: str, now: float
    ) -> dict[tuple[str, bool], Sample | None]:
        """Return the newest unexpired sample of each declared phase and direction, in SI units."""
        newest: dict[tuple[str, bool], Sample | None] = {}
        for mrid in ids:
            for reading_id, channel in self._points[mrid].channels.items():
                if not channel or channel.quantity != quantity:
                    continue
                previous = newest.setdefault(key := (channel.phase, channel.scale > 0), None)
                sample = self._samples.get(mrid, {}).get(reading_id)
                if not sample or self._compute_expiry_time(sample) <= now:
                    continue
                if not previous or sample.time >= previous.time:
                    newest[key] = sample._replace(value=sample.value * channel.scale)
        return newest

    def _compute_expiry_time(self, sample: Sample) -> float:
        """The client's clock, which dates a sample, may be late by `clock_allowance_s`."""
        return min(sample.time + self._clock_allowance_s, sample.received_time) + self._timeout_s

    def _is_simultaneous(self, samples: Iterable[Sample]) -> bool:
        return all(
            max(abs(a.time - b.time), abs(a.time - a.duration_s - b.time + b.duration_s))
            <= max(self._skew_s, _MAX_SKEW_FRACTION * min(a.duration_s, b.duration_s))
            for a, b in combinations(samples, 2)
        )


def fill_declared_times(points: Mapping[str, UsagePoint]) -> dict[str, UsagePoint]:
    """Treat stored points without a `declared_time` as declared one after another, long ago."""
    return {
        mrid: replace(point, declared_time=point.declared_time or 2 * MAX_SKEW_S * index)
        for index, (mrid, point) in enumerate(points.items())
    }


def confirm_point(point: UsagePoint, points: Mapping[str, UsagePoint], now: float) -> UsagePoint:
    """Record that `point` has a sample since the newest declaration, as samples are not stored."""
    if len(points) > 1 and any(point.confirmed_time < p.declared_time for p in points.values()):
        return replace(point, confirmed_time=now)
    return point


def _has_power(point: UsagePoint) -> bool:
    return bool(_list_flows(point, "site_export_w" if point.is_site else "device_export_w"))


def _list_flows(point: UsagePoint, quantity: str) -> set[tuple[str, bool]]:
    """Return each phase and direction for which `point` measures `quantity`."""
    return {
        (phase, channel.scale > 0)
        for channel in point.channels.values()
        if channel and channel.quantity == quantity
        for phase in channel.phase or "ABC"
    }
