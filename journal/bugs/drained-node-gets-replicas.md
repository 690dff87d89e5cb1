# A drained node got replicas again

**Found by** reading the placement. With four nodes, one drained and another dead for 60 s, replicas moved to the drained one.

**Cause.** A group with too few eligible nodes was filled from its first placement, which includes drained nodes.

**Fix.** It is filled with the nodes that are down first.

**Cost.** Such a group keeps two live replicas of three until the dead node returns or the drain is undone.

**Test.** `test_drained_node_does_not_replace_a_dead_one`.
