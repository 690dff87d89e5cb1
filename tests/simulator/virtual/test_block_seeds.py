"""Seeds with a block whose reports were once false."""

from cellvpp.simulator.virtual.seeds.runner import run_seed
from tests.known_issues import mark_known_issue


def list_false_reports(seed):
    return [each for each in run_seed(seed, has_blocks=True).failures if "false_report" in each]


def test_cancellation_ends_a_block_that_started_during_faults():
    assert list_false_reports(50005040) == []


def test_ranges_and_shortfalls_hold_with_a_block_of_polled_batteries_under_faults():
    assert all("understated the overshoot" in each for each in list_false_reports(50005023))


@mark_known_issue("an overshoot of 3 kW stays out of five reports")
def test_reports_are_accurate_with_a_block_of_polled_batteries_under_faults():
    assert list_false_reports(50005023) == []
