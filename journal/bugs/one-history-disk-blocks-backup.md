# One hung history disk failed every backup

**Found by** the independent test of the operator's tools.

**Cause.** A node counted as a source if it answered `/v1/status`. Its failure to serve files ended the whole step, and each attempt chose it again.

**Fix.** A node is a source only once it has served all its files. The backup still needs a majority of each shard's replicas. It waits about 70 s for the hung one.

**Test.** `test_history_is_copied_from_the_other_nodes_if_one_writer_hangs`.
