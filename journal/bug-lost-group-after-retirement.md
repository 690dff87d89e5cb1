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
