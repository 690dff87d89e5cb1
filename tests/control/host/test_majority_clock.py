from datetime import UTC, datetime
from unittest.mock import Mock

from cellvpp.control.host.majority_clock import MajorityClock
from cellvpp.protocol.messages import ClockReading


def deliver_reading(clock, context, queried_s, now_s):
    """The node's wall clock equals the monotonic one, and it answers at once."""
    context.now_s = now_s
    time = datetime.fromtimestamp(queried_s, UTC)
    clock.handle_reading(ClockReading(0, 0, time, queried_s, model_version=1))


def test_delayed_answer_to_an_earlier_query_does_not_move_the_time():
    context = Mock(now_s=100.0, list_nodes=lambda _: [0])
    clock = MajorityClock(context)
    deliver_reading(clock, context, queried_s=100, now_s=100)
    context.now_s = 120
    clock.request_readings()
    deliver_reading(clock, context, queried_s=104, now_s=120)
    assert clock.read_time().timestamp() == 120


def test_less_delayed_answer_replaces_a_delayed_first_one():
    context = Mock(now_s=100.0, list_nodes=lambda _: [0])
    clock = MajorityClock(context)
    deliver_reading(clock, context, queried_s=100, now_s=115)
    deliver_reading(clock, context, queried_s=112, now_s=115)
    assert clock.read_time().timestamp() == 112
