# A polled cap outlives its target

**Found by** a review of the control rules. Polled homes keep a cap until their next poll, even after its target ends.
Figures are from one virtual run each of `start_run` in `tests/control/cell/caps/test_dispatch.py`: 600 homes, polls every 32 s.

## Fixed: targets that direct homes can deliver

**Cause.** The dispatcher gave polled homes a pro rata part of any steady target, to spread curtailment. Direct homes can offset
caps only while a target is live, so a client that just stopped posting left them in force.

**Fix.** Polled homes get only what a target needs beyond 90% of the direct homes' offers.

| | before | after |
| --- | --- | --- |
| homes with a setpoint 13 s after -0.8 MW for 80 s | 32, with -130 kW | none |
| direct homes' part of that target | 660 kW | 800 kW |
| error of -0.7 MW for 400 s with a cloud, realistic field: mean, largest | 4.9, 52 kW | 4.2, 66 kW |

**Cost.** No capacity. Direct homes bear all curtailment of such targets.

**Test:** `test_target_that_direct_homes_can_deliver_leaves_no_cap`.

## Open: targets that need polled homes

A home learns nothing between two polls, P apart. So it acts the same whether the target is renewed, falls or ends just after a poll.

1. If no cap may outlive a target of 12 s, each must end within 12 s of its fetch, even under a target that goes on. A control
   can have that end time, but homes then give at most 12 / P of their offer: 4% at the default of 300 s.
2. 4 s after a fall to zero, a fraction 1 - 4 / P of the caps is still in force. Without an overshoot, they can be no larger than
   the direct homes' opposite offers, which are 0 in a plant of only polled homes, or with empty batteries.

So no rule keeps both promises and the polled capacity. Only a shorter P or notifications would, and the gateway sends none.

| attempt | result | why it is not in the product |
| --- | --- | --- |
| End each cap with its target. Measured as the held caps whose target is still valid, under -9 MW | 412 of 1,080 kW at P = 32 s, and 47 kW at 300 s | It withholds 96% of the polled capacity. |
| Limit caps to 90% of the direct homes' opposite offers | The overshoot after a fall to zero goes from 661 kW to 6 kW. Polled homes give 251 of 1,080 kW, and the plant 1.43 of 2.25 MW | It withholds 77% here and all of it without direct homes. Caps still outlive a target that expires. |
| Keep posting zero, as the dispatcher could do itself | 661, 547, 383, 283, 165 and 32 kW remain in the next six intervals | Direct homes saturate. Without a client's target, their setpoints would break the same promise. |

Not tried: a second, uncapped control from just after the next poll. It would about halve how long a home that cannot poll keeps its cap,
and drop the cap of each home that misses one poll.

**Expected failure:** `test_plant_does_not_overshoot_a_target_that_falls_to_zero`, `test_no_cap_outlives_its_target`.
