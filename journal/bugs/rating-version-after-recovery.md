# `rating_version` repeated after `recover`

**Found by** an independent test of recovery, from the code. A request with a version that the lost nodes had given could then undo a newer derate.

**Cause.** The version counted by 1, also in a log that had lost derates.

**Fix.** After `recover` or `restore`, a feeder's next derate continues from 100,000 times the epoch of that recovery. The entry
holds the new version. A cluster that has had no recovery still counts 1, 2, 3.

**Limit.** Old disks that nobody notices still repeat versions. A report whose entry was lost can still get other figures.

**Test.** `test_rating_version_does_not_repeat_after_a_recovery`.
