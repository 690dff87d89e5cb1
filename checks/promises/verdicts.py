"""Runs every check on a record."""

import traceback
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

from checks.promises import (
    block_checks,
    csip_checks,
    envelope_checks,
    estimate_checks,
    final_value_checks,
    history_checks,
    pulse_checks,
    report_checks,
    service_checks,
    true_power_checks,
)
from checks.promises.mutations import MUTATIONS
from checks.promises.promise import Check
from checks.promises.record import Record, RunSettings, decode_record

WORKER_COUNT = 4
MAX_PRINTED_VIOLATIONS = 8

# These assume devices that answer at once and follow their setpoints exactly.
IDEAL_FIELD_CHECKS = {
    service_checks.check_dead_gateway_delay,
    report_checks.check_shortfall_is_explicit,
    report_checks.check_setpoints_fit_target,
    report_checks.check_zero_targets,
}
REALISTIC_FIELD_CHECKS = {
    final_value_checks.check_final_accuracy,  # racing desks leave intervals shorter than a step
    true_power_checks.check_reports_match_true_power,
    true_power_checks.check_net_export_ranges,
    true_power_checks.check_true_shortfall,
    true_power_checks.check_true_overshoot,
    true_power_checks.check_delivered_direction,
    true_power_checks.check_expected_power,
}
POLLED_CHECKS = {
    block_checks.check_targets_include_block,
    block_checks.check_block_needs_no_desk,
    block_checks.check_block_terms,
    csip_checks.check_controls_fit_leases,
    csip_checks.check_clients_are_charged,
    csip_checks.check_clients_keep_service,
}
# A short run keeps its gateways and a quorum, and ends before a derate or history is due.
FULL_RUN_CHECKS = {
    pulse_checks.check_uncorrected_power,
    envelope_checks.check_feeder_ratings,
    estimate_checks.check_baseline_estimate,
    history_checks.check_history_is_durable,
    history_checks.check_history_covers_service,
    service_checks.check_heads_are_stable,
    service_checks.check_readings_arrive,
    service_checks.check_dead_gateway_delay,
}


def select_checks(settings: RunSettings) -> list[Check]:
    excluded = REALISTIC_FIELD_CHECKS if settings.is_ideal else IDEAL_FIELD_CHECKS
    if settings.is_short:
        excluded = excluded | FULL_RUN_CHECKS
    if not settings.has_polled_homes:
        excluded = excluded | POLLED_CHECKS
    return [check for check in MUTATIONS if check not in excluded]


def run_check(record_file: Path, check: Check) -> tuple[bool, str]:
    """Return whether `check` passes on the record and fails on its mutation, and a summary."""
    record = _load_record(record_file)
    try:
        results = list(check(record))
    except Exception:  # after a failed step, the record can lack what `check` needs
        return False, f"{'ERROR':22}{check.__doc__}\n{traceback.format_exc()}"
    violations = [case for has_held, case in results if not has_held]
    verdict = "FAIL"
    if not violations:
        MUTATIONS[check](record)
        verdict = "VACUOUS" if all(has_held for has_held, _ in check(record)) else "pass"
    lines = [f"{verdict:7} {len(violations):4} of {len(results):5}  {check.__doc__}"]
    lines += [f"{'':24}{case}" for case in violations[:MAX_PRINTED_VIOLATIONS]]
    return verdict == "pass", "\n".join(lines)


@cache
def _load_record(record_file: Path) -> Record:
    return decode_record(record_file.read_bytes())


def check_record(record_file: Path) -> bool:
    """Each check gets a new fork, which shares the record's memory and discards its mutation."""
    checks, pass_count = select_checks(_load_record(record_file).settings), 0
    with get_context("fork").Pool(WORKER_COUNT, maxtasksperchild=1) as pool:
        for has_passed, summary in pool.imap(partial(run_check, record_file), checks):
            print(summary)
            pass_count += has_passed
    print(f"{pass_count} of {len(checks)} checks pass")
    return pass_count == len(checks)
