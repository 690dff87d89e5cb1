"""The documented constants, and the result type of the checks."""

from collections.abc import Callable, Iterator

import numpy as np

from cellvpp.grid.model import Grid
from checks.promises.record import Record

ENVELOPE_LEASE_S = 12.0
LEASE_EXTENSION_S = 36.0  # the most that a cell adds to either lease
GRANT_LEASE_S = {"ideal": 20.0, "realistic": 35.0}
SETTLE_S = {"ideal": 1.0, "realistic": 15.0}
CLOCK_DRIFT = 0.01
INTERVAL_S = 4.0
BASELINE_MEMORY_S = 300.0  # for which a lapse counts as a change
HISTORY_PERIOD_S = 300
NO_GENERATION_W = -1_000_000  # the export limit that forbids all generation
ROUNDING_MW = 1e-5
TRACKING_FRACTION = 0.02
TRACKING_MW_PER_HOME = 2e-6
OFFLINE, LAPSED, LEASED = 0, 1, 2  # the values of `Telemetry.status`
NEW_PLANNING = {"voltage_max_pu": 1.09, "default_export_kw": 1.0}  # of the run's model change
POLLED_TERMS = {"lease_s": 30.0, "renewal_s": 10.0, "settle_s": 15.0, "clock_allowance_s": 2.0}
POLLED_FRACTION = 0.3  # of the simulated homes without a battery
POLLED_BATTERY_FRACTION = 0.5
BLOCK_MW_PER_HOME = -100e-6  # of the block that runs through every fault, if homes are polled
SCHEDULE_PATH = "/v1/resources/default/schedule"
CSIP_GATEWAY = 2  # its homes are in cell 0

# A check yields one result per case: whether the promise held, and a description of the case.
Results = Iterator[tuple[bool, str]]
Check = Callable[[Record], Results]


def compute_tolerance_mw(power_mw: float, home_count: int) -> float:
    return max(TRACKING_FRACTION * abs(power_mw), TRACKING_MW_PER_HOME * home_count)


def choose_cell_move(grid: Grid) -> tuple[int, int]:
    """Return the cell that the model change moves, and the feeder to whose first bus it moves.

    `grid` is the first shard with several feeders. Of the cells of its first two, that cell is the
    smallest in relation to the other feeder.
    """
    cell_start, home_start = grid.mv.connection_start, grid.lv.connection_start
    destinations = np.repeat([1, 0], np.diff(cell_start[:3]))
    feeder_home_counts = np.diff(home_start[cell_start[:3]])[destinations]
    cell = int((np.diff(home_start)[: cell_start[2]] / feeder_home_counts).argmin())
    return cell, int(destinations[cell])
