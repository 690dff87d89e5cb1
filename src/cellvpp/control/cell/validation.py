"""Validates each frame from a gateway, before any other part of the head reads it.

A fault raises an alarm, and affects only the gateway, cell or home that it belongs to:

    a wrong array length, token or lease id     the frame is dropped
    a lease id that was never issued            the home releases no lease
    an unknown status, an implausible voltage   the home counts as offline
    a power, energy or default beyond a rating  it is clipped to the rating
    an impossible load or optional reading      it is unknown
    a confirmation beyond the home's ratings    the home has not answered
    a meter reading beyond the cell's ratings   the cell has no reading
    an impossible `change_series`               the gateway has none

An `UNKNOWN` value is no fault. Where the head needs a value, it gets one that offers nothing.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from itertools import chain
from typing import Any, Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore, pack_lease_id
from cellvpp.control.shard_model import ShardModel
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.market.devices import DeviceRanges
from cellvpp.model.gateway_scope import find_shard_indices
from cellvpp.model.valid_ranges import (
    ABSOLUTE_TOLERANCE,
    RELATIVE_TOLERANCE,
    FieldRange,
    RatedRange,
    ValidRanges,
    create_exact_range,
    find_outside,
)
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    MAX_HOME_POWER_W,
    NO_GENERATION_W,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel, noalias_kernel
from cellvpp.numerics.masks import select_known
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.checksums import list_false_ids
from cellvpp.protocol.gateway_frames import (
    ARRAY_AXES,
    AVAILABILITY_READING,
    BLOCK_CONTROL,
    BLOCK_FIELDS,
    ENERGISATION_CONTROL,
    FINE_SERIES_S,
    GATEWAY_DEPENDENCE,
    LEASED,
    MAX_CHANGE_POINT_COUNT,
    OFFLINE,
    PULSE_CONTROL,
    REACTIVE_CONTROL,
    VOLT_VAR_DISABLED,
    Acknowledgement,
    ChangeNotice,
    ChangePoint,
    FieldFrame,
    MeterReading,
    RegisterRequest,
    Telemetry,
    check_lengths,
)
from cellvpp.protocol.home_faults import ALARM_TEXTS

_STATUS: Final = create_exact_range(OFFLINE, LEASED)
_VOLTAGE_MPU: Final = create_exact_range(500, 1500)
_LIMIT_W: Final = create_exact_range(0, MAX_HOME_POWER_W)
_EXPORT_LIMIT_W: Final = create_exact_range(NO_GENERATION_W, MAX_HOME_POWER_W)
_MAX_SERIES_AGE_S: Final = 86_400
_MAX_FORMER_FEEDER_COUNT: Final = 64  # in `feeder_series`, which a model change has taken away
_AGE_MS: Final = create_exact_range(0, 86_400_000)
_BLOCK_TIME_MS: Final = create_exact_range(-2 * 86_400_000, 2 * 86_400_000)
_BATTERY_CHANGE_W: Final = create_exact_range(-MAX_HOME_POWER_W, MAX_HOME_POWER_W)
_BLOCK_RANGES: Final = {
    name: valid
    for names in BLOCK_FIELDS
    for name, valid in zip(
        names, (_BLOCK_TIME_MS, _BLOCK_TIME_MS, _LIMIT_W, _LIMIT_W, _BATTERY_CHANGE_W), strict=True
    )
}
_CAPABILITIES: Final = (
    ENERGISATION_CONTROL
    | REACTIVE_CONTROL
    | VOLT_VAR_DISABLED
    | BLOCK_CONTROL
    | AVAILABILITY_READING
    | PULSE_CONTROL
    | GATEWAY_DEPENDENCE
)
_TOLERANCE_256THS: Final = int(256 * RELATIVE_TOLERANCE)
_MAX_LEASE_ID: Final = LeaseId.unpack(np.iinfo(np.int64).max)  # of envelopes
_MAX_SEQUENCE: Final = np.iinfo(np.int64).max  # of a dispatch


def convert_points(points: list[ChangePoint]) -> Float64Array:
    """Return the fields of `points` as rows. `np.array` takes four times as long for tuples."""
    field_count = len(ChangePoint._fields)
    values = np.fromiter(chain.from_iterable(points), np.float64, field_count * len(points))
    return values.reshape(-1, field_count).T


class FrameValidator:
    """Never changes a frame's own arrays. `get_lease_id` returns the head's newest round."""

    def __init__(
        self,
        model: ShardModel,
        telemetry: TelemetryStore,
        alarms: AlarmTable,
        get_lease_id: Callable[[], LeaseId],
        max_home_count: int,
    ) -> None:
        """No gateway had more than `max_home_count` homes in an earlier model version."""
        self._max_home_count = max_home_count
        self._first_tokens: dict[int, Token] = {}  # by gateway id, of its present boot
        self._ranges = ValidRanges(model.grid.homes, model.devices, model.possible_load_va)
        self._default_ranges = _create_default_ranges(model)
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
            case RegisterRequest():
                return frame
            case ChangeNotice():
                valid = self._ranges.sums.cell_home_count.select_rows(gateway.cells)
                counts = self._clip_values(gateway, frame, "changed_home_count", valid)
                return replace(frame, changed_home_count=counts)

    def _validate_telemetry(self, gateway: Gateway, frame: Telemetry) -> Telemetry:
        status = frame.status.copy()
        for name, valid in (("status", _STATUS), ("voltage_mpu", _VOLTAGE_MPU)):
            status[self._report_faults(gateway, frame, name, valid, status != OFFLINE)] = OFFLINE
        is_online = status != OFFLINE
        if frame.faults is not None:
            self._report_home_faults(gateway, frame.faults * is_online)
        energy_wh = self._ranges.sums.cell_energy_wh.select_rows(gateway.cells)
        load_w = self._validate_load(gateway, frame, is_online)
        max_series_count = gateway.lengths["cells"] + _MAX_FORMER_FEEDER_COUNT
        frame = self._mark_unknown_solar(gateway, frame)
        if self._first_tokens.setdefault(gateway.id, frame.token).boot_id != frame.token.boot_id:
            self._first_tokens[gateway.id] = frame.token
        return replace(
            frame,
            status=status,
            **self._validate_releases(gateway, frame, is_online),
            **self._validate_readings(gateway, frame, is_online),
            **{
                name: self._validate_default(gateway, frame, name, valid, is_online)
                for name, valid in _select_ranges(gateway, frame, self._default_ranges)
            },
            load_w=load_w,
            change_series=self._validate_change_series(gateway, frame, frame.change_series),
            feeder_series=[
                (feeder_id, self._validate_change_series(gateway, frame, points))
                for feeder_id, points in frame.feeder_series[:max_series_count]
            ],
            stored_wh=self._clip_values(gateway, frame, "stored_wh", energy_wh),
            storable_wh=self._clip_values(gateway, frame, "storable_wh", energy_wh),
            **self._validate_powers(gateway, frame, is_online)._asdict(),
        )

    def _mark_unknown_solar(self, gateway: Gateway, frame: Telemetry) -> Telemetry:
        """Set `is_solar_hidden` where the available power is unknown, so that 0 is not night."""
        if frame.preferred_w.min(initial=0) > UNKNOWN:
            return frame
        table = self._telemetry.table
        devices = find_shard_indices(gateway.devices, np.flatnonzero(frame.preferred_w == UNKNOWN))
        kinds = (table.band_start.searchsorted(devices, side="right") - 1) % KIND_COUNT
        is_hidden = np.zeros(len(frame.status), np.uint8)
        if frame.is_solar_hidden is not None:
            is_hidden[:] = frame.is_solar_hidden
        is_hidden[gateway.home_indices.searchsorted(table.home[devices[kinds == SOLAR]])] = 1
        return replace(frame, is_solar_hidden=is_hidden)

    def _validate_load(
        self, gateway: Gateway, frame: Telemetry, is_online: BoolArray
    ) -> Int32Array:
        """An impossible load is unknown, because a clipped one would release or take capacity."""
        possible_w, load_w = self._ranges.home_load_w.select_rows(gateway.homes), frame.load_w
        if len(outside := find_outside(load_w, possible_w.minimum, possible_w.maximum)):
            self._report_faults(gateway, frame, "load_w", possible_w, is_online)
            load_w = load_w.copy()
            load_w[outside] = UNKNOWN
        return load_w

    def _validate_default(
        self, gateway: Gateway, frame: Telemetry, name: str, valid: FieldRange, is_online: BoolArray
    ) -> Int32Array:
        """The range `valid` has no tolerance, so only faults need clipping."""
        default_w = select_known(getattr(frame, name), is_online)
        if len(faults := self._report_faults(gateway, frame, name, valid, is_online)):
            default_w[faults] = _clip_to_range(default_w[faults], valid.select_rows(faults))
        return default_w

    def _validate_change_series(
        self, gateway: Gateway, frame: Telemetry, points: list[ChangePoint]
    ) -> list[ChangePoint]:
        if len(points) < 2:
            return []
        times_s, energy_ws, home_counts = convert_points(points)
        # Each home's energy is rounded.
        largest_w = self._ranges.sums.cell_change_w.high_threshold[gateway.cells].sum()
        largest_ws = largest_w * np.diff(times_s) + len(gateway.home_indices)
        is_valid = (np.diff(times_s) > 0) & (abs(energy_ws[1:]) <= largest_ws)
        # Only spans from about its first frame or earlier can be of another model version.
        is_recent = times_s[:-1] > self._first_tokens[gateway.id].time_s + FINE_SERIES_S
        max_counts = np.where(is_recent, len(gateway.home_indices), self._max_home_count)
        is_valid &= (home_counts[1:] >= 0) & (home_counts[1:] <= max_counts)
        ages_s = frame.token.time_s - times_s
        is_timely = ((ages_s >= 0) & (ages_s <= _MAX_SERIES_AGE_S)).all()
        if is_valid.all() and is_timely and len(times_s) <= MAX_CHANGE_POINT_COUNT:
            return points
        message = "sent a change_series with an impossible time, energy or home count"
        self._alarms.set_gateway_alarm(gateway, "change_series", message)
        return []

    def _report_home_faults(self, gateway: Gateway, faults: UInt8Array) -> None:
        homes = np.flatnonzero(faults)
        for bit, text in ALARM_TEXTS.items():
            if len(affected := homes[faults[homes] & bit != 0]):
                self._alarms.set_alarm(gateway, "home", gateway.home_indices[affected], text)

    def _validate_releases(
        self, gateway: Gateway, frame: Telemetry, is_online: BoolArray
    ) -> dict[str, Any]:
        newest_id, epoch, sequence = (
            self._get_lease_id(),
            frame.settled_epoch,
            frame.settled_sequence,
        )
        is_issued = _mark_issued(epoch, sequence, newest_id.pack())
        for name in list_false_ids(frame, newest_id.epoch):
            text = f"reports {name} = {list(getattr(frame, name))}, which was never issued"
            self._alarms.set_gateway_alarm(gateway, name, text)
        if frame.lease_id > newest_id:
            is_issued[:] = False
            self._alarms.set_gateway_alarm(
                gateway,
                "lease_id",
                f"reports lease_id = {list(frame.lease_id)}, but the newest is {list(newest_id)}",
            )
        elif len(faults := np.flatnonzero(is_online > is_issued)):
            self._alarms.set_alarm(
                gateway,
                "home",
                gateway.home_indices[faults],
                "reports that it has settled in lease [{}, {}], which was never issued",
                [epoch[faults], sequence[faults]],
            )
        is_valid = is_issued & is_online
        if is_valid.all():
            return {}
        return {
            "settled_epoch": select_known(epoch, is_valid),
            "settled_sequence": select_known(sequence, is_valid),
        }

    def _validate_readings(
        self, gateway: Gateway, frame: Telemetry, is_online: BoolArray
    ) -> dict[str, Any]:
        ranges: dict[str, FieldRange] = {
            "reading_age_ms": _AGE_MS,
            "measured_w": self._ranges.device_w,
            "battery_energy_wh": self._ranges.device_energy_wh,
            "battery_storable_wh": self._ranges.device_energy_wh,
            "net_export_w": self._ranges.home_net_export_w,
            "net_export_var": self._ranges.home_net_export_var,
            "opposite_voltage_mpu": _VOLTAGE_MPU,
            "fetch_age_ms": _AGE_MS,
            "fetched_duration_ms": _AGE_MS,
            "estimated_load_w": self._ranges.home_load_w,
            "export_limit_w": _EXPORT_LIMIT_W,
            "import_limit_w": _LIMIT_W,
            **_BLOCK_RANGES,
        }
        readings: dict[str, Any] = {
            name: self._discard_faults(gateway, frame, name, valid, is_online)
            for name, valid in _select_ranges(gateway, frame, ranges)
        }
        if frame.capabilities is not None:
            readings["capabilities"] = frame.capabilities & _CAPABILITIES
        return readings

    def _validate_powers(
        self, gateway: Gateway, frame: Telemetry, is_online: BoolArray
    ) -> DeviceRanges:
        rated_w = self._ranges.device_w.select_rows(gateway.devices)
        powers = DeviceRanges(frame.preferred_w, frame.minimum_w, frame.maximum_w)
        clipped = DeviceRanges(*np.empty((len(powers), len(frame.preferred_w)), np.int32))
        if not _clip_powers(powers, rated_w.minimum, rated_w.maximum, clipped):
            return clipped
        frame = _replace_unknown_powers(frame)
        offered_w = create_exact_range(frame.minimum_w, frame.maximum_w)
        for name, valid in (
            ("preferred_w", offered_w),
            ("minimum_w", rated_w),
            ("maximum_w", rated_w),
        ):
            self._report_faults(gateway, frame, name, valid, is_online)
        powers = DeviceRanges(frame.preferred_w, frame.minimum_w, frame.maximum_w)
        _clip_powers(powers, rated_w.minimum, rated_w.maximum, clipped)
        return clipped

    def _validate_acknowledgement(
        self, gateway: Gateway, frame: Acknowledgement
    ) -> Acknowledgement:
        largest_w = self._ranges.largest_home_change_w[gateway.homes]
        if not _count_larger(frame.confirmed_w, largest_w):
            return frame
        valid = RatedRange(-largest_w, largest_w)
        return replace(
            frame, confirmed_w=self._discard_faults(gateway, frame, "confirmed_w", valid)
        )

    def _validate_meter_reading(self, gateway: Gateway, frame: MeterReading) -> MeterReading:
        required = {
            "change_w": self._ranges.sums.cell_change_w,
            "net_export_w": self._ranges.sums.cell_net_export_w,
            "home_count": self._ranges.sums.cell_home_count,
        }
        optional = {
            "mean_age_ms": _AGE_MS,
            "estimated_home_count": self._ranges.sums.cell_home_count,
            "polled_net_export_w": self._ranges.sums.cell_net_export_w,
            "available_solar_w": self._ranges.sums.cell_change_w,
            "kind_power_w": self._ranges.sums.band_power_w,
            "kind_change_w": self._ranges.sums.band_change_w,
        }
        sums = {
            name: self._discard_faults(gateway, frame, name, valid)
            for name, valid in _select_ranges(gateway, frame, required | optional)
        }
        has_reading = np.all([sums[name] != UNKNOWN for name in required], axis=0)
        sums |= {name: sums[name] * has_reading for name in required}
        if (counts := sums.get("estimated_home_count")) is not None:
            sums["estimated_home_count"] = np.where(
                counts == UNKNOWN, sums["home_count"], np.minimum(counts, sums["home_count"])
            )
        return replace(frame, **sums)

    def _discard_faults(
        self,
        gateway: Gateway,
        frame: FieldFrame,
        name: str,
        valid: FieldRange,
        is_reporting: BoolArray | None = None,
    ) -> Int32Array:
        values: Int32Array = getattr(frame, name)
        if len(faults := self._report_faults(gateway, frame, name, valid, is_reporting)):
            values = values.copy()
            values[faults] = UNKNOWN
        return values

    def _clip_values(
        self, gateway: Gateway, frame: FieldFrame, name: str, valid: FieldRange
    ) -> NDArray[Any]:
        self._report_faults(gateway, frame, name, valid)
        return _clip_to_range(getattr(frame, name), valid)

    def _report_faults(
        self,
        gateway: Gateway,
        frame: FieldFrame,
        name: str,
        valid: FieldRange,
        is_reporting: BoolArray | None = None,
    ) -> NDArray[np.intp]:
        """Set an alarm for the values of field `name` beyond the thresholds; return their indices.

        `is_reporting` marks those of the gateway's homes whose values count.
        """
        values, axis = getattr(frame, name), ARRAY_AXES[type(frame)][name]
        if not len(faults := valid.find_faults(values)):
            return faults
        owners = find_shard_indices(getattr(gateway, axis), faults)
        if axis == "devices":
            owners = self._telemetry.table.home[owners].astype(np.int64)
        elif axis == "bands":
            owners = owners // KIND_COUNT
        if is_reporting is not None:
            is_counted = is_reporting[gateway.home_indices.searchsorted(owners)]
            faults, owners = faults[is_counted], owners[is_counted]
        if len(faults):
            columns = np.broadcast_arrays(values, valid.minimum, valid.maximum)
            self._alarms.set_alarm(
                gateway,
                "cell" if axis in ("cells", "bands") else "home",
                owners,
                f"reports {name} = {{}}, outside {{}} to {{}}",
                [column[faults] for column in columns],
            )
        return faults


def _create_default_ranges(model: ShardModel) -> dict[str, FieldRange]:
    """A home may still have the configured default after a model has lowered its ratings.

    The tolerance keeps a clipped value above the home's proper default, which is then sent again.
    """
    planning = model.tiers.planning
    configured_w = np.multiply(1000, [[planning.default_export_kw], [planning.default_import_kw]])
    largest_w = np.maximum(model.register.installed_w, configured_w.astype(np.int32))
    export_w, import_w = (largest_w + ABSOLUTE_TOLERANCE).clip(max=MAX_HOME_POWER_W)
    return {
        "default_export_w": create_exact_range(NO_GENERATION_W, export_w),
        "default_import_w": create_exact_range(0, import_w),
    }


def _select_ranges(
    gateway: Gateway, frame: FieldFrame, ranges: Mapping[str, FieldRange]
) -> Iterator[tuple[str, FieldRange]]:
    """Yield the gateway's rows of the range of each field that `frame` has."""
    for name, valid in ranges.items():
        if getattr(frame, name) is not None:
            rows = getattr(gateway, ARRAY_AXES[type(frame)][name])
            yield name, valid.select_rows(rows) if valid.minimum.ndim else valid


def _replace_unknown_powers(frame: Telemetry) -> Telemetry:
    """An unknown end of a range becomes the preferred power. Without that, all three are 0."""
    powers_w = {name: getattr(frame, name) for name in DeviceRanges._fields}
    if all(power_w.min(initial=0) > UNKNOWN for power_w in powers_w.values()):
        return frame
    is_known = frame.preferred_w != UNKNOWN
    for name, power_w in powers_w.items():
        powers_w[name] = np.where(power_w == UNKNOWN, frame.preferred_w, power_w) * is_known
    return replace(frame, **powers_w)


@kernel
def _count_larger(values: Int32Array, bounds: Int32Array) -> int:
    """Count the known values whose magnitude exceeds their bound. Dispatch waits for this pass."""
    count = 0
    for index in range(len(values)):
        value, bound = values[index], bounds[index]
        count += (value > bound) | ((value < narrow_int32(-bound)) & (value != UNKNOWN))
    return count


@noalias_kernel
def _clip_powers(
    powers: DeviceRanges, lowest_w: Int32Array, highest_w: Int32Array, clipped: DeviceRanges
) -> int:
    """Fill `clipped` with `powers` inside the ratings, and with ranges around the preferred power.

    Return the number of devices that may have a fault or an `UNKNOWN` power.
    """
    count = narrow_int32(0)
    for index in range(len(lowest_w)):
        low_w, high_w, power_w = lowest_w[index], highest_w[index], powers.preferred_w[index]
        minimum_w, maximum_w = powers.minimum_w[index], powers.maximum_w[index]
        margin_w = narrow_int32(max(narrow_int32(-low_w), high_w) * _TOLERANCE_256THS) >> 8
        is_suspect = (power_w < minimum_w) | (power_w > maximum_w)
        is_suspect |= minimum_w < narrow_int32(low_w - margin_w)
        count = narrow_int32(count + (is_suspect | (maximum_w > narrow_int32(high_w + margin_w))))
        clipped.preferred_w[index] = power_w = min(max(power_w, low_w), high_w)
        clipped.minimum_w[index] = min(max(minimum_w, low_w), power_w)
        clipped.maximum_w[index] = max(min(maximum_w, high_w), power_w)
    return count


@kernel
def _mark_issued(epoch: Int32Array, sequence: Int32Array, newest_id: int) -> BoolArray:
    """Mark the lease ids up to the packed `newest_id`. One with a negative part packs below 0."""
    is_issued = np.empty(len(epoch), np.bool_)
    for home in range(len(epoch)):
        lease_id = pack_lease_id(epoch[home], sequence[home])
        is_issued[home] = (lease_id >= 0) & (lease_id <= newest_id)
    return is_issued


def _clip_to_range(values: NDArray[Any], valid: FieldRange) -> NDArray[Any]:
    clipped: NDArray[Any] = np.minimum(np.maximum(values, valid.minimum), valid.maximum)
    return clipped


def _check_structure(gateway: Gateway, frame: FieldFrame) -> None:
    check_lengths(frame, gateway.lengths)
    if isinstance(frame, Telemetry | Acknowledgement):
        epoch, sequence = frame.lease_id
        max_sequence = _MAX_LEASE_ID.sequence if isinstance(frame, Telemetry) else _MAX_SEQUENCE
        if not (0 <= epoch <= _MAX_LEASE_ID.epoch and 0 <= sequence <= max_sequence):
            raise ProtocolError(f"lease_id = {[epoch, sequence]} is out of range")
    if isinstance(frame, Acknowledgement) and not 0 <= (frame.remaining_s or 0) < math.inf:
        raise ProtocolError(f"remaining_s = {frame.remaining_s} is negative or not finite")
    if isinstance(frame, Telemetry) and not math.isfinite(frame.token.time_s):
        raise ProtocolError(f"token has time_s = {frame.token.time_s}, which is not finite")
