"""Plays each case and its undispatched twin, and fails if settlement differs from their difference.

A case in `EXPECTED_FAILURES` shows a known issue, and fails the check only if it passes.
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from fnmatch import fnmatch

from checks.twin.cases import EXPECTED_FAILURES, create_cases
from checks.twin.comparison import compare_with_twin


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="of the cases' names")
    parser.add_argument("--homes", type=int, default=1500)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--jobs", type=int, help="worker processes; by default one per core")
    options = parser.parse_args()
    options.cases = {
        name: case
        for name, case in create_cases(options.homes, options.seed).items()
        if any(fnmatch(name, pattern) for pattern in options.patterns)
    }
    if not options.cases:
        parser.error(f"no case matches {options.patterns}")
    return options


def main():
    options, unexpected_count = parse_options(), 0
    print(f"{'mean W per home':20} requested     twin    audit    final      low     high")
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(compare_with_twin, options.cases.values())
        for name, result in zip(options.cases, results, strict=True):
            failures, is_known = result.list_failures(), name in EXPECTED_FAILURES
            unexpected_count += bool(failures) != is_known
            verdicts = ("passed", "FAILED"), ("UNEXPECTED PASS", "expected failure")
            columns_w = result.requested_w, *result[:5]
            means = (f"{each.mean() / result.home_count:8.1f}" for each in columns_w)
            print(f"{name:21}", *means, verdicts[is_known][bool(failures)], flush=True)
            for failure in () if is_known else failures:
                print(f"  {failure}")
    raise SystemExit(bool(unexpected_count))


if __name__ == "__main__":
    main()
