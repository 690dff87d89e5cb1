"""Collects the meter readings of a dispatch from several senders, and sums them."""

import math
from collections.abc import Callable, Iterable
from typing import Final, Generic, TypeVar

import numpy as np

from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.market.offers import Offers, compute_default_export_w
from cellvpp.protocol.entries import Metered
from cellvpp.protocol.messages import (
    METERED_CHANGE,
    METERED_ESTIMATED_COUNT,
    METERED_HOME_COUNT,
    METERED_NET_EXPORT,
    METERED_OFFLINE_LEASED,
    Metering,
)

_Reading = TypeVar("_Reading")

HOME_BOUND_W: Final = 5000  # the change of a home of which nothing is known: one inverter
MAX_OPEN_COUNT: Final = 64
MAX_UNMETERED_FRACTION: Final = 0.05  # of the homes; above it the net export is unknown


class MeterCollector(Generic[_Reading]):
    """Passes on a dispatch's readings once, when all are in or `timeout_s` after the first."""

    def __init__(
        self,
        context: HeadContext,
        sender_count: int,
        timeout_s: float,
        on_complete: Callable[[int, dict[int, _Reading]], None],
    ) -> None:
        self._context = context
        self._sender_count = sender_count
        self._timeout_s = timeout_s
        self._on_complete = on_complete
        self._readings: dict[int, dict[int, _Reading]] = {}
        self._newest_sequence = 0

    def add(self, sequence: int, sender: int, reading: _Reading) -> None:
        if sequence > self._newest_sequence and len(self._readings) < MAX_OPEN_COUNT:
            self._newest_sequence = sequence
            self._readings[sequence] = {}
            self._context.call_later(self._timeout_s, lambda: self._complete_sequence(sequence))
        if sequence in self._readings:
            self._readings[sequence][sender] = reading
            if len(self._readings[sequence]) == self._sender_count:
                self._complete_sequence(sequence)

    def _complete_sequence(self, sequence: int) -> None:
        if sequence in self._readings:
            self._on_complete(sequence, self._readings.pop(sequence))


def sum_readings(
    sequence: int,
    readings: Iterable[Metering],
    home_count: int,
    totals: Offers,
    missing_leased_w: int = 0,
) -> Metered:
    """Sum `readings`. The net export includes an estimate for the other homes.

    Those count as average homes on their defaults, plus what their own live leases add.
    `missing_leased_w` is that addition in the shards without a reading. The estimate uses no
    meters, because those follow a new envelope only as devices settle.
    """
    sums = np.concatenate([reading.power_w for reading in readings]).sum(axis=0).tolist()
    change_w, metered_count = sums[METERED_CHANGE], sums[METERED_HOME_COUNT]
    unmetered_count, net_export_mw = home_count - metered_count, math.nan
    known_count = home_count - int(totals.unknown_home_count)
    max_count = MAX_UNMETERED_FRACTION * home_count - sums[METERED_ESTIMATED_COUNT]
    if unmetered_count <= min(max_count, known_count):
        default_w = unmetered_count * int(compute_default_export_w(totals)) / max(known_count, 1)
        unmetered_w = round(default_w) + sums[METERED_OFFLINE_LEASED] + missing_leased_w
        net_export_mw = convert_to_mega(sums[METERED_NET_EXPORT] + unmetered_w)
    home_fraction = round(metered_count / home_count, 6)
    return Metered(sequence, convert_to_mega(change_w), net_export_mw, home_fraction)
