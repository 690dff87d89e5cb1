# One wrong wall clock lifted a limit for good

**Found by** an independent test of clocks. The dispatcher's clock was an hour ahead for 2 s, and a limit of 0 for an hour was deleted after 15 s.

**Cause.** The head committed the deletion after one reading of its own wall clock.

**Fix.** A limit expires only when a majority of the dispatcher's nodes have reported a later time, which covers a head that takes
over with a wrong clock. The time that remained when the head first saw the limit must also have passed on its monotonic clock, which
covers nodes that share one machine.

**Cost.** A limit ends up to 1 s late instead of 0.5. If a head's clock is behind when it first sees a limit, the limit lasts longer
by that much, or until the next failover.

**Not covered.** `--duration` trusts the clock of the operator's machine, and the command prints the resulting time.

**Test.** `tests/control/limits/test_expiry.py`.

**A failover while most clocks were ahead** still ended a limit early, because the new head measured the remaining time by its wall
clock. The table now has the `LogTime` of each limit, which replicas convert without wall clocks. After a restart of every replica, a step
of the clocks and an outage of that length look the same.
