# The seeds' log check misses a dispatch

**Found by** seed 15000384: "sent caps that no dispatch has logged". Dispatch 15 was committed, with those caps.

**Cause.** The checker sampled a replica's newest shares after each step, and dispatch 16, which has no caps, was applied in the same step.

**Fix.** Before it reports, the checker looks on the disks for a dispatch with caps that a replica has applied. That dispatch must still be on a majority.

**Cost.** None: caps with no such dispatch still fail.

**Test:** `test_caps_need_a_logged_dispatch_even_if_it_commits_with_its_successor`, which has both cases.
