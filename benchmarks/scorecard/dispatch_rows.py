"""Tracking, and the truth of reports. Powers are printed at the scale of 3,000,000 homes.

The short form plays 300,000 homes, or 30,000 with three phases or faults, in virtual time. Their
independent errors are relatively larger than those of the full form, which is live.
"""

import json
import re
from functools import partial
from itertools import cycle

import numpy as np

from benchmarks.scorecard.envelope_rows import (
    LIVE_CORE_COUNT,
    RUVELA_HOME_COUNT,
    TOWN_HOME_COUNT,
    create_load_profiles,
)
from benchmarks.scorecard.figures import Figure, compute_percentage
from benchmarks.scorecard.real_condition_rows import POLLED_FIELD
from benchmarks.scorecard.runner import Runner, locate_data, write_scenario

FIELD = {"model": "realistic", "battery_state_of_charge": 0.6}
INTERVAL_S = 4
SIGNAL_PEAK_MW = 800
ABSOLUTE_MARGIN_MW = 900  # of an absolute target, below the clear-sky trend
START_UP_S = 92  # in which the first envelopes still grow


def create_table(runner, phases=1, field=FIELD, duration_s=600):
    home_count = TOWN_HOME_COUNT * (10 if phases == 1 else 1)
    if runner.is_full:
        home_count, duration_s = RUVELA_HOME_COUNT, 3600
    grid = runner.create_grid(home_count, phases=phases)
    return {"duration_s": duration_s, "grid": grid, "field": field}


def get_scale(table):
    return table["grid"]["homes"] / RUVELA_HOME_COUNT


def add_targets(table, targets_mw, key="export_change_mw"):
    """`targets_mw` maps times to powers at the scale of 3,000,000 homes."""
    scale = get_scale(table)
    targets = [{"at_s": at_s, key: round(scale * mw, 6)} for at_s, mw in targets_mw.items()]
    return table | {"desk": {"targets": targets}}


def read_signal_mw(runner, duration_s):
    """Return a window of the public regulation hour, which the seed selects."""
    signal_mw = np.loadtxt(locate_data("regulation-signal.csv"), delimiter=",", skiprows=1)[:, 1]
    count = duration_s // INTERVAL_S
    start = np.random.default_rng(runner.seed).integers(max(len(signal_mw) - count, 0) + 1)
    return dict(zip(range(0, duration_s, INTERVAL_S), signal_mw[start:].tolist(), strict=False))


def add_signal(runner, table):
    return add_targets(table, read_signal_mw(runner, table["duration_s"]))


def start_run(runner, name, table):
    if runner.is_full:
        core_count = LIVE_CORE_COUNT if table["grid"].get("phases") == 3 else LIVE_CORE_COUNT // 2
        return runner.start_command(name, table, core_count)
    return runner.start_virtual(name, table)


def scale_power_mw(run, power_mw):
    return power_mw * RUVELA_HOME_COUNT / run.summary["home_count"]


def score_on_target(run, minimum, from_s=0):
    scores = [row["on_target"] for row in run.intervals if row["at_s"] >= from_s]
    return Figure("on target", 100 * np.mean(scores), "%", minimum=minimum)


def score_error(run, key, maximum):
    label = "mean error at the interval's end" if key == "end_error_mw" else "mean error over time"
    return Figure(label, scale_power_mw(run, run.summary[key]["mean"]), "MW", maximum=maximum)


def score_coverage(run, minimum, label="the range holds the true power"):
    return Figure(label, 100 * run.summary["expected_range_coverage"], "%", minimum=minimum)


def score_overstatement(run):
    count = run.summary["report_accuracy"]["overstated_shortfall"]["count"]
    percentage = compute_percentage(count, len(run.intervals))
    return Figure("intervals with an overstated shortfall", percentage, "%", maximum=10)


def measure_regulation(phases, state_of_charge, runner: Runner):
    table = create_table(runner, phases, FIELD | {"battery_state_of_charge": state_of_charge})
    run = start_run(runner, "regulation", add_signal(runner, table)).result()
    yield score_on_target(run, 98 if phases == 1 else 90)
    yield score_error(run, "end_error_mw", 3)
    yield score_error(run, "tracking_error_mw", 15)
    yield Figure("target to report, p99", run.summary["latency_ms"]["p99"], "ms", maximum=700)
    yield score_coverage(run, 99)
    yield score_overstatement(run)
    width_mw = scale_power_mw(run, run.summary["expected_range_width_mw"])
    yield Figure("mean width of the range", width_mw, "MW", maximum=80)
    shortfall_mw, target_mw = (
        scale_power_mw(run, np.array([row[key] for row in run.intervals if "shortfall_mw" in row]))
        for key in ("shortfall_mw", "target_mw")
    )
    tolerance_mw = np.maximum(0.02 * abs(target_mw), 2e-6 * RUVELA_HOME_COUNT).mean()
    yield Figure("mean reported shortfall", shortfall_mw.mean(), "MW", maximum=tolerance_mw)


def measure_real_regulation(runner: Runner):
    """The signal peaks at 100 W a home. Only the homes with a battery are direct."""
    field = FIELD | POLLED_FIELD | {"silent_homes": True, "load_profiles": create_load_profiles()}
    table = create_table(runner, 3, field)
    if not runner.is_full:
        table["grid"] = runner.create_grid(TOWN_HOME_COUNT // 3, phases=3)
    signal_mw = read_signal_mw(runner, table["duration_s"])
    scale = 100e-6 * RUVELA_HOME_COUNT / SIGNAL_PEAK_MW
    table = add_targets(table, {at_s: scale * mw for at_s, mw in signal_mw.items()})
    run = start_run(runner, "regulation", table).result()
    yield score_on_target(run, 97)
    yield score_coverage(run, 99)
    yield score_overstatement(run)


def fit_clear_sky_trend_mw(runner, table):
    """Fit a parabola to the net export of an undispatched town. `table` itself gives the level."""

    def measure_export_mw(future):
        rows = [row for row in future.result().intervals if row["at_s"] >= START_UP_S]
        export_mw = np.array([row["true_net_export_mw"] for row in rows])
        return np.array([row["at_s"] for row in rows]), scale_power_mw(future.result(), export_mw)

    town = table | {"grid": table["grid"] | {"homes": TOWN_HOME_COUNT}}
    trend_run = level_run = runner.start_virtual("clear-sky-trend", town, "--one-shard")
    if town != table:
        level_run = start_run(runner, "clear-sky-level", table | {"duration_s": START_UP_S + 24})
    trend_mw = np.polynomial.Polynomial.fit(*measure_export_mw(trend_run), 2)
    times_s, export_mw = measure_export_mw(level_run)
    return trend_mw + np.mean(export_mw - trend_mw(times_s))


def add_absolute_signal(runner, table):
    offset_mw = fit_clear_sky_trend_mw(runner, table) - ABSOLUTE_MARGIN_MW
    signal_mw = read_signal_mw(runner, table["duration_s"])
    targets_mw = {at_s: float(offset_mw(at_s)) + mw for at_s, mw in signal_mw.items()}
    return add_targets(table, targets_mw, "net_export_mw")


def measure_cloud(runner: Runner):
    table = add_absolute_signal(runner, create_table(runner))
    cloud = {"kind": "cloud_edge", "solar_systems": round(400_000 * get_scale(table))}
    times_s = range(30, table["duration_s"], 180)
    table["events"] = [cloud | {"at_s": at_s, "duration_s": 90} for at_s in times_s]
    run = start_run(runner, "cloud", table).result()
    yield score_on_target(run, 72)
    yield score_error(run, "tracking_error_mw", 18)
    yield score_coverage(run, 99)
    yield score_overstatement(run)


def measure_absolute_three_phase(runner: Runner):
    """The short form leaves out the start-up, which would be a sixth of it."""
    table = add_absolute_signal(runner, create_table(runner, phases=3))
    run = start_run(runner, "absolute", table).result()
    yield score_on_target(run, 95, from_s=0 if runner.is_full else START_UP_S)


def list_fault_events(home_count):
    """Return the events of each fault scenario. A cell has 200 homes on average."""
    period, cells = {"at_s": 60, "duration_s": 80}, max(home_count // 600, 1)
    cut = period | {"kind": "cut_cells", "cells": cells, "link": "devices"}
    heads = cycle(("cell_head", "feeder_head", "dispatcher_head"))
    return {
        "mass-reboot": [period | {"kind": "reboot_devices", "devices": home_count * 3 // 10}],
        "failovers": [
            {"kind": "kill_node", "at_s": 40 + 41.3 * index, "duration_s": 14, "node": head}
            for index, head in zip(range(4), heads, strict=False)
        ],
        "cut-devices": [cut],
        "cut-feeders": [cut | {"link": "feeder"}],
        "cut-under-cloud": [
            cut,
            period | {"kind": "cloud_edge", "at_s": 66, "solar_systems": home_count * 6 // 10},
        ],
        "lossy-links": [period | {"kind": "field_link", "loss": 0.1, "delay_s": 0.5}],
        "half-offline": [period | {"kind": "field_link", "offline": 0.5}],
        "majority-outage": [period | {"kind": "kill_node", "node": [0, 1]}],
    }


def measure_faults(runner: Runner):
    """A post that gets no report has no range, and does not count."""
    grid = runner.create_grid(RUVELA_HOME_COUNT if runner.is_full else TOWN_HOME_COUNT)
    table = {"duration_s": 240, "grid": grid, "field": FIELD, "cluster": {"nodes": 3}}
    runs = {
        name: start_run(runner, name, add_signal(runner, table) | {"events": events})
        for name, events in list_fault_events(grid["homes"]).items()
    }
    for name, future in runs.items():
        run = future.result()
        figure = score_coverage(run, 99, f"the range holds the true power, {name}")
        report_fraction = np.mean([row["desk_latency_ms"] is not None for row in run.intervals])
        yield figure._replace(value=round(figure.value / report_fraction, 2))


def measure_ideal_field(runner: Runner):
    table = create_table(runner, field=FIELD | {"model": "ideal"}, duration_s=200)
    run = start_run(runner, "ideal", add_signal(runner, table)).result()
    yield score_on_target(run, 100)
    first = run.intervals[0]
    error = compute_percentage(first.get("delivered_mw", 0) - first["true_mw"], first["true_mw"])
    yield Figure("error of the first report", abs(error), "%", maximum=0.1)


def measure_infeasible_targets(runner: Runner):
    """The goal is for the ideal field. In the realistic one, a tenth of the devices never move."""
    table = add_targets(create_table(runner) | {"duration_s": 200}, {40: -20_000, 120: 20_000})
    minima = {"ideal": 99, "realistic": -np.inf}
    runs = [start_run(runner, name, table | {"field": FIELD | {"model": name}}) for name in minima]
    for (name, minimum), run in zip(minima.items(), runs, strict=True):
        fraction = run.result().summary["feasible_delivered_fraction"]
        yield Figure(f"feasible power delivered, {name} field", 100 * fraction, "%", minimum)


def measure_capacity(runner: Runner):
    """The desk reverses its target shortly before a 5-minute boundary."""
    runner.checkout.compile_kernels(1)
    table = {"seed": runner.seed, "grid": runner.create_grid(3000), "field": {"model": "realistic"}}
    table = add_targets(table, {0: -800, 200: 800})
    cases = [(280, "up"), (340, "up"), (340, "down")]
    cases += [(at_s, each) for at_s in (620, 1500) for each in ("up", "down")] * runner.is_full
    outputs = {}
    for at_s, direction in cases:
        path = runner.directory / f"{direction}-{at_s}.toml"
        write_scenario(path, table | {"duration_s": at_s})
        outputs[at_s, direction] = runner.start_module(
            "benchmarks.scorecard.hold", path, direction, duration_s=3600
        )
    for (at_s, direction), output in outputs.items():
        stated_mw, held_mw = np.divide(
            json.loads(output.result().splitlines()[0]), get_scale(table)
        )
        label = (
            f"one hour {direction} at {at_s} s: {stated_mw:,.0f} MW over a hold of {held_mw:,.0f}"
        )
        yield Figure(label, compute_percentage(stated_mw, held_mw), "%", 85, 115)


def measure_seeds(runner: Runner):
    """Each checkout draws its own trials."""
    count, batch_size = (20_000, 200) if runner.is_full else (200, 20)
    for phase_count in (1, 3):
        runner.checkout.compile_kernels(phase_count)
    outputs = [
        runner.start_module(
            "cellvpp", "seeds", "--first", first, "--count", batch_size, "--jobs", 1
        )
        for first in range(10**6 * runner.seed, 10**6 * runner.seed + count, batch_size)
    ]
    text = "".join(output.result() for output in outputs)
    passed_count = sum(map(int, re.findall(r"(\d+) of \d+ seeds passed", text)))
    failed_seeds = list(dict.fromkeys(re.findall(r"^seed (\d+):", text, re.MULTILINE)))
    label = " ".join([f"failures in {count:,} seeds", *failed_seeds[:5]])
    yield Figure(label, count - passed_count, maximum=0)


ROWS = {
    "regulation": partial(measure_regulation, 1, 0.6),
    "regulation-full": partial(measure_regulation, 1, 1.0),
    "regulation-three-phase": partial(measure_regulation, 3, 0.6),
    "regulation-three-phase-full": partial(measure_regulation, 3, 1.0),
    "regulation-real": measure_real_regulation,
    "cloud": measure_cloud,
    "absolute-three-phase": measure_absolute_three_phase,
    "faults": measure_faults,
    "ideal": measure_ideal_field,
    "infeasible": measure_infeasible_targets,
    "capacity": measure_capacity,
    "seeds": measure_seeds,
}
