"""The newest telemetry of a shard's homes, and the gateways that it comes through."""

from dataclasses import dataclass
from functools import cached_property
from typing import Final

import numpy as np

from cellvpp.leases.terms import NO_LEASE_ID, LeaseId, LeaseRequest, Token
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.numerics.masks import (
    count_marked,
    expand_marks,
    find_spans,
    get_contiguous_start,
    get_selected_index,
)
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.energisation import merge_flags
from cellvpp.protocol.gateway_frames import (
    ARRAY_AXES,
    BLOCK_FIELDS,
    COUNTER_FIELDS,
    OFFLINE,
    Telemetry,
)

_CLOCK_DRIFT: Final = 0.02  # between two clocks
_ABSENT_VALUES: Final = {
    "reading_age_ms": UNKNOWN,
    "measured_w": UNKNOWN,
    "battery_energy_wh": UNKNOWN,
    "battery_storable_wh": UNKNOWN,
    "net_export_w": UNKNOWN,
    "net_export_var": UNKNOWN,
    "capabilities": 0,
    "import_limit_includes_load": 0,
    "estimated_load_w": UNKNOWN,
    "opposite_voltage_mpu": UNKNOWN,
    **dict.fromkeys((*COUNTER_FIELDS, "counter_epoch"), UNKNOWN),
    "is_solar_hidden": 0,
}


@dataclass(eq=False)
class Gateway(GatewayScope):
    """A gateway as one head knows it."""

    request: LeaseRequest | None = None  # None while its telemetry is missing or out of date
    is_responsive: bool = True  # see `GatewayMonitor`
    needs_defaults: bool = False  # as in its newest telemetry
    setpoints_id: LeaseId = NO_LEASE_ID  # likewise
    stored_wh: Int32Array | int = 0  # its part of its cells' totals
    storable_wh: Int32Array | int = 0
    delay_s: float = 0.0  # by which `request` was handled later than the fastest recent one

    def record_token(self, token: Token, now_s: float) -> None:
        previous, self.request = self.request, LeaseRequest(token, now_s)
        if previous and previous.token.boot_id == token.boot_id:
            elapsed_s = (1 + _CLOCK_DRIFT) * (token.time_s - previous.token.time_s)
            self.delay_s = max(self.delay_s + now_s - previous.received_s - elapsed_s, 0)
        else:
            self.delay_s = 0.0


class TelemetryStore:
    """One slot per home and device: newer telemetry overwrites older. Frames must be validated.

    Only `voltage_mpu` and the optional readings can be `UNKNOWN`.
    """

    def __init__(self, table: DeviceTable, gateways: dict[int, Gateway]) -> None:
        self.table = table
        self.gateways = gateways
        self.home_counts = np.diff(table.home_start)
        home_count, device_count = table.home_start[-1], len(table.home)
        self.status = np.full(home_count, OFFLINE, np.uint8)
        self.settled_id = np.zeros(home_count, np.int64)  # packed; 0 if none
        self.is_settled = np.zeros(home_count, np.bool_)  # inside its gateway's newest round
        self.default_w = np.zeros((2, home_count), np.int32)  # as the home has stored it
        self.load_w = np.zeros(home_count, np.int32)
        self.has_load_reading = np.zeros(home_count, np.bool_)  # if not, `load_w` is 0
        self.voltage_mpu = np.zeros(home_count, np.int32)
        self.powers = DeviceRanges(*np.zeros((3, device_count), np.int32))
        self.stored_wh = np.zeros(len(self.home_counts), np.int32)
        self.storable_wh = np.zeros(len(self.home_counts), np.int32)
        self.reading_age_ms, self.net_export_w, self.net_export_var = np.full(
            (3, home_count), UNKNOWN, np.int32
        )
        self.measured_w, self.battery_energy_wh, self.battery_storable_wh = np.full(
            (3, device_count), UNKNOWN, np.int32
        )
        self.capabilities = np.zeros(home_count, np.uint8)
        self.counters = np.full((len(COUNTER_FIELDS) + 1, home_count), UNKNOWN, np.int32)
        self.net_export_ws, self.change_ws, self.curtailed_dispatch_ws = self.counters[:-1]
        self.counter_epoch = self.counters[-1]
        self.is_solar_hidden = np.zeros(home_count, np.bool_)
        # (terms, blocks, homes) as `BLOCK_FIELDS`, with times on this clock and NaN for `UNKNOWN`.
        self.fetched_blocks: Float64Array | None = None  # until a home has fetched any
        self._present_readings: set[tuple[int, str]] = set()  # (gateway id, field name)

    # The lease that each polled home fetched last. A shard of direct homes allocates none of these.
    @cached_property
    def fetched_s(self) -> Float64Array:
        return np.full(len(self.status), -np.inf)

    @cached_property
    def fetched_expiry_s(self) -> Float64Array:
        return np.full(len(self.status), -np.inf)

    @cached_property
    def fetched_limits_w(self) -> Int32Array:
        return np.full((2, len(self.status)), UNKNOWN, np.int32)

    @cached_property
    def import_limit_includes_load(self) -> BoolArray:
        return np.zeros(len(self.status), np.bool_)

    @cached_property
    def estimated_load_w(self) -> Int32Array:
        return np.full(len(self.status), UNKNOWN, np.int32)

    @cached_property
    def opposite_voltage_mpu(self) -> Int32Array:
        return np.full(len(self.status), UNKNOWN, np.int32)

    def compute_voltage_range_mpu(self) -> tuple[Int32Array, Int32Array]:
        """Return each home's lowest and highest phase voltage. Both are `UNKNOWN`, or neither."""
        voltage_mpu = self.voltage_mpu
        if all(name != "opposite_voltage_mpu" for _, name in self._present_readings):
            return voltage_mpu, voltage_mpu
        is_known = (voltage_mpu != UNKNOWN) & (self.opposite_voltage_mpu != UNKNOWN)
        opposite_mpu = np.where(is_known, self.opposite_voltage_mpu, voltage_mpu)
        return np.minimum(voltage_mpu, opposite_mpu), np.maximum(voltage_mpu, opposite_mpu)

    def compute_expected_load_w(self, homes: slice = np.s_[:]) -> Int32Array:
        """Return `load_w` with the gateways' estimates of unknown loads. Not for leases."""
        if all(name != "estimated_load_w" for _, name in self._present_readings):
            return self.load_w[homes]
        estimated_w = self.estimated_load_w[homes].clip(0)
        return np.where(self.has_load_reading[homes], self.load_w[homes], estimated_w)

    def store(self, gateway: Gateway, frame: Telemetry, now_s: float) -> None:
        previous = gateway.request.token if gateway.request else None
        if previous and previous.boot_id == frame.token.boot_id and previous > frame.token:
            return
        gateway.record_token(frame.token, now_s)
        gateway.needs_defaults, gateway.setpoints_id = frame.needs_defaults, frame.setpoints_id
        homes = gateway.homes
        self.status[homes] = frame.status
        _store_derived_values(
            gateway.home_indices,
            (frame.settled_epoch, frame.settled_sequence, frame.load_w),
            max(frame.lease_id.pack(), 1),
            *(self.settled_id, self.is_settled, self.load_w, self.has_load_reading),
        )
        self.default_w[EXPORT, homes] = merge_flags(
            frame.default_export_w, frame.default_is_energised
        )
        self.default_w[IMPORT, homes] = frame.default_import_w
        self.voltage_mpu[homes] = frame.voltage_mpu
        self.powers.preferred_w[gateway.devices] = frame.preferred_w
        self.powers.minimum_w[gateway.devices] = frame.minimum_w
        self.powers.maximum_w[gateway.devices] = frame.maximum_w
        self.stored_wh[gateway.cells] += frame.stored_wh - gateway.stored_wh
        self.storable_wh[gateway.cells] += frame.storable_wh - gateway.storable_wh
        gateway.stored_wh, gateway.storable_wh = frame.stored_wh, frame.storable_wh
        self._store_optional_readings(gateway, frame)
        if frame.fetch_age_ms is not None:
            self._store_fetches(gateway, frame, frame.fetch_age_ms, now_s)

    def compute_reading_times_s(self) -> Float64Array:
        """Return the time of each home's measurements, or NaN if it is unknown."""
        read_s = np.empty(len(self.status))
        for gateway in self.gateways.values():
            received_s = float(gateway.request.received_s) if gateway.request else np.nan
            _store_reading_times(gateway.home_indices, self.reading_age_ms, received_s, read_s)
        return read_s

    def discard_older(self, oldest_s: float) -> None:
        """Treat the homes whose telemetry arrived before `oldest_s` as offline."""
        for gateway, request in self.list_requests():
            if request.received_s < oldest_s:
                gateway.request = None
                self.status[gateway.homes] = OFFLINE

    def list_requests(self) -> list[tuple[Gateway, LeaseRequest]]:
        """Return the gateways that are in contact, each with its newest token."""
        return [(gateway, gateway.request) for gateway in self.gateways.values() if gateway.request]

    def count_homes(self, is_counted: BoolArray) -> Int32Array:
        """Return each cell's number of marked homes."""
        return count_marked(is_counted, self.table.home_start)

    def find_cells(self, homes: Int64Array) -> Int64Array:
        """Return the cell of each of `homes`, which must be sorted."""
        return find_spans(homes, self.table.home_start)

    def expand_to_homes(self, cell_flags: BoolArray) -> BoolArray:
        return expand_marks(np.ascontiguousarray(cell_flags), self.table.home_start)

    def _store_fetches(
        self, gateway: Gateway, frame: Telemetry, age_ms: Int32Array, now_s: float
    ) -> None:
        """A home whose fetch is unknown, as after a restart of its gateway, keeps its values."""
        duration_ms, export_w, import_w = (
            np.full_like(age_ms, UNKNOWN) if values is None else values
            for values in (frame.fetched_duration_ms, frame.export_limit_w, frame.import_limit_w)
        )
        _store_fetched_leases(
            gateway.home_indices,
            (age_ms, duration_ms, export_w, import_w),
            float(now_s),
            *(self.fetched_s, self.fetched_expiry_s, self.fetched_limits_w),
        )
        self._store_blocks(gateway, frame, age_ms, now_s)

    def _store_blocks(
        self, gateway: Gateway, frame: Telemetry, age_ms: Int32Array, now_s: float
    ) -> None:
        if self.fetched_blocks is None:
            if frame.block_end_ms is None and frame.next_block_end_ms is None:
                return
            self.fetched_blocks = np.full((*np.shape(BLOCK_FIELDS)[::-1], len(self.status)), np.nan)
        absent = np.full_like(age_ms, UNKNOWN)
        for rows, names in zip(self.fetched_blocks.swapaxes(0, 1), BLOCK_FIELDS, strict=True):
            for row, name in zip(rows, names, strict=True):
                values = absent if (array := getattr(frame, name)) is None else array
                scale = (float(now_s), 1000.0) if name.endswith("_ms") else (0.0, 1.0)
                _store_terms(gateway.home_indices, age_ms, values, scale, row)

    def _store_optional_readings(self, gateway: Gateway, frame: Telemetry) -> None:
        for name, absent_value in _ABSENT_VALUES.items():
            rows, key = getattr(gateway, ARRAY_AXES[Telemetry][name]), (gateway.id, name)
            if (values := getattr(frame, name)) is not None:
                getattr(self, name)[rows] = values
                self._present_readings.add(key)
            elif key in self._present_readings:
                getattr(self, name)[rows] = absent_value
                self._present_readings.remove(key)


@inline_kernel
def pack_lease_id(epoch: int, sequence: int) -> int:
    """`LeaseId.pack` for kernels."""
    return int(np.int64(epoch) << 32 | sequence)


@noalias_kernel
def _store_derived_values(
    homes: Int64Array,
    reported: tuple[Int32Array, Int32Array, Int32Array],
    round_id: int,
    settled_id: Int64Array,
    is_settled: BoolArray,
    load_w: Int32Array,
    has_load_reading: BoolArray,
) -> None:
    """`reported` has the settled epoch, the settled sequence and the load of `homes`."""
    epoch, sequence, reported_w = reported
    first_home = get_contiguous_start(homes)
    for index in range(len(homes)):
        home = get_selected_index(homes, first_home, index)
        settled_id[home] = lease_id = pack_lease_id(epoch[index], sequence[index])
        is_settled[home] = lease_id >= round_id
        load_w[home] = max(reported_w[index], narrow_int32(0))
        has_load_reading[home] = reported_w[index] != UNKNOWN


@noalias_kernel
def _store_fetched_leases(
    homes: Int64Array,
    reported: tuple[Int32Array, Int32Array, Int32Array, Int32Array],
    now_s: float,
    fetched_s: Float64Array,
    expiry_s: Float64Array,
    limits_w: Int32Array,
) -> None:
    """`reported` has the age, the duration and the two limits of the last fetch of `homes`."""
    age_ms, duration_ms, export_w, import_w = reported
    first_home = get_contiguous_start(homes)
    for index in range(len(homes)):
        home = get_selected_index(homes, first_home, index)
        if age_ms[index] != UNKNOWN:
            fetched_s[home] = time_s = now_s - age_ms[index] / 1000
            end_s = time_s + max(duration_ms[index], 0) / 1000
            # A duration of 0 is a poll that found no lease, so the home had lapsed by then.
            expiry_s[home] = end_s if duration_ms[index] else min(expiry_s[home], end_s)
            limits_w[EXPORT, home], limits_w[IMPORT, home] = export_w[index], import_w[index]


@noalias_kernel
def _store_reading_times(
    homes: Int64Array, age_ms: Int32Array, received_s: float, read_s: Float64Array
) -> None:
    first_home = get_contiguous_start(homes)
    for index in range(len(homes)):
        home = get_selected_index(homes, first_home, index)
        read_s[home] = np.nan if age_ms[home] == UNKNOWN else received_s - age_ms[home] / 1000


@noalias_kernel
def _store_terms(
    homes: Int64Array,
    age_ms: Int32Array,
    values: Int32Array,
    scale: tuple[float, float],
    row: Float64Array,
) -> None:
    """Store `values` for the `homes` with a known fetch. `scale` has an offset and a divisor."""
    first_home = get_contiguous_start(homes)
    for index in range(len(homes)):
        if age_ms[index] != UNKNOWN:
            value = np.nan if values[index] == UNKNOWN else scale[0] + values[index] / scale[1]
            row[get_selected_index(homes, first_home, index)] = value
