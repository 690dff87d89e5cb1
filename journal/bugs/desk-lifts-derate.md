# `cellvpp desk` lifted an operator's derate

**Found by** an independent test of the clients. A scenario's derate of 0.8 for 6 s left a feeder at 1, which an operator had derated to 0.5.

**Cause.** `post_derates` assumed that every feeder starts at 1.

**Fix.** It reads the factor before each change. One that it did not post is the operator's, and bounds what it posts.

**Cost.** One more read for each change. A derate that an interrupted scenario leaves behind counts as an operator's in the next run.

**Test:** `test_lowest_derate_holds_and_the_operators_remains`.

**Incomplete at first.** An independent test of the fix posted the scenario's own factor, 0.5, and the desk lifted it, because it compared
factors. It now compares `rating_version`, and posts with the version that it read, so a derate between the read and the post causes a
conflict and another read. That also saves the added read. The same test covers both. An operator's derate with exactly the factor being
posted, between that read and post, is the same request to the cluster, and counts as the scenario's.
