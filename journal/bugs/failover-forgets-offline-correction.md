# A failover just after one cell goes offline stopped the other cells' export

**Found by** an independent test of tracking, on real processes. 0.4.0 has it too. No limit is violated, but one node's failure withholds power
for far more than one interval.

**How it showed.** In `examples/network` at noon, the Hill Road cell goes offline, and the cell head's node is killed 15 s later. The online homes
get negative export limits: their net export falls from 44.4 to -6.5 kW for about a minute. Without the kill, or once the offline leases have
ended, it does not fall. With a farm on a weak line added, a model change or a restart of all nodes did the same, once each.

**Cause.** The estimate of an offline cell's room falls, because its unknown power counts twice. So a plan lets such a cell keep its last tolerance,
unless the estimate falls by over 0.015 pu. A new head had no last tolerance, and it also starts the voltage correction at the planning prior.
The cell's charged leases then no longer fitted its room, which had fallen from 0.058 to 0.051 pu. That stopped the feeder until they ended.

**Fix.** A new head gives the whole 0.015 pu to each cell that may hold inherited leases, and is cut off at its first plan. That is the most that the old head
could have given. It affects only the plan: the check of each round lets no limit grow into that room.

**Failed attempt.** Logging the voltage correction of offline cells restored 0.004 pu, and passed the first test. On real processes, and in virtual time
with a later outage, export still fell to -6.5 kW. With the fix above it made no difference in six runs, so it was removed.

**Tests.** `test_failover_beside_an_offline_cell_leaves_the_export_of_its_neighbour`, `test_failover_leaves_the_export_beside_a_cell_that_has_lost_room`.

**Cost.** No state is logged. If the voltage really rose during the failover, the other cells keep limits that the old head would also have kept.
If the cell had lost less room, its neighbours may grow into that much of its reserve, but not of its box row, until it returns.
