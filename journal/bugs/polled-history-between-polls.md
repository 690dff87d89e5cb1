# Polled homes had wrong history between polls, and were listed as anomalies

**Found by** reviews of history and anomalies.

**Anomalies, fixed.** A polled home reports before it fetches. One reading of 1,471 W under a limit of 1,500 W was compared, in three
assessments, with the 194 W that it fetched afterwards. `PolledCharges` now keeps the highest charges since before each reading. The
cost is time: a new head ignores readings that predate it, and a lowered limit counts from the first reading after it was fetched.
Tests: `test_obedient_homes_that_poll_every_five_minutes_give_no_anomaly`, `test_polled_inverters_that_ignore_their_limits_are_named`.

**Marking, fixed.** A reading of up to five minutes ago counted as measured. Time with a reading older than 30 s is now in `estimated_s`
(`test_time_between_the_polls_of_a_home_is_estimated`).

**The estimate, open.** A load that changes between two polls is in no message until the next poll, which can follow the period's end.
Expected failure: `test_energy_of_polled_homes_follows_a_load_that_changes_between_polls`.
