# Final ranges missed the restarts of polled homes on small plants

Nothing reports a polled home's restart before its next poll. A final range allows for one, and for more if direct homes drop out together. All seeds have resources.

| seed | cause | fix |
| --- | --- | --- |
| 91000804 | One home counted at most 7.4 kW. Its charger drew 11 | Each series has the largest device power of a polled home, either way |
| 65000029 | That allowance was only a minimum width, so the error of a block used it up | It adds in quadrature |
| 91001339 | Two homes left together, but an event needed three. The threshold lacked the continuity term of the Poisson quantile | `(sqrt(rate) + z / 2)^2 - 1` |
| 91000822 | The usual churn was learnt only from rounds with a departure, so on a small shard it rose towards 1. Homes that had never held a lease counted too | It decays with time, and counts only leased homes |

**Tried.** Adding the 7.4 kW of offline homes in quadrature too took the median width of 600 homes from 81 to 83 kW. Their spans already include a restart, so that stays a minimum.
A polled home's lapse change, instead of its whole device power, kept the median width of polled seeds at 17 kW instead of 20. But seed 92000057, in which two polled
homes and two of three direct ones restart, then missed by 1 kW.

**What remains.** Several polled homes can restart while at most one direct home does. Messages then equal those of a calm plant, and the range allows for only one. Seed 92100327 misses by 1 kW so.
In seed 92100411, three polled homes start their chargers under a block's limit, which no reading shows before their next poll either.

**Tests.** `test_range_holds_the_restart_of_a_polled_home_beside_the_error_of_a_block`, `test_two_homes_that_leave_a_small_shard_are_an_event_long_after_earlier_departures`.
