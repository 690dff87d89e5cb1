import pytest

from cellvpp.control.cluster.rebalancing import RebalancingWindow
from cellvpp.protocol.timing import Timing


def list_open_times_s(interval_s, has_outcome, duration_s):
    """Return the times, in steps of 0.25 s, at which heads may move. Dispatches start at 0 s."""
    window, open_times_s = RebalancingWindow(), []
    assert window.is_open(Timing(), 0.0)
    for step in range(4 * duration_s):
        if (now_s := step / 4) % interval_s == 0:
            window.record_shares(step + 1, now_s)
            if has_outcome:
                window.record_outcome(now_s)
        if window.is_open(Timing(), now_s):
            open_times_s.append(now_s)
    return open_times_s


@pytest.mark.parametrize(
    ("interval_s", "has_outcome", "duration_s", "expected_s"),
    [
        (4, False, 8, [2.25, 2.5, 6.25, 6.5]),
        (4, True, 4, [step / 4 for step in range(1, 11)]),
        (60, False, 7, [2.25, 2.5, 6.25, 6.5, 6.75]),
        (0.5, False, 9, [8.25, 8.5, 8.75]),
    ],
    ids=["no-outcome", "prompt-homes", "silent-desk", "no-gap"],
)
def test_heads_move_between_dispatches(interval_s, has_outcome, duration_s, expected_s):
    assert list_open_times_s(interval_s, has_outcome, duration_s) == expected_s
