# One slow wall clock overwrote complete history

**Found by** an independent test of the core. After a node restarted 120 s behind, a complete period gained a dispatch that was posted
after its end.

**Cause.** A head dated samples by its own wall clock, with no floor.

**Fix.** `SampleClock` dates a sample by the median of a majority of the replicas' clocks, and never at or before the logged time of
the previous one. Of two clocks the earlier counts, unless it is behind that time. A floor alone would stop history after one clock
that is ahead. If most clocks were ahead and are corrected into the interval that they skipped, sampling resumes there.

**Cost.** One query to each replica per sample. While most clocks are behind the newest sample, nothing is recorded.

**Tests.** `test_wrong_wall_clock_of_the_head_does_not_date_samples`, `test_clocks_that_all_step_back_date_no_sample_into_recorded_time`,
`test_history_resumes_when_clocks_that_were_all_ahead_are_corrected`.
