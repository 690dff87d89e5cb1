# A complete history row changed when a cut-off head returned

**Found by** an independent test of the core. A head was cut off just as it stored a sample. The majority served the period as
`complete`, and 35 s after the partition its `dispatched_wh` changed by 7%.

**Cause.** Nothing decided which samples a period consists of. The next sample covered the time of a missing one, so a row was whole
with or without it, and the copy from more samples won.

**Fix.** The head confirms its leadership, sends the sample, and logs its time (`SampleTime`) once a majority has it, or after 8 s.
Each sample names the previous logged
time, also in its file name. Of two samples that continue from the same time only the later can be logged, and the other is ignored.
The time of a missing logged sample stays unobserved. A period closes once its last sample has a successor, which proves it logged.
A period also stays `pending` until each replica has its rows: a manifest alone let it read as a final `gap`.

**Failed attempt.** Logging without receipts: the entry's lane overtook the sample's, and the partition left 288 s of 300
(`test_sample_that_only_its_head_has_is_not_logged_before_a_failover`).

**Not built.** Logging before sending would lose a sample in each failover between the two. Waiting for every replica would leave all
new rows `pending` while one node is down.

**Cost.** One log entry, one confirmation and the receipts per shard and sample. A period becomes complete one sample (12 s) later, plus up to
one repair interval (10 s) for the rows. A sample that no replica stores now leaves its time unobserved.

**Format.** The entry, and the fields of `HistorySample` and `CellSnapshot`, are additions. Samples without them are summed as before.

**Tests.** `test_complete_row_ignores_the_unlogged_sample_of_a_returning_head`, `test_time_of_a_missing_logged_sample_is_not_observed`,
`test_period_is_pending_until_its_closing_sample_is_known_to_be_logged`, `test_manifest_without_its_rows_is_no_gap`.
