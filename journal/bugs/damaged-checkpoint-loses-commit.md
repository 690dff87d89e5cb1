# One flipped bit in a checkpoint later lost confirmed entries

**Found by** the independent test of the core, with disk faults. A cancelled block ran again, and a report that the desk had received got 404.

**Cause.** The log store took a checkpoint as complete from its first and last chunks. With an inner one damaged, the replay rejected it and used older segments, so the node was current and got no snapshot.
The store then reused those segments. After the next restart the node had an empty log and still had its vote, so a replica without the entries was elected.

**Fix.** The store counts a checkpoint only if every chunk follows in order, as the replay does.

**Test.** `test_checkpoint_with_a_damaged_inner_chunk_keeps_the_older_segments`.
