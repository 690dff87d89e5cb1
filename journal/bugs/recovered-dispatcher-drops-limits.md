# A limit command just after `recover` lifted every other limit

**Found by** an independent test of operations, on real processes. A home under an export limit of 0 exported 3.3 kW.

**Cause.** The recovered dispatcher extended its empty table before the shards had returned theirs, and numbered it by its new epoch,
so it replaced theirs. An expiry in a survivor's stale table could do the same.

**Fix.** A head whose epoch is a recovery's step above its table's asks every shard first. Reads, commands and expiries wait for the
answers, for at most `renewal_s`. A shard that answers later refuses a table that lacks one of its limits with no later lift or
replacement, and the dispatcher merges that limit. Waiting without a timeout was rejected: one shard that is down would block every limit.

The table also names its newest 256 lifts, in two optional fields. With only the newest lift's version, a late shard's limit was lost
if any other was lifted first.

**Tests.** `tests/control/limits/test_recovery.py`.

**Cost.** While a shard is down, limit requests wait up to `renewal_s` after each new dispatcher head, from a recovery or restore until
the table next changes.
