# Polled homes' old readings in the baseline

**Symptom.** With polled homes, `net_export_range_mw` missed for minutes: on three phases with 300 s polls it held 27% of 60 reports, and the plant
was 110 W a home off its absolute target. After a cloud the error was 170 W.

**Cause.** The offers' baseline was right to about 10 W. The meters' *drift*, which moves it between rounds, was the meters' sum less the offers'. A polled
home is read just before it fetches new limits, so that difference put its old limits back, for a whole poll interval.

| option | result |
| --- | --- |
| No meters in a shard with polled homes | not built: one polled home would slow all its direct neighbours |
| Subtract the polled readings of the last telemetry, and predict their next updates | the level was right, but polls arrive in bursts and the first ones have no period. The slope's noise widened a calm range from 30 to 300 W a side, and hid overshoots |
| **The gateway sends the polled homes' part** (`polled_net_export_w`) | the range held 99% of 120 reports. Under cloud, 39% of intervals were on target, for 10% |

Polled homes then have no meters, so three things that move them are predicted or bounded:

| movement | from | gain alone |
| --- | --- | --- |
| the limits that they have fetched, or fetch next | `polled/fetched_limits.py` | not measured alone |
| the same, for a home with no known period | a bound for polls at any time | with the wider noise of loads, 93 to 100% of 120 reports after a start |
| the sun | the direct homes' `available_solar_w`, each second | largest error in a cloud: 284 W by extrapolating the offers, then 202 |
| a common change of load | a bound from the direct homes' mean load | a heat wave missed in 8 of 8 reports, then in none. With 6,000 homes, 3 of 120 still missed by 2 to 8 W, before the bound used absolute deviations |

The direct homes' solar *baseline* needs no new field, but it follows their limits too, and the ratio of the ratings would multiply those steps.
Loads are bounded and not corrected, because the direct homes are a small sample, whose noise would move the plant.
