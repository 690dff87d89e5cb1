# A final value closed with no account of what covered its interval

**Found by** 5,000 fresh seeds, of which 19 had a false `final_range_mw`. The design review traced them to one cause.

| seed | cause | fix |
| --- | --- | --- |
| 93001005 | A new cell head applied its present evidence to the past | An estimate counts only between two timely rounds of one head. Otherwise the range has those homes' installed swing |
| 93001941 | Old energy was resampled at 4 s, and passed on as measured | It travels in spans of 1 s. A gateway's merged span gives a value, but no coverage |
| 93002701 | An interval's end was fixed while its successor was in flight | It closes at the successor's report, or `request_timeout_s` after its end with no open plan |
| 93004317 | A new dispatch presumed that unacknowledged homes held it, which narrowed their bound | An offline home's span includes every setpoint that it was sent. Only time removes one |
| 95000256 | After a model change, a series of 26 homes counted for all 36 | The dispatcher counts the difference as unknown |

**Cost,** as the review measured it. Of the 19 seeds, 5 still fail. Over 260 fresh seeds, the median width stays at 16.5 kW, and the 90th percentile goes from 112 to 196.
A healthy plant keeps its 21 W a home. With a failover every 8 s it goes from 23 to 38. With polled homes, an interval across a failover has up to ±650 kW on 33 homes.

**Narrowed later.** In the 12 s before a head's first round, a polled home that has held one lease without a block throughout adds no swing. On 600 homes with a third polled,
the widest range across a failover went from 752 kW to 258 at polls of 60 s, and to 97 at 300 s. It is 57 without a fault, and stays 752 at polls of 10 s.
Of 89 seeds with polls of 32 or 64 s, one misses by 0.3 kW, as it does without this rule.

**One more cause.** In seed 93000445, the counters of four lapsed homes were 0.6 kW off, against an allowance of 0.4. That allowance is a fleet's mean, in which few inverters are
curtailed. It now adds 0.5 kW in quadrature for one large curtailed inverter, which widens the range of 3,000 homes by 0.1%. Seed 93003755 passes with the corrected audit.
Seeds 93004264, 93003567 and 92100327 still miss, [by unseen restarts](unseen-restarts-in-final-values.md).

**Rejected.** A hard bound for every home that changes its link between two rounds took a healthy plant from 21 to 32 W a home.

**Tests.** The four `test_final_*` of `tests/simulator/virtual/test_seed_reports.py`, and `test_range_has_the_installed_swing_between_rounds_that_a_pause_separates`.
