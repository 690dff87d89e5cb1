# A partition between two sites moves replicas

**Found by** a run of 30 million homes in three sites, where such a partition disturbed about six intervals, and again when it healed.

**Cause.** After 2 s, each of the two sites took the other for lost, although the third still heard both. Their heads copied
replicas to other nodes while they also handed over, and copied them back afterwards. Their placements differed, so heads could
also [move in a loop](bug-head-handoff-loop.md).

**Fix.** A site is lost only if no reachable node hears it. On 9 virtual nodes with 15 ms between sites, a cut of 16 s copied 12 to 40
replicas before, and none after.

**Limit.** That small grid lost no interval before the fix either, and the large run was not repeated. The heads of the site that
cannot reach the dispatcher still move once, and return once.

**Cost.** During such a partition, a group whose head is in either site replaces the other site's replicas after 60 s instead of 2.

**Test:** `test_partition_between_two_of_three_sites_moves_no_replica`.
