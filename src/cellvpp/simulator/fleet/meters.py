"""The meter readings and change notices of a shard's homes, as their gateway receives them."""

from typing import Any, Final

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.market.offers import sum_by_parent
from cellvpp.numerics.arrays import KIND_COUNT, UNKNOWN, BoolArray, Float32Array, Int32Array
from cellvpp.protocol.gateway_frames import (
    CHANGE_SERIES_S,
    COARSE_SPAN_S,
    FINE_SERIES_S,
    MAX_CHANGE_POINT_COUNT,
    ChangePoint,
)
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.readings import (
    CHANGE,
    FIRST_KIND,
    HOME_COUNT,
    NET_EXPORT,
    ROW_COUNT,
    Senders,
    count_changes,
    read_meters,
    sum_marked,
    sum_readings,
)
from cellvpp.simulator.fleet.uplink import Uplink, compute_buckets

_LINK_DELAY_S: Final = 10  # by which the end of a series may lag
_THINNED_POINT_COUNT: Final = 192
_MAX_THINNED_COUNT: Final = 240
_BURST_SPAN_S: Final = 0.4  # two spans are longer, so the recent ones are at most 150

# The sums have one more row than a reading, before those of the kinds.
_MEAN_AGE: Final = 3
_KIND_POWER: Final = slice(4, 4 + KIND_COUNT)
_KIND_CHANGE: Final = slice(4 + KIND_COUNT, 4 + 2 * KIND_COUNT)
_AVAILABLE_SOLAR: Final = _KIND_CHANGE.stop
_POLLED_NET_EXPORT: Final = _AVAILABLE_SOLAR + 1  # only the sums have this row
_REPORT_ROW_COUNT: Final = FIRST_KIND + KIND_COUNT  # the later rows cover only direct homes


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
        # The polled homes' last reports and their sums, in which row `_MEAN_AGE` is unused.
        self._reports = np.zeros((_REPORT_ROW_COUNT, len(self._polled_homes)), np.int32)
        self._report_sums = np.zeros((_POLLED_NET_EXPORT, len(home_start) - 1))
        self._measured, self._state = measured, state
        read_meters(measured, state, self._polled_homes[:0])  # loads the kernel before the run
        self._readings, self._changes = Uplink(home_start, ROW_COUNT), Uplink(home_start, 1)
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
            count_changes(self._measured, self._get_senders(), self._noticed_w), now_s
        )
        counts: Int32Array = self._changes.pop_arrivals(now_s)[0]
        return counts

    def record_energy(self, change_ws: Int32Array, start_s: float, end_s: float) -> None:
        """Add a span of the reachable direct homes' energy."""
        cell_ws = sum_marked(change_ws, self._is_reachable, self._home_start) * self._factor
        frozen_ws = self._frozen_sums[CHANGE] * (end_s - start_s)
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

    def list_series_ids(self, own_ids: list[int], now_s: float) -> list[int]:
        """Add to `own_ids` the feeders that had homes here in the last `CHANGE_SERIES_S`."""
        return own_ids + [
            feeder_id
            for feeder_id, points in self.feeder_points.items()
            if feeder_id not in own_ids
            and any(each.home_count and each.time_s > now_s - CHANGE_SERIES_S for each in points)
        ]

    def record_reports(self, is_due: BoolArray, is_served: BoolArray) -> None:
        """Replace the reports of the polled homes that are due. One that is not served has none."""
        columns = np.flatnonzero(is_due[self._polled_homes])
        homes = self._polled_homes[columns]
        reports = read_meters(self._measured, self._state, homes)[:_REPORT_ROW_COUNT]
        reports *= is_served[homes]
        cells = self._polled_start.searchsorted(columns, side="right") - 1
        changes = np.insert(reports - self._reports[:, columns], _MEAN_AGE, 0, axis=0)
        np.add.at(self._report_sums[: len(changes)].T, cells, changes.T.astype(np.float64))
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
        self._feeder_counts = sum_marked(
            self._is_reachable, self._is_reachable, first_homes
        ).tolist()

    def _read_sums(self, now_s: float) -> Int32Array:
        if not self.has_delay:
            self._send_readings(now_s)
        totals, kinds = np.split(self._readings.sum_newest(now_s), [FIRST_KIND])
        age_ms = 1000 * self._readings.sum_ages_s(HOME_COUNT, now_s) / totals[HOME_COUNT].clip(1)
        true_sums = np.vstack([totals, age_ms, kinds]) + self._report_sums
        sums = np.vstack([true_sums, self._report_sums[NET_EXPORT]]) * self._factor
        sums[HOME_COUNT] = true_sums[HOME_COUNT]
        sums[_MEAN_AGE] = np.where(totals[HOME_COUNT], age_ms, UNKNOWN)
        return np.where(self._is_frozen, self._frozen_sums, np.rint(sums).astype(np.int32))

    def _send_readings(self, now_s: float) -> None:
        sums = sum_readings(self._measured, self._state, self._get_senders(), self.has_kind_sums)
        self._readings.send_sample(sums, now_s)

    def _get_senders(self) -> Senders:
        bucket_count = self._readings.bucket_count
        return Senders(self._home_start, self._is_reachable, self._buckets, bucket_count)


def _append_point(
    points: list[ChangePoint], point: ChangePoint, start_s: float
) -> list[ChangePoint]:
    points = points or [ChangePoint(start_s, 0, 0)]
    if point.time_s > points[-1].time_s:
        points.append(point)
    if len(points) > _THINNED_POINT_COUNT:
        points = _thin_points(points, 0.0)
    return _thin_points(points, _BURST_SPAN_S) if len(points) > _MAX_THINNED_COUNT else points


def _thin_points(points: list[ChangePoint], fine_span_s: float) -> list[ChangePoint]:
    """Drop the points before `CHANGE_SERIES_S`, and merge those before `FINE_SERIES_S`.

    Later ones are merged into spans of at most `fine_span_s`.
    """
    end_s = points[-1].time_s - _LINK_DELAY_S
    kept = [each for each in points if each.time_s > end_s - CHANGE_SERIES_S]
    thinned = kept[:2]
    for point in kept[2:]:
        start_s, last = thinned[-2].time_s, thinned[-1]
        if point.time_s > start_s + (
            fine_span_s if point.time_s > end_s - FINE_SERIES_S else COARSE_SPAN_S
        ):
            thinned.append(point)
            continue
        weight = (point.time_s - last.time_s) / (point.time_s - start_s)
        home_count = round(last.home_count + weight * (point.home_count - last.home_count))
        thinned[-1] = ChangePoint(point.time_s, last.change_ws + point.change_ws, home_count)
    return thinned
