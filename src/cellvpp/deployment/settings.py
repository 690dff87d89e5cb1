"""The settings file of `cellvpp init`. A scenario has the same tables, and more."""

from pathlib import Path
from typing import Annotated, Any, Final, Literal

import msgspec
from msgspec.structs import replace

from cellvpp.deployment.cluster_file import ClusterSpec, Table
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing

REAL_SETTLE_S: Final = 15.0  # that grid codes give a real inverter to follow a lower limit


class ClusterTable(Table, frozen=True):
    """`nodes` and `fleets` are process counts. Their defaults depend on the machine."""

    nodes: Annotated[int, msgspec.Meta(ge=3, le=1000)] | None = None
    replicas: Literal[3, 5] = 3
    sites: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 1
    fleets: Annotated[int, msgspec.Meta(ge=1, le=1000)] | None = None
    cells_per_group: Annotated[int, msgspec.Meta(ge=1)] | None = None  # by default, by phases
    separate_heads: bool = False  # a feeder's head runs on another node than its cells' head

    def __post_init__(self) -> None:
        for key in ("replicas", "sites"):
            if self.nodes is not None and getattr(self, key) > self.nodes:
                raise InputError(f"{key} = {getattr(self, key)} exceeds nodes = {self.nodes}")


class ClusterSettings(Table, frozen=True):
    grid: GridSpec = GridSpec()
    planning: Planning = Planning()
    timing: Timing = Timing()
    cluster: ClusterTable = ClusterTable()

    def create_cluster_spec(self) -> ClusterSpec:
        return ClusterSpec(
            self.grid,
            self.planning,
            self.timing,
            self.cluster.replicas,
            cells_per_group=self.cluster.cells_per_group,
            separate_heads=self.cluster.separate_heads,
        )


def resolve_network(grid: GridSpec, directory: Path) -> GridSpec:
    """Return `grid` with its paths, which are relative to `directory`, made absolute."""
    paths = {"network": grid.network, "register": grid.register}
    return replace(
        grid, **{key: str((directory / path).resolve()) for key, path in paths.items() if path}
    )


def get_stated_settle_s(table: dict[str, Any]) -> float | None:
    """Return the `settle_s` that a valid settings or scenario file states."""
    settle_s: float | None = table.get("timing", {}).get("margins", {}).get("settle_s")
    return settle_s
