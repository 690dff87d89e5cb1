# A short link failure restarted the wait after `recover`

**Found by** a rerun of an independent test of operations on a busy machine: 45 s after `recover` had returned, two of seven groups had
no head. That run kept no logs. Two cuts of 1 s between two survivors, 41 s apart, give the same result on real processes.
CPU load alone did not, in three runs.

**Cause.** The wait for old leases counted from when each of a group's nodes last became reachable. So each missed failure timeout
between two survivors restarted it, and one in every 59 s would prevent the recovery. A third node that answered the command did not see
this, and reported `electing`. A restored cluster waits by the same rule.

**Fix.** For a reachable node that was not named as lost, the wait counts from the first heartbeat of its process. That process still has
every entry that it acknowledged while it was unreachable, and only the most advanced log can win. A restart, or the return of a named
node, restarts the wait as before.

**Tests.** `test_link_failure_between_survivors_does_not_restart_the_wait_for_leases`,
`test_restart_of_a_survivor_restarts_the_wait_for_leases`.

**Cost.** None: no wait is longer than before.
