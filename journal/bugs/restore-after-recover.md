# A restore after `recover` in a restored cluster lowered the model version

**Found by** an independent test of recovery, on real processes. The version fell from 6380707 to 6379717, and no home got a lease.

**Cause.** `recover` skipped 1,000 versions, which the clock's minimum for a restore takes 2.8 hours to pass.

**Fix.** The skip stops at that minimum. No lost version has reached it, by the rate that restores already assume.

**Test.** `test_restore_after_a_recovery_starts_above_its_model_version`.

**Open then; [a wait closed it](../clock-floors.md).** `recover` also skips 100,000 ids, or 28 hours of the clock's minimum, so a later restore can repeat the ids that
followed it. The same cap would be worse: one lost model can add more homes than seconds have passed, and `recover` alone would
then repeat ids. `test_restore_after_a_recovery_starts_above_its_ids` is an expected failure.

No choice of steps avoids both. The second restore sees only the backup and the clock, so it starts at some F(t). `recover` must
start above every id of a lost model, and below F(t) for a t that can be one minute later. So at most F's growth in a minute can be
added in that minute. With 31 bits, a rate that admits 100,000 homes in a minute lasts 15 days. Enforcing today's rate instead
would delay 10,000 new homes by 2.8 hours after a restore, while no ledger charges their defaults. Only wider ids remove the limit.

Two more options were examined, and not built. The operator's directory cannot supply the used ids: `model apply` compiles into a temporary
store, and can run on any machine. A separate, higher range for `recover` only moves the fault: a backup from after it is in that range,
so two restores of that backup with a `recover` between them collide in the same way.

**Cost.** Not measured separately.
