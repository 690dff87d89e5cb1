# A new cell head applied its first estimate to earlier time

**Found by** seed 91000213 with resources: a final range of -32 to 13 kW for a true -41 to -52, with 18 of 21 homes offline.

**Cause.** Their setpoints expired between the previous head's last series and the new head's first round. The estimate of that round stood for the 7 s before it.

**Fix.** A first round also evaluates the restored evidence 7 and 3.5 s earlier. The log drops expired commands, so an offline home that may have held one counts 5 kW
in those estimates. Their ranges include the present one, because the evidence dates a restart by its detection.

**Not built.** Counting all unmetered homes as stale before the first round. Every failover of a polled plant would have had no measured settlement.

**Test.** `test_final_range_holds_setpoints_of_offline_homes_that_expire_after_a_failover`.
