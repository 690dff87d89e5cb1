# After `recover` lost the confirmation of a held change, no home got a lease

**Found by** an independent test of recovery. The survivor held the change, and the gateways, which had its version, refused the
older one. The renumbering after a recovery waits for an open change, so this lasted until an operator aborted it.

**Cause.** The survivor's log is the same whether or not the lost nodes activated the change.

**Fix.** While the groups recover, the dispatcher's nodes ask each gateway for the version that was last polled. Only an
activated version is polled, so one at or above the change's activates it, and the renumbering follows. Otherwise it stays held.

**Rejected.** An automatic abort lifts the caps of a change that is rightly held, or returns to a network that was switched.

**Limit.** If the lost nodes aborted the change and activated another with the same version, the held one is activated. No
surviving model is the right one then, and the later one must be applied again.

**Cost.** One extra poll of each gateway by each of the dispatcher's nodes, only in a recovery with an undecided change.

**Tests.** `test_homes_get_leases_after_a_recovery_that_loses_the_confirmation_of_a_held_change`,
`test_change_that_was_never_confirmed_stays_held_after_a_recovery`.
