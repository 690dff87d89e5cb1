"""Reduces each run to figures, and judges their distribution over the seeds."""

import msgspec
import numpy as np

from cellvpp.audit.run import audit_run
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import list_cell_summaries
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_measure, compute_series
from checks.acceptance.workloads import COMMON_GOALS, GOALS, draw_scenario

HIGHER_IS_BETTER = (
    "on_target_percent",
    "covered_percent",
    "baseline_covered_percent",
    "net_export_covered_percent",
    "all_ranges_covered_percent",
)
ONSET_S = 3  # the longest link delay and one meter period, in which no reading shows an event
# A regression exceeds both this many standard errors of the paired differences, and the margin.
STANDARD_ERROR_COUNT = 3
REGRESSION_MARGIN = 0.5  # in the figure's unit


def measure_seed(family, seed, home_count):
    scenario = msgspec.convert(draw_scenario(family, seed, home_count), Scenario)
    records = VirtualRun(VirtualCluster(scenario)).play_to_end()
    series = compute_series(records)
    per_home_w = 1e6 / home_count
    is_foreseeable = find_foreseeable_intervals(scenario, len(series["covered"]))
    is_covered = series["covered"] & series["baseline_covered"] & series["net_export_covered"]
    figures = {
        "on_target_percent": 100 * series["on_target"].mean(),
        "covered_percent": 100 * series["covered"].mean(),
        "baseline_covered_percent": 100 * series["baseline_covered"][is_foreseeable].mean(),
        "net_export_covered_percent": 100 * series["net_export_covered"][is_foreseeable].mean(),
        "all_ranges_covered_percent": 100 * is_covered.mean(),
        "width_per_home_w": per_home_w * np.nanmean(series["range_width_mw"]),
        "report_error_per_home_w": per_home_w * np.nanmedian(series["expected_error_mw"]),
        "overstated_percent": 100 * series["overstated_shortfall"].mean(),
        "understated_percent": 100 * series["understated_shortfall"].mean(),
        "missed_overshoot_percent": 100 * series["missed_overshoot"].mean(),
        "missed_overshoot_run_s": records.interval_s
        * compute_measure(series, "run_missed_overshoot"),
        # Withheld power would otherwise narrow the ranges for free.
        "curtailed_per_home_w": _measure_network_curtailment_w(records) / home_count,
    }
    return {
        "figures": {name: float(value) for name, value in figures.items()},
        "findings": [f"{each.counter}: {each.detail}" for each in audit_run(records).findings],
    }


def find_foreseeable_intervals(scenario, count):
    """Mark the intervals that a cloud's arrival or clearing does not surprise."""
    starts_s = scenario.desk.interval_s * np.arange(count)
    is_foreseeable = np.ones(count, np.bool_)
    for event in scenario.events:
        for onset_s in (event.at_s, event.end_s) if isinstance(event, CloudEdge) else ():
            ages_s = starts_s - onset_s
            is_foreseeable &= (ages_s <= -scenario.desk.interval_s) | (ages_s > ONSET_S)
    return is_foreseeable


def judge_family(family, runs, reference_runs=None):
    """Return a table's lines and the failures. Both arguments map seeds to `measure_seed`."""
    goals, lines = COMMON_GOALS | GOALS[family], []
    failures = [f"seed {seed}: {text}" for seed, run in runs.items() for text in run["findings"]]
    for name in next(iter(runs.values()))["figures"]:
        sign = -1 if name in HIGHER_IS_BETTER else 1
        values = np.array([run["figures"][name] for run in runs.values()])
        worst_index, mean = np.argmax(sign * values), values.mean()
        line = f"{name:28}mean {mean:7.2f}  worst {values[worst_index]:7.2f}"
        line += f" (seed {list(runs)[worst_index]})"
        if (goal := goals.get(name)) and not goal.minimum <= mean <= goal.maximum:
            failures.append(f"{name} = {mean:.2f} is outside [{goal.minimum}, {goal.maximum}]")
        if reference_runs:
            reference = np.array([reference_runs[seed]["figures"][name] for seed in runs])
            line += f"  reference {reference.mean():7.2f}"
            if is_regression(sign * (values - reference)):
                failures.append(f"{name} regressed from {reference.mean():.2f} to {mean:.2f}")
        lines.append(line)
    return lines, failures


def is_regression(losses):
    """`losses` has each seed's deterioration. A single seed has no standard error."""
    standard_error = losses.std(ddof=1) / np.sqrt(len(losses)) if len(losses) > 1 else 0
    return losses.mean() > max(STANDARD_ERROR_COUNT * standard_error, REGRESSION_MARGIN)


def _measure_network_curtailment_w(records):
    energy_wh = sum(part.curtailed_wh_by_cause["network"] for part in list_cell_summaries(records))
    return 3600 * energy_wh / records.duration_s
