# A complete group needed all three replicas

**Found by** reading the rules of the seal. A replica starts to move, and its new node dies, so the group seals its three voters.
The move is then cancelled. The group is `healthy`, but the failure of any one node stops it.

**Cause.** A seal needed every voter for each commit, and removing a learner kept the seal.

**Fix.** A seal [keeps the ordinary quorum](pause-beside-dead-replica.md), at no cost.

**Test.** `test_group_that_was_sealed_while_a_replica_moved_survives_a_failure`.
