from cellvpp.runtime.recent_maximum import RecentMaximum


def test_value_counts_for_one_to_two_periods():
    maximum, results = RecentMaximum(60), []
    for value, now_s in [(3, 59), (1, 60), (2, 119), (1, 120), (0.5, 240)]:
        maximum.record_value(value, now_s)
        results.append(maximum.get_value())
    assert results == [3, 3, 3, 2, 0.5]
