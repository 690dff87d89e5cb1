# A failover just after one cell goes offline stops the other cells' export (open)

**Found by** an independent test of tracking, on real processes. 0.4.0 has it too. No limit is violated, but one node's failure withholds power
for far more than one interval.

**How it showed.** In `examples/network` at noon, the Hill Road cell goes offline, and the cell head's node is killed 15 s later. The online homes
get negative export limits: their net export falls from 44.4 to -6.5 kW for about a minute. Without the kill, or once the offline leases have
ended, it does not fall. With a farm on a weak line added, a model change or a restart of all nodes did the same, once each.

**Cause.** A new head [inherits the loads](bug-failover-forgets-offline-load.md) of offline homes, but its `StateEstimator` starts the voltage
correction at the planning prior, and an offline cell has no reading to confirm less. That cell's upper room fell from 0.055 to 0.051 pu. Its
charged leases then probably no longer fit, which stops the feeder until they end.

**Fix.** None. In virtual time, handing the old estimator's `_confirmation` and `_offset_pu` to the new one removed the dip. A fix has to replicate
that state, and nobody has tried that.

**Test.** `test_failover_beside_an_offline_cell_leaves_the_export_of_its_neighbour` is an expected failure, at -6.5 kW for 44.4.
`test_offline_cell_leaves_the_export_of_its_neighbour` passes without the kill.

**Cost.** None, because no fix has landed.
