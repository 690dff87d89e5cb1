# A replaced operator limit stopped a shard's history permanently

**Found by** an independent test of the core, on shards of 250,000 homes. A limit that was replaced while a sample was in progress left
that period and every later one `pending`. Each node logged an `IndexError` twice a second, and `cellvpp wait` reported health.

**Cause.** The recorder read the limits' names after its last slice, when a round had dropped the replaced limit's number. The summation
used the unnamed number as an index, and one period's exception ended the loop over all periods.

**Fix.** Names are collected with each slice. An unnamed number, as in samples that 0.4.0 stored, counts as `operator_limit` with a null
name, so a stopped history is summed after the upgrade. A period that fails is retried every 30 s while later ones continue. It is in
`failed_periods` of `/v1/history/repairs`, and `cellvpp wait` warns of it. `wait` still succeeds, as each replica keeps the samples.

**Cost.** None in normal operation. A period that fails for over a minute loses the sample that closes it, and becomes `partial`.

**Tests.** `test_sample_names_a_limit_that_is_replaced_between_its_slices`, `test_limit_number_without_a_name_counts_as_an_unnamed_operator_limit`,
`test_period_that_fails_is_reported_and_retried_and_blocks_no_other`, `test_wait_names_a_period_whose_summation_fails`.
