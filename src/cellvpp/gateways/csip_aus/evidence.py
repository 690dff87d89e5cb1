"""Decides what a client has shown. The gateway counts nothing else.

A property that is not shown is unknown. An unknown value never gets a lease, releases one, or is
reported as a measurement. Where a client cannot show a property, the register or the operator's
`HomeSettings` stand in for it.

    property        shown by                                if it is not shown
    version         `Accept`, `Content-Type`, namespaces    the request is refused
    limits          `doeModesEnabled`                       no control, and no release
    other modes     `modesEnabled`                          the home lacks that capability
    ramp            `setGradW` in its settings              limits stay within a ramp of the default
    a meter's sign  the register, or a negative value       the power is unknown
    a battery's use a mode, its charge and its own meter    the home serves no block
    a control       the client's response                   the home is lapsed
    a reading's age `timePeriod` or `lastUpdateTime`        the reading releases nothing
"""

import math
import re
from enum import Enum, auto
from typing import Final

import msgspec
import numpy as np
from envoy_schema.server.schema.sep2.der import (
    ConnectStatusType,
    ConnectStatusTypeValue,
    DERControlType,
    DOESupportedMode,
)
from envoy_schema.server.schema.sep2.der_control_types import ActivePower, WattHour
from envoy_schema.server.schema.sep2.response import ResponseType
from msgspec.structs import replace
from numpy.typing import NDArray

from cellvpp.gateways.csip_aus import batteries
from cellvpp.gateways.csip_aus.access import HomeSettings
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.homes import POWER_TOLERANCE_W
from cellvpp.gateways.csip_aus.measurements import Measurement
from cellvpp.gateways.csip_aus.schema import DERCapability, DERSettings, DERStatus
from cellvpp.gateways.csip_aus.versions import DEFAULT_VERSION, STORAGE_VERSION
from cellvpp.numerics.arrays import EXPORT, IMPORT, MAX_HOME_POWER_W, Int32Array, UInt8Array
from cellvpp.protocol import home_faults

FIXED_VAR_MODE: Final = int(DERControlType.OP_MOD_FIXED_VAR)
ENERGISE_MODE: Final = int(DERControlType.OP_MOD_ENERGIZE)
_FIXED_POWER_MODE: Final = int(DERControlType.OP_MOD_FIXED_W)
_STORAGE_TARGET: Final = 1  # the bit of `VPPControlType`
_EXPORT_LIMIT: Final = int(DOESupportedMode.OP_MOD_EXPORT_LIMIT_W)
_IMPORT_LIMIT: Final = int(DOESupportedMode.OP_MOD_IMPORT_LIMIT_W)
_GENERATION_LIMIT: Final = int(DOESupportedMode.OP_MOD_GENERATION_LIMIT_W)
_MAX_OVERSIZING: Final = 2  # of registered panels against an inverter that has sent no `setMaxW`
# A reading is impossible if it exceeds a physical bound by this power plus this part of the rating.
_METER_ERROR_W: Final = 200
_METER_ERROR_FRACTION: Final = 0.1
_NOT_SUPPORTED: Final = 251  # a response status of IEEE 2030.5-2023, which py20305 sends


class Declarations(msgspec.Struct, frozen=True, omit_defaults=True):
    """A client's newest capability, settings and status. A bitmap that it omitted is None."""

    supported_modes: int | None = None  # `modesSupported`
    supported_limits: int | None = None  # `doeModesSupported`
    has_settings: bool = False
    enabled_modes: int | None = None  # `modesEnabled`
    enabled_limits: int | None = None  # `doeModesEnabled`
    rating_w: int | None = None  # `setMaxW`
    ramp_rate: int = 0  # `setGradW`, in 0.01% of `rating_w` per second; 0 for no ramp
    is_disconnected: bool = False
    is_storage_disconnected: bool = False  # `storConnectStatus`
    version: str = DEFAULT_VERSION  # of its settings
    supported_storage: int | None = None  # `vppModesSupported`
    enabled_storage: int | None = None  # `vppModesEnabled`
    # Its battery's highest discharge and charge, from its capability and from its settings:
    rated_rates_w: tuple[int | None, int | None] = (None, None)
    set_rates_w: tuple[int | None, int | None] = (None, None)
    reserve_wh: int | None = None  # `setMinWh`

    def apply_document(self, document: object, version: str) -> "Declarations":
        """Return the declarations after `document`. Raises `RequestError` if it is invalid."""
        if isinstance(document, DERCapability):
            return replace(
                self,
                supported_modes=_parse_bitmap(document.modesSupported or "0", "modesSupported"),
                supported_limits=_parse_bitmap(document.doeModesSupported, "doeModesSupported"),
                supported_storage=_parse_bitmap(document.vppModesSupported, "vppModesSupported"),
                rated_rates_w=_convert_rates_w(document, "rtg"),
            )
        if isinstance(document, DERSettings):
            if not 0 <= document.setGradW < 2**16:
                raise RequestError(f"setGradW must be from 0 to 65535, not {document.setGradW}")
            return replace(
                self,
                has_settings=True,
                enabled_modes=_parse_bitmap(document.modesEnabled, "modesEnabled"),
                enabled_limits=_parse_bitmap(document.doeModesEnabled, "doeModesEnabled"),
                # A client sends 0 while it cannot reach its inverter.
                rating_w=_convert_magnitude(document.setMaxW, "setMaxW") or None,
                version=version,
                enabled_storage=_parse_bitmap(document.vppModesEnabled, "vppModesEnabled"),
                set_rates_w=_convert_rates_w(document, "set"),
                reserve_wh=_convert_magnitude(document.setMinWh, "setMinWh"),
                ramp_rate=document.setGradW,
            )
        if isinstance(document, DERStatus):
            return replace(
                self,
                is_disconnected=_parse_disconnection(
                    document.connectStatus or document.genConnectStatus, self.is_disconnected
                ),
                is_storage_disconnected=_parse_disconnection(
                    document.storConnectStatus or document.connectStatus,
                    self.is_storage_disconnected,
                ),
            )
        return self

    def get_enabled_modes(self) -> int:
        return self._intersect_bitmaps(self.supported_modes, self.enabled_modes) or 0

    def get_served_modes(self) -> int:
        """Return the modes to put in controls: also those that are not known to be disabled."""
        return self.get_enabled_modes() if self.has_settings else self.supported_modes or 0

    def get_enabled_limits(self, settings: HomeSettings) -> int | None:
        limits = self._intersect_bitmaps(self.supported_limits, self.enabled_limits)
        if limits is None and settings.enabled_limits is not None:
            return self._intersect_bitmaps(self.supported_limits, settings.enabled_limits)
        return limits

    def get_battery_rates_w(self, default_w: int) -> list[int]:
        """Return the highest discharge and charge."""
        return [
            next(rate_w for rate_w in (*rates_w, default_w) if rate_w is not None)
            for rates_w in zip(self.set_rates_w, self.rated_rates_w, strict=True)
        ]

    def select_battery_mode(self, battery_w: int) -> int:
        """Clients disagree on the base of `opModFixedW`, so every base must be the battery's."""
        if self.is_storage_disconnected:
            return batteries.NO_MODE
        storage = self._intersect_bitmaps(self.supported_storage, self.enabled_storage) or 0
        if self.version == STORAGE_VERSION and storage & _STORAGE_TARGET:
            return batteries.STORAGE_TARGET_MODE
        rating_w = self.rating_w or 0
        has_one_base = set(self.get_battery_rates_w(rating_w)) == {rating_w}
        has_one_base &= math.isclose(rating_w, battery_w, rel_tol=_METER_ERROR_FRACTION)
        is_usable = rating_w and has_one_base and self.get_enabled_modes() & _FIXED_POWER_MODE
        return batteries.FIXED_POWER_MODE if is_usable else batteries.NO_MODE

    def compute_least_rating_w(self, installed_w: list[int]) -> float:
        """Return the lowest power to which the client's ramp rate may refer."""
        return self.rating_w or (installed_w[EXPORT] or max(*installed_w, 1)) / _MAX_OVERSIZING

    def _intersect_bitmaps(self, supported: int | None, enabled: int | None) -> int | None:
        """The schema makes `enabled` optional, so settings without it disable nothing."""
        if enabled is None:
            return supported if self.has_settings else None
        return enabled if supported is None else enabled & supported


def _parse_bitmap(text: str | None, name: str) -> int | None:
    if text is not None and not re.fullmatch("[0-9A-Fa-f]{1,8}", text):
        raise RequestError(f"{name} must be hexadecimal, not {text!r}")
    return None if text is None else int(text, 16)


def _parse_disconnection(status: ConnectStatusTypeValue | None, was_disconnected: bool) -> bool:
    if status is None:
        return was_disconnected
    return (
        not (_parse_bitmap(status.value, "the connect status") or 0) & ConnectStatusType.CONNECTED
    )


def _convert_magnitude(quantity: ActivePower | WattHour | None, name: str) -> int | None:
    if quantity is None:
        return None
    value, multiplier = quantity.value, quantity.multiplier
    if abs(multiplier) > 9 or not 0 <= value <= MAX_HOME_POWER_W / 10**multiplier:
        raise RequestError(f"{name} must be from 0 to {MAX_HOME_POWER_W}")
    return round(value * 10.0**multiplier)


def _convert_rates_w(document: object, prefix: str) -> tuple[int | None, int | None]:
    names = f"{prefix}MaxDischargeRateW", f"{prefix}MaxChargeRateW"
    discharge_w, charge_w = (_convert_magnitude(getattr(document, name), name) for name in names)
    return discharge_w, charge_w


def record_declarations(
    row: np.void, declarations: Declarations, settings: HomeSettings, settle_s: float
) -> None:
    """Write to `row` of the `HomeTable` what its client's declarations allow."""
    installed_w, limits = row["installed_w"].tolist(), declarations.get_enabled_limits(settings)
    required = _EXPORT_LIMIT * bool(installed_w[EXPORT]) | _IMPORT_LIMIT * bool(installed_w[IMPORT])
    row["disabled_limits"] = 0 if limits is None else ~limits & 0xFF
    row["is_leasable"] = limits is not None and not required & ~limits
    row["enabled_modes"] = declarations.get_enabled_modes()
    row["is_disconnected"] = declarations.is_disconnected
    if battery_w := int(row["battery_rating_w"]):
        row["battery_mode"] = declarations.select_battery_mode(battery_w)
        row["battery_rates_w"] = [
            min(rate_w, battery_w) for rate_w in declarations.get_battery_rates_w(battery_w)
        ]
        default_wh = batteries.DEFAULT_RESERVE_FRACTION * row["battery_capacity_wh"]
        reserve_wh = declarations.reserve_wh
        row["reserve_wh"] = default_wh if reserve_wh is None else reserve_wh
    rate_w_per_s = declarations.compute_least_rating_w(installed_w) * declarations.ramp_rate / 1e4
    row["ramp_span_w"] = rate_w_per_s * max(settle_s, 1) or math.inf
    set_fault(row, home_faults.UNKNOWN_LIMITS, limits is None)
    set_fault(row, home_faults.DISABLED_LIMIT, limits is not None and bool(required & ~limits))
    set_fault(row, home_faults.SLOW_RAMP, row["ramp_span_w"] + 1 < max(installed_w))


def find_charge_fraction(document: object) -> float | None:
    """Return the state of charge in a `DERStatus`. Raises `RequestError` if it is invalid."""
    if not (isinstance(document, DERStatus) and (status := document.stateOfChargeStatus)):
        return None
    if not 0 <= status.value <= 10_000:
        raise RequestError(f"stateOfChargeStatus must be from 0 to 10000, not {status.value}")
    return status.value / 10_000


def set_fault(row: np.void, fault: int, is_present: bool) -> None:
    row["faults"] = int(row["faults"]) & ~fault | fault * bool(is_present)


def compute_held_defaults_w(rows: NDArray[np.void]) -> Int32Array:
    """Return each home's export and import default as its enabled limits enforce it, (homes, 2)."""
    defaults_w, disabled = rows["served_default_w"].copy(), rows["disabled_limits"]
    np.maximum(
        defaults_w[:, EXPORT], 0, out=defaults_w[:, EXPORT], where=disabled & _GENERATION_LIMIT != 0
    )
    is_disabled = (disabled[:, None] & [_EXPORT_LIMIT, _IMPORT_LIMIT] != 0) & (
        rows["installed_w"] > 0
    )
    return np.where(is_disabled, np.maximum(defaults_w, rows["installed_w"]), defaults_w)


def compute_faults(rows: NDArray[np.void]) -> UInt8Array:
    """Return each home's `home_faults`. Only a negative limit needs the generation limit."""
    is_negative = (rows["default_w"][:, EXPORT] < 0) & (rows["installed_w"][:, EXPORT] > 0)
    is_disabled = is_negative & (rows["disabled_limits"] & _GENERATION_LIMIT != 0)
    return np.asarray(rows["faults"] | is_disabled * np.uint8(home_faults.DISABLED_LIMIT))


class ControlState(Enum):
    """What a response shows of its control."""

    UNCHANGED = auto()
    RECEIVED = auto()
    STARTED = auto()
    COMPLETED = auto()
    WITHDRAWN = auto()  # it ended because the server cancelled or superseded it
    REFUSED = auto()  # the client opted out, aborted or rejected it


_CONTROL_STATES: Final[dict[int | None, ControlState]] = {
    None: ControlState.UNCHANGED,
    ResponseType.USER_ACKNOWLEDGED_EVENT: ControlState.UNCHANGED,
    ResponseType.EVENT_RECEIVED: ControlState.RECEIVED,
    ResponseType.EVENT_STARTED: ControlState.STARTED,
    ResponseType.USER_CHOSE_OPT_IN: ControlState.RECEIVED,
    ResponseType.EVENT_COMPLETED: ControlState.COMPLETED,
    ResponseType.EVENT_PARTIAL_COMPLETE_USER_OPT_IN: ControlState.COMPLETED,
    ResponseType.EVENT_CANCELLED: ControlState.WITHDRAWN,
    ResponseType.EVENT_SUPERSEDED: ControlState.WITHDRAWN,
}


def classify_response(status: int | None) -> ControlState:
    """Any status that does not show compliance is a refusal. Raises `RequestError`."""
    if status not in (None, _NOT_SUPPORTED, *ResponseType):
        raise RequestError(f"status {status} is reserved")
    return _CONTROL_STATES.get(status, ControlState.REFUSED)


def compute_meter_error_w(installed_w: list[int]) -> float:
    return _METER_ERROR_W + _METER_ERROR_FRACTION * max(installed_w)


def interpret_measurement(
    row: np.void, measurement: Measurement, settings: HomeSettings
) -> Measurement:
    """Return `measurement` with the powers whose sign is known, and that `row`'s home can have.

    It adds the devices' powers to `values`, and sets the faults of `row`.
    """
    installed_w, values = row["installed_w"].tolist(), dict(measurement.values)
    error_w = compute_meter_error_w(installed_w)
    powers_w = _orient_device_powers([*measurement.device_powers_w.values()], installed_w, settings)
    has_unknown_sign = len(powers_w) < len(measurement.device_powers_w)
    generation_w = sum(power_w for power_w in powers_w if power_w > 0)
    is_impossible = generation_w > installed_w[EXPORT] + error_w
    is_impossible |= generation_w - sum(powers_w) > installed_w[IMPORT] + error_w
    has_devices = bool(powers_w) and measurement.is_complete and not is_impossible
    max_export_w = sum(powers_w) if has_devices else installed_w[EXPORT]
    if not measurement.is_site_signed and "site_export_w" in values:
        # The value may be a magnitude. It is an import only if the home cannot export that much.
        values.pop("site_export_var", None)
        magnitude_w = abs(values["site_export_w"])
        if max_export_w <= POWER_TOLERANCE_W or magnitude_w > max_export_w + error_w:
            is_impossible |= values["site_export_w"] > POWER_TOLERANCE_W
            values["site_export_w"] = -magnitude_w
        else:
            has_unknown_sign = True
            del values["site_export_w"]
    is_impossible |= values.get("site_export_w", -math.inf) > max_export_w + error_w
    if powers_w and not is_impossible:
        values["device_export_w"] = sum(powers_w)
        if len(powers_w) > 1:
            values["generation_w"] = generation_w
        by_meter_w = dict(zip(measurement.device_powers_w, powers_w, strict=True))
        battery_w = batteries.select_battery_power_w(row, by_meter_w)
        if abs(battery_w) <= row["battery_rating_w"] + error_w:
            values["battery_w"] = battery_w
    set_fault(row, home_faults.UNKNOWN_SIGN, has_unknown_sign)
    set_fault(row, home_faults.IMPOSSIBLE_READING, is_impossible)
    set_fault(row, home_faults.SILENT_METER, measurement.has_silent_meter)
    return measurement._replace(
        values=values,
        is_complete=measurement.is_complete and not (has_unknown_sign or is_impossible),
        is_trusted=measurement.is_trusted and not is_impossible,
    )


def _orient_device_powers(
    powers_w: list[float], installed_w: list[int], settings: HomeSettings
) -> list[float]:
    """Return `powers_w` with export positive, or none if their sign is unknown.

    Clients disagree on a device meter's sign for every `flowDirection`.
    """
    if settings.device_sign:
        return [settings.device_sign * power_w for power_w in powers_w]
    if not all(installed_w):
        return [math.copysign(power_w, -1 if installed_w[IMPORT] else 1) for power_w in powers_w]
    return powers_w if all(abs(power_w) <= POWER_TOLERANCE_W for power_w in powers_w) else []
