"""Users' own time series of load or solar power, from meter data or an OpenDSS file."""

import math
from collections import defaultdict
from collections.abc import Container
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.series import read_series
from cellvpp.grid.series.cells import MAX_CELL_COUNT
from cellvpp.grid.series.gaps import insert_gaps, mark_other_tariff_times, mark_replaced_times
from cellvpp.grid.series.options import NO_OPTIONS, TableOptions
from cellvpp.grid.series.readings import (
    DAY_S,
    METER_QUANTITIES,
    QUANTITY_BY_NMI_PREFIX,
    Series,
    SeriesFile,
    infer_interval_s,
)
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, Float32Array, Float64Array, Int64Array

MAX_STANDBY_W: Final = 100  # what an idle inverter draws, or a meter's offset
STANDBY_NOTE: Final = f"assumed: readings from -{MAX_STANDBY_W} W to 0 are 0"


class Profiles(NamedTuple):
    """Profiles on one time axis. Each row holds until the next, and repeats every `period_s`."""

    names: list[str]  # of the columns
    times_s: Float64Array  # (rows,) increasing, from midnight
    period_s: float
    power_w: Float32Array  # (rows, columns) NaN in a gap
    reactive_var: Float32Array | None = None  # likewise
    is_shared: bool = False  # all homes take the columns in turn
    titles: tuple[str, ...] = ()  # `names` as a table spells them, with any unit
    # Their readings are lower bounds: net of solar power or of load, or without one channel.
    net_columns: tuple[int, ...] = ()
    # Each column in which a channel has a gap, with the sum of its other channels in every row.
    partial_sums_w: tuple[tuple[int, Float32Array], ...] = ()
    notes: tuple[str, ...] = ()  # assumptions and warnings

    def find_columns(self, names: list[str]) -> Int64Array:
        """Return the column that has each of `names`, ignoring case, or -1."""
        column_by_name = {name.casefold(): column for column, name in enumerate(self.names)}
        return np.array([column_by_name.get(name.casefold(), -1) for name in names])

    def find_row(self, time_s: float) -> int:
        return int(np.searchsorted(self.times_s, time_s % self.period_s, "right")) - 1


def read_csv_profiles(
    path: Path, home_keys: Container[str] = (), options: TableOptions = NO_OPTIONS
) -> Profiles:
    """Read the load of each meter in a table or a NEM12 file."""
    return tabulate_profiles(path, read_series(path, home_keys, options), is_solar=False)


def tabulate_profiles(path: Path, file: SeriesFile, is_solar: bool) -> Profiles:
    """Sum each meter's channels of load or of solar power, at every time that any meter has."""
    by_meter, net_names = _select_channels(path, file, is_solar)
    if file.is_sampled:
        by_meter = [[_expose_gaps(path, series) for series in channels] for channels in by_meter]
    selected = [series for channels in by_meter for series in channels]
    if not selected:
        raise InputError(
            f"{path} needs at least one row, and one column of kW or kWh of "
            f"{'solar power' if is_solar else 'load'} beside {file.time_title}"
        )
    last_s = max(series.times_s[-1] for series in selected)
    times_s = np.unique(np.concatenate([series.times_s for series in selected]))
    # A row that every meter lacks is a gap too.
    interval_s = infer_interval_s(times_s) if file.is_sampled else None
    row_count = round((last_s - times_s[0]) / interval_s) + 1 if interval_s else len(times_s)
    if row_count * len(by_meter) > MAX_CELL_COUNT:
        raise InputError(
            f"{path} spans {row_count:,} intervals of {len(by_meter):,} meters, which is more "
            f"than the limit of {MAX_CELL_COUNT:,} readings"
        )
    if interval_s:
        times_s = (times_s[0] + interval_s * np.arange(row_count)).round(6)
    power_w, partial_sums_w = np.zeros((row_count, len(by_meter)), np.float32), {}
    for column, channels in enumerate(by_meter):
        for series in channels:
            _check_range(path, series, file.findings)
        parts_w = np.array([_sample_series(each, times_s, file.is_sampled) for each in channels])
        may_replace = channels[1:] and channels[0].name not in file.incomplete_meters
        if may_replace and (is_idle := mark_other_tariff_times(times_s, parts_w)).any():
            file.findings.add("assumed: its channels are tariffs that alternate", channels[0].title)
            parts_w[is_idle] = 0
        if may_replace and (is_replaced := mark_replaced_times(times_s, parts_w)).any():
            file.findings.add("assumed: one channel replaces another", channels[0].title)
            parts_w[is_replaced] = 0
        power_w[:, column] = parts_w.clip(0).sum(axis=0)
        if channels[1:] and np.isnan(parts_w).any():
            partial_sums_w[column] = np.nansum(parts_w.clip(0), axis=0).astype(np.float32)
    for name, channel in file.absent_channels:
        statement = f"warning: NMIConfiguration lists {channel.upper()}, which has no readings"
        file.findings.add(statement, name)
        if not is_solar or QUANTITY_BY_NMI_PREFIX[channel[0]] == "export":
            net_names.add(name)
    names, titles = zip(*(channels[0][:2] for channels in by_meter), strict=True)
    return Profiles(
        names=list(names),
        times_s=times_s,
        period_s=DAY_S * max(math.ceil(last_s / DAY_S), 1),
        power_w=power_w,
        titles=titles,
        net_columns=tuple(column for column, name in enumerate(names) if name in net_names),
        partial_sums_w=tuple(partial_sums_w.items()),
        notes=tuple(file.findings.format_lines(MAX_NAME_COUNT)),
    )


def _expose_gaps(path: Path, series: Series) -> Series:
    return series if infer_interval_s(series.times_s) else insert_gaps(path, series)


def _select_channels(
    path: Path, file: SeriesFile, is_solar: bool
) -> tuple[list[list[Series]], set[str]]:
    """Return the series to sum for each meter, and the meters whose readings are lower bounds."""
    by_meter: dict[str, dict[str, list[Series]]] = defaultdict(lambda: defaultdict(list))
    for series in file.series:
        by_meter[series.name.casefold()][series.quantity].append(series)
    selected, net_names = [], set()
    for by_quantity in by_meter.values():
        channels = [series for parts in by_quantity.values() for series in parts]
        _check_channels(path, channels)
        loads, imports, exports, solar = (by_quantity[name] for name in METER_QUANTITIES)
        if chosen := ((solar or exports) if is_solar else (loads or imports)) or by_quantity[""]:
            selected.append(chosen)
            is_exporting = any(map(_may_have_output, exports))
            is_self_supplied = bool(imports) and any(map(_may_have_output, solar))
            if (is_exporting or is_self_supplied) and not (is_solar and solar):
                net_names.add(chosen[0].name)
        else:
            statement = f"warning: no channel of {'solar power' if is_solar else 'load'}"
            file.findings.add(statement, channels[0].title)
    return selected, net_names


def _may_have_output(series: Series) -> bool:
    """A channel of export or solar power may count it as negative, or have a gap."""
    return not ((series.power_w >= -MAX_STANDBY_W) & (series.power_w <= 0)).all()


def _check_channels(path: Path, channels: list[Series]) -> None:
    """Only registers, such as E1 and E2, and what the user has mapped are parts of a quantity."""
    quantities = [series.quantity for series in channels]
    keys = {(series.quantity, series.register.casefold()) for series in channels}
    is_ambiguous = (
        "" in quantities
        or {"load", "import"} <= set(quantities)
        or len(keys) < len(channels)
        or any(not register and quantities.count(quantity) > 1 for quantity, register in keys)
    )
    if channels[1:] and is_ambiguous:
        labels = (f"{series.title} ({series.register or series.quantity})" for series in channels)
        raise InputError(
            f"{path}: one meter has the series {', '.join(labels).replace(' ()', '')}, which may "
            "measure the same power; ignore all but one, or map the parts of a sum to one quantity"
        )


def _check_range(path: Path, series: Series, findings: Findings) -> None:
    power_w = series.power_w
    for row in np.flatnonzero((power_w < -MAX_STANDBY_W) | (power_w > MAX_HOME_POWER_W))[:1]:
        advice = "state its unit, such as (W)" if power_w[row] > 0 else "give no net power"
        raise InputError(
            f"{path}, line {series.line_numbers[row]}: {series.title} = {power_w[row] / 1000:g} "
            f"must be from 0 to {MAX_HOME_POWER_W / 1000:g} kW; {advice}"
        )
    if (power_w < 0).any():
        findings.add(STANDBY_NOTE, series.title)


def _sample_series(series: Series, times_s: Float64Array, is_sampled: bool) -> Float64Array:
    rows = series.times_s.searchsorted(times_s + 1e-6, "right") - 1
    interval_s = infer_interval_s(series.times_s) if is_sampled else math.inf
    if interval_s is None:  # each reading holds until the next, and the last for the least step
        steps_s = np.diff(series.times_s)
        is_held = (rows < len(steps_s)) | (
            times_s < series.times_s[-1] + min(steps_s, default=1e-3)
        )
    else:
        is_held = times_s + 1e-6 < series.times_s[rows] + interval_s
    return np.where((rows >= 0) & is_held, series.power_w[rows], np.nan)
