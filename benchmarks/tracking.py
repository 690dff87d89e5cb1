"""Measures tracking in the realistic field, with one `cellvpp simulate` for each case.

Powers are printed at the scale of 3,000,000 homes, whatever the preset.
"""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.report.run import Run, read_run
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import Summary
from cellvpp.simulator.targets import DeskTable

CASES = ("regulation", "full-batteries", "cloud", "step", "failovers", "ideal")
REFERENCE_HOME_COUNT = 3_000_000
AMPLITUDE_MW = 800
CLOUD_MARGIN_MW = 900  # below the clear-sky trend
CLOUD_SOLAR_SYSTEM_COUNT = 400_000
CLOUD_PERIOD_S = 90  # from each arrival to the clearing, and from there to the next arrival
START_UP_INTERVAL_COUNT = 8  # in which the first envelopes still grow
HEADS = ("cell_head", "feeder_head", "dispatcher_head")  # which `failovers` kills in turn
FAILOVER_PERIOD_S, OUTAGE_S = 41.3, 14  # so the phase in the interval varies
LEVEL_DURATION_S = 48
STEP_AT_S, STEP_DURATION_S = 60, 120


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--preset", choices=("town", "city", "ruvela", "national"), default="town")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--signal",
        help="a table of at_s and export_change_mw for 3,000,000 homes; default: from the seed",
    )
    parser.add_argument("--duration-s", type=float, default=600, help="of every case but step")
    parser.add_argument("--virtual-time", action="store_true", help="also runs cases in parallel")
    parser.add_argument("--output", type=Path, help="a new directory, to keep the runs")
    parser.add_argument(
        "--baseline", type=Path, help="the --output of another commit, to compare curtailment"
    )
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--write", type=Path, help="only write the scenarios, to this directory")
    modes.add_argument("--score", type=Path, nargs="+", help="only score these finished runs")
    return parser.parse_args()


def compute_scale(preset: str) -> float:
    return int(open_grid(GridSpec(preset=preset)).layout.home_start[-1]) / REFERENCE_HOME_COUNT


def write_scenario(table: dict[str, Any], path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.toml.encode(table))


def run_scenario(table: dict[str, Any], output_directory: Path, is_virtual: bool) -> Run:
    write_scenario(table, path := output_directory.with_suffix(".toml"))
    command = [sys.executable, "-m", "cellvpp", "simulate", path, "--output", output_directory]
    result = subprocess.run(command + ["--virtual-time"] * is_virtual, stdout=subprocess.DEVNULL)
    if result.returncode != 1:  # a broken promise is one of the printed figures
        result.check_returncode()
    return read_run(output_directory)


def create_base_table(options: argparse.Namespace) -> dict[str, Any]:
    return {
        "seed": options.seed,
        "duration_s": options.duration_s,
        "grid": {"preset": options.preset},
        "field": {"model": "realistic", "battery_state_of_charge": 0.6},
    }


def fit_clear_sky_trend_mw(
    options: argparse.Namespace, directory: Path
) -> np.polynomial.Polynomial:
    """Fit a parabola to the net export of an undispatched `town`, scaled to 3,000,000 homes.

    A short run of the preset itself gives the level.
    """

    def measure_export_mw(preset: str, duration_s: float) -> np.ndarray:
        table = create_base_table(options) | {"grid": {"preset": preset}, "duration_s": duration_s}
        run = run_scenario(table, directory / f"clear-sky-{preset}", is_virtual=True)
        rows = run.intervals[min(START_UP_INTERVAL_COUNT, len(run.intervals) // 2) :]
        scale = compute_scale(preset)
        return np.array([(row.at_s, row.true_net_export_mw / scale) for row in rows]).T

    trend_mw = np.polynomial.Polynomial.fit(*measure_export_mw("town", options.duration_s), 2)
    if options.preset == "town":
        return trend_mw
    times_s, export_mw = measure_export_mw(options.preset, LEVEL_DURATION_S)
    return trend_mw + np.mean(export_mw - trend_mw(times_s))


def create_case_table(case: str, options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    table, scale = create_base_table(options), compute_scale(options.preset)
    desk = DeskTable(regulation_mw=AMPLITUDE_MW)
    if options.signal:
        desk = DeskTable(targets_file=options.signal).read_targets_file(Path())
    scenario = Scenario(seed=options.seed, duration_s=options.duration_s, desk=desk)
    targets_mw = {target.at_s: target.power_mw for target in scenario.list_dispatch_targets()}
    match case:
        case "full-batteries":
            table["field"]["battery_state_of_charge"] = 1.0
        case "ideal":
            table["field"]["model"] = "ideal"
        case "failovers":
            times_s = np.arange(STEP_AT_S, options.duration_s - OUTAGE_S, FAILOVER_PERIOD_S)
            table["events"] = [
                {"kind": "kill_node", "at_s": round(at_s, 1), "duration_s": OUTAGE_S, "node": head}
                for at_s, head in zip(times_s.tolist(), cycle(HEADS))
            ]
        case "step":
            table["duration_s"], targets_mw = STEP_DURATION_S, {STEP_AT_S: -AMPLITUDE_MW}
        case "cloud":
            offset_mw = fit_clear_sky_trend_mw(options, directory) - CLOUD_MARGIN_MW
            targets_mw = {at_s: float(offset_mw(at_s)) + mw for at_s, mw in targets_mw.items()}
            cloud = {"kind": "cloud_edge", "solar_systems": round(scale * CLOUD_SOLAR_SYSTEM_COUNT)}
            table["events"] = [
                cloud | {"at_s": at_s, "duration_s": CLOUD_PERIOD_S}
                for at_s in range(30, int(options.duration_s), 2 * CLOUD_PERIOD_S)
            ]
    key = "net_export_mw" if case == "cloud" else "export_change_mw"
    targets = [{"at_s": at_s, key: round(scale * mw, 6)} for at_s, mw in targets_mw.items()]
    return table | {"desk": {"targets": targets}}


def format_figures(summary: Summary, baseline_directory: Path | None) -> dict[str, str]:
    scale, count = REFERENCE_HOME_COUNT / summary.home_count, summary.dispatch_count
    settling = ""
    if summary.name == "step":
        settling = "never" if summary.unsettled_step_count else f"{summary.settling_time_s.max:g}"
    figures = {
        "intervals on target": f"{summary.on_target_count / count:.1%}",
        "intervals within 40 MW": f"{summary.near_target_count / count:.1%}",
        "mean error at the interval's end, MW": f"{scale * summary.end_error_mw.mean:.1f}",
        "mean error over time, MW": f"{scale * summary.tracking_error_mw.mean:.1f}",
        "time to be within 50 MW, s": settling,
        "range contains the true power": f"{summary.expected_range_coverage:.1%}",
        "mean width of the range, MW": f"{scale * summary.expected_range_width_mw:.1f}",
        "solar curtailed": f"{summary.curtailed_mwh / summary.solar_available_mwh:.2%}",
    }
    if baseline_directory:
        baseline = read_run(baseline_directory / summary.name).summary
        extra_mwh = summary.curtailed_mwh - baseline.curtailed_mwh
        figures["beyond the baseline"] = f"{extra_mwh / summary.solar_available_mwh:+.2%}"
    violations = [f"{number} {name}" for name, number in summary.violations.items() if number]
    return figures | {
        "skipped physics steps": str(summary.skipped_physics_step_count),
        "violations and failures": ", ".join(violations + summary.failures) or "none",
    }


def play_cases(options: argparse.Namespace, directory: Path) -> list[Run]:
    def play_case(case: str) -> Run:
        table = create_case_table(case, options, directory)
        return run_scenario(table, directory / case, options.virtual_time)

    with ThreadPoolExecutor(len(CASES) if options.virtual_time else 1) as pool:
        return list(pool.map(play_case, options.cases))


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output or Path(temporary_directory)
        if options.write:
            for case in options.cases:
                table = create_case_table(case, options, directory)
                write_scenario(table, options.write / f"{case}.toml")
            return
        runs = list(map(read_run, options.score or [])) or play_cases(options, directory)
    columns = [format_figures(run.summary, options.baseline) for run in runs]
    rows = [["measure", *(run.title for run in runs)], ["---"] * (len(columns) + 1)]
    for row in rows + [[label, *(column[label] for column in columns)] for label in columns[0]]:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
