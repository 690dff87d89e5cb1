from types import SimpleNamespace
from unittest.mock import Mock

from cellvpp.control.cell.polling import Poller
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.protocol.timing import Timing


def test_busy_head_starts_a_round_when_a_slow_gateway_answers_beside_a_dead_one():
    scheduler, on_telemetry = Scheduler(0.0), Mock()
    context = Mock(timing=Timing(), now_s=0.0, is_shed=lambda _: True)
    context.call_later = lambda delay_s, callback: scheduler.call_at(
        scheduler.now_s + delay_s, None, callback
    )
    gateways = {each: Mock(id=each, header=(each, 0, 1)) for each in (0, 1)}
    poller = Poller(context, SimpleNamespace(gateways=gateways), Mock(), on_telemetry)
    poller.start(stagger=0.75)

    for scheduler.now_s in (0.5, 1.0, 1.5, 2.0, 2.5, 3.0):
        scheduler.fire_timers()
        if scheduler.now_s == 1.0:
            poller.record_answer(gateways[0])

    on_telemetry.assert_called_once()
