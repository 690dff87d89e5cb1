"""The charts of a run, as the data that the console's `createChart` takes."""

from collections.abc import Sequence

import msgspec

from cellvpp.simulator.report.run import Run


class Series(msgspec.Struct, frozen=True):
    """One value per interval. `color` names a variable of the console's theme."""

    label: str
    color: str
    style: str
    values: Sequence[float | None]


class Chart(msgspec.Struct, frozen=True):
    title: str
    unit: str
    series: list[Series]


def _get_field(run: Run, name: str) -> list[float | None]:
    return [getattr(interval, name) for interval in run.intervals]


def _get_device_total(run: Run, name: str, sign: int = 1) -> list[float | None]:
    """Return a field of `DeviceTotals`, converted from W to MW or from Wh to MWh."""
    return [
        round(sign * getattr(interval.devices, name) / 1e6, 4) if interval.devices else None
        for interval in run.intervals
    ]


def list_charts(run: Run) -> list[Chart]:
    limits_pu = run.summary.voltage_limits_pu
    off_target_mw = [None if row.on_target else row.target_mw for row in run.intervals]
    tracking = [
        Series("True", "blue", "area", _get_field(run, "true_mw")),
        Series("True mean", "amber", "steps", _get_field(run, "true_mean_mw")),
        Series("Feasible", "teal", "steps", _get_field(run, "feasible_mw")),
        Series("Target", "text", "dashed", _get_field(run, "target_mw")),
        Series("Off target", "red", "points", off_target_mw),
    ]
    voltage = [
        Series("Highest", "amber", "line", _get_field(run, "voltage_max_pu")),
        Series("Lowest", "blue", "line", _get_field(run, "voltage_min_pu")),
        Series("Upper limit", "red", "dashed", [limits_pu["max"]] * len(run.intervals)),
        Series("Lower limit", "red", "dashed", [limits_pu["min"]] * len(run.intervals)),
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
        Chart("Tracking", "MW", tracking),
        Chart("Voltage at homes", "pu", voltage),
        Chart("Latency", "ms", latency),
        Chart("Export by device kind", "MW", power),
        Chart("Energy", "MWh", energy),
    ]
