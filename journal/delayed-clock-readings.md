# A delayed clock reading lost a cancellation

**Found by** seed 50005040 with blocks. A cancellation succeeded, removed nothing, and the block ran on.

**Cause.** `MajorityClock` accepted any reading within 2 s of its newest query, also a late answer to an earlier one. The dispatcher's time then lagged by
over 10 s, so the block had not started by its clock.

**Fix.** A reading echoes the time of its query, which gives its round trip. Refusing every slow reading was rejected by argument, because an overloaded head
would then have no time for its history. So a slow reading replaces only a slower one, and a slow first reading still counts until the next query.
