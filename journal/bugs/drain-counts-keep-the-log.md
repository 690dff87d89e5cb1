# The log of a node that was upgraded from 0.5.0 or earlier grew without bound

**Found by** reading the log store, and then shown by a unit test: no segment was ever reused.

**Cause.** A segment is live while it holds the newest record of any type. 0.6.0 replaced `DrainCounts` with
`DrainFlags`, so the last `DrainCounts` stayed the newest of its type, and kept every later segment.

**Fix.** Both count as one type. The node reuses and deletes the old segments after its next checkpoint.

**Test.** `test_drain_counts_of_0_5_0_keep_no_segment_after_a_checkpoint`.
