"""The charts of a run, as the data that the console's `createChart` takes."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from cellvpp.simulator.report.figures import select_unit
from cellvpp.simulator.report.run import Run


class Series(msgspec.Struct, frozen=True):
    """One value per entry of `list_times_s`. `color` names a variable of the console's theme."""

    label: str
    color: str
    style: str
    values: Sequence[float | None]


class Chart(msgspec.Struct, frozen=True):
    title: str
    unit: str
    series: list[Series]
    limits: list[float] = []


def list_times_s(run: Run) -> list[float]:
    """Return the bounds of the intervals. A target is drawn from its start, a result at its end."""
    starts_s = [interval.at_s for interval in run.intervals]
    return [*starts_s, starts_s[-1] + run.summary.interval_s] if starts_s else [0.0]


def _create_scaled_chart(title: str, base_unit: str, series: list[Series]) -> Chart:
    """Convert values in mega-units to the unit that suits the largest."""
    largest = max(abs(value or 0) for line in series for value in line.values)
    factor, unit = select_unit(largest, base_unit)
    scaled = [
        replace(line, values=[value and round(factor * value, 4) for value in line.values])
        for line in series
    ]
    return Chart(title, unit, scaled)


def _get_field(run: Run, name: str) -> list[Any]:
    return [None, *(getattr(interval, name) for interval in run.intervals)]


def _get_device_total(run: Run, name: str, sign: int = 1) -> list[float | None]:
    """Return a field of `DeviceTotals`, converted from W to MW or from Wh to MWh."""
    totals = _get_field(run, "devices")
    return [sign * getattr(devices, name) / 1e6 if devices else None for devices in totals]


def list_charts(run: Run) -> list[Chart]:
    limits_pu = run.summary.voltage_limits_pu
    targets_mw = [interval.target_mw for interval in run.intervals]
    off_target_mw = [None, *(None if row.on_target else row.true_mw for row in run.intervals)]
    tracking = [
        Series("True", "blue", "line", _get_field(run, "true_mw")),
        Series("True mean", "amber", "line", _get_field(run, "true_mean_mw")),
        Series("Feasible", "teal", "points", _get_field(run, "feasible_mw")),
        Series("Target", "text", "dashed", [*targets_mw, targets_mw[-1] if targets_mw else None]),
        Series("Off target", "red", "points", off_target_mw),
    ]
    voltage = [
        Series("Highest", "amber", "line", _get_field(run, "voltage_max_pu")),
        Series("Lowest", "blue", "line", _get_field(run, "voltage_min_pu")),
    ]
    latency = [Series("Post to report", "blue", "points", _get_field(run, "desk_latency_ms"))]
    power = [
        Series("Solar", "amber", "line", _get_device_total(run, "solar_w")),
        Series("Batteries", "blue", "line", _get_device_total(run, "battery_w")),
        Series("EV chargers", "teal", "line", _get_device_total(run, "ev_charger_w")),
        Series("Load", "grey", "line", _get_device_total(run, "load_w", sign=-1)),
    ]
    energy = [
        Series("In batteries", "blue", "line", _get_device_total(run, "battery_energy_wh")),
        Series("Needed by EVs", "teal", "line", _get_device_total(run, "ev_required_wh")),
    ]
    return [
        _create_scaled_chart("True tracking", "W", tracking),
        Chart("Voltage at homes", "pu", voltage, list(limits_pu.values())),
        Chart("Latency", "ms", latency),
        _create_scaled_chart("Export by device kind", "W", power),
        _create_scaled_chart("Energy", "Wh", energy),
    ]
