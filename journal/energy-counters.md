# History's energy is a difference of counters

## The problem

A cell head averaged estimated powers between samples. That average ended with the head, so a neighbouring sample stood in
for about 12 s at each failover or model change. With changing targets, `dispatched_wh` was [12 to 18% off](bugs/history-loses-averages-at-new-head.md).
An outage lost its energy, a load between two polls was never seen, and a moved cell counted twice or not at all for some seconds.
The new shard's seconds were even blended into a row that a client had read as `complete`.

## What was built

Homes count energy, samples store the counters, and the summation takes differences (`history/counters.py`).

| question | options | choice |
| --- | --- | --- |
| width of a counter | modulo 2^32 can equal the unknown value; 64 bits need a new array type | modulo 2^31 watt-seconds, which bridges 12 hours of a home |
| the last reading before an outage | in the head, which loses it; repeated by the gateway, which fails when that is cut off; in a file | a checkpoint file beside the samples |
| energy that arrives after its row | reopen the row, so that nearly every feeder row stays `pending`; add it to the next row, which can show export at a home without solar; a column of its own | `backfill_*` columns. No row changes |
| polled homes at a period's end | wait one poll interval to interpolate; hold the power and correct later | hold. Rows keep their delay of seconds |
| when a cell changes shard | each shard's own first sample, seconds apart; the dispatcher's decision | the decision's time, in `ModelNotice` |
| solar lost to a dispatch | sampled, which aliases once the averages are gone; a counter | a third counter |

The options that were not chosen were argued, not measured. The design wanted a moved cell counted by its counters. The two
shards' samples are on different nodes, so the seconds around the move hold the sampled power. A head samples every round while
a change is prepared, which keeps that to about 4 s.

## Measured

`dispatched_wh` over ten minutes, against the true change sampled 20 times a second. 3,000 virtual homes, a random target every
4 s, five killed heads and a move of two cells. One run each.

| field, seed | `dispatched_wh` | with backfill | with `offline_dispatched_wh` |
| --- | --- | --- | --- |
| ideal, 11 | -0.24% | -0.24% | -0.24% |
| realistic, 11 | -3.96% | -3.34% | +0.15% |
| realistic, 12 | -3.26% | -2.36% | +0.44% |
| realistic, 13, after 20 minutes | -8.78% | -3.76% | -0.33% |

**A wrong guess:** that backfill would balance the missing energy within ten minutes. Homes stay offline for 600 s on average, and their
lapses are large, so it comes too late. Cells and feeders therefore also have the estimate that final values use.

On 300 homes, two losses of quorum, a cut of 250 s and a reboot left rows plus backfill 0.7% from the truth. Live, with 12,000 homes, ten
restarts and a model change (`checks.history`), history had -199,833 Wh for a true -199,999.

## What no design can fix

A load that runs before a period's end, or after it, between the same two polls, gives equal samples. Their rows are equal too. Their sum is
exact, and the time is in `estimated_s` (`test_load_on_either_side_of_a_boundary_between_polls_gives_the_same_rows`).

Two copies of a period that 0.4.0 stored do not say which samples they had, nor which homes a cell had. Choosing one copy for all homes
would drop stored rows, so a cell can still differ from its homes there. Each row is true for its own `observed_s`.

The test `test_equal_copies_of_0_4_0_can_hide_different_sums_so_each_row_is_only_partial` has two memberships with equal files, whose cell sums are 100 and 150 Wh.

## A home that changes shard

The new shard had no earlier reading, so an outage across a move was lost: 4.2% of the energy with half of 300 homes offline for 200 s. It is now within 1%.

| option | why not, or why |
| --- | --- |
| the head passes the last readings on | It loses them in a failover |
| the gateway repeats them | It may be cut off, or be another |
| the new shard waits for the old one's checkpoint | One shard's outage would hold up another's rows |
| a row of its own, from both shards' files | It would change a row that a client has read as `complete` |
| **the new shard keeps its first reading, and a later period subtracts the old shard's last** | Nothing waits, and no row changes. The backfill comes up to two periods late |

Only the last was built. A sample that closes a period can be of the next model version, and moved the homes out and back in. A version with no time in
the period now moves none.

## Curtailment that a limit hides

A CSIP-AUS gateway reports the rating while a limit binds, which gave 66 kW of curtailment on a street that had none. The gateway now marks
such a home. Its available power is its unlimited neighbours' fraction of the rating, and only while it is at its limit. Unlimited homes
tend to be the shaded ones, so this probably understates the loss. That bias was not measured.

## Cost

One run of 30,000 ideal homes on a busy machine: the counters took 34 of the fleet's 222 ns per home-second, and 24 of 196 once updates without a
new command were skipped. A sample grew from 5.9 to 10.0 bytes a home, and its summation by 16%. By their arrays' sizes, a simulated home takes 39 bytes more, and a
head 17. Nothing was run at 3,000,000 homes.
