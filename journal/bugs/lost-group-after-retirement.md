# A group that lost every replica never restarted once its first nodes were retired

**Found by** an independent test of operations, on real processes. 140 of 600 homes stayed without a lease, and `backup` failed.

**Cause.** Only the nodes of the first placement created a replica on an empty disk, so nobody campaigned. If the replaced nodes started
before `recover`, the group was `electing`, so `recover` ignored it.

**Fix.** If no log survives, the `RecoveryDecision` names the group's last known nodes, in a new optional field. If the answering node
knows only a first placement that cannot be current, it names the present target. Those nodes create empty replicas, and form the group
after the usual wait. A group whose nodes all run without a replica is `waiting`.

If no node remembers the move, `recover` still requires the retired first nodes to be named, because they might hold the only log.

**Test.** `test_group_that_left_its_first_nodes_restarts_after_the_loss_of_every_replica`.

**Cost.** None.

## Regression: `recover` emptied a group whose nodes were only down

**Found by** an independent test of operations, on real processes. After `grow` and a power failure, only the first hosts returned.
`recover`, naming no node, restarted three moved groups empty, and every report was lost when the added hosts returned.

**Cause.** A node knew the added nodes only from their connections, and forgot them at a restart, so `recover` found no unreachable node.
The fix above then created empty replicas over the tombstones.

**Fix.** Every node stores the added nodes that any claim has listed, in a new optional field of the high-water marks, before it writes
a tombstone. Peers exchange them. If no node knows where a waiting group was, drained nodes must be named too. The command also
requires the name of each node of `cluster.toml` that the answering node does not know.

The disks of earlier releases name no added nodes; see [the fix for those](recovery-after-upgrade.md).

**Tests.** `test_recovery_is_refused_while_added_nodes_are_down_after_a_restart`, `test_added_nodes_can_be_named_as_lost_after_a_restart`,
`tests/cli/test_recover.py`.

**Cost.** One log record on each node for each added node. `status` lists a retired added node after a restart too.
