# After an activation, a busy node renewed the oldest leases last

**Found by** `test_heavy_overload_costs_no_lease[2-model change]`, in which 64 leases lapsed after an unrelated change of timing.

**Cause.** A busy node serves first the shard whose last round is the oldest. A gateway that switches its model drops the envelopes that
it has yet to deliver. So a shard whose round had been sent just before the activation held the oldest leases, but came last, 8 s later.

**Fix.** A new head is ranked by the round before, if its shard's newest round is younger than `renewal_s`.

| Load, in times the capacity; 1,200 homes, one run each | 1.9 | 2 | 2.1 | 2.3 | 2.5 |
| --- | --- | --- | --- | --- | --- |
| Lapses before | 0 | 64 | 23 | not run | not run |
| Lapses after | 0 | 0 | 0 | 0 | 73 |

**Cost.** No added work: only the order of the new heads changes.

**Tests.** That one, and `test_new_head_is_not_ranked_by_a_round_that_may_be_undelivered`.
