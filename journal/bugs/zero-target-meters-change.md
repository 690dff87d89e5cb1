# A zero target meters a change

**Found by** a test of the console. On a realistic field a zero target metered 0.4% of the baseline, so the console's tolerance
had been widened to 1% of the baseline. It then showed "Stopped" and "On target" for errors of that size.

**Cause.** Neither the plant, the baseline nor the meters were wrong. Offline homes lapse to their defaults, and the other homes
offset that. `metered_mw` sums only the homes that answer, so it contains the offset without the lapses. On 1,800 homes after
160 s it was +24.0 kW, `fallback_mw` was -21.8 kW, and the plant's true change was +2.8 kW. The console compared that partial sum
with the whole plant's target.

**Fix.** The console adds the offline homes' part of `fallback_mw` to the reading, prints both, and has its tolerance of 2 W
per home again. With over 5% of homes unmetered it adds nothing, so no estimate confirms a Stop during a cut. `metered_mw` stays
a pure measurement, which the promise check compares with the gateways' frames.

**Cost.** None in the plant. Stop now waits until the change is within 2 W per home.

**Tests:** `test_zero_target_counts_the_fallback_of_offline_homes_and_no_other_offset`. `test_zero_target_meters_no_change` had the
console's mistake. It now applies the same bound to the reading plus the fallback, and to the true change.
