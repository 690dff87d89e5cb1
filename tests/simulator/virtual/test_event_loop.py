from cellvpp.simulator.virtual.event_loop import EventLoop


def test_series_of_calls_keeps_its_order_among_calls_that_are_due_at_the_same_time():
    loop, calls = EventLoop(), []
    loop.call_at(2, calls.append, "earlier")
    loop.call_at_each([1, 2, 2, 3], lambda index: calls.append((index, loop.now_s)))
    loop.call_at(2, calls.append, "later")

    loop.run_until(5)

    assert calls == [(0, 1), "earlier", (1, 2), (2, 2), "later", (3, 3)]
