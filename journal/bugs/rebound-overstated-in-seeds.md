# Some reports overstate the rebound

**Found by** 300 fresh seeds from 99500000, once the checker bounded `rebound_mw` by 1.5 times the batteries' largest true shift, plus 5% of the largest dispatch.

| seed, with `--resources --variants` | finding |
| --- | --- |
| 99500077, 99500117, 99500236 | -0.88 kW for a bound of 0.56; -5.64 for 5.33; -0.14 for 0 |
| 99500032 | four final ranges of ±8.69 kW for a true -8.84. It may have another cause |

**Open.** No cause is traced.

**Expected failures:** `test_rebound_stays_near_the_true_one`, `test_final_ranges_hold_on_a_small_plant_with_variants`.
