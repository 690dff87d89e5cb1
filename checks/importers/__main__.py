"""Import random network files, and exit with 1 if an accepted one has an unsafe corner."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checks.importers.trial import run_trial


def main():
    parser = argparse.ArgumentParser(prog="python -m checks.importers", description=__doc__)
    parser.add_argument("format", choices=["opendss", "pandapower"])
    parser.add_argument("--tries", type=int, default=2000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--output-directory", type=Path, help="keep the file of --first-seed here")
    options = parser.parse_args()
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
        print(outcome := run_trial(options.format, options.first_seed, options.output_directory))
        return int(outcome.is_unsafe)
    seeds, outcomes = range(options.first_seed, options.first_seed + options.tries), []
    with ProcessPoolExecutor(options.processes) as pool:
        for outcome in pool.map(partial(run_trial, options.format), seeds):
            outcomes.append(outcome)
            if outcome.is_unsafe:
                print(f"seed {outcome.seed}: unsafe by {outcome.excess:.4f}", flush=True)
    unsafe_count = sum(outcome.is_unsafe for outcome in outcomes)
    print(
        f"{len(outcomes)} files, {sum(not outcome.refusal for outcome in outcomes)} accepted, "
        f"{sum(outcome.has_capacity for outcome in outcomes)} with capacity, "
        f"{unsafe_count} unsafe; largest excess {max(outcome.excess for outcome in outcomes):.5f}"
    )
    return int(unsafe_count > 0)


if __name__ == "__main__":
    sys.exit(main())
