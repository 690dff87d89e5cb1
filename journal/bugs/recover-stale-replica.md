# `recover` chose a former replica's old log

**Found by** two independent tests, of the log and of the runbook. A node's replicas had moved while it was down. Two
other nodes were lost, the first returned, and `recover` lost 20 of 20 dispatches that a survivor held.

**Cause.** Each replica took the electorate from its own log, minus the lost nodes. The two electorates were disjoint,
so each node elected itself, and the faster claim deleted the other replica.

**Fix.** Every node announces the logs of its leaderless replicas (`consensus/recovery.py`). The command stores a
decision with the end of the most advanced one, and no shorter log campaigns. It is refused while a node is down that is
neither named nor drained, because that log has not been compared. The decision travels with the high-water marks, so it
survives a restart, and it ends when the group serves.

**Not built.** Asking every node for a vote would create every group on every node. Adding the announcing nodes to the
electorate fails if the complete one stops during the wait.

**Cost.** The operator must name every node that is down. An outage of over a second costs one more announcement.

**Tests.** `tests/consensus/test_recovery.py`: `test_former_replica_cannot_replace_a_complete_log`,
`test_recovery_is_refused_while_an_unnamed_node_is_down`.
