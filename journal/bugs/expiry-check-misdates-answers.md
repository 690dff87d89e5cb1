# The live expiry check misdates answers

**Found by** an independent test of the promise check. `homes_obey_expiry` failed in 20 of 10,853 frames on Ruvela, although the
fleets' audit of the homes' true state found no expired lease.

**Cause.** Acknowledgements are cumulative over the revisions of a dispatch. The check dated every answer by the newest revision, so
a repeat of an answer from before a lapse looked like a home that acted after it.

**Fix.** The recorder marks the homes whose value differs from the previous acknowledgement of the same dispatch. Each answer is checked
once, in the first frame that has it, and still against the newest revision.

| after its expiry, a home | old check | now |
| --- | --- | --- |
| is only repeated by its gateway | fails | passes |
| answers for the first time, changes its value, or answers the next dispatch | fails | fails |
| reports a lease | fails | fails |
| confirms the same value again, in the ideal field | fails | fails: that field has no repeats |
| confirms the same value again, in the realistic field | fails | fails, on the fleet's evidence |

The first version of this fix passed that last case, because its frame equals a repeat. An independent reading of the changed checks
rejected it. The fleets' audit now compares every answer with the home's deadline when it is given, and the check fails on its findings.

**Rejected:** dating by the first revision, which passes a home that accepts a later one after its expiry.

**Measured:** `--preset town --seed 8111` passes in 3,176 frames, and detects its mutation. Ruvela was not run again.

**Tests:** `test_repeated_answer_from_before_a_lapse_passes`, `test_home_that_accepts_setpoints_after_its_expiry_fails`,
`test_audit_finds_an_unchanged_answer_after_the_expiry`, `test_answer_that_a_fleet_dates_after_the_expiry_fails`.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
