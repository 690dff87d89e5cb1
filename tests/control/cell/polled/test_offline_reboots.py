"""Reports while the direct homes that would prove a reboot of polled homes are offline."""

from cellvpp.audit.false_report import list_outcomes
from cellvpp.simulator.field_events import RebootDevices
from tests.control.cell.polled.test_targets import start_run
from tests.known_issues import mark_known_issue


@mark_known_issue("until direct homes return, their reboot is treated as a lost link")
def test_overshoot_is_reported_while_rebooted_direct_homes_are_offline():
    event = RebootDevices(at_s=21, duration_s=40, devices=200)
    records = start_run({0: -0.1}, event.end_s - 1, event).play_to_end()
    outcomes = list_outcomes(records)[-8:]  # from the second report after the event
    assert max(each.true_overshoot_mw - each.report.overshoot_mw for each in outcomes) < 0.02
