# The run-level audit

**Problem.** P2 to P4 relate facts from different processes, which faults kill at any instant. The
same checks must serve one machine, several machines and virtual time.

**Decision.** Each process appends timestamped records to its own file, and the checkers are pure
functions of those records after the run. A collector process was rejected without being built: a
SIGKILL would lose the records in flight, and the collector would compete for the 2 cores. The cost
is that a violation shows only at the end, and that the records of a run must fit in memory.

Headroom is compared at every change of either side, not at sampled times, so one watt for one
millisecond is found. A checker with no input finds nothing, so a separate checker fails the run if
any shard lacks any kind of record.

Wrong guesses, all false alarms that the seeded virtual runs exposed:

| first version | seeds that failed | correction |
| --- | --- | --- |
| a gateway's confirmations must have increasing sequences | 14 of 100 | a gateway also answers a delayed frame that every home refused. The check was removed; the exact per-home check stays |
| published headroom fits a derate after one pending time, counted from the physical derate | 8 of 1,200 | a new head publishes inherited charges for one more lease, and a cluster without a quorum cannot learn of the derate. Held envelopes get no allowance for a takeover |

A missed deadline does not change the exit code. With a majority down, late reports are the correct
behaviour and no promise is broken.
