# Wrong plans and reports in the dispatcher and feeder tiers

Figures are from virtual time, without lease extensions. "Scaled" MW are multiplied up to 3 million homes.

## A shard without a quorum

Healthy shards delivered nothing for two intervals. P4 forces that only for the interval in which the leases end,
because the shard may still renew them. Printing every interval showed six other causes:

| cause | change |
| --- | --- |
| A plan used a forecast step's horizon, which is 1 s too long for a plan that starts now | the exact horizon |
| The gateways were first polled up to 2 s after the expiry | within 0.25 s |
| A new dispatcher head could not date the leases, so they were in doubt for 12 s | each beacon carries their remaining time |
| A shard that returned between targets ended a lapse that the others still offset: +375 MW for -800, scaled, with a clean report | it is sent the power that the plan assumed of it |
| `expected_mw` assumed that a shard without a head renews: 0 for a true -1,174 | it expects the lapse |
| A head that could not commit retried its summary, and each retry renewed its offers and leases: a range of -894 to -468 for a true -1,774 | a summary states its age, and that of its leases |

9,000 homes on 9 nodes, a target of -2.4 MW and a 45 s outage of one shard. Each value is the mean over 10 failure
times, before and after. Errors are in MW, summed over 18 intervals.

| field | failure | intervals off target | tracking error | error of `expected_mw` |
| --- | --- | --- | --- | --- |
| ideal | two nodes | 1.8, 0.8 | 1.60, 0.26 | 2.42, 0.06 |
| ideal | two, one of them the dispatcher's head | 2.8, 0.8 | 2.14, 0.36 | 2.06, 0.22 |
| ideal | heads that cannot commit | 1.7, 0.8 | 1.49, 0.26 | 2.31, 1.06 |
| realistic | two nodes | 7.0, 6.8 | 3.70, 3.13 | 1.89, 0.96 |
| realistic | two, one of them the dispatcher's head | 9.7, 7.3 | 3.69, 2.26 | 1.91, 0.84 |
| realistic | heads that cannot commit | 10.0, 7.4 | 3.93, 3.03 | 7.18, 4.43 |

Only the leases' age was measured alone: it gains 0.3 to 0.5 intervals in the realistic field. Realistic devices
settle a lapse in about 10 s, but the estimate spreads it over all 15 s of `settle_s`, which costs three intervals.

Planning again in mid-interval, once a lapse is certain, would recover the last ideal interval. It was not built:
the desk already has a report that says otherwise.

I first took a shard whose outage was off target throughout for a bug. It held 47% of the homes, and the others
could not offset its lapse.

## The bundled fault scenarios

| scenario, Ruvela | on target | off target |
| --- | --- | --- |
| `lost-disks` | 25 of 25 | none, so a live miss is failover time |
| `majority-outage` | 22 of 28 | the 6 targets posted without a majority. Live runs add the processes' start |
| `field-faults` | 17 of 25, and 18 with the changes here | see below |

| `field-faults` at | cause |
| --- | --- |
| 12 and 16 s | cut cells were sent a lease that they could not confirm, so their lapse is in doubt for a round (P4) |
| 32 and 36 s | EVs start to charge in the cut cells, unobserved |
| 52 and 56 s | cells cut from their feeder may hold helping setpoints for most of the interval (P4) |
| 60 s | their lapse is in doubt (P4) |
| 80 s | devices reboot after the report |

The score of 0.2.0 forgave all of these.

## EV charging in unreachable homes

A charger is on or off, and a lapse change is not linear in it. So each unreachable charger has a probability of
having switched, from its neighbours' active fraction. `town` with 10 cells cut, mean error over 8 seeds, scaled:

| chargers that start | during the 20 s ramp | after it |
| --- | --- | --- |
| none | 0.7, 0.8 | 1.2, 1.5 |
| a third, in one area | 15.4, 11.2 | 19.0, 8.3 |
| all | 32.5, 20.2 | 41.1, 8.5 |

It costs 0.39 ms per round of 250,000 homes. It cannot see a surge that is local to the cut cells, and gains
`field-faults` on `town` only one interval.

## A step in the baseline

`baseline_mw` read 45.1 MW after a step from 75.9 to 64.5. Link delays spread a step over three readings, which
the trend extrapolated for 3 s. A slope is now limited to a multiple of the slope before that spread, or to a floor
per home. Realistic `town`, one run each, in MW:

| readings back, multiple, floor in W/s | largest overshoot of `baseline_mw`, steps | mean error, absolute target, steps | the same, 360 s of `cloud-tracking` |
| --- | --- | --- | --- |
| no limit | 23.2 | 1.13 | 0.265 |
| 1, 1, 0 | 14.9 | 1.24 | 0.315 |
| 3, 1, 0 | 1.3 | 1.32 | 0.365 |
| 3, 8, 0 | 3.3 | 1.28 | 0.286 |
| 3, 2, 20 | 1.9 | 1.20 | 0.288 |
| 3, 2, 50 | 2.5 | 1.13 | 0.286 |
| 3, 8, 20 | 3.4 | 1.20 | 0.273 |
| **3, 4, 25** | 1.6 | 1.17 | 0.283 |

I expected the limit to improve tracking through steps too. It does not, and it costs 7% under ramps.

## Smaller findings

| finding | change |
| --- | --- |
| Seed 496: a revision for returned homes counted as delivered in full, although the offers clipped it | it counts what the setpoints achieve |
| `metered_mw` stayed null if every reading was lost, or if the readings preceded the report | 0 MW from no homes after 8 s; early readings wait. Starting at 0 would mislead clients that poll for a value |
| A live report had -763 kW of fallback from just-cut homes whose leases were all live | on fast links, only offering homes count a probable lapse |
| A report expected 90 of 300 MW, with 23 MW of shortfall | none: the [shortfall's formula](false-reports.md) covers it. Cut cells now have a test |

## A check that netted lapses

The live `setpoints_fit_target` failed twice, by 14 and 21 kW. Its scenario in virtual time failed in 9 of 30 runs,
always as cut cells returned. Lapses had both signs, such as +28 kW in one shard and -24 kW in another. Each cell held its
returned homes at their lapse's power, so no power moved, but the check allowed only the net fallback. It now also
allows a shard's later frames to grow by the limits of the homes that its telemetry shows returning. That bound
is looser than their lapses. Without returning homes the check is unchanged.
