import pytest

from cellvpp.simulator.field_events import CutCells
from tests.control.support import start_cluster


def test_shortfall_includes_the_opposing_setpoints_of_cells_that_were_just_cut_off():
    cluster = start_cluster([CutCells(at_s=0.2, cells=1, link="devices")])
    cluster.post_target(-2.0)
    for _ in range(2):
        cluster.run_for(2)
        report = cluster.post_target(0.3)
        assert report.shortfall_mw == pytest.approx(0.3 - report.expected_mw)
        assert report.shortfall_mw > 0.3 - report.delivered_mw + 0.1
