"""A seeded network that can lose, delay, duplicate and reorder every message."""

import random
from collections import Counter
from collections.abc import Callable
from typing import Any, Final, NamedTuple

import msgspec

GATEWAY: Final = -1  # the fleet's address; a node's address is its id
LATENCY_S: Final = 0.0002


class Packet(msgspec.Struct, frozen=True, gc=False):
    source: int
    destination: int
    message: Any  # a `NodeMessage`, `HeadFrame` or `FieldFrame`


class LinkConditions(NamedTuple):
    """The probability of each fault, per message. A delayed message is overtaken by later ones."""

    loss: float = 0.0
    duplication: float = 0.0
    delay: float = 0.0
    max_delay_s: float = 0.0


class Network:
    """`observers` see every packet as it is sent. It is lost if one of `drop_rules` matches it."""

    def __init__(
        self,
        call_later: Callable[..., None],
        deliver: Callable[[Packet], None],
        rng: random.Random,
        counters: Counter[str],
    ) -> None:
        self._call_later = call_later
        self._rng = rng
        self._counters = counters
        self._observers_by_type: dict[type, list[Callable[[Packet], None]]] = {}
        self.deliver_packet = deliver
        self.conditions = LinkConditions()
        self.observers: list[Callable[[Packet], None]] = []
        self.drop_rules: list[Callable[[Packet], bool]] = []

    def add_observer(self, message_type: type, observe: Callable[[Packet], None]) -> None:
        self._observers_by_type.setdefault(message_type, []).append(observe)

    def send_packet(self, packet: Packet) -> None:
        for observe in self._observers_by_type.get(type(packet.message), ()):
            observe(packet)
        for observe in self.observers:
            observe(packet)
        for matches in self.drop_rules:
            if matches(packet):
                return
        loss, duplication, delay, max_delay_s = self.conditions
        draw, delay_s = self._rng.random, LATENCY_S
        if loss and draw() < loss:
            self._counters["message lost"] += 1
            return
        if duplication and draw() < duplication:
            self._counters["message duplicated"] += 1
            self._call_later(delay_s + max_delay_s * draw(), self.deliver_packet, packet)
        if delay and draw() < delay:
            self._counters["message delayed"] += 1
            delay_s += max_delay_s * draw()
        self._call_later(delay_s, self.deliver_packet, packet)
