# Lapses that never happen were offset

**Found by** a review of partial partitions. While a shard could not reach the dispatcher, other homes offset lapses that never
happened: -0.29 MW for a target of -1, for 12 s.

**Cause.** The dispatcher polls the gateways of such a shard, and saw new rounds. But a round may only repeat leases that end with the
last known grant, so it believed them only after that grant's end. The first lapses were due 8 s earlier.

**Fix.** `Telemetry.lease_end_s` states when the newest round's shortest lease ends. Once all of the shard's gateways have stated it,
no lapse is expected before then.

**Cost.** One optional field. A gateway that omits it, or that the dispatcher cannot reach, leaves the old estimate.

**Test.** `test_no_lapse_is_offset_while_a_shard_is_partitioned_from_the_dispatcher`.
