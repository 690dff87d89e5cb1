"""Validates each frame from a gateway, before any other part of the head reads it.

A fault raises an alarm, and affects only the gateway, cell or home that it belongs to:

    a wrong array length, token or lease id     the frame is dropped
    a lease id that was never issued            no home of the frame releases a lease
    an unknown status, an implausible voltage   the home counts as offline
    a power or an energy beyond its rating      it is clipped to the rating
    a confirmation beyond the home's ratings    the home has not answered
    a meter reading beyond the cell's ratings   the cell has no reading
"""

import math
from collections.abc import Callable
from typing import Any, Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellvpp.arrays import BoolArray
from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore, check_lengths
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseId
from cellvpp.market.devices import DeviceRanges
from cellvpp.model.valid_ranges import ABSOLUTE_TOLERANCE, MAX_LOAD_W, ValidRange, ValidRanges
from cellvpp.protocol.gateway_frames import (
    ARRAY_AXES,
    LEASED,
    NO_ANSWER,
    OFFLINE,
    SETTLED,
    Acknowledgement,
    ChangeNotice,
    FieldFrame,
    MeterReading,
    Telemetry,
)

_STATUS: Final = ValidRange(*np.array([[OFFLINE], [SETTLED]] * 2, np.uint8))
_VOLTAGE_MPU: Final = ValidRange(*np.array([[500], [1500]] * 2, np.int16))
_LOAD_W: Final = ValidRange(
    *np.array([[0], [MAX_LOAD_W], [-ABSOLUTE_TOLERANCE], [MAX_LOAD_W]], np.int16)
)
_MAX_LEASE_ID: Final = LeaseId.unpack(np.iinfo(np.int64).max)


class FrameValidator:
    """Never changes a frame's own arrays. `get_lease_id` returns the head's newest round."""

    def __init__(
        self,
        register: ValidRanges,
        telemetry: TelemetryStore,
        alarms: AlarmTable,
        get_lease_id: Callable[[], LeaseId],
    ) -> None:
        self._register = register
        self._telemetry = telemetry
        self._alarms = alarms
        self._get_lease_id = get_lease_id

    def validate_frame(self, gateway: Gateway, frame: FieldFrame) -> FieldFrame | None:
        """Return `frame` with every value in its valid range, or None if it is unusable."""
        try:
            _check_structure(gateway, frame)
        except ProtocolError as error:
            # Closing only this node's connection would move the head, and the fault would follow.
            name = type(frame).__name__
            self._alarms.set_gateway_alarm(gateway, name, f"sent an invalid {name}: {error}")
            return None
        match frame:
            case Acknowledgement():
                return self._validate_acknowledgement(gateway, frame)
            case Telemetry():
                return self._validate_telemetry(gateway, frame)
            case MeterReading():
                return self._validate_meter_reading(gateway, frame)
            case ChangeNotice():
                valid = self._register.cell_home_count.select_rows(gateway.cells)
                counts = self._clip_values(gateway, frame, "changed_home_count", valid)
                return replace(frame, changed_home_count=counts)

    def _validate_telemetry(self, gateway: Gateway, frame: Telemetry) -> Telemetry:
        status = frame.status.copy()
        for name, valid in (("status", _STATUS), ("voltage_mpu", _VOLTAGE_MPU)):
            status[self._report_faults(gateway, frame, name, valid, status != OFFLINE)] = OFFLINE
        if frame.lease_id > (newest_id := self._get_lease_id()):
            np.minimum(status, LEASED, out=status)
            self._alarms.set_gateway_alarm(
                gateway,
                "lease_id",
                f"reports lease_id = {list(frame.lease_id)}, but the newest is {list(newest_id)}",
            )
        is_online = status != OFFLINE
        energy_wh = self._register.cell_energy_wh.select_rows(gateway.cells)
        return replace(
            frame,
            status=status,
            load_w=self._clip_values(gateway, frame, "load_w", _LOAD_W, is_online),
            stored_wh=self._clip_values(gateway, frame, "stored_wh", energy_wh),
            storable_wh=self._clip_values(gateway, frame, "storable_wh", energy_wh),
            **self._validate_powers(gateway, frame, is_online)._asdict(),
        )

    def _validate_powers(
        self, gateway: Gateway, frame: Telemetry, is_online: BoolArray
    ) -> DeviceRanges:
        rated_w = self._register.device_w.select_rows(gateway.devices)
        offered_w = ValidRange(frame.minimum_w, frame.maximum_w, frame.minimum_w, frame.maximum_w)
        self._report_faults(gateway, frame, "preferred_w", offered_w, is_online)
        preferred_w = _clip_to_range(frame.preferred_w, rated_w)
        minimum_w = self._clip_values(gateway, frame, "minimum_w", rated_w, is_online)
        maximum_w = self._clip_values(gateway, frame, "maximum_w", rated_w, is_online)
        return DeviceRanges(
            preferred_w, np.minimum(minimum_w, preferred_w), np.maximum(maximum_w, preferred_w)
        )

    def _validate_acknowledgement(
        self, gateway: Gateway, frame: Acknowledgement
    ) -> Acknowledgement:
        valid = self._register.home_change_w.select_rows(gateway.homes)
        has_answered = frame.confirmed_w != NO_ANSWER
        faults = self._report_faults(gateway, frame, "confirmed_w", valid, has_answered)
        if not len(faults):
            return frame
        confirmed_w = frame.confirmed_w.copy()
        confirmed_w[faults] = NO_ANSWER
        return replace(frame, confirmed_w=confirmed_w)

    def _validate_meter_reading(self, gateway: Gateway, frame: MeterReading) -> MeterReading:
        if frame.home_count is None:
            frame = replace(frame, home_count=self._telemetry.count_online_homes()[gateway.cells])
        ranges = {
            "change_w": self._register.cell_change_w,
            "net_export_w": self._register.cell_net_export_w,
            "home_count": self._register.cell_home_count,
        }
        is_valid = np.ones(gateway.cell_count, np.bool_)
        for name, valid in ranges.items():
            faults = self._report_faults(gateway, frame, name, valid.select_rows(gateway.cells))
            is_valid[faults] = False
        return replace(frame, **{name: getattr(frame, name) * is_valid for name in ranges})

    def _clip_values(
        self,
        gateway: Gateway,
        frame: FieldFrame,
        name: str,
        valid: ValidRange,
        is_reporting: BoolArray | None = None,
    ) -> NDArray[Any]:
        self._report_faults(gateway, frame, name, valid, is_reporting)
        return _clip_to_range(getattr(frame, name), valid)

    def _report_faults(
        self,
        gateway: Gateway,
        frame: FieldFrame,
        name: str,
        valid: ValidRange,
        is_reporting: BoolArray | None = None,
    ) -> NDArray[np.intp]:
        """Set an alarm for the values of field `name` beyond the thresholds; return their indices.

        `is_reporting` marks those of the gateway's homes whose values count.
        """
        values, axis = getattr(frame, name), ARRAY_AXES[type(frame)][name]
        faults = np.flatnonzero((values < valid.low_threshold) | (values > valid.high_threshold))
        owners = faults + getattr(gateway, axis).start
        if axis == "devices":
            owners = self._telemetry.table.home[owners]
        if is_reporting is not None:
            is_counted = is_reporting[owners - gateway.homes.start]
            faults, owners = faults[is_counted], owners[is_counted]
        if len(faults):
            columns = np.broadcast_arrays(values, valid.minimum, valid.maximum)
            self._alarms.set_alarm(
                gateway,
                "cell" if axis == "cells" else "home",
                owners,
                f"reports {name} = {{}}, outside {{}} to {{}}",
                [column[faults] for column in columns],
            )
        return faults


def _clip_to_range(values: NDArray[Any], valid: ValidRange) -> NDArray[Any]:
    clipped: NDArray[Any] = np.minimum(np.maximum(values, valid.minimum), valid.maximum)
    return clipped


def _check_structure(gateway: Gateway, frame: FieldFrame) -> None:
    check_lengths(frame, gateway)
    if isinstance(frame, Telemetry | Acknowledgement):
        epoch, sequence = frame.lease_id
        if not (0 <= epoch <= _MAX_LEASE_ID.epoch and 0 <= sequence <= _MAX_LEASE_ID.sequence):
            raise ProtocolError(f"lease_id = {[epoch, sequence]} is out of range")
    if isinstance(frame, Telemetry) and not math.isfinite(frame.token.time_s):
        raise ProtocolError(f"token has time_s = {frame.token.time_s}, which is not finite")
