# A target used the energy of the next block's terms

**Found by** the independent test of the fixes to blocks. Before a block with a higher reserve of its own, a target drained the direct batteries. The terms that polled homes
already held then took the plant below that reserve, until they polled.

**Cause.** The held terms' energy was subtracted from the energy above the *present* reserve, which was 0.

**Fix.** While polled homes hold discharging terms, the highest reserve of the blocks within one lease applies.

**Cost.** Targets in the last lease before such a block keep its reserve.

**Test.** `test_held_terms_do_not_discharge_below_the_reserve_of_their_block`.
