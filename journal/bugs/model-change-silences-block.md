# A model change removes the last feeder of a resource with a block

**Found by** the independent test of the fixes to blocks. `model apply` succeeds, the block stays confirmed, and it gets no report. 0.6.0 does the same.

**Cause.** Only changes of resources and schedules check for it, and a resource without a feeder has no dispatcher.

**Fix.** Such a change is aborted before its preparation, with the resource's name. While a change that removes a resource's last feeder is open, that resource takes no block.

**Cost.** The operator must clear that schedule first, also with `--already-switched`.

**Tests.** `tests/control/dispatcher/resources/test_last_feeder.py`.
