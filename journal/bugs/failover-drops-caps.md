# Polled homes lost their caps at a failover or a model change

**Found by** seeds 14000006 and 14000329, which ended off target after a model became active.

**Cause.** A new cell head cannot date the logged target, so its first rounds had no caps. They replaced leases whose caps were still
valid. Each home that polled in those 4 to 8 s went without a cap for a whole poll interval.

**Fix.** Until it has chosen its own caps, a new head sets `keeps_caps` in `Envelopes`. The gateway then serves the previous caps with the new
limits, until the expiry that it already has on its own clock. So no cap is served for longer than before the failover.

Dating the logged target by wall clocks was rejected: after a clock step, it would serve the caps of an expired target.

**Measured** on 600 homes that poll every 32 s, with an infeasible target of which 2.23 MW is available. The cell head is killed:

| time of the kill | capped homes of 263 after 14 s, before | after | least power after that interval, before | after |
| --- | --- | --- | --- | --- |
| 80.5 s | 235 | 263 | 2.07 MW | 2.22 MW |
| 82.5 s | 203 | 263 | 1.87 MW | 2.22 MW |

**Cost.** One optional field. A gateway that ignores it drops the caps as before, and the head then expects too much of the homes that
poll in those seconds, until their next telemetry.

**Tests:** `test_homes_that_poll_during_a_failover_keep_their_caps`, `test_kept_caps_are_served_with_the_new_limit_until_their_own_expiry`.

**Caused by the fix,** and found by an independent test: a home that opted out in a model change could fetch a kept cap afterwards. A
shard with opted-out polled homes now keeps no caps of an earlier model, so there a model change costs them as before
(`test_caps_of_an_earlier_model_are_not_kept_if_a_home_may_have_opted_out`).
