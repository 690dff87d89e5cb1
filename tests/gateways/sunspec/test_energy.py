"""The change series counts a home only where its readings show when its power changed."""

import pytest

from cellvpp.gateways.sunspec.energy import ChangeSeries, EnergyCounters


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
