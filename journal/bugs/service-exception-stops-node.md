# An exception in settlement or history stopped the node

**Found by** the design review. The next head repeated the work from the same log, so one bad report could stop every node, with all leases.

**Cause.** Only reads had a guard.

**Fix.** `control/host/service.py` runs each resource's final values, its sampler, and a shard's history recorder. An exception stops that instance, and is logged. Another starts from the log 5 s later, once
the first one's entries are committed, so no entry is repeated. The dispatcher keeps the series meanwhile, for up to an hour. The series' own code only has a guard, because a restart would lose its estimates.

Making each method safe to repeat was rejected: an exception while an interval is opened would have lost that report's final value, and a start from the log is tested by every failover.

A `SafetyError` still stops the node. In virtual time every exception does, so the seeds find them.

**Tests.** `tests/control/host/test_service.py`. With 280 s of exceptions in the sampler or the final values, the row is `final` with the right energy.
