# One link between two heads stops a shard

**Found by** independent tests of the log and of certificates. With one failed link between a shard's two heads, 480 of 1,000 homes
lost their leases. One expired certificate and two restarts did the same to 425 of 1,200.

**Cause.** No head checked that it reached its shard's other head. Random link failures in virtual time showed more of the same:

- The dispatcher's head never moved to a replica that reached a shard which it did not.
- Without a dispatcher, all replicas had the same cost, so a cell head stayed on a node without gateways.
- A head stayed if the only replica that could serve was two handovers away.

**Fix.** A replica's cost is now the sum of its faults. A feeder head pays for an unreachable cell head, and the dispatcher's head for
each head that it has not reached for 3 s. Only one end of a link moves, or both would move and both return. Among unfit replicas,
the one that reaches more of the group costs less.

**Cost.** In virtual time, the feeder head moves 1.2 s after the cut, and the dispatcher's head 4.7 s after it. In 60 random sets of
failed links on 3 to 7 nodes, a shard that could be served was not in 27 of 80 observations before, and in none after.

**Tests:** `test_shard_keeps_its_leases_without_the_link_between_its_heads`,
`test_dispatcher_head_serves_a_shard_of_which_it_reaches_no_replica_directly`,
`test_cell_head_serves_from_the_only_node_with_a_gateway_across_a_failed_link`,
`test_cell_head_leaves_a_node_without_its_gateway_while_the_dispatcher_has_no_head`.
