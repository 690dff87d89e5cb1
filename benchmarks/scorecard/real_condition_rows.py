"""Envelopes in the conditions that utilities have, each beside a fixed 1.5 kW export limit.

A *cold* figure is from the first dispatch until the run has settled. Any other is from then on.
"""

from functools import partial

import numpy as np

from benchmarks.scorecard.envelope_rows import (
    CURVES,
    REALISTIC,
    TOWN_HOME_COUNT,
    compute_charged_percentage,
    compute_curtailed_percentage,
    create_feeder_table,
    create_load_profiles,
    list_excursion_figures,
    start_settled,
)
from benchmarks.scorecard.figures import Figure, compute_percentage
from benchmarks.scorecard.runner import Runner, locate_data
from checks.workloads.public_networks import FEEDER_PATHS, MV_FEEDER_PATHS, NOMINAL_VOLTAGES_V

POLLED_FIELD = REALISTIC | CURVES | {"polled_fraction": 1.0}  # homes with a battery stay direct
MAX_CURTAILED_PERCENTAGES = {"m1": 12, "ckt5": 12, "p1rdt12732": 100, "p7udt173": 100}
OUTAGE = {"kind": "cut_cells", "at_s": 300, "duration_s": 100, "cells": 3, "link": "devices"}


def start_compared(runner, name, table):
    return start_settled(runner, name, table, 1800 if runner.is_full else 150, "--fixed-limit")


def select_fixed_limit(run):
    return run._replace(probe=run.probe["fixed_limit"])


def select_cold_start(run):
    fixed_probe = run.probe["fixed_limit"]["cold_start"]
    return run._replace(probe=run.probe["cold_start"] | {"fixed_limit": fixed_probe})


def compare_percentage(label, compute_run_percentage, runs, **goal):
    """Each of `runs` counts equally. Return the figure, and the fixed limit's value."""
    value, fixed_value = (
        np.mean([compute_run_percentage([run]) for run in each])
        for each in (runs, map(select_fixed_limit, runs))
    )
    return Figure(f"{label} (fixed limit: {fixed_value:.1f}%)", value, "%", **goal), fixed_value


def compare_curtailment(label, runs, **goal):
    label = f"solar curtailed, {label}"
    return compare_percentage(label, compute_curtailed_percentage, runs, **goal)[0]


def compare_excursions(runs):
    figure, *others = list_excursion_figures(runs)
    fixed_figure, *_ = list_excursion_figures(list(map(select_fixed_limit, runs)))
    label = f"{figure.label} (fixed limit: {fixed_figure.value:,.0f})"
    return [figure._replace(label=label), *others]


def measure_town(start_time, label, compute_run_percentage, goal, runner: Runner):
    grid = runner.create_grid(TOWN_HOME_COUNT if runner.is_full else 3000, phases=3)
    field = POLLED_FIELD | {"load_profiles": create_load_profiles()}
    table = {"start_time": start_time, "grid": grid, "field": field}
    # The generated loads are higher at 19:00, and only a home without a battery can be polled.
    generated = table | {"grid": grid | {"batteries": 0}, "field": POLLED_FIELD}
    futures = start_compared(runner, "town", table), start_compared(runner, "generated", generated)
    run, generated_run = (future.result() for future in futures)
    cold_run = select_cold_start(run)
    yield compare_percentage(f"{label}, cold", compute_run_percentage, [cold_run])[0]
    yield compare_percentage(f"{label}, settled", compute_run_percentage, [run], **goal)[0]
    label = f"{label}, settled, with generated loads and no batteries"
    yield compare_percentage(label, compute_run_percentage, [generated_run], **goal)[0]
    yield from compare_excursions([run, generated_run])


def measure_mv_feeders(field, runner: Runner):
    """Each must curtail less than the fixed limit. The polled form lasts five times as long."""
    is_polled, runs = "polled_fraction" in field, {}
    if is_polled:
        runner.require_full()
    for name in MAX_CURTAILED_PERCENTAGES:
        grid = {"network": locate_data(MV_FEEDER_PATHS[name]), "solar_penetration": 0.8}
        planning = {"nominal_voltage_v": NOMINAL_VOLTAGES_V.get(name, 230.0)}
        table = {"grid": grid, "planning": planning, "field": field}
        runs[name] = start_compared(runner, name, table)
    for name, future in runs.items():
        figure, fixed_percentage = compare_percentage(
            f"solar curtailed, {name}", compute_curtailed_percentage, [future.result()]
        )
        maximum = 100 if is_polled else MAX_CURTAILED_PERCENTAGES[name]
        yield figure._replace(maximum=min(maximum, fixed_percentage))
    yield from compare_excursions([future.result() for future in runs.values()])


def measure_lv_feeders(runner: Runner):
    futures = {
        name: start_compared(runner, name, create_feeder_table(name, POLLED_FIELD))
        for name in FEEDER_PATHS
    }
    runs = {name: future.result() for name, future in futures.items()}
    for name, run in runs.items():
        yield compare_curtailment(name, [run])
    yield compare_curtailment("mean", list(runs.values()), maximum=45)
    yield from compare_excursions(list(runs.values()))


def measure_silent_homes(runner: Runner):
    """Melbourne's street, where only the 30% of homes with solar send readings."""
    field = POLLED_FIELD | {"silent_homes": True}
    table = create_feeder_table("melbourne", field, solar_penetration=0.3)
    run = start_compared(runner, "melbourne", table).result()
    yield compare_curtailment("cold", [select_cold_start(run)])
    yield compare_curtailment("settled", [run], maximum=15)
    yield from compare_excursions([run])


def measure_outage(runner: Runner):
    """A relative target stays on target if the baseline collapses, so this uses true net export."""
    grid = {"homes": 5000, "cells": 25, "feeders": 3, "phases": 3}
    table = {"start_time": "11:20", "duration_s": 480, "grid": grid, "field": REALISTIC}
    options = "--from-s", OUTAGE["at_s"], "--fixed-limit"
    run = runner.start_virtual("outage", table | {"events": [OUTAGE]}, *options).result()
    export_mw = np.array([row["true_net_export_mw"] for row in run.intervals])
    is_before = np.array([row["at_s"] < OUTAGE["at_s"] - 4 for row in run.intervals])
    before_mw, lowest_mw = export_mw[is_before][-1], export_mw[~is_before].min()
    label = f"lowest net export with 3 of 25 cells cut ({lowest_mw:.1f} of {before_mw:.1f} MW)"
    yield Figure(label, compute_percentage(lowest_mw, before_mw), "%", minimum=65)
    mean_mw, fixed_mw = (
        sum(each.probe["net_export_wh"]) * 3600 / (table["duration_s"] - OUTAGE["at_s"]) / 1e6
        for each in (run, select_fixed_limit(run))
    )
    yield Figure(f"mean net export from the cut on (fixed limit: {fixed_mw:.1f} MW)", mean_mw, "MW")


ROWS = {
    "town-noon": partial(
        measure_town, "12:00", "solar curtailed", compute_curtailed_percentage, {"maximum": 30}
    ),
    "town-evening": partial(
        measure_town, "19:00", "EV power served", compute_charged_percentage, {"minimum": 50}
    ),
    "mv-feeders": partial(measure_mv_feeders, REALISTIC),
    "mv-feeders-polled": partial(measure_mv_feeders, POLLED_FIELD),
    "lv-feeders": measure_lv_feeders,
    "silent-homes": measure_silent_homes,
    "outage": measure_outage,
}
