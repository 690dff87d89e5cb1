"""Seeds with a block whose reports were once false."""

import pytest

from cellvpp.simulator.virtual.seeds.runner import run_seed


def list_false_reports(seed):
    return [each for each in run_seed(seed, has_blocks=True).failures if "false_report" in each]


def test_cancellation_ends_a_block_that_started_during_faults():
    assert list_false_reports(50005040) == []


def test_reports_are_accurate_with_a_block_of_polled_batteries_under_faults():
    assert list_false_reports(50005023) == []


@pytest.mark.parametrize("seed", [65000184, 65000142], ids=["slow links", "restart in a failover"])
def test_final_range_holds_for_homes_that_leave_undetected(seed):
    assert run_seed(seed, has_blocks=True, has_resources=True).failures == []
