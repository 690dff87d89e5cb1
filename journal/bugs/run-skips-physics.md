# A run that skipped its physics exited with 0

**Found by** a reading of the checks that changed after a failing run. On one core, `make run` skips nearly half of its steps.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 684b3b3 | Skipped steps and checks changed only the verdict's text | Above 1%, `cellvpp simulate` and `cellvpp audit` exit with 1. `--max-skipped-fraction` moves the threshold of `simulate` |

**Cost.** Ruvela on 4 cores skipped 15 steps, or 0.5%, in one run. [Two cores](../one-core.md) skipped 2.7%, so `make run` passes 0.1, and between
1% and 10% it still exits with 0 under a verdict that claims no safety. Three-phase Ruvela skips 5% on 4 cores, and now exits with 1 there.

A busy machine can make a live test's run skip steps. Those tests now require no violation and no failure, and the exit code that the
skipped fraction implies.

**Test:** `test_run_that_skips_half_of_its_physics_steps_exits_with_1`.
