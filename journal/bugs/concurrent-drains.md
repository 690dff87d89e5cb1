# Concurrent drains both passed

**Found by** an independent test of the log. Two simultaneous drains left two nodes for three replicas, and neither ended.

**Cause.** Each node checked only the flags that it had received, and only before it set its own.

**Fix.** A drain waits until every remaining node has announced its flag, and so the other flags that the node has, and counts
again. If too few nodes remain, the newest drain withdraws its flag, and gets 409 once that is stored (`control/cluster/drains.py`).

**Rejected.** Logging drains in the dispatcher's group. A drain would need its quorum.

**Cost.** In virtual time a drain still answers after 0.01 s, but after 1.75 s if a remaining node's disk hangs.

**Remains.** A drain cannot see one whose flag is only on unreachable nodes, such as a drain of its own nodes in the other half of a
partition. Replicas then stay on a drained node until one drain is undone. Requiring a majority of all nodes would prevent draining
a lost half. The expected failure is `test_drains_in_both_halves_of_a_partition_leave_enough_nodes`.

**Tests.** `test_concurrent_drains_leave_enough_nodes_for_the_replicas` and
`test_as_many_concurrent_drains_succeed_as_the_replicas_allow`.
