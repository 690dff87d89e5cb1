"""The goals of `checks.acceptance` that its family of mass restarts misses."""

from checks.acceptance.gates import measure_seed
from checks.acceptance.workloads import COMMON_GOALS
from tests.known_issues import mark_known_issue


@mark_known_issue("R72: an overshoot stays out of overshoot_mw for 196 s")
def test_overshoot_after_a_mass_restart_is_reported_within_16_s():
    figures = measure_seed("reboots", 7110, 3000)["figures"]

    assert figures["missed_overshoot_run_s"] <= COMMON_GOALS["missed_overshoot_run_s"].maximum
