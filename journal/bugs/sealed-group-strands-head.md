# Several failed links can keep a head from the replica that could serve

**Found by** a search of 120 random sets of failed links. A search that cuts the first head from every such replica found 6 in 49 sets.

**Cause.** A head that reaches two of its four followers seals its group to those three voters. With five replicas, all three must then vote. If the two
cannot reach each other, neither could be elected, so the head stays, although it lacks its gateway or its cell head. The replica that could serve
has lost its vote. Every lease of the shard lapses.

**Open.** The quorum of three keeps each entry on three disks. Letting the head choose other voters was not tried.

**Test:** `test_heads_reach_the_replica_that_can_serve_their_shard`, an expected failure.

**Cost.** None, because no fix is in the product.
