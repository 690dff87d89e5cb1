"""Seeds with a block that give a wrong answer."""

from cellvpp.simulator.virtual.seeds.runner import run_seed
from tests.known_issues import mark_known_issue


def list_false_reports(seed):
    return [each for each in run_seed(seed, has_blocks=True).failures if "false_report" in each]


def test_cancellation_ends_a_block_that_started_during_faults():
    assert list_false_reports(50005040) == []


@mark_known_issue("seven consecutive reports are inaccurate; the cause is not traced")
def test_reports_are_accurate_with_a_block_of_polled_batteries_under_faults():
    assert list_false_reports(50005023) == []
