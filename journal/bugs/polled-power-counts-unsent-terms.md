# `polled_mw` counts terms that no home was sent

**Found by** the seeds, once they bounded `polled_mw` again. About 1% failed.

| seed, with `--variants` | `polled_mw`, kW | `capped_mw` | true change of polled homes at the interval's end |
| --- | --- | --- | --- |
| 96201201 | -0.3 | 0 | -2.1 |
| 96202032, `--resources` | 0.4 | 0 | 0.4 |
| 96202096, `--resources` | -4.4 | 0 | -2.5 |
| 96203054, `--resources --no-reserve` | -17.9 | -10.4 | -3.2 |

**Cause.** `PolledEstimator.update_terms` expects the planned terms at each home that polls after the next round. That is right for `expected_mw`. But the same
sum gives `polled_mw`, and so `delivered_mw`, which are documented as the change from terms that homes hold.

**Fix.** `Estimate.unsent_w` has the change that planned terms make beyond that of the terms at the gateway. A report takes it out of both fields. A steady block, whose
planned terms repeat the sent ones, loses nothing.

**Cost.** In the first interval of a block, the shortfall includes the homes that poll after the next round.

Seed 99310099 then showed an error of the checker. It bounded a battery's term by its rating, although a term of 7.6 kW had been sent to a charging battery of 5 kW. The bound is now the larger of the two.

Seed 99320074 showed a second cause: terms that oppose the target took their doubt on top of their whole change, 15.3 kW for a term of 7.7. That now stops at `capped_mw`, plus what limits may hide.
A first attempt omitted the hidden part, and reported -3.0 kW for a true -8.3 under a block's export limits.

**Tests.** `test_polled_power_comes_only_from_terms_that_were_sent`, `test_polled_power_that_opposes_the_target_stays_within_its_terms`.
