# `--already-switched` forgot the leases of homes that changed shard

Found by an independent test of envelopes. After a cell of polled homes moved, its feeder's homes held 636 kW against a headroom of
436, and a limit of 100 kW was shown as met while they held 296.

**Cause.** Without a preparation, the new shard charged each arrival only the configured default, and the old shard dropped its charges.

**Fix.** The activation charges each arrival a lease of 1.05 times its installed power, and the largest default that any version
configured. If the old model had polled homes, the lease is charged as long as theirs. An acknowledgement releases both. Asking the old
shard for the exact charges was rejected: the new shard would issue no lease while the old one is unreachable.

**Cost.** Until the moved homes acknowledge, their neighbours on a full feeder get less than exact charges would leave: for a round with
direct homes, and for a poll and the settle time with polled ones.

**Not covered.** An index of 0.4.0 or earlier does not record earlier versions' defaults. If the same change also lowers a moved home's
device ratings, its charge bounds its power but not its old limit.

**Tests.** `tests/control/model_change/test_unprepared_moves.py`.
