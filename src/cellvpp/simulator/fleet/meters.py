"""The meter readings and change notices of a shard's homes, as their gateway receives them."""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import (
    REMEMBERED,
    ControllerState,
    HomePowers,
    compute_baseline_w,
    sum_devices,
)
from cellvpp.market.offers import sum_by_parent, sum_spans
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import (
    CHANGE_SERIES_S,
    COARSE_SPAN_S,
    FINE_SERIES_S,
    MAX_CHANGE_POINT_COUNT,
    ChangePoint,
)
from cellvpp.simulator.fleet.actuation import compute_baseline, get_devices
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.uplink import Uplink, compute_buckets

CHANGE_THRESHOLD_W: Final = 100
_LINK_DELAY_S: Final = 10  # by which the end of a series may lag
_THINNED_POINT_COUNT: Final = 192

# Rows of a reading.
_CHANGE: Final = 0
_NET_EXPORT: Final = 1
_HOME_COUNT: Final = 2
_FIRST_KIND: Final = 3  # each kind's power, then its change, then the available solar power
_ROW_COUNT: Final = _FIRST_KIND + 2 * KIND_COUNT + 1
# The sums have one more row before those of the kinds.
_MEAN_AGE: Final = 3
_KIND_POWER: Final = slice(4, 4 + KIND_COUNT)
_KIND_CHANGE: Final = slice(4 + KIND_COUNT, 4 + 2 * KIND_COUNT)
_AVAILABLE_SOLAR: Final = _KIND_CHANGE.stop
_POLLED_NET_EXPORT: Final = _AVAILABLE_SOLAR + 1  # only the sums have this row

_BLOCK_LENGTH: Final = 400  # homes whose readings stay in the first-level cache


class _Senders(NamedTuple):
    home_start: Int32Array
    is_reachable: BoolArray
    buckets: UInt8Array  # of each home's link delay
    bucket_count: int


class Meters:
    """Homes send a reading at every physics step. Without link delay, they are read on demand."""

    def __init__(
        self,
        measured: HomePowers,
        state: ControllerState,
        home_start: Int32Array,
        is_direct: BoolArray,
        feeder_ids: list[int],
        cell_start: Int32Array,
    ) -> None:
        """`cell_start` divides the cells among `feeder_ids`."""
        self._feeder_ids, self._cell_start = feeder_ids, cell_start
        self._is_direct = is_direct
        self._polled_homes = np.flatnonzero(~is_direct)
        self._polled_start = self._polled_homes.searchsorted(home_start)
        # The polled homes' last reports and their sums. Row `_MEAN_AGE` is unused.
        self._reports = np.zeros((_POLLED_NET_EXPORT, len(self._polled_homes)))
        self._report_sums = np.zeros((_POLLED_NET_EXPORT, len(home_start) - 1))
        self._measured, self._state = measured, state
        _read_meters(measured, state, self._polled_homes[:0])  # loads the kernel before the run
        self._readings, self._changes = Uplink(home_start, _ROW_COUNT), Uplink(home_start, 1)
        self._home_start, self._buckets = home_start, np.zeros(home_start[-1], np.uint8)
        self.has_kind_sums = False
        self._is_reachable = is_direct.copy()
        self._delay_s: Float32Array | None = None
        self._noticed_w = np.zeros(home_start[-1], np.int32)
        self._factor = np.ones(len(home_start) - 1, np.float32)
        self._is_frozen = np.zeros(len(self._factor), np.bool_)
        self.change_points: list[ChangePoint] = []
        self.feeder_points: dict[int, list[ChangePoint]] = {}  # by id
        self._count_feeder_homes()
        self._frozen_sums = np.zeros((_POLLED_NET_EXPORT + 1, len(self._factor)), np.int32)

    @property
    def has_delay(self) -> bool:
        return self._delay_s is not None

    def set_impairments(self, impairments: Impairments | None) -> None:
        self._is_reachable[:] = self._is_direct & (~impairments.is_offline if impairments else True)
        self._count_feeder_homes()
        previous_s = self._delay_s
        delay_s = self._delay_s = impairments.delay_s if impairments else None
        if delay_s is not previous_s and np.any(delay_s != previous_s):
            self._buckets[:] = 0 if delay_s is None else compute_buckets(delay_s)
            for uplink in (self._readings, self._changes):
                uplink.set_bucket_count(int(self._buckets.max()) + 1)

    def set_faults(self, factor: Float32Array, is_frozen: BoolArray, now_s: float) -> None:
        """Multiply each cell's powers by `factor`, or repeat its present reading."""
        if is_frozen.any():
            self._frozen_sums = self._read_sums(now_s)
        self._factor, self._is_frozen = factor, is_frozen

    def send_samples(self, now_s: float) -> Int32Array:
        """Run one physics step. Return each cell's number of change notices that have arrived."""
        if self.has_delay:
            self._send_readings(now_s)
        self._changes.send_sample(
            _count_changes(self._measured, self._get_senders(), self._noticed_w), now_s
        )
        counts: Int32Array = self._changes.pop_arrivals(now_s)[0]
        return counts

    def record_energy(self, change_ws: Int32Array, start_s: float, end_s: float) -> None:
        """Add a span of the reachable direct homes' energy."""
        cell_ws = sum_spans(change_ws * self._is_reachable, self._home_start) * self._factor
        frozen_ws = self._frozen_sums[_CHANGE] * (end_s - start_s)
        cell_ws = np.where(self._is_frozen, frozen_ws, cell_ws)
        point = ChangePoint(end_s, round(cell_ws.sum()), sum(self._feeder_counts))
        self.change_points = _append_point(self.change_points, point, start_s)
        feeder_ws, series = sum_by_parent(cell_ws, self._cell_start).tolist(), self.feeder_points
        for key, sum_ws, count in zip(
            self._feeder_ids, feeder_ws, self._feeder_counts, strict=True
        ):
            point = ChangePoint(end_s, round(sum_ws), count)
            series[key] = _append_point(series.get(key, []), point, start_s)

    def list_change_points(
        self, arrived_s: float, feeder_id: int | None = None
    ) -> list[ChangePoint]:
        """Return the spans that ended by `arrived_s`, whose readings every link has delivered."""
        points = self.change_points if feeder_id is None else self.feeder_points.get(feeder_id, [])
        return [each for each in points if each.time_s <= arrived_s][-MAX_CHANGE_POINT_COUNT:]

    def record_reports(self, is_due: BoolArray, is_served: BoolArray) -> None:
        """Replace the reports of the polled homes that are due. One that is not served has none."""
        columns = np.flatnonzero(is_due[self._polled_homes])
        homes = self._polled_homes[columns]
        readings = _read_meters(self._measured, self._state, homes).astype(np.float64)
        reports = np.insert(readings, _MEAN_AGE, 0, axis=0) * is_served[homes]
        reports[_KIND_CHANGE] = reports[_AVAILABLE_SOLAR] = 0  # they cover only direct homes
        cells = self._polled_start.searchsorted(columns, side="right") - 1
        np.add.at(self._report_sums.T, cells, (reports - self._reports[:, columns]).T)
        self._reports[:, columns] = reports

    def read_arrays(self, now_s: float) -> list[Any]:
        """Return the arrays of a `MeterReading`, in the order of its fields."""
        sums = self._read_sums(now_s)
        if not self.has_kind_sums:
            return [*sums[: _MEAN_AGE + 1]]
        kinds_w = (sums[rows].T.ravel() for rows in (_KIND_POWER, _KIND_CHANGE))
        last_rows = [_POLLED_NET_EXPORT, _AVAILABLE_SOLAR]  # after `estimated_home_count`
        return [*sums[: _MEAN_AGE + 1], *kinds_w, None, *sums[last_rows]]

    def _count_feeder_homes(self) -> None:
        first_homes = self._home_start[self._cell_start]
        self._feeder_counts = sum_spans(self._is_reachable.astype(np.int32), first_homes).tolist()

    def _read_sums(self, now_s: float) -> Int32Array:
        if not self.has_delay:
            self._send_readings(now_s)
        totals, kinds = np.split(self._readings.sum_newest(now_s), [_FIRST_KIND])
        age_ms = 1000 * self._readings.sum_ages_s(_HOME_COUNT, now_s) / totals[_HOME_COUNT].clip(1)
        true_sums = np.vstack([totals, age_ms, kinds]) + self._report_sums
        sums = np.vstack([true_sums, self._report_sums[_NET_EXPORT]]) * self._factor
        sums[_HOME_COUNT] = true_sums[_HOME_COUNT]
        sums[_MEAN_AGE] = np.where(totals[_HOME_COUNT], age_ms, UNKNOWN)
        return np.where(self._is_frozen, self._frozen_sums, np.rint(sums).astype(np.int32))

    def _send_readings(self, now_s: float) -> None:
        sums = _sum_readings(self._measured, self._state, self._get_senders(), self.has_kind_sums)
        self._readings.send_sample(sums, now_s)

    def _get_senders(self) -> _Senders:
        bucket_count = self._readings.bucket_count
        return _Senders(self._home_start, self._is_reachable, self._buckets, bucket_count)


def _append_point(
    points: list[ChangePoint], point: ChangePoint, start_s: float
) -> list[ChangePoint]:
    points = points or [ChangePoint(start_s, 0, 0)]
    if point.time_s > points[-1].time_s:
        points.append(point)
    return _thin_points(points) if len(points) > _THINNED_POINT_COUNT else points


def _thin_points(points: list[ChangePoint]) -> list[ChangePoint]:
    """Drop the points before `CHANGE_SERIES_S`, and merge those before `FINE_SERIES_S`."""
    end_s = points[-1].time_s - _LINK_DELAY_S
    kept = [each for each in points if each.time_s > end_s - CHANGE_SERIES_S]
    thinned = kept[:2]
    for point in kept[2:]:
        start_s, last = thinned[-2].time_s, thinned[-1]
        if point.time_s > min(end_s - FINE_SERIES_S, start_s + COARSE_SPAN_S):
            thinned.append(point)
            continue
        weight = (point.time_s - last.time_s) / (point.time_s - start_s)
        home_count = round(last.home_count + weight * (point.home_count - last.home_count))
        thinned[-1] = ChangePoint(point.time_s, last.change_ws + point.change_ws, home_count)
    return thinned


@inline_kernel
def _to_unsigned(index: int) -> int:
    """An unsigned index needs no wraparound check, which prevents vectorisation."""
    return np.uint64(index)  # type: ignore[return-value]


@inline_kernel
def _locate_reading(row: int, column: int) -> int:
    """A block is flat, so that its rows need constant offsets instead of a register each."""
    return _to_unsigned(row * _BLOCK_LENGTH) + _to_unsigned(column)


@inline_kernel
def _locate_total(bucket: int, row: int) -> int:
    return _to_unsigned(bucket * _ROW_COUNT + row)


@inline_kernel
def _read_totals(
    measured: HomePowers, state: ControllerState, home: int, block: Int32Array, column: int
) -> None:
    total_w = sum_devices(measured.actual_w, home)
    block[_locate_reading(_CHANGE, column)] = total_w - compute_baseline_w(measured, state, home)
    block[_locate_reading(_NET_EXPORT, column)] = total_w - measured.load_w[home]
    block[_locate_reading(_HOME_COUNT, column)] = 1


@inline_kernel
def _read_devices(
    measured: HomePowers, state: ControllerState, home: int, block: Int32Array, column: int
) -> None:
    baseline_w = compute_baseline(measured, state.remembered_w, home).power_w
    battery_w, ev_charger_w, solar_w = get_devices(measured.actual_w, home)
    rounding_w = measured.rounding_w[REMEMBERED, home]
    block[_locate_reading(_FIRST_KIND, column)] = battery_w
    block[_locate_reading(_FIRST_KIND + 1, column)] = ev_charger_w
    block[_locate_reading(_FIRST_KIND + 2, column)] = solar_w
    block[_locate_reading(_FIRST_KIND + 3, column)] = battery_w - baseline_w[0]
    block[_locate_reading(_FIRST_KIND + 4, column)] = ev_charger_w - baseline_w[1] - rounding_w
    block[_locate_reading(_FIRST_KIND + 5, column)] = solar_w - baseline_w[2]
    block[_locate_reading(_FIRST_KIND + 6, column)] = get_devices(measured.preferred_w, home)[2]


@kernel
def _read_meters(measured: HomePowers, state: ControllerState, homes: Int64Array) -> Int32Array:
    readings = np.empty((_ROW_COUNT, len(homes)), np.int32)
    block = np.empty(_ROW_COUNT * _BLOCK_LENGTH, np.int32)
    for column, home in enumerate(homes):
        _read_totals(measured, state, _to_unsigned(home), block, 0)
        _read_devices(measured, state, _to_unsigned(home), block, 0)
        for row in range(_ROW_COUNT):
            readings[row, column] = block[_locate_reading(row, 0)]
    return readings


@kernel
def _sum_readings(
    measured: HomePowers, state: ControllerState, senders: _Senders, has_kinds: bool
) -> Int32Array:
    """Return the sums of the reachable homes' readings, of shape (buckets, rows, cells)."""
    home_start, bucket_count = senders.home_start, senders.bucket_count
    sums = np.empty((bucket_count, _ROW_COUNT, len(home_start) - 1), np.int32)
    totals = np.zeros((bucket_count + 1) * _ROW_COUNT, np.int32)  # unreachable homes come last
    block = np.zeros(_ROW_COUNT * _BLOCK_LENGTH, np.int32)
    cell = 0
    for start in range(0, home_start[-1], _BLOCK_LENGTH):
        length = min(home_start[-1] - start, _BLOCK_LENGTH)
        for column in range(length):
            _read_totals(measured, state, _to_unsigned(start + column), block, column)
        for column in range(length * has_kinds):
            _read_devices(measured, state, _to_unsigned(start + column), block, column)
        while cell < sums.shape[2]:
            first, stop = max(home_start[cell] - start, 0), home_start[cell + 1] - start
            columns = range(_to_unsigned(first), _to_unsigned(min(stop, length)))
            _add_readings(block, columns, _to_unsigned(start), senders, totals)
            if stop > length:
                break
            for bucket in range(bucket_count):
                for row in range(_ROW_COUNT):
                    sums[bucket, row, _to_unsigned(cell)] = totals[_locate_total(bucket, row)]
            totals.fill(0)
            cell += 1
    return sums


@inline_kernel
def _add_readings(
    block: Int32Array, columns: range, first_home: int, senders: _Senders, totals: Int32Array
) -> None:
    if senders.bucket_count == 1:
        for row in range(_ROW_COUNT):
            total = totals[row]
            for column in columns:  # this loop vectorises
                reading = block[_locate_reading(row, column)]
                total = narrow_int32(total + reading * senders.is_reachable[first_home + column])
            totals[row] = total
        return
    for column in columns:
        home = first_home + column
        bucket = max(senders.buckets[home], senders.bucket_count * (not senders.is_reachable[home]))
        for row in range(_ROW_COUNT):
            totals[_locate_total(bucket, row)] += block[_locate_reading(row, column)]


@kernel
def _count_changes(measured: HomePowers, senders: _Senders, noticed_w: Int32Array) -> Int32Array:
    """Count the homes whose solar plus EV demand has left `noticed_w`, as (buckets, 1, cells)."""
    has_changed = np.empty_like(senders.is_reachable)
    for home in range(len(noticed_w)):
        _, ev_charger_w, solar_w = get_devices(measured.preferred_w, home)
        power_w, previous_w = narrow_int32(solar_w + ev_charger_w), noticed_w[home]
        distance_w = abs(narrow_int32(power_w - previous_w))
        is_notified = senders.is_reachable[home] & (distance_w > CHANGE_THRESHOLD_W)
        noticed_w[home] = power_w if is_notified else previous_w
        has_changed[home] = is_notified
    counts = np.zeros((senders.bucket_count, 1, len(senders.home_start) - 1), np.int32)
    for cell in range(counts.shape[2]):
        has_any_changed = False
        for index in get_span(senders.home_start, cell):  # this loop vectorises
            has_any_changed |= has_changed[index]
        if has_any_changed:
            for index in get_span(senders.home_start, cell):
                counts[senders.buckets[index], 0, cell] += has_changed[index]
    return counts
