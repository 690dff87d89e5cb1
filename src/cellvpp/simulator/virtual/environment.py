"""What all the processes of one virtual cluster share."""

import random
from collections import Counter
from collections.abc import Callable
from typing import Any

from cellvpp.audit.records import FieldRecord
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.requests import Request
from cellvpp.simulator.virtual.event_loop import EventLoop
from cellvpp.simulator.virtual.network import Network, Packet


class Environment:
    """Each of `step_observers` gets the address and the output of every step, before it is sent."""

    def __init__(self, seed: int, deliver: Callable[[Packet], None]) -> None:
        self.loop = EventLoop()
        self.rng = random.Random(seed)
        self.counters: Counter[str] = Counter()  # how often each fault or rare state occurred
        self.network = Network(self.loop.call_later, deliver, self.rng, self.counters)
        self.step_observers: list[Callable[[int, Any], None]] = []
        self.request_observers: list[Callable[[Request], None]] = []
        self.trace_fault: Callable[[str], None] = lambda _: None
        self.field_records: list[tuple[float, FieldRecord]] = []
        self.headroom_records: list[tuple[float, HeadroomRecord]] = []
