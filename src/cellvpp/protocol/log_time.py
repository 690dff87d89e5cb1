"""The timestamp of a log entry, and the messages with which replicas learn to convert it."""

from typing import NamedTuple

import msgspec


class LogTime(NamedTuple):
    """An instant on the clocks of the head that wrote an entry. This is a stored format."""

    boot_id: int  # of the head, as in its tokens
    time_s: float  # on its monotonic clock
    unix_s: float  # on its wall clock; no bound may depend on it


class LogClockQuery(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """From a replica of `groups` to the node that heads them."""

    boot_id: int  # of the sender
    sent_s: float  # on its monotonic clock
    groups: list[int]


class LogClockReply(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Bounds on the present readings of the clocks of those groups' recent heads."""

    query: LogClockQuery
    readings: list[tuple[int, int, float, float]]  # (group, boot_id, low_s, high_s), oldest first
