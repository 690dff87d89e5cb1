# The console showed old figures as current

**Found by** an independent test of the console. With its node paused, a 40 s old ranking showed "at present" for 20 s.
Page 3 of the anomalies gave a count of 237 for 277.

**Cause.** A `Query` had no age. A page's total assumed that the earlier pages were still full.

**Fix.** A query turns grey, with the time of its result, once its refresh is 5 s late. A later page also reads the
whole count.

**Cost.** A later page of anomalies reads every shard twice. A ranking can be 15 s old before it turns grey, and its
heading gives the period.

**Test.** `test_ranking_whose_refresh_is_overdue_turns_grey` and
`test_anomalies_state_their_gaps_and_their_present_count`.
