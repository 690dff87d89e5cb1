# Polled homes lapse at a gateway that has none of their reports: open

**Found by** an independent reading of the changed checks. [A change of the simulator](moved-cell-goes-offline.md) removed this
state from basic seed 500541, which had begun to fail with [the reserve for polled load](polled-load-step.md).

**Cause.** A head leases nothing to an offline home. A polled home is offline at its new gateway until its next poll, so that poll
fetches no lease. If its old lease ends before the poll after that, it falls to its default, which is safe.

**The reserve is not the cause.** It moves the seed's model change forward by one interval, and the lapses with it. The recovery
check needs one of the last three intervals (from 72 s) without a lapse.

| seed 500541, reports not copied | the fleet switches models | lapses after it | true power from 56 s | verdict |
| --- | --- | --- | --- | --- |
| with the reserve | 75.7 s | 6, from 75.9 to 80.1 s | on target | fails |
| without it | 79.9 s | 6, from 79.9 to 84.0 s | on target | passes |

With the reports copied, the lapses of the first half second remain: 2 with the reserve, and 4 without.

After later fixes the seed passes without the copied reports too, and `test_seed_recovers_if_a_moved_cell_has_no_reports_at_its_new_gateway` requires
that. The lapses remain.

**No fix was implemented.** A lease for a home with no report would rest on no load reading, and would stay charged while the home is gone.

**Expected failure:** `test_polled_homes_keep_their_leases_when_their_cell_changes_gateway[False]`. It fails without the reserve too.

**Cost.** None, because no fix has landed.
