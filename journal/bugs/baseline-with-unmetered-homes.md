# The console says "At baseline" without enough meters

**Found by** an independent test of d5a6434d. With 31.5% of the homes offline, the label lasted 4 s at a true change of -1.75 MW.

**Cause.** `describeTracking` did not check `metered_home_fraction` for a zero target.

**Fix.** It needs the meters of 95% of the homes, as a Stop does.

**Cost.** With more than 5% of the homes unmetered, the card says "Not yet at baseline" even if the plant is there.

**Test:** `test_zero_target_counts_the_fallback_of_offline_homes_and_no_other_offset`.
