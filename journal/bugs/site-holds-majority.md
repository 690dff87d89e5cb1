# One of three sites held a majority

**Found by** reading the placement. Five replicas on sites of three, one and one nodes put three in one site, with no message.

**Cause.** The placement spread replicas as far as the nodes allowed, and never checked the result.

**Fix.** Such hosts are refused when a cluster is created, with the remedy.

**Cost.** They need another node, or three replicas. Existing clusters keep their placement.

**Test.** `test_sites_that_leave_a_majority_in_one_are_refused`.
