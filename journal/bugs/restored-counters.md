# Numbers after a restore: overflow, decrease and reuse

**Found by** an independent test of backup and restore, on real processes.

| showed as | cause |
| --- | --- |
| nothing delivered after the restore of a backup over 49.7 days old | the sequence passed 2^32. Cells rejected each acknowledgement, because they applied the range of an envelope's id to it |
| sequence and model version fell when a newer backup was restored after an older one, and no home got a lease | the skip was proportional to the backup's age, so the older backup got the higher numbers |
| a new home got the id of one that was added after the backup | `next_ids` was not advanced |

**Fix.** `model/counters.py` gives each counter a minimum that depends only on the clock: a rate times the time since 2025.
A dispatch's sequence has 63 bits in acknowledgements, the simulated fleet and the audit.

**Rejected.** Keeping 32 bits allows 5 sequences a second for 27 years. A fast desk, or the million that `recover` skips,
would pass the next restore's start. Sending only the low 32 bits would break gateways that compare sequences across epochs.

**Cost.** After a restore, sequences have 13 digits, model versions and shard epochs 7, and new ids 8. A gateway that
keeps a dispatch's sequence in 32 bits must widen it.

**Limits.** The dispatcher's epoch still skips by age alone: change ids and limit versions contain it, and would pass 2^53.
Ids advance by one a second, so two restores of backups from before the first restore repeat ids only if more elements were
added between them than seconds passed. Each restore adds 1,000 epochs, so the restore of an original backup within 3 hours
of two chained restores has lower epochs; the gateways' first telemetry then raises them.

**Tests.** `tests/backup/test_later_changes.py`; `test_homes_order_setpoints_whose_sequences_exceed_32_bits`.
The independent script for the ids reads the lost id afterwards, which now gives 404. `checks.model_changes.restored_ids` requires that.

**No fix; now an assumption,** with both histories in `tests/backup/test_unknown_homes.py`. A home that was added after the backup keeps its stored default, and no ledger charges it until it is added again:
8.8 kW for six homes. The backup
has neither its place nor its size, and a reserve for any possible home would withhold everything. Two lost clusters can have the same
backup and have added different homes to different buses. No gateway knows a home's bus, so the restored cluster cannot tell them
apart. Giving such a home a zero default until a backup has it would make the charge zero, but a cluster that takes no backups
would then stop every added home's devices at each lapse, and the home's load would still be missing from the restored model.
A surviving operator's directory does not help either, because `model apply` keeps no copy of the later model there.
