"""The scenario event that applies a model."""

from collections.abc import Sequence
from itertools import zip_longest
from typing import Annotated, Any

import msgspec

from cellvpp.errors import InputError
from cellvpp.protocol.model_change import ChangeOptions
from cellvpp.simulator.field_events import Event

ElementCount = Annotated[int, msgspec.Meta(ge=0, le=1_000_000)]


class ApplyModelEvent(Event, frozen=True, kw_only=True, tag="apply_model"):
    """Starts a change to `network`, or to the active network, with the given edits.

    The edits choose their elements by the scenario's seed. A change waits for the one before it.
    """

    network: str | None = None
    planning: dict[str, Any] | None = None  # the keys to change
    timing: dict[str, Any] | None = None
    added_solar_systems: ElementCount = 0
    added_homes: ElementCount = 0
    removed_homes: ElementCount = 0
    replaced_transformers: ElementCount = 0
    transformer_factor: Annotated[float, msgspec.Meta(ge=0.1, le=10)] = 1.5  # of their size
    moved_cells: ElementCount = 0
    added_feeders: ElementCount = 0  # each takes over one cell
    are_removed_homes_disconnected: bool = False
    timeout_s: Annotated[float, msgspec.Meta(ge=1, le=86_400)] | None = None

    def __post_init__(self) -> None:
        if self.duration_s is not None:
            raise InputError("an apply_model event has no duration_s; apply another model instead")

    @property
    def options(self) -> ChangeOptions:
        return ChangeOptions("when_prepared", self.are_removed_homes_disconnected, self.timeout_s)


def list_model_failures(
    events: Sequence[ApplyModelEvent], errors: Sequence[str], duration_s: float
) -> list[str]:
    """Return a line for each event before `duration_s` whose version did not become active.

    `errors` has an entry for each of the first `events` that has ended, empty if it succeeded.
    """
    unfinished = "the run ended before the new version was active"
    return [
        f"the apply_model event at {event.at_s:g} s did not play: {error or unfinished}"
        for event, error in zip_longest(events, errors[: len(events)])
        if error or (error is None and event.at_s < duration_s)
    ]
