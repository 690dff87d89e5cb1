"""Prints each goal for envelopes, dispatch and overload beside its measured figure.

The short form uses small grids and short windows. `--full` uses the stated sizes, and takes hours.
The exit code is 1 if a goal is missed. Rows whose public data is absent are skipped.
"""

import argparse
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from benchmarks.scorecard import dispatch_rows, envelope_rows, overload_rows, real_condition_rows
from benchmarks.scorecard.figures import Figure, count_violations
from benchmarks.scorecard.runner import REPOSITORY, Checkout, RunError, Runner, SkipRowError

# The groups of one stage run together. Timings need the machine to themselves.
STAGES = (
    {
        "envelopes": envelope_rows.ROWS,
        "real": real_condition_rows.ROWS,
        "dispatch": dispatch_rows.ROWS,
    },
    {"overload": overload_rows.ROWS},
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.scorecard",
        description=__doc__,
        epilog="rows:\n  " + "\n  ".join(name for stage in STAGES for name in select_rows(stage)),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("rows", nargs="*", default=["*"], help="names, groups or glob patterns")
    parser.add_argument("--full", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--checkout", type=Path, default=REPOSITORY, help="whose src/ is measured")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cores")
    parser.add_argument("--homes", type=int, help="replaces the size of each generated grid")
    parser.add_argument("--output", type=Path, help="a new directory, for each scenario and run")
    options = parser.parse_args()
    for pattern in options.rows:
        if not any(select_rows(stage, [pattern]) for stage in STAGES):
            parser.error(f"no row matches {pattern!r}; --help lists them")
    if not (options.checkout / "src/cellvpp").is_dir():
        parser.error(f"--checkout {options.checkout} has no src/cellvpp")
    if options.output and options.output.exists():
        parser.error(f"--output {options.output} exists")
    return options


def select_rows(stage, patterns=("*",)):
    return {
        f"{group}/{name}": measure_row
        for group, rows in stage.items()
        for name, measure_row in rows.items()
        if any(fnmatch(key, each) for key in (group, name, f"{group}/{name}") for each in patterns)
    }


def list_figures(measure_row, runner: Runner) -> list[Figure]:
    figures = []
    try:
        for figure in measure_row(runner):
            figures.append(figure)
        if runner.runs:
            figures.append(count_violations([run.result() for run in runner.runs]))
    except SkipRowError as error:
        figures.append(Figure(f"skipped: {error}", None))
    except RunError as error:
        figures.append(Figure(f"failed: {error}", None, maximum=0))
    return figures


def main() -> None:
    options, start_s, verdicts = parse_options(), time.monotonic(), []
    print("| row | measure | figure | goal | verdict |\n|" + " --- |" * 5, flush=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = (options.output or Path(temporary_directory)).resolve()
        checkout = Checkout(options.checkout.resolve(), options.jobs, output_directory)
        for rows in filter(None, (select_rows(stage, options.rows) for stage in STAGES)):
            runners = [Runner(checkout, options, output_directory / name) for name in rows]
            with ThreadPoolExecutor(len(rows)) as pool:
                results = pool.map(list_figures, rows.values(), runners)
                for name, figures in zip(rows, results, strict=True):
                    for figure in figures:
                        print(f"| {name} | {' | '.join(figure.format_cells())} |", flush=True)
                        verdicts.append(figure.verdict)
    met_count, missed_count = verdicts.count("met"), verdicts.count("MISSED")
    elapsed_s = time.monotonic() - start_s
    print(f"\nSeed {options.seed}: {met_count} met, {missed_count} missed, in {elapsed_s:.0f} s.")
    sys.exit(missed_count > 0)


if __name__ == "__main__":
    main()
