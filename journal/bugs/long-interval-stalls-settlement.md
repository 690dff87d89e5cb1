# With a 5-minute dispatch interval, settlement rows are late and never final

**Found by** the independent test of the core.

**Trigger.** `dispatch_interval_s = 300`, and a block. Rows stayed `pending` for 269 s. The one whole period then became `partial`, with 250
of 300 s measured.

**Cause.** `SettlementSampler._log_batch` waits while an interval is open. By reading, the time is lost because
`MeasuredChange.store_series` keeps only 240 s.

**Fix.** A report counts in the sample 10 s before its interval's end, and only that sample waits for its final value. The dispatcher keeps the series for one interval more.

**Cost.** With an interval above 10 s, a report can count in the row after that of its `issued_at`. Shorter intervals are unchanged.

**Tests.** `test_row_is_closed_50_seconds_after_its_end_with_an_interval_of_five_minutes`, `test_long_interval_gets_a_measured_final_value_and_a_final_row`.
