# A second copy of a restored directory overwrote live log segments

**Found by** an independent test of the operator's tools, from the code. A unit test then reproduced it with ten small segments.

**Cause.** `restore` numbers a node's segments from 1, and they stay in `hosts/NAME`, which is copied again after `rekey` or `token`.
A node that starts with them continues above them. A node that was emptied, as after `recover`, made six spare segments and wrote from
number 7. A restored log of more than six segments (24 MiB) then replaced the files that held its checkpoints and entries.

**Fix.** A new log's spare segments count from 1,000,001. The copied segments precede the live ones and are replayed first, as on
a node that was never emptied. File names and frames keep their format.

A log that an earlier release started empty has low numbers too. So every node starts its new segments above 1,000,000, and
writes a checkpoint at once if a live segment is below that. Only a copy before the end of that first checkpoint can still do harm.

**Tests.** `test_copy_of_a_restored_log_overwrites_no_segment_of_a_log_that_started_empty`, and `..._of_an_earlier_release`.

**Cost.** None at run time. Only the numbers of new segments change.
