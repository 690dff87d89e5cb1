"""Runs every check on a record."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from checks.promises.mutations import MUTATIONS
from checks.promises.promise import Check
from checks.promises.record import decode_record

WORKER_COUNT = 4
MAX_PRINTED_VIOLATIONS = 8


def run_check(record_file: Path, check: Check) -> tuple[bool, str]:
    """Return whether `check` passes on the record and fails on its mutation, and a summary."""
    record = decode_record(record_file.read_bytes())
    results = list(check(record))
    violations = [case for has_held, case in results if not has_held]
    verdict = "FAIL"
    if not violations:
        MUTATIONS[check](record)
        verdict = "VACUOUS" if all(has_held for has_held, _ in check(record)) else "pass"
    lines = [f"{verdict:7} {len(violations):4} of {len(results):5}  {check.__doc__}"]
    lines += [f"{'':24}{case}" for case in violations[:MAX_PRINTED_VIOLATIONS]]
    return verdict == "pass", "\n".join(lines)


def check_record(record_file: Path) -> bool:
    with ProcessPoolExecutor(WORKER_COUNT, get_context("spawn")) as pool:
        outcomes = list(pool.map(partial(run_check, record_file), MUTATIONS))
    print(*(summary for _, summary in outcomes), sep="\n")
    return all(has_passed for has_passed, _ in outcomes)
