"""What a node needs to know when it starts."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import NamedTuple

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.envelopes.planning import Planning
from cellvpp.model.store import ModelStore
from cellvpp.model.topology import Topology
from cellvpp.protocol.timing import Timing


class NodeInfo(NamedTuple):
    """One node of the cluster."""

    id: int
    site: str
    host: str
    url: str
    pid: int | None = None  # known once the node has connected


def _raise_error(error: Exception) -> None:
    raise error


@dataclass(frozen=True)
class NodeSettings:
    """`boot_id` is random and new at each start. It names a new incarnation, and seeds timers."""

    node_id: int
    boot_id: int
    pid: int
    nodes: Sequence[NodeInfo]
    placement: Mapping[int, Sequence[int]]
    topology: Topology
    store: ModelStore
    # It expires operator limits, and orders concurrent drain requests. By default none expires.
    read_wall_clock: Callable[[], datetime] = lambda: datetime.fromtimestamp(0, UTC)
    planning: Planning = field(default_factory=Planning)
    timing: Timing = field(default_factory=Timing)
    consensus_timing: ConsensusTiming = field(default_factory=ConsensusTiming)
    head_sites: Sequence[str] = ()  # by group, the site in which its head should be
    simulated_gateway_ids: Collection[int] = ()  # only these gateways may read the model
    # Called when a head fails to build a view. By default that is fatal, so a simulation finds it.
    report_read_error: Callable[[Exception], None] = _raise_error
    # Likewise, with the name of a `Service` that has raised an exception.
    report_service_error: Callable[[str, Exception], None] = lambda _, error: _raise_error(error)

    @property
    def has_several_sites(self) -> bool:
        return len({node.site for node in self.nodes}) > 1
