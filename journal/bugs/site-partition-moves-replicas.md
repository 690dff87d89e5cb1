# A partition between two sites moves replicas

**Found by** a run of 30 million homes in three sites, where such a partition disturbed about six intervals, and again when it healed.

**Cause.** After 2 s, each of the two sites took the other for lost, although the third still heard both. Their heads copied
replicas to other nodes while they also handed over, and copied them back afterwards. Their placements differed, so heads could
also [move in a loop](head-handoff-loop.md).

**Failed attempt.** Counting a site as lost only if no reachable node hears it. On 9 virtual nodes, a cut of 16 s then copied no replica instead of
12 to 40. But every group stayed sealed with two voters for 60 s, and an independent test that also killed one node left 6 of 13 groups waiting
after the partition had healed. It was undone: `test_partition_between_two_sites_leaves_every_group_able_to_lose_a_node`.

**Open.** The copies are the cost of a spare voter. Idle nodes lose no interval, but [busy ones do](fault-costs-several-intervals.md).
