"""One home's devices together: their sessions, their sample, and what they have shown."""

import asyncio
import logging
import math
from collections.abc import Callable, Mapping
from typing import Final

from cellvpp.gateways.sunspec.device_table import INVERTER_KINDS, DeviceRow
from cellvpp.gateways.sunspec.devices import Device, Meter, UnsupportedDeviceError
from cellvpp.gateways.sunspec.inverter import Inverter
from cellvpp.gateways.sunspec.meter_trust import MeterTrust
from cellvpp.gateways.sunspec.modbus import DeviceError, Endpoint
from cellvpp.gateways.sunspec.planning import Limits, Sample
from cellvpp.gateways.sunspec.store import HomeRecord, InverterRecord
from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.runtime.clock import read_monotonic_s

READING_TOLERANCE_W: Final = 200
RETRY_DELAYS_S: Final = (0.1, 1.0, 2.0, 5.0)  # after consecutive failures; the last one repeats
REFUSAL_RETRY_S: Final = 60.0
_MIN_OFFER_DURATION_H: Final = 30 / 3600  # for which a battery's energy must sustain its range

_logger = logging.getLogger(__name__)


class Equipment:
    def __init__(
        self,
        record: HomeRecord,
        rows: Mapping[str, DeviceRow],
        get_endpoint: Callable[[DeviceRow], Endpoint],
        find_owner: Callable[[str, str], str],
        timing: DeviceTiming,
    ) -> None:
        self._record, self._rows, self._timing = record, rows, timing
        self.inverters = {
            kind: Inverter(
                row,
                get_endpoint(row),
                record.inverters.setdefault(kind, InverterRecord()),
                find_owner,
                timing,
            )
            for kind, row in rows.items()
            if kind in INVERTER_KINDS and kind in record.listing.ratings_w
        }
        self.meter = Meter(row, get_endpoint(row)) if (row := rows.get("meter")) else None
        self.devices: list[Device] = [*self.inverters.values(), *filter(None, [self.meter])]
        self._meter_key = f"{row.address} {row.positive_direction}" if row else ""
        was_trusted = record.trusted_meter == self._meter_key or not self.inverters
        self.meter_trust = MeterTrust(was_trusted, timing.read_interval_s, read_monotonic_s())
        self._starting_devices = set(self.devices)  # whose first session is not yet ready or over
        self._contact_s = dict.fromkeys(record.listing.ratings_w, read_monotonic_s())
        self.ready_inverters: dict[str, Inverter] = {}  # as of the last `read_sample`
        self.load_w = self.net_export_w = self.voltage_v = math.nan
        self.stored_wh = self.storable_wh = 0.0
        self.has_impossible_reading = False

    @property
    def is_starting(self) -> bool:
        return any(not device.is_ready for device in self._starting_devices)

    def find_refusal(self) -> str:
        """Return why the home can get no lease, or an empty string."""
        listing, min_settle_s = self._record.listing, self._timing.min_settle_s
        if not self._rows:
            reason = "devices.csv lacks it" if listing.is_direct else "it is a polled home"
            return reason if listing.ratings_w else ""
        if "ev_charger" in listing.ratings_w:
            return "SunSpec cannot control its charger; register it without one, as load"
        for kind in INVERTER_KINDS:
            if (kind in listing.ratings_w) != (kind in self._rows):
                return f"only one of the register and devices.csv gives it a {kind} inverter"
            if kind in self.inverters and (refusal := self.inverters[kind].refusal):
                return f"its {kind} inverter is unsupported: {refusal}"
        if self.inverters and listing.settle_s < min_settle_s:
            return f"settle_s must be at least {min_settle_s:.1f}, not {listing.settle_s:g}"
        return ""

    def is_tested(self) -> bool:
        return all(inverter.record.tested_identity for inverter in self.inverters.values())

    def get_power_on_w(self, kind: str) -> float:
        """Return the most that a device exchanges with the grid when no write controls it."""
        rating_w, inverter = self._record.listing.ratings_w.get(kind, 0), self.inverters.get(kind)
        if inverter is None or inverter.refusal or not inverter.record.tested_identity:
            return rating_w
        stated_w = inverter.row.power_on_w
        is_believed = stated_w is not None and stated_w > inverter.record.refuted_power_on_w
        return min(rating_w, stated_w or 0) if is_believed else rating_w

    def may_have_lost_timer(self, kind: str, now_s: float) -> bool:
        """Return whether an inverter is unreachable, and may still follow an earlier write."""
        end_s = self._contact_s.get(kind, -math.inf) + self._record.listing.settle_s
        return kind not in self.ready_inverters and now_s < end_s

    async def maintain_session(self, device: Device) -> None:
        """Reconnect for ever. Log each change of the device's state once."""
        failure_count, logged_reason = 0, ""
        fields = {"home": device.row.home, "kind": device.row.kind, "address": device.row.address}
        while True:
            event, delay_s = "device unreachable", RETRY_DELAYS_S[failure_count]
            try:
                started_s = read_monotonic_s()
                await device.open_session()
                if logged_reason:
                    _logger.info("device ready", extra=fields)
                logged_reason, reason = "", await device.wait_for_failure()
                if read_monotonic_s() > started_s + REFUSAL_RETRY_S:
                    failure_count, delay_s = 0, RETRY_DELAYS_S[0]
            except UnsupportedDeviceError as error:
                device.refusal = reason = str(error)
                event, delay_s = "device unsupported", REFUSAL_RETRY_S
            except DeviceError as error:
                reason = str(error)
            except Exception as error:  # one device's answer must not end the other homes
                reason = repr(error)
            if not logged_reason or (device.refusal == reason != logged_reason):
                _logger.warning(event, extra=fields | {"reason": reason})
                logged_reason = reason
            self._starting_devices.discard(device)
            failure_count = min(failure_count + 1, len(RETRY_DELAYS_S) - 1)
            await asyncio.sleep(delay_s)

    async def read_sample(self, limits: Limits, default: Limits) -> Sample | None:
        """Read every ready device. Return None if no inverter, or else no meter, has answered."""
        answered: list[Device] = []
        for device in self.devices:
            if device.is_ready:
                try:
                    await device.read_state()
                    answered.append(device)
                except DeviceError as error:
                    device.mark_failed(error)
        now_s = read_monotonic_s()
        previous_kinds = set(self.ready_inverters)
        self.ready_inverters = {
            kind: inverter for kind, inverter in self.inverters.items() if inverter in answered
        }
        if previous_kinds != set(self.ready_inverters):
            self.meter_trust.clear_history(len(self.ready_inverters) == len(self.inverters))
        self._contact_s |= dict.fromkeys(self.ready_inverters, now_s)
        if not (self.ready_inverters if self.inverters else answered):
            return None
        voltages_v = (device.voltage_v for device in reversed(answered))
        self.voltage_v = next((each for each in voltages_v if each > 0), math.nan)
        self.net_export_w = self.meter.power_w if self.meter in answered else math.nan
        sample = self._build_sample(now_s, limits)
        self._check_power_on(sample, default)
        return sample

    def _build_sample(self, now_s: float, limits: Limits) -> Sample:
        ratings_w = self._record.listing.ratings_w
        solar_w = max_solar_w = battery_w = min_battery_w = max_battery_w = 0.0
        if solar := self.ready_inverters.get("solar"):
            solar_w, max_solar_w = solar.power_w, min(solar.max_export_w, ratings_w["solar"])
        self.stored_wh = self.storable_wh = 0.0
        if battery := self.ready_inverters.get("battery"):
            battery_w = battery.power_w
            min_battery_w, max_battery_w = self._update_battery_range(battery)
        load_w = highest_load_w = solar_w + battery_w - self.net_export_w
        probe_w = probe_load_w = unmetered_w = 0.0
        if self.meter and self.inverters and not math.isnan(load_w):
            trust = self.meter_trust
            load_w = self._credit_load_w(self.meter, now_s, solar_w + battery_w, limits)
            probe_w, probe_load_w = trust.get_probe_w(), trust.compute_probe_load_w(limits.export_w)
            highest_load_w = trust.estimate.highest_w
        missing_kinds = self.inverters.keys() - self.ready_inverters.keys()
        tolerance_w = READING_TOLERANCE_W + 0.1 * sum(ratings_w.values())
        self.has_impossible_reading = not missing_kinds and highest_load_w < -tolerance_w
        is_measured = not (missing_kinds or self.has_impossible_reading or math.isnan(load_w))
        self.load_w = max(load_w, 0) if is_measured else math.nan
        if math.isnan(load_w):
            load_w = probe_load_w
            unmetered_w = sum(self._bound_missing_power_w(kind, now_s) for kind in missing_kinds)
        elif not missing_kinds:
            load_w = max(load_w, 0)
        battery_powers_w = battery_w, min_battery_w, max_battery_w
        return Sample(load_w, max(solar_w, 0), max_solar_w, *battery_powers_w, probe_w, unmetered_w)

    def _credit_load_w(self, meter: Meter, now_s: float, power_w: float, limits: Limits) -> float:
        trust = self.meter_trust
        inverters = self.ready_inverters.values()
        trust.estimate.record_settings((each.power_w, each.written_w) for each in inverters)
        load_w = trust.credit_load_w(now_s, power_w, meter.power_w, limits.export_w)
        self._record.trusted_meter = self._meter_key * trust.is_trusted
        if not trust.is_trusted:
            self.net_export_w = math.nan
        return load_w

    def _update_battery_range(self, battery: Inverter) -> tuple[float, float]:
        listing, fraction = self._record.listing, battery.charge_fraction
        if not (0 <= fraction <= 1 and battery.is_connected):
            return 0, 0
        capacity_wh = battery.capacity_wh if battery.capacity_wh > 0 else listing.battery_wh
        capacity_wh = min(capacity_wh, listing.battery_wh)
        self.stored_wh = capacity_wh * max(fraction - battery.row.reserve_percent / 100, 0)
        self.storable_wh = capacity_wh * (1 - fraction)
        rating_w = listing.ratings_w["battery"]
        return (
            -min(rating_w, battery.max_import_w, self.storable_wh / _MIN_OFFER_DURATION_H),
            min(rating_w, battery.max_export_w, self.stored_wh / _MIN_OFFER_DURATION_H),
        )

    def _bound_missing_power_w(self, kind: str, now_s: float) -> float:
        if self.may_have_lost_timer(kind, now_s):
            return self._record.listing.ratings_w[kind]
        return max(self.get_power_on_w(kind), self._record.max_reversion_w * (kind == "solar"))

    def _check_power_on(self, sample: Sample, default: Limits) -> None:
        """Stop believing a `power_on_w` that the inverter exceeds after a reset."""
        for kind, inverter in self.ready_inverters.items():
            was_reset, inverter.was_reset = inverter.was_reset, False
            if not was_reset or (stated_w := inverter.row.power_on_w) is None:
                continue
            if inverter.power_w < 0:
                allowed_w = max(stated_w, default.import_w) + sample.solar_w
            else:
                charge_w = max(-sample.battery_w, 0)
                allowed_w = max(stated_w, default.export_w) + max(sample.load_w, 0) + charge_w
            if abs(inverter.power_w) > allowed_w + READING_TOLERANCE_W:
                inverter.record.refuted_power_on_w = stated_w
                fields = {"home": inverter.row.home, "kind": kind, "power_w": inverter.power_w}
                _logger.warning("device exceeded its power_on_w after a reset", extra=fields)
