"""Figures for display, which pass from cells through feeders to the dispatcher."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.market.offers import sum_by_parent
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.protocol.timing import Timing

MAX_LISTED_ALARM_COUNT: Final = 20


class GridHealth(NamedTuple):
    """A row per cell or feeder. No decision depends on these figures."""

    voltage_pu: Float32Array  # (rows, 2) lowest and highest; NaN without telemetry
    headroom_w: Int64Array  # (rows, 2) export and import; for a cell, its grant
    leased_w: Int64Array  # (rows, 2)
    leased_home_count: Int64Array  # (rows,) homes whose telemetry says that they hold a lease
    lapsed_home_count: Int64Array  # (rows,) homes whose telemetry says that they hold none
    alarm_cell_count: Int64Array  # (rows,)
    alarms: list[str]  # of all rows; at most `MAX_LISTED_ALARM_COUNT`


class HealthTable:
    """The newest figures of a head's children. A child's home counts expire with its offer."""

    def __init__(self, row_count: int, timing: Timing) -> None:
        self._validity_s = timing.offer_validity_s
        self._expiry_s = np.full(row_count, -np.inf)
        self._alarms_by_first_row: dict[int, list[str]] = {}
        self._health = GridHealth(
            voltage_pu=np.full((row_count, 2), np.nan, np.float32),
            headroom_w=np.zeros((row_count, 2), np.int64),
            leased_w=np.zeros((row_count, 2), np.int64),
            leased_home_count=np.zeros(row_count, np.int64),
            lapsed_home_count=np.zeros(row_count, np.int64),
            alarm_cell_count=np.zeros(row_count, np.int64),
            alarms=[],
        )

    def update_rows(
        self, first_row: int, health: GridHealth, is_present: BoolArray, now_s: float
    ) -> None:
        rows = first_row + np.flatnonzero(is_present)
        for stored, figures in zip(self._health, health, strict=True):
            if isinstance(stored, np.ndarray):
                stored[rows] = np.asarray(figures)[is_present]
        self._expiry_s[rows] = now_s + self._validity_s
        self._alarms_by_first_row[first_row] = health.alarms

    def get_health(self, now_s: float) -> GridHealth:
        health, is_fresh = self._health, self._expiry_s > now_s
        alarms = [text for _, texts in sorted(self._alarms_by_first_row.items()) for text in texts]
        return health._replace(
            leased_home_count=health.leased_home_count * is_fresh,
            lapsed_home_count=health.lapsed_home_count * is_fresh,
            alarms=alarms[:MAX_LISTED_ALARM_COUNT],
        )


def summarise_feeders(
    cells: GridHealth, cell_start: Int32Array, headroom_w: Int64Array
) -> GridHealth:
    lowest_pu = np.fmin.reduceat(cells.voltage_pu[:, 0], cell_start[:-1])
    highest_pu = np.fmax.reduceat(cells.voltage_pu[:, 1], cell_start[:-1])
    return GridHealth(
        np.column_stack([lowest_pu, highest_pu]),
        headroom_w,
        sum_by_parent(cells.leased_w, cell_start),
        sum_by_parent(cells.leased_home_count, cell_start),
        sum_by_parent(cells.lapsed_home_count, cell_start),
        sum_by_parent(cells.alarm_cell_count, cell_start),
        cells.alarms,
    )
