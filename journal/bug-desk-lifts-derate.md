# `cellvpp desk` lifted an operator's derate

**Found by** an independent test of the clients. A scenario's derate of 0.8 for 6 s left a feeder at 1, which an operator had derated to 0.5.

**Cause.** `post_derates` assumed that every feeder starts at 1.

**Fix.** It reads the factor before each change. One that it did not post is the operator's, and bounds what it posts.

**Cost.** One more read for each change. A derate that an interrupted scenario leaves behind counts as an operator's in the next run.

**Test:** `test_lowest_derate_holds_and_the_operators_remains`.
