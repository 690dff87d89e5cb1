"""Events that a user starts from the console. A node passes each to the launcher as a file."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import SimulationEventKind
from cellvpp.grid.model import Layout
from cellvpp.numerics.arrays import SOLAR
from cellvpp.simulator.field_events import CloudEdge, CutCells
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import ScenarioEvent

_SUFFIX: Final = ".event"
_MIN_KILL_INTERVAL_S: Final = 15  # after that, the status shows the killed node as down
_DESCRIPTIONS: Final[dict[SimulationEventKind, str]] = {
    "start_cloud": "A cloud covers a sixth of the solar systems in 30 s, and clears after 60 s.",
    "kill_head": "The node that heads the most cells is killed, and restarts after 20 s.",
    "cut_cells": "One cell in 15 loses the link to its homes for 40 s.",
}


async def request_event(data_directory: Path, kind: SimulationEventKind) -> str:
    """The API's `EventInjector`, once `data_directory` is bound. Pending duplicates coalesce."""
    if kind == "kill_head":
        marker = data_directory / "kill_head.last"
        if marker.exists() and abs(time.time() - marker.stat().st_mtime) < _MIN_KILL_INTERVAL_S:
            raise ApiError("conflict", "a node has just been killed; wait until it is up again")
        marker.touch()
    (data_directory / f"{kind}{_SUFFIX}").touch()
    return _DESCRIPTIONS[kind]


def take_requested_events(
    data_directory: Path, layout: Layout, at_s: float
) -> Iterator[ScenarioEvent]:
    """Remove the pending requests, and yield their events with the start time `at_s`."""
    solar_count, cell_count = int(layout.device_counts[:, SOLAR].sum()), len(layout.device_counts)
    events: dict[str, ScenarioEvent] = {
        "start_cloud": CloudEdge(at_s=at_s, duration_s=60, solar_systems=max(1, solar_count // 6)),
        "kill_head": KillNode(at_s=at_s, duration_s=20, node="cell_head"),
        "cut_cells": CutCells(at_s=at_s, duration_s=40, cells=max(1, cell_count // 15)),
    }
    for kind, event in events.items():
        path = data_directory / f"{kind}{_SUFFIX}"
        if path.exists():
            path.unlink()
            yield event
