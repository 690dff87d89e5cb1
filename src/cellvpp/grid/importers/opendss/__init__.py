"""The OpenDSS reader.

`script` passes to the engine what `allowlist` accepts. `circuit` hands each element to the reader
of its class, and `power_flow` solves the engine's circuit for the comparison with the result. To
support another class, list its properties in `allowlist` and register a reader in `circuit`.
All of that runs in a `worker` process, because some scripts crash the engine.
"""

from collections.abc import Collection
from functools import partial
from pathlib import Path

from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.circuit import disable_branches, read_circuit
from cellvpp.grid.importers.opendss.power_flow import solve_power_flows
from cellvpp.grid.importers.opendss.worker import Worker


def read_network(path: Path, open_branches: Collection[str] = ()) -> Network:
    worker = Worker(path)
    opened_names = worker.call(disable_branches, list(open_branches))
    network, paths = worker.call(read_circuit)
    network.opened_branches = opened_names
    network.engine = partial(worker.call, solve_power_flows, paths)
    return network
