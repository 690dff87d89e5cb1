# A node in a crash loop kept its replicas

**Found by** an independent test of the log. A node with a full disk restarted every 4 s. After 150 s all five groups still
counted on it, and another node's failure stopped two of them.

**Cause.** Each process connected before its first write failed, which reset the node's downtime.

**Fix.** A node also counts as lost once three restarts span `replace_after_s`, or two add up to that much downtime, until one of its
processes lasts that long (`control/cluster/restart_loops.py`). Whether it has caught up is no criterion: a node without replicas
always has, so they would move back and forth.

**Failed attempt.** With the first condition alone, one of five groups still had the replica after 150 s on real processes. A process
that fails early connects to only some peers, so a head can see few restarts.

**Cost.** A repaired node waits 60 s for its replicas. With a restart every 4 s on the consensus harness, they have moved after 68 s.
A head that restarts counts again from zero, as it does for downtime.

**Tests.** `test_node_that_restarts_in_a_loop_is_replaced`, `test_replicas_return_once_a_restart_loop_has_ended`,
`test_looping_node_that_seldom_connects_is_replaced` and `test_brief_or_infrequent_restarts_move_no_replica`.

**Caused by the fix,** and found by an independent test of drains: one restart and then 62 s of maintenance counted as a loop, and another
node's drain was refused with a false count of reachable nodes. One outage now adds at most half of `replace_after_s`, so a loop by downtime
needs two long outages or three restarts. A longer outage is replaced as any other. A refusal names each looping node and its remaining time.
See `test_restart_followed_by_maintenance_is_no_loop` and `test_refused_drain_names_the_looping_node_and_the_remaining_time`.
The cost, on the consensus harness: with outages of 5, 50 and 50 s, replicas have moved after 81 s instead of 61 s. With equal outages of
4, 20 or 40 s, the time is unchanged (67, 61 and 82 s).
