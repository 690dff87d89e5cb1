"""Describes a shard's anomalies to users."""

import numpy as np

from cellvpp.control.cell.anomalies.monitor import AnomalyMonitor, EvidenceTable
from cellvpp.grid.ids import IdList
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Int64Array
from cellvpp.protocol.anomalies import AnomalyList, CellAnomaly, HomeAnomaly
from cellvpp.protocol.requests import ListAnomalies


def list_anomalies(
    monitor: AnomalyMonitor, grid: Grid, request: ListAnomalies, now_s: float
) -> AnomalyList:
    cells, homes = monitor.cells.rank_elements(now_s), monitor.homes.rank_elements(now_s)
    if request.element:
        axis, element_id = request.element
        position = getattr(grid.ids, axis).index(element_id)
        home_start = grid.lv.connection_start
        span = np.array([position, position + 1])
        span = grid.mv.connection_start[span] if axis == "feeders" else span
        start, stop = span if axis == "homes" else home_start[span]
        cells = cells[(home_start[cells] < stop) & (home_start[cells + 1] > start)]
        homes = homes[(start <= homes) & (homes < stop)]
    if request.first_id is not None:
        cells = _order_by_id(cells, grid.ids.cells, request.first_id)
        homes = _order_by_id(homes, grid.ids.homes, request.first_id)
    listed_cells, listed_homes = cells[: request.limit].tolist(), homes[: request.limit].tolist()
    return AnomalyList(
        cell_count=len(cells),
        home_count=len(homes),
        unassessed_shard_count=int(not monitor.is_assessed),
        observed_s=round(monitor.compute_observed_s(now_s), 0),
        cells=[_describe_cell(monitor.cells, grid, cell, now_s) for cell in listed_cells],
        homes=[_describe_home(monitor.homes, grid, home, now_s) for home in listed_homes],
    )


def _order_by_id(positions: Int64Array, all_ids: IdList, first_id: int) -> Int64Array:
    ids = all_ids.select_ids(positions)
    return positions[ids.argsort()][np.count_nonzero(ids < first_id) :]


def _describe_cell(table: EvidenceTable, grid: Grid, cell: int, now_s: float) -> CellAnomaly:
    error_pu, home, reading_pu, ratio = table.evidence[:, cell].tolist()
    home_name = grid.get_home_name(int(home))
    return CellAnomaly(
        id=grid.ids.cells[cell],
        name=grid.get_cell_name(cell),
        duration_s=float(table.duration_s[cell]),
        age_s=round(now_s - table.confirmed_s[cell]),
        evidence=(
            f"{home_name} reads {reading_pu:.3f} pu where the records predict "
            f"{reading_pu - error_pu:.3f} pu; voltage differences between homes are {ratio:.2f} "
            "times the predicted ones"
        ),
        feeder=grid.ids.feeders[grid.mv.find_tree(cell)],
        error_pu=round(error_pu, 4),
        worst_home=grid.ids.homes[int(home)],
        worst_home_name=home_name,
        impedance_ratio=round(ratio, 3),
    )


def _describe_home(table: EvidenceTable, grid: Grid, home: int, now_s: float) -> HomeAnomaly:
    excess_w, limit_w, power_w, is_device_power = map(int, table.evidence[:, home])
    cell = grid.lv.find_tree(home)
    export_action = "its devices generate" if is_device_power else "it exports"
    action, sign = (export_action, 1) if excess_w > 0 else ("its devices import", -1)
    return HomeAnomaly(
        id=grid.ids.homes[home],
        name=grid.get_home_name(home),
        duration_s=float(table.duration_s[home]),
        age_s=round(now_s - table.confirmed_s[home]),
        evidence=f"{action} {sign * power_w:,} W under a limit of {sign * limit_w:,} W",
        cell=grid.ids.cells[cell],
        cell_name=grid.get_cell_name(cell),
        limit_w=limit_w,
        measured_w=power_w,
    )
