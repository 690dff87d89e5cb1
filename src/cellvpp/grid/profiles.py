"""Users' own time series of load or solar power, from a CSV table or an OpenDSS file."""

import math
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import MAX_HOME_POWER_W, Float32Array, Float64Array, Int64Array
from cellvpp.errors import InputError
from cellvpp.grid.tables import read_number_table

_DAY_S: Final = 86_400


class Profiles(NamedTuple):
    """Profiles on one time axis. Each row holds until the next, and repeats every `period_s`."""

    names: list[str]  # of the columns
    times_s: Float64Array  # (rows,) increasing, from midnight
    period_s: float
    power_w: Float32Array  # (rows, columns)
    reactive_var: Float32Array | None = None  # likewise
    is_shared: bool = True  # also among the homes that no column names

    def find_columns(self, names: list[str]) -> Int64Array:
        """Return the column that has each of `names`, ignoring case, or -1."""
        column_by_name = {name.casefold(): column for column, name in enumerate(self.names)}
        return np.array([column_by_name.get(name.casefold(), -1) for name in names])

    def find_row(self, time_s: float) -> int:
        return int(np.searchsorted(self.times_s, time_s % self.period_s, "right")) - 1


def read_csv_profiles(path: Path) -> Profiles:
    """Read the column `time_s`, and one column of kW for each profile."""
    table = read_number_table(path, "time_s")
    times_s, power_kw = table.values[:, 0], table.values[:, 1:]
    if not power_kw.size:
        raise InputError(f"{path} needs at least one row, and one column of kW beside time_s")
    if len(rows := np.flatnonzero((np.diff(times_s, prepend=-1) <= 0) | (times_s < 0))):
        raise InputError(
            f"{path}, line {table.line_numbers[rows[0]]}: time_s = {times_s[rows[0]]:g} must be "
            "at least 0, and greater than in the previous row"
        )
    for row, column in np.argwhere(power_kw != power_kw.clip(0, MAX_HOME_POWER_W / 1000))[:1]:
        raise InputError(
            f"{path}, line {table.line_numbers[row]}: {table.columns[column + 1]} = "
            f"{power_kw[row, column]:g} must be from 0 to {MAX_HOME_POWER_W / 1000:g} kW"
        )
    period_s = _DAY_S * max(math.ceil(times_s[-1] / _DAY_S), 1)
    return Profiles(table.columns[1:], times_s, period_s, (1000 * power_kw).astype(np.float32))
