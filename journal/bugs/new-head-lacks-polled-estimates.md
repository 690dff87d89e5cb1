# One node's crash left a polled plant's row without `final_mwh`

**Found by** the independent test of settlement. With over 5% of polled homes and no target in force, 20 to 30 s stayed unmeasured.

**Cause.** The node headed the dispatcher and a cell group. The dispatcher's unsettled series ended with it, and the new cell head had no estimate of its polled homes before its own first round.

**Fix.** A shard with polled homes logs each round's sums by feeder, and its replicas keep the last 16. A new head repeats them, if the log clock dates them within a round. The time
between the two heads still has the swing of the homes' devices.

Counting such spans as measured, with the first estimate of the new head, was rejected: the row would have been `final` with no evidence of that time.

**Cost.** One log entry a round in such a shard, of 48 bytes a feeder before compression.

**Not covered.** A restart of all replicas, which leaves no clock to date the rounds, and a change of the model between the two heads.

**Test.** `test_row_without_a_target_is_final_after_the_crash_of_one_node`.
