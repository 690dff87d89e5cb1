"""Reports around a reboot of polled homes, which only their direct neighbours show."""

import pytest

from cellvpp.audit.false_report import list_outcomes
from cellvpp.simulator.field_events import RebootDevices
from cellvpp.simulator.targets import ScenarioBlock
from tests.control.cell.polled import test_blocks
from tests.control.cell.polled.test_targets import get_offering, start_run


@pytest.mark.parametrize("model", ["ideal", "realistic"])
def test_range_holds_a_reboot_from_the_first_report_after_it(model):
    """Acknowledgements show it in the ideal field, and meters in the realistic one."""
    event = RebootDevices(at_s=21, duration_s=40, devices=200)
    records = start_run({0: -0.1}, event.end_s - 1, event, model=model).play_to_end()
    for outcome in list_outcomes(records)[6:]:
        low_mw, high_mw = outcome.report.expected_range_mw
        assert low_mw <= outcome.true_mw <= high_mw


def test_rebooted_home_is_not_taken_for_one_that_ignores_its_block():
    event = RebootDevices(at_s=105, duration_s=3, devices=200)
    cluster = test_blocks.start_run([ScenarioBlock(40, net_export_mw=0.0)], 160, event).cluster
    cluster.run_for(event.end_s)
    for _ in range(10):
        cluster.run_for(4)
        assert get_offering(cluster).polled.responses.gains.min() > 0.9
