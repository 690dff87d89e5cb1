# An import limit granted load that it could not see

**Found by** two independent tests of limits.

1. After a failover or a replacement of the limit, the load of offline homes fell to their neighbours' mean: 75 kW on a met limit
   of 67.5. The last readings were kept only in memory, per version of the limit.
2. A shard that lacked the other shards' load extrapolated its own. Every new table erased that knowledge, so an unrelated limit
   took import from 6.91 to 7.74 MW under a limit of 7.6.

**Fix.** Homes without a reading count at the planning bound at least. The last readings belong to the head, and those of offline
homes under an import limit are logged (`OfflineLoads`). A table erases nothing. While the other shards' load is unknown, import
grows only beside their planning bound.

**Failed attempt.** The planning bound alone, which needs no log entry, gave 39.8 kW for the ten largest loads of a shard, which drew 40.9.

**Cost.** n homes without a reading reserve at least 1.7 n + 7.2 sqrt(n) kW. A new import limit over several shards lets import
rise one round later. A cell group logs 8 bytes per such offline home when that set changes.

**Still assumed.** A home that goes offline with its head, or that changes shard while offline, counts at the planning bound.

**Tests.** In `tests/control/limits/test_enforcement.py`: `test_load_of_offline_homes_stays_reserved`,
`test_offline_homes_that_were_never_read_count_at_the_planning_bound` and
`test_import_does_not_grow_on_a_guess_of_the_load_in_other_shards`.
