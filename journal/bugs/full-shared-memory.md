# Full shared memory stopped a node

**Found by** reading the [log marker](../log-marker.md). With `/dev/shm` full, a node of a cluster with several sites failed at every start.

**Cause.** Creating the marker's file needs no space, so only the first write failed, and nothing handled that.

**Fix.** A failed write clears the marker, and the node runs without one.

**Cost.** That node loses its vote at its next restart, as after a reboot.

**Test.** `test_full_shared_memory_costs_only_the_next_incarnation`.
