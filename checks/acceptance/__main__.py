"""Plays seeded scenarios in virtual time, and fails if a distribution misses its goal.

To compare two releases on the same seeds, run this module with the older one's interpreter first:

    OLD/.venv/bin/python -m checks.acceptance --output old.json
    python -m checks.acceptance --reference old.json
"""

import argparse
import json
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checks.acceptance.gates import judge_family, measure_seed
from checks.acceptance.workloads import GOALS


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--families", nargs="+", choices=GOALS, default=list(GOALS))
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="seeds in each family")
    parser.add_argument("--homes", type=int, default=6000)
    parser.add_argument("--jobs", type=int, help="worker processes; by default one per core")
    parser.add_argument("--output", type=Path, help="write each seed's figures as JSON")
    parser.add_argument("--reference", type=Path, help="also fail on a regression from that JSON")
    options = parser.parse_args()
    if options.count < 1:
        parser.error(f"--count must be at least 1, not {options.count}")
    options.seeds = range(options.first, options.first + options.count)
    options.reference_runs = {}
    if options.reference:
        reference = json.loads(options.reference.read_text())
        options.reference_runs = runs = reference["families"]
        if reference["home_count"] != options.homes or not all(
            str(seed) in runs.get(family, ())
            for family in options.families
            for seed in options.seeds
        ):
            parser.error(f"{options.reference} has other --homes, or lacks a family or a seed")
    return options


def main():
    options, runs_by_family, failure_count = parse_options(), {}, 0
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        results = {
            family: pool.map(partial(measure_seed, family, home_count=options.homes), options.seeds)
            for family in options.families
        }
        for family, result in results.items():
            runs_by_family[family] = runs = dict(zip(map(str, options.seeds), result, strict=True))
            lines, failures = judge_family(family, runs, options.reference_runs.get(family))
            failure_count += len(failures)
            print(family, *lines, *(f"FAILED {each}" for each in failures), sep="\n  ", flush=True)
    if options.output:
        output = {"home_count": options.homes, "families": runs_by_family}
        options.output.write_text(json.dumps(output))
    raise SystemExit(bool(failure_count))


if __name__ == "__main__":
    main()
