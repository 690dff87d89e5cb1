# `restore` gave the only copy of a history block to one host

**Found by** an independent test of the operator's tools.

**Symptom.** A node was retired after the backup. The restored cluster became healthy without it, by `recover`, and every home's
rows were `gap` with `is_complete: true`.

**Cause.** `restore` dealt each block to one node, and left the other copies to the replicas' repair. It cannot know which hosts will
be deployed.

**Fix.** Each block goes to every replica that keeps it in a running cluster. A node also no longer gets samples without their rows,
or blocks of other nodes' shards.

**Cost.** The hosts' directories hold three or more copies instead of one, so the operator transfers what the nodes fetched from each
other before. The copies are hard links, and the output needs no more space.

**Open.** The groups still wait for the retired node until the operator runs `recover`, as `status` advises.

**Test.** `test_history_goes_to_every_replica_that_keeps_it`. On real processes, with the node revoked or only drained, the rows of a
home, a cell and a feeder were equal before and after.
