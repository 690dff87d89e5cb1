# A model change removes the last feeder of a resource with a block

**Found by** the independent test of the fixes to blocks. `model apply` succeeds, the block stays confirmed, and it gets no report. 0.6.0 does the same.

**Cause.** Only changes of resources and schedules check for it, and a resource without a feeder has no dispatcher.

**Open (R87),** with no test.
