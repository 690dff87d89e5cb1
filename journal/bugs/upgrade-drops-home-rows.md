# An upgrade lost a period of the homes' history

**Found by** an independent test of 1f3ac56b, which caused it. If 0.4.0 stopped between a period's feeder rows and its home rows, the new
release took the period for summed, and deleted its samples. Every home had a gap that was marked complete.

**Cause.** The check for rows of 0.4.0 read only the feeders, which are written first.

**Fix.** It reads every block of all three axes.

**Cost.** One more read of each block, only for a period that has feeder rows of 0.4.0.

**Test.** `test_summation_that_the_earlier_release_did_not_finish_is_repeated`.
