# Polled homes serve blocks, not targets

## The problem

A cap on a polled home lasted for a poll interval or a lease, but served a target of 12 s. So it outlived its target, and no design could
end it. It also hid the power that it removed, and 904 lines estimated that power through failovers. Ten known issues came from these two
facts, and three rounds of patches had each added a rule ([polled-caps.md](polled-caps.md)).

## Options

| option | result |
| --- | --- |
| keep the caps, with a rule for each issue | "no command outlives its target" stays false |
| an operator limit with a start time, for polled homes | it lowers envelopes, so the ledger would release capacity that returns only over minutes. It cannot move a battery |
| blocks, with terms inside the lease | chosen. The desk states how long a command may last, and the ledger is not involved |

## Decisions within it

- **Two blocks in a lease.** With one, a home that polls every 300 s has no terms for the start of an adjacent 300 s block. Merging adjacent
  blocks at the weaker level would under-deliver the stronger one. Neither was measured; with two, a plant of only polled homes ramps across
  the boundary with no further frame, within 0.04 of 0.4 MW.
- **Staggered starts instead of ramps in the homes.** The sum is linear, the estimate needs no ramp state, and a client needs no ramp support.
- **Limits as a fraction of the envelope or the rating.** A fraction of the estimated baseline ratchets, because the limit hides that
  baseline. The dispatcher instead inverts a curve of 17 levels from each shard.
- **Cells pull their orders.** An order counts from the request's token and lasts 12 s, and the dispatcher confirms its leadership first.
  That bounds the commitment with no acknowledgement, also if a shard is cut off. The bound is given even if no home got terms.
- **Gateways repeat the held terms.** A new head needs no memory of them. The log has only sums by cell, for a gateway that stays silent.
- **A scheduled target repeats a posted change only until that post's expiry.** Otherwise a dispatcher's failure would extend it to 20 s.

## What went wrong

| fault | evidence | fix |
| --- | --- | --- |
| a fast home clock started a block early | -0.099 MW in the interval before it, for a target of 0 | starts are later by the drift over half a lease |
| a post at the start of a ramp step got the previous step | -0.48 MW for -0.6 | the schedule is read 50 ms ahead |
| an import limit was expected to stop charging that a departure needs | 0.744 MW expected for 0.695 | the limit leaves that charging; 0.700 for 0.700 |
| batteries were assumed to be as slow as solar | the range missed the interval after the end | 2 s for batteries, and a range up to twice `settle_s` |
| a new head estimated the network before it knew the terms | limits fell by 0.175 MW at a model change | that estimate reads the telemetry directly |
| while limits rose, reports seemed to hide an overshoot of 63 kW | the net export was within 8 kW. A home that fetches a higher envelope under a block's limit raises the baseline and the change alike, and reports lagged both by a round | the estimate uses the envelope of each home's next poll: both within 4 kW |
| curves for every home, in every round | 32 ms for 27,000 homes, also without a schedule | a sample of 2,048: 9 ms |

Using the closed loop's gains as the prior for unverified homes changed the error below from 4.5% to 4.2%, which is almost nothing.

## Measurements

Virtual time, one seed each. "On target" is the requested target in true power, over all intervals of the run.

| run | on target | in range |
| --- | --- | --- |
| 600 homes, ideal, 32 s polls, 0 MW net from 1.39, a cell's and the dispatcher's head killed | 55 of 55 | 55 |
| the same homes, all polled, two adjacent blocks | 120 of 120 | 120 |
| 3,000 homes, realistic, 90% of those without a battery polled every 300 s, three adjacent blocks down to 0.8 MW net from 8.1 | 367 of 400 | 400 |
| the same at 18:00 with 80% of batteries polled, +1 MW for 600 s | 192 of 275 | 275 |

The last run is 4 to 5% short for its first 300 s. Some devices ignore commands, and no reading covers a whole poll interval of the block before then.

A live run of 3,000 homes with 30 s polls held -6.95 MW within 0.2% through a kill of the dispatcher's node. After a cancellation, the plant
was 2.7 MW beyond its target of 0 at first, and at 0 within 36 s. Eleven of its 50 intervals were off target, in the ramp and after the
cancellation. There the estimate lagged by up to 0.4 MW, with no audited violation. The likely cause is that the simulator serves polls in batches of 4 s, which
30 s is not a multiple of.

## Reports while polled homes' limits move

On 36 polled homes with slow devices, a block of zero export made 46 of 180 ranges miss, in nine runs. The planner lowers the envelopes of homes under a block's limit, and
later raises them. Each step moves the change, which the estimate followed at once, although devices take up to 15 s. The range now spans the change inside limits that lag
by `settle_s`, and one range misses.

`polled_mw` also had no discount, so `delivered_mw` followed every error of the estimate. It now has that doubt, the slowest ramp, and two standard deviations of the
homes' responses. With the range's 3.9, and a start one interval late, it was 0 in a block's first report and 7% low on 600 exact homes.
