"""Each cell's allowance covers what all cells' budgets of the same round do to its MV bus.

The checks of voltages miss a wrong allowance wherever a reserve or the devices' ratings keep the
box inside the band. This one finds it in any round in which two cells have budgets.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.feeder.head import FeederHead
from cellvpp.envelopes.safety.grants import Grant
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W
from cellvpp.grid.model import Forest
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY

_TOLERANCE_PU: Final = 1e-6


class AllowanceChecker:
    """For generated grids, which have no regulators. `failures` has at most the first failure."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self.failures: list[str] = []
        cluster.environment.step_observers.append(self._observe_step)

    def _observe_step(self, address: int, output: Any) -> None:
        """Each round publishes its headroom. Grants for a head on the same node are no packet."""
        records = () if address == GATEWAY else output.records
        if any(isinstance(record, HeadroomRecord) for record in records):
            for group in range(self._cluster.topology.group_count):
                for head in self._cluster.list_heads(group):
                    if isinstance(head, FeederHead) and not self.failures:
                        self._check_round(head)

    def _check_round(self, head: FeederHead) -> None:
        mv = head.model.grid.mv
        phase_count, impedance_pu = mv.resistance_pu.shape[1], _compute_shared_impedance_pu(mv)
        grant = Grant.from_rows(head.grants.ledger.limits, phase_count)
        # The mean over the phases is a lower bound, whatever the impedance between them.
        budget_w = grant.budget_w.reshape(2, -1, phase_count).mean(axis=2)
        required_pu = budget_w @ impedance_pu.real
        if phase_count > 1:  # all export may absorb
            required_pu[EXPORT] -= ABSORBED_VAR_PER_W * budget_w[EXPORT] @ impedance_pu.imag
        allowance_pu = grant.allowance_pu.mean(axis=1).T
        for side, cell in np.argwhere(allowance_pu < required_pu - _TOLERANCE_PU)[:1].tolist():
            self.failures.append(
                f"allowance: the {'export' if side == EXPORT else 'import'} budgets move cell "
                f"{head.model.shard.cells[cell]} by at least {required_pu[side, cell]:.6f} pu, "
                f"but its allowance is {allowance_pu[side, cell]:.6f} pu"
            )


def _compute_shared_impedance_pu(mv: Forest) -> NDArray[np.complex128]:
    """Return the positive-sequence impedance that each two cells share, as (cells, cells)."""
    matrix_pu = mv.resistance_pu + 1j * mv.reactance_pu.astype(np.float64)
    branch_pu = matrix_pu[:, 0, 0] - (matrix_pu[:, 0, 1] if matrix_pu.shape[1] > 1 else 0)
    is_on_path = np.zeros((mv.connection_start[-1], len(mv.parent)))
    for feeder, first_bus in enumerate(mv.bus_start[:-1].tolist()):
        for cell in range(*mv.connection_start[feeder : feeder + 2]):
            bus = mv.connection_bus[cell]
            while bus >= 0:
                is_on_path[cell, first_bus + bus] = 1
                bus = mv.parent[first_bus + bus]
    return np.asarray(is_on_path * branch_pu @ is_on_path.T)
