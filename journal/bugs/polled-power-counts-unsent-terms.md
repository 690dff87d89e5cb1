# `polled_mw` counts terms that no home was sent

**Found by** the seeds, once they bounded `polled_mw` again. About 1% fail. It is open.

| seed, with `--variants` | `polled_mw`, kW | `capped_mw` | true change of polled homes at the interval's end |
| --- | --- | --- | --- |
| 96201201 | -0.3 | 0 | -2.1 |
| 96202032, `--resources` | 0.4 | 0 | 0.4 |
| 96202096, `--resources` | -4.4 | 0 | -2.5 |
| 96203054, `--resources --no-reserve` | -17.9 | -10.4 | -3.2 |

**Cause.** `PolledEstimator.update_terms` expects the planned terms at each home that polls after the next round. That is right for `expected_mw`. But the same
sum gives `polled_mw`, and so `delivered_mw`, which are documented as the change from terms that homes hold.

**No fix was tried.** It would move the change from unsent terms out of both fields, as for unconfirmed setpoints.

**Test.** `test_polled_power_comes_only_from_terms_that_were_sent` is expected to fail.
