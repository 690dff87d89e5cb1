"""The change series counts a home only where its readings show when its power changed."""

import pytest

from cellvpp.gateways.sunspec.energy import ChangeSeries, EnergyCounters
from cellvpp.protocol.gateway_frames import CHANGE_SERIES_S, MAX_CHANGE_POINT_COUNT


@pytest.mark.parametrize(
    ("span_s", "change_w", "expected_count"), [(1, 2000, 1), (4, 0, 1), (4, 2000, 0), (6, 0, 0)]
)
def test_span_with_an_undated_step_or_an_overdue_reading_is_omitted(
    span_s, change_w, expected_count
):
    counters, series = EnergyCounters(), ChangeSeries(0, delay_s=5)
    counters.series = [series]
    counters.add_reading(0, 0, 0)
    counters.add_reading(span_s, 0, change_w)
    assert {point.home_count for point in series.list_points(span_s + 5)[1:]} == {expected_count}


@pytest.mark.parametrize("now_s", [300, 300.5])
def test_series_covers_its_whole_time_in_the_points_of_one_frame(now_s):
    series = ChangeSeries(0, delay_s=5)
    for second in range(300):
        series.add_power(second, second + 1, 1000)

    first, *points = series.list_points(now_s)

    assert len(points) < MAX_CHANGE_POINT_COUNT
    assert points[-1].time_s - first.time_s == CHANGE_SERIES_S
    assert sum(each.change_ws for each in points) == 1000 * CHANGE_SERIES_S
    assert {each.home_count for each in points} == {1}
