# A damaged blob stayed unrepaired beside two healthy replicas

**Found by** the independent test of the [archives](../snapshot-blobs.md). Reads of it got 503, and backups failed.

**Cause.** A peer served only files, and the blobs of a snapshot that it was sending. Until its next checkpoint, it has a new blob only in memory.

**Fix.** A request that a node cannot answer makes it search its replicas' states, one a tick. The sender repeats the request.

**Cost.** One snapshot of each group, at most every 5 s, while some node asks for a blob that this one lacks.

**Test.** `test_damaged_file_is_replaced_from_a_peer_that_has_it_only_in_memory`.
