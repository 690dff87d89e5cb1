# One estimator for unreachable homes

It replaces most of [unreachable-homes.md](unreachable-homes.md). Figures are from virtual time, on the
cases in `tests/control/estimation/cases/`, one run each.

## The problem

A 7 s cut of a third of the town turned a target of -8 MW into +6.4 MW, and the audit scored 10 of 10. Three
tiers each estimated the same homes from "time since last heard". Every range included zero, so a lapse was
never certain, and plans used the far end of the range without a bound. The audit forgave the same range.

| case | measure | 0.2.0 | now |
| --- | --- | --- | --- |
| `cut-7s` | mean error; intervals with the wrong sign | 26.7%; 1 | 2.1%; 0 |
| `offline-up` | the same | 172%; 75 | 8.6%; 1 |
| `offline-churn` | the same; targets met of 225 | 70%; 12; 2 | 2.4%; 0; 205 |
| `offline-failover` | largest error after 20 s | 7.2% | 0.6% |
| `after-infeasible` | largest shortfall for -5 MW | 70.9 MW | 0.07 MW |
| `slow-links` | mean error of `delivered_mw` | 2.81 MW | 0.005 MW |
| `absolute-target-cut` | largest error as the cells return | 12.3% | 0.04% |
| `zero-baselines` | largest error | 70% | 2.0% |

Most of the error of `offline-up` is capacity: only about 5.6 of the 6 MW are feasible.

## Where the estimate is evaluated

An offer is up to 7 s old when a plan uses it, and the plan is for 4 s later. A lease lasts 12 s. One number
per offer must therefore be vague for most of a lease.

| option | verdict |
| --- | --- |
| the feeder estimates any cell without a leased home, as before | dropped: the cell head knows the expiry, and the feeder only an 8 s window |
| pass cohorts of homes with their expiries up to the dispatcher | not built: with 3% of homes offline it is about 75 rounds times 900 feeders, on the critical path |
| **a forecast of 7 steps in each summary** | kept: it adds over cells like any offer, and a plan only indexes it |

## Each change, in order

| change | effect |
| --- | --- |
| lease expiries per home, certain lapses, a bounded offset | `cut-7s` from 26.7% to 14.3%, with one interval at exactly 0 MW; `offline-up` from 172% to 8.0% |
| a cell holds returning homes at the change that the plan assumed | `cut-7s` from 14.3% to 2.1% |
| under an absolute target, a cell also undoes the envelopes' effect on its baseline | `absolute-target-cut` from 10.0% to 0.04% |
| an inherited lapse change may grow by a quarter with the weather | `offline-failover` from 1.5% to 0.6% |

I expected the first change to be enough. But the rule for doubt gives the whole target to a lapse that
may happen, so the plant delivers nothing if the link returns. Polling faster could not repair that
interval. Instead the shares now say how much of the doubt the plan used, and a cell whose homes return
makes that change itself.

I also expected that hold to fix absolute targets. It left swings from 45.0 to 52.9 MW around 50, because
returning homes regain their envelopes over several rounds, and setpoints count from the moving baseline.

The first digest had one mean for the shard. Two cells that were lost with their head then left the
reported range, so it now has two totals per cell. A new head also first gave each inherited home a limit equal to its
surplus. Noise in the weather could then only shrink the estimate.

Once a lapse could be certain, a shard that renewed its leases out of the dispatcher's reach gave a false
range at 20 s. The dispatcher now polls its gateways from 12 s on, and reads the homes' status.

The first weather model moved only solar power. When a cloud cleared, it gave a fallback of -0.41 MW for a
true -0.05: the homes with wide limits were those with batteries, which took up the new power. It now models
self-consumption.

The live check then found a shard that returned between a plan and its actuation: an overshoot of 28 MW on
the city, correctly reported. Shares now carry the fallback that the plan assumed, and the cells revise to it.

## Cost

Process time of one dispatch to the city in virtual time, the median of 15, which includes the new validation
of frames: 3.7 ms in 0.2.0 and 4.3 ms now; with 3% of homes offline, 4.9 and 7.6 ms. It was 12.1 ms while
the tally allocated arrays per cell and counted references. A shard's offers take 2.8 ms instead of 1.0.

## Late answers

An answer that misses the cutoff looks like a home that has just gone offline. The gateway's behaviour
separates them: it gives up on offline homes within milliseconds, and waits for slow ones. With both at
once, an offline home counts as late until the next poll. The range covers either.

## What remains

- The interval in which a lapse is in doubt is still lost: -3.6 MW for +6 in `offline-up`, and 61.6 MW for 50
  in `absolute-target-cut`, with the shortfall reported. That is the price of P4.
- Reachable homes have no range, and meters do not yet feed the estimate.
- A cell that cannot reach its head's parent is estimated without later weather.
- The 5% error of a lapse is an assumption.
