import pytest

from cellvpp.simulator.field_events import CutCells, EvSurge, FieldLink
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import start_cluster


@pytest.mark.parametrize(
    "events",
    [
        [FieldLink(at_s=0, offline=0.3), EvSurge(at_s=50, ev_chargers=180)],
        [CutCells(at_s=10, cells=1), EvSurge(at_s=0, duration_s=50, ev_chargers=180)],
    ],
    ids=["start", "stop"],
)
def test_fallback_follows_the_ev_charging_of_reachable_neighbours(events):
    cluster = start_cluster(events)
    cluster.run_for(60)
    report = cluster.post_target(0)
    assert measure_change_mw(cluster) == pytest.approx(report.expected_mw, abs=0.02)
