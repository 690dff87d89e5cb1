# A failover just after one cell goes offline stopped the other cells' export

**Found by** an independent test of tracking, on real processes. 0.4.0 has it too. No limit is violated, but one node's failure withholds power
for far more than one interval.

**How it showed.** In `examples/network` at noon, the Hill Road cell goes offline, and the cell head's node is killed 15 s later. The online homes
get negative export limits: their net export falls from 44.4 to -6.5 kW for about a minute. Without the kill, or once the offline leases have
ended, it does not fall. With a farm on a weak line added, a model change or a restart of all nodes did the same, once each.

**Cause.** A new head [inherits the loads](bug-failover-forgets-offline-load.md) of offline homes, but its `StateEstimator` starts the voltage
correction at the planning prior, and an offline cell has no reading to confirm less. That cell's upper room fell from 0.055 to 0.051 pu. Its
charged leases then probably no longer fit, which stops the feeder until they end.

**Fix.** For each cell whose homes are all offline, a head logs by how much its confirmed correction exceeds the prior: one value for each side,
at the worst bus, rounded up. A new head starts from that, and readings of the neighbours can still raise it. A model change keeps the values of
the feeders whose network it leaves unchanged.

**Not covered.** A cell that goes offline during the failover, a cell that still has an online home, and a changed network start at the prior.

**Tests.** `test_failover_beside_an_offline_cell_leaves_the_export_of_its_neighbour`, and `tests/control/cell/test_correction_memory.py`.

**Cost.** A new log entry, of 12 bytes per offline cell and 33 per feeder, when a cell goes offline or returns, or its value moves by 0.0002 pu.
Snapshots gain an optional field.
