# A cut just after a lost acknowledgement hid the setpoints

**Found by** a test of 0.3.0 that [was restored](report-tests-loosened.md).

**How it showed.** Every acknowledgement of -2 MW was lost, and the gateways were cut off 1.7 s later. Reports then expected -0.98 MW.

**Cause.** Only telemetry shows that setpoints have arrived, and a shard had some only if its regular poll fell before the cut.

**Fix.** A head polls a gateway that has acknowledged neither the setpoints nor their first retry, unless its node is overloaded.

**Changed test.** It expected 2 MW in a fifth report too. That interval ends 9.7 s after the cut, and the setpoints of most homes end at
9.5 s, so 0 is right. The test now compares that report with the simulated homes.

**Still open.** If the gateway sends no `setpoints_id`, or is cut off within 1 s, no frame shows what has arrived. The head sees the same
as for lost setpoints, and expects the previous ones. The range covers both.

**Cost.** One more poll and round of envelopes for such a gateway, at most once per dispatch.

**Test.** `test_setpoints_whose_acknowledgement_was_lost_count_in_later_reports`. Its cases without `setpoints_id` are expected failures.
