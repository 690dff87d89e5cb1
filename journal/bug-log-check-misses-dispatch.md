# The seeds' log check misses a dispatch

**Found by** seed 15000384: "sent caps that no dispatch has logged". Dispatch 15 was committed, with those caps.

**Cause,** by tracing the head and reading the checker. The checker samples a replica's newest shares, and dispatch 16, which has no caps, was
apparently applied in the same step.

**Open.** No fix was tried, so there is no cost.

**Expected failure:** `test_log_check_passes_caps_of_a_dispatch_that_commits_with_its_successor`.
