# One added home made a month's export service report impossible

**Found by** the independent test of overload.

**Cause.** A new id starts a new block of ids, which counted as a full file for each day.

**Fix.** A block counts by the ids that the model has in it, and as at least a sixteenth, which bounds the number of files at 1,024.

**Test.** `test_month_of_20000_homes_can_be_exported_after_one_is_added`.
