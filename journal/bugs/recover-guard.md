# `recover` did not wait for live nodes or their leases

**Found by** two independent tests, of the log and of the runbook.

| how it showed | cause | fix |
| --- | --- | --- |
| accepted for serving nodes: two heads, and a derate lost | only the answering node's failure detector counted | each node announces whom it hears, and the CLI asks every URL itself |
| leases 2 s after the others stopped | a partition counted as downtime | the wait counts from the decision, and from when any node last heard a named one |
| 59 s instead of 1,219 | the first model's timing counted | the longest that any node announces: of its active, proposed and previous models |

The documents gave 59 s as a constant. The code always derived it from the timing, so the documents now give the formula.

**Cost.** The outage doubles, to 118 s or 40 minutes: the command is still refused for the first lease expiry, as
documented, and nothing can show that the nodes were stopped in that time.

**Tests.** `tests/consensus/test_recovery.py` and `test_recovery_uses_the_lease_duration_of_the_active_model`. Tests that
expected a head right after the command now require that there is none until the leases have expired.
One reproduction script counted any accepted command as a failure; its new leases now come 64 s after the power-off.
`tests/runtime/test_recovery.py` checks that wait on real processes instead.
