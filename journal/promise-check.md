# Checking the promises from outside

## Problem

The audit, the seeds and the control system were written together, so they can share a wrong idea.
This check was written apart from them, from the documents' promises. `docs/guarantees.md` lists
those, and `python -m checks.promises` runs the check.

## Options

| question | chosen | rejected, not built |
| --- | --- | --- |
| where to observe | a TCP proxy in front of each node, which also partitions. It sees frames that are never delivered | the fleet's audit records: the same code as the audit |
| which cluster | `init`, `node` and `fleet`, with TLS off and `bind_address` on a second loopback address | `up`: its faults run inside the process under test |
| proof that a check can fail | one mutation of the real record per check, in every run | synthetic records: they do not show that a real run reached the case |

A build with four planted bugs was also run live. Without rule 9, 116 of 1,021 envelope sets passed
1.10 pu and 30 of 676 feeder views showed too little headroom. Sending envelopes before their commit,
ignoring old request ids and extending targets by 1 s each failed their own check.

## Findings

P1, P2 and P3 held in every checked run. In the first, the AC worst case was 0.9480 to 1.0987 pu.
Every wrong answer concerned a partial failure. The audit had missed them because it compares the
shortfall only with the present dispatch's confirmations, and does not check metered power.

| # | found by | failure | fix |
| --- | --- | --- | --- |
| 1 | reading, live | Cells that failed in mid-dispatch kept their previous setpoints, and the report assumed none: 20 MW in force, 0 reported | outcomes carry that range |
| 2 | reading, live | `metered_mw` summed whichever shards answered: 6 of 207 reports, such as 177 MW for 278 | it stays null |
| 3 | reading | A new head forgot the estimate for cut cells: `fallback_mw` went from -0.70 to 0 on a 2 MW target | heads log their silent children |
| 4 | live | A zero target's overshoot used the middle of the silent range: 10 of 239 reports, such as 1 MW with 107 MW delivered | the worse end |
| 5 | reading | A late 429 for one copy of a forwarded target denied that a second copy was dispatched | ignored once two copies were sent |
| 6 | reading | A head stayed on a node that had lost a gateway with under half of its shard | replicas compare their counts of unreachable cells |
| 7 | live, Ruvela | A feeder head that took over just after its gateway fell silent knew no setpoints: 750 MW unreported | the dispatcher adds what it knows |
| 8 | live | Homes applied a dispatch whose acknowledgement was lost, and the next share replaced it in the estimate: 13 MW unreported | a range over all unanswered shares |
| 9 | live | While a report waited 2 s for a dead gateway, new envelopes clipped the setpoints of a shard that had already answered: 104.9 MW reported, 99.5 in force | until the cutoff, a cell head sends its outcome again without the power beyond its new offers, and the dispatcher takes it |
| 10 | live, Ruvela | A zero target gives every feeder a share of 0, so fix 2 excused the feeders of a gateway that had just stalled. `metered_mw` was 0 where the meters read -21.7, and `metered_net_export_mw` was 3,740 on a baseline of 7,493 | no feeder is excused if more cells are unavailable than the plan knew of |

The tests are in `tests/control/test_partial_results.py`, `test_connectivity.py` and
`tests/market/test_shortfall.py`. Reading `leases/` and the Raft core found nothing.

## Wrong guesses

- The first fix for 2 excused every feeder that the report listed as affected. An inherited dispatch
  lists them all, and the next run had 2 wrong sums in 206. Now a feeder with a share is never excused.
- The first fix for 1 kept one number per cell. Findings 7 and 8 are what that left out.
- Two runs had elections with no fault injected. In one, the recorder had stalled for 0.34 s, and with
  it all heartbeats; collecting its heap takes 0.15 s. The other has no such trace. The recorder now
  runs without the garbage collector, and the stable-heads fault waits until no head is moving.
- The checker took a late acknowledgement of an older dispatch as the setpoints in force, and did not
  record cancelled requests.

## Last runs

| grid | seed | fixes | result |
| --- | --- | --- | --- |
| Ruvela | 3 | 1 to 7 | 24 of 24 checks, over 239 dispatches and 6,465 responses, in 281 s |
| city | 4 | 1 to 7 | 23 of 24: finding 8 |
| city | 4 | 1 to 8 | no verdict: a node ended while it was under SIGSTOP, so by an outside signal, as the shell that had started the run exited |
| city | 5 | 1 to 8 | 24 of 24, in 224 s |
| city | 4 | 1 to 8 (325788e) | 23 of 24: finding 9, in 1 of 237 reports |
| city | 4 | 1 to 9 (0e9176a) | 24 of 24 |
| Ruvela | 71 | 1 to 9 (04c9e3f) | 23 of 24: finding 10, in 1 of 183 metered reports |
| Ruvela | 71 | 1 to 10 (904da0e with fix 10) | 24 of 24 |

A seed does not fix a live run's timing, so the proof of fix 9 is its test in virtual time. Without
the fix, that reports 5.23 MW where the meters read 4.26.

## Review of later changes

These were reviewed apart from their authors. None was found unsafe, but three lacked a test.

| change | why it holds | added |
| --- | --- | --- |
| the checker orders acknowledgements by sequence, and waits for stable heads | homes refuse an older sequence; the wait ends before the fault starts, and fails after 60 s | |
| the fleet timestamps records before sending | the time is still read after the homes have acted | |
| a round is planned in steps | grants, expiries and tokens are copied before the first step, and a release in between only leaves the charges too high | a test and three mutants that read them late |
| other nodes' messages leave first | a node's own messages keep their order, and wait for one `advance` at most | |
| spare log segments | only a log with no valid frame counts every segment as obsolete, and an unknown format raises first | a test with restarts |
| a repeated frame joins the exchange | a revision, another epoch or another node still starts its own | the test of cumulative acknowledgements now passed without that logic, so it also sends a revision |
| with `max-total`, the example binds on its transformer | a separate AC power flow over 16 corners gives 1.091 pu and 93% of the rated current | |

## After the metering fix

Commit `7cac1c8`, Ruvela, seed 83, one run: all 24 checks pass.

## The check of 0.2.0

| grid | cores | seed | code | result |
| --- | --- | --- | --- | --- |
| Ruvela | 12 | 4127 | 15fff5c | 22 of 24: `reports_continue` (a gap of 8.2 s) and `heads_are_stable` |
| city | 2 | 4128 | 15fff5c | 24 of 24. The first version of `baseline_estimate` failed on its record |
| Ruvela | 12 | 4127 | with merged ticks | 28 of 29: the first check of zero targets. 30 of 30 on the same record once that was corrected |
| Ruvela | 12 | 9203 | with merged ticks | 29 of 29, and 30 of 30 on the same record |
| Ruvela | 10 | 5519 | with merged ticks | 30 of 30 |
| city | 2 | 6601 | with merged ticks | 30 of 30 |
| Ruvela | 12 | 4127 | cedb622 | 30 of 30 |
| Ruvela | 12 | 7741 | cedb622 | 28 of 30: `shortfall_is_explicit` failed and `target_expiry` was vacuous, because the wall clock stepped |
| Ruvela | 12 | 7741 | cda5331 | 30 of 30 |

### A simulated gateway that fell behind

The first suspect was the [hand-off delay](partial-partitions.md). But the head that moved belonged to the
gateway that was *not* cut. Nodes timed that gateway out twice, and one acknowledgement took 6.4 s. Its slow
acknowledgements all lay in the 40 s of the scenario's lossy links.

A link with delay has 18 ticks per exchange, and each costs a pass over the shard. For 250,000 homes that took
envelopes from 5 to about 30 ms, and setpoints from 4 to 19 ms. A late fleet ran every overdue tick, while
the heads' retries added exchanges. Now `simulator/fleet/link.py` merges an exchange's overdue ticks.

Lossy links alone did not reproduce it: the fleet used half of a core. Both fleets on one core did, in 35 s
without a node fault:

| | slowest report, ms | most unavailable cells | connection timeouts |
| --- | --- | --- | --- |
| before | 3,432 | 15,000 | 35 |
| merged ticks | 667 | 104 | 0 |

The longer hand-off delay holds: its test fails with the old delay, and no head moved on 2 cores.

### Six more checks

`setpoints_fit_target`, `zero_targets`, `net_export_estimate`, `baseline_estimate`, `dead_gateway_delay` and
`csv_export` found no fault in the system. Two were wrong at first:

| first version | failure | why the check was wrong | now |
| --- | --- | --- | --- |
| a zero target's setpoints fit `unconfirmed_mw` | 3.909 MW against 3.890 | that field nets the silent estimate against unacknowledged setpoints | its delivered power must offset that field |
| a dead gateway's homes count as 0.5 to 2 average homes | no case on the city, whose gateway has a third of the homes; then 16 of 16 failed | silent cells keep their own baseline for 5 minutes, and a cloud took the others' mean to zero | the reference is that gateway's last reading |

### A wall clock that stepped

The record converts `issued_at` to monotonic time with one offset. In the first run of seed 7741, the wall
clock stepped ahead by about 12, 6 and 62 s, so setpoints seemed to precede their targets. A report that had
waited 15 s for paused nodes then counted as timely, although its setpoints had expired. With offsets derived
from the posts' start times, the four checks that convert `issued_at` pass on that record and catch their
mutations. The other two runs of those commits had no step.

## The check of 0.3.0

The new promises needed new evidence:

| promise | chosen | rejected, not built |
| --- | --- | --- |
| each correction is logged first | the proxy decodes `Append` and `AppendAccepted`, and matches every `Setpoints` frame to an earlier acknowledgement of its entry | counting corrections during a partition: a head steps down within a second, so few cases would arise |
| acknowledged defaults | a home may hold its last reported default, or any sent after its settled lease | the first telemetry's defaults, which are no longer fixed |
| limits and reports | the fleets' raw samples of true power | the audit's verdicts: the same code as the audit |
| a model change | `voltage_max_pu` 1.09 and lower defaults, which keeps the array order | edits of the topology, which need a network per version in the checks |

### Findings

| # | found by | failure | fix |
| --- | --- | --- | --- |
| 11 | live, ideal city | After all nodes resumed, a plan offset a lapse that had just ended. A revision restored -108 MW, but the report of a -21.5 MW target said +71.3 with a range of no width. The meters read -25.9 | the outcome counts the revision, and is sent after it is planned |
| 12 | reading a realistic record | An inherited plan that nobody retried was stored with the range [0, 0], between intervals with -35 and -25 MW of true change. No check sees it, because no desk received it in time | it is estimated like any unanswered dispatch |
| 13 | live, realistic city | While a model change lowered envelopes, unmetered homes counted 1.9 kW each, on defaults of 1.5 kW. The meters lagged, and the offers' lapse change did not | the estimate uses the offers alone |
| 14 | live, realistic city | A node crashed after a pause. An absolute target found no reachable shard and was reported at once, so its corrector was created without an execution | the corrector always gets its dispatch's execution |

The first fix of 11 only changed the order, and its test still reported -0.72 MW for a true -1.83. A revision
replaced only the outcome's fallback, which is zero once the homes have returned.

With one shard of three without a quorum, in virtual time, `fallback_mw` stayed 0 until the true lapse. The
healthy shards still delivered 0 for the two intervals in doubt, which the reports gave as shortfall.

### Runs

| grid | field | seed | code | result |
| --- | --- | --- | --- | --- |
| city | ideal | 3 | 6261aa8 | 36 of 36 |
| city | realistic | 2 | dd30473, 6261aa8 | no verdict, twice: finding 14 |
| town | realistic | 2 | fix 14; the source changed during the run | 32 of 33: `reports_continue`. The first report after all nodes restarted lacked 27 of 150 cells |
| town | realistic | 2 | 67f66a6 | 32 of 33: `baseline_estimate`. After a step from 40 to 54 MW, `baseline_mw` read 40.2 and then 66.7, for a true 54 and 53. The trend's extrapolation is the suspect |

Neither of the last two failures is fixed.

### Checks that were wrong

| check | failure | why | now |
| --- | --- | --- | --- |
| `voltages` | 310 of 326, such as 0.9298 pu | it put planning load on leases that rest on measured load | measured load plus the drift; `default_voltages` keeps the planning load |
| `net_export_estimate` | 465 W a home under a cloud | its bound was the baseline, which a default's import limit can exceed | 1.5 kW a home, which is stricter at noon and found 13 |
| `homes_obey_expiry` | 8 of 2,450 in the realistic field, 7 of them after a pause | the first telemetry repeats answers from before the pause | there, a status is dated by `reading_age_ms` |
| `dead_gateway_delay` | 4 slow dispatches | nearly every realistic dispatch takes 1.8 s | ideal field only |
| `shortfall_is_explicit` | none in these runs | it counted setpoints that a lapse had dropped | a shard's lapse ends them |

`setpoints_fit_target` had been relaxed by the plan's opposing fallback. The design requires that offset, but
the check took its size from the report, so an invented fallback would have excused any excess.
`fallback_has_lapses` now bounds `fallback_mw` from the frames. The part in `unconfirmed_mw` is still trusted.

## Left open

- A restarted fleet forgets its homes' defaults and baselines, so no limit is in force during that fault.
- The check assumes that the wall clock does not step. The kernel's log shows that the virtual machine was
  suspended and resumed during that run.
- The stall in finding 10 lasted about 5 s and was not injected. It resembles the backlog of ticks, but
  its record was not examined again.
- `Driver._run_step` polls again, without a limit, whenever 50 ms have passed since its last call. By reading,
  a process whose every poll takes that long flushes no output. No run isolated this.
- `baseline_estimate` uses a ratio, so a dead gateway whose baseline is near zero can fail it wrongly.
- The omissions of the silent range that `docs/guarantees.md` lists.

## Open after the last runs of this version

| run | checks passed |
| --- | --- |
| ideal `city`, 6261aa8 | 36 of 36 |
| realistic `city`, 67f66a6 | 31 of 33 |
| realistic `town`, 67f66a6 | 32 of 33 |

`baseline_estimate` fails in both realistic runs: on `town`, `baseline_mw` read 66.7 for a true 53. On `city`,
2 of 325 samples had 833,018 W of live envelopes under an operator limit of 831,000 W that was reported as met.
True power stayed inside it. Neither cause was known.

The fix for homes that return before a dispatch first counted their revision as delivered before it was
committed, and 16 of about 2,300 seeds caught that. It now counts only once it is sent, and only as far as it
replaces the fallback. Seed 496 then claimed 835 W too much, because the offers clipped that revision.
That and the baseline's overshoot have [their fixes](dispatcher-reports.md).

## The second check of 0.3.0

The short form failed in over half of its runs. Two causes [had been fixed](dispatcher-reports.md). I looped
three copies on a machine with a load of 35 to 160 on 32 cores, and kept every record.

### Checks that were wrong

| check | failure | why | now |
| --- | --- | --- | --- |
| `shortfall_is_explicit` | -2.084 MW in force, for a range of -1.998 to -1.964 | it took acknowledgements as final, but a report subtracts what newer envelopes clip (finding 9) | it computes each cell's capacity from the frames |
| `limit_bounds_true_power` | vacuous in 4 of 17 runs | its mutation exposed nothing if a large curtailment was in force when the limit was set | the mutation inserts the excess |
| `baseline_estimate` | ratios of -0.38 to 2.68 as a cloud cleared | it subtracted readings that were up to 8 s newer than the plan's telemetry | any of the last three readings |
| `reports_continue` | no report in the 4 s after a recovery | with a post every 4.00 s, the window can fall between two answers | a post that starts in the window counts |
| `zero_targets` | 89,293 W against 88,739 | plans had just begun to count lapses within the interval, and to offset them only near its end | it allows for the homes whose leases end in that interval |
| `reports_match_true_power` | passed with true power halved | it tests the documented promise, and ranges are wide | `expected_power` bounds the median error by 10%, and detects 20% |

The first failure's record was lost, so I inferred its cause: -2.084 is one of that seed's targets. Two later
runs had the case, at 13.52 MW confirmed for 11.403245 delivered and -110.47 for -103.384318. The new computation
gives both to the watt. Widening the tolerance instead would have needed 16%.

### Findings

Every check passed on the run that showed finding 15. It came from comparing each ideal report with true power,
which is not a check there, because saturated targets under cloud miss their range in 0 to 5 of 60 reports.

| # | found by | failure | fix |
| --- | --- | --- | --- |
| 15 | live, ideal town | A limit was lifted just after a cut. The round that the homes never got replaced their lapse estimate. In virtual time, 22 reports in a row said -1.6 MW for a true -0.11 | the head polls after a round between polls, and restores the estimate of homes that are then offline |
| 16 | live, three-phase town | A new head spread a cut's lapse over all unreachable homes, including those that were always offline. It outlasted the cut: 20 false reports in virtual time | the digest counts by cell |
| 17 | live, realistic city | `fallback_mw` was 17 MW, 4 s after a gateway fell silent and while its leases lived. On slow links every home's reported lease is two rounds old | a wholly silent cell counts only certain lapses |
| 18 | live, three-phase town | Reports of a target of 150 MW closed after 30 ms, with up to 99 of 150 healthy cells unavailable. The outstanding power was under 0.5% of that target | the fraction applies to the shares, and a silent cell keeps the report open |
| 19 | live, ideal town | After a pause of all nodes, clients read `metered_mw` = 0 for a report, and later 20.2. The timeout fired before the buffered readings, which then replaced it | the first value is final, and the timeout restarts after a pause |
| 20 | live, three-phase town | `model apply` refused an unsafe model with a traceback: a worker's error could not be rebuilt. Its message also named cells by position | the error defines `__reduce__`, and uses ids |

| option for 15, 2,000 homes, mean error of `expected_mw` | ideal | realistic, after the lapse |
| --- | --- | --- |
| before | 0.39 MW | 0.66 MW, outside the range |
| poll, and restore offline homes | 0.00002 | 0.49, outside the range |
| the same, but on slow links blend both leases and widen the range | 0.00002 | 0.20, inside the range |

On slow links a cut shows up to 8 s late, so no head can tell which lease a home has. The audit still flags that
realistic run, because it counts at most 13.3 W a home of a range. A failover loses the added width.

My first fix for 17 counted a probable lapse only for homes whose last offer was delayed. That raised
`after-infeasible`'s shortfall to 4.1 MW, against its limit of 1.5.

### New coverage

| question | chosen | rejected, not built |
| --- | --- | --- |
| several gateways in a shard, and a moved cell | rewrite all arrays into one order after the run | an order per frame in every check |
| CSIP-AUS clients | a small client that records each exchange, and keeps a control that a restarted gateway omits | `py20305`, whose log shows only the applied limit |
| whether the ledger covers what clients follow | `permitted_export_mw` of an operator limit on their homes, too large to bind | the frames alone, which cannot show an early release |
| credit | one random set of exporting phases per cell and round | all corners with the threshold response: a stiff iteration for each of 270 rounds |

`field.poll_interval_s` may now be 10 s instead of 60, so that polled leases expire within a run.

Two of my own changes were wrong. A feeder view can span the activation that moves a cell, which failed 1 short run
of 10. And taking each home's first online report omitted the defaults of homes that are never online, which failed
`feeder_ratings` on `city`.

### Runs

| grid | field | seed | code | result |
| --- | --- | --- | --- | --- |
| city | realistic | 1 | 4fb35f5 | 30 of 33: finding 17, and two wrong checks |
| town | ideal | 4 | 0221da4 | all but `durability`: finding 19 |
| city | realistic | 2 | with fixes 15 to 20 | 36 of 36, once my error in `feeder_ratings` was corrected |
| town, three phases, short | realistic | 5 | the same | 32 of 32. The model change took 166 s |
| town, polled | realistic | 3 | the same | 37 of 39 |
| city | realistic | 6 | 4c9e2fc | 36 of 36 |
| town | ideal | 4 | 4c9e2fc | 38 of 38 |

After the last change of a check, the short form passed 33 runs of 33, five at a time, at a load of up to 90.

### Left open

- The polled run fails `baseline_estimate`. A dead gateway had 56% of the homes, under an EV surge. As the others'
  cloud cleared, its estimate followed them: `baseline_mw` read 16.7 for a true 6.1, and stayed 3 MW high.
- It also fails `expected_power`, with a median error of 10.4% in upward reports. Its true power was inside the
  range throughout that outage.
- At saturation under a moving cloud, realistic `city` expected -466 MW for a true -376. Five of six reports
  in a row were outside their range.

## The final check of 0.3.0

I wrote neither the system nor the checks. The four runs used commit `95ede1b` and seed 1. They ran once each, side by
side, at a load of up to 106 on 32 cores. None passed every check. No failure was a violation of P1, P2 or P3.

| grid | field | passed | the system's failures | the check's errors |
| --- | --- | --- | --- | --- |
| city | realistic | 34 of 36 | `baseline_estimate`, `expected_power` | |
| city | ideal | 37 of 38 | `baseline_estimate` | |
| town, polled | realistic | 35 of 39 | `expected_power` | `baseline_estimate`, `cell_order`, `metered_power` |
| town, three phases | realistic | 34 of 36 | | `feeder_ratings`; `setpoints_are_logged` was vacuous |

Three short runs of `town` with seed 7 came first, on `baa2764`. The ideal one passed 33 of 33, and the polled one 35
of 35. The three-phase one had no verdict: finding 22.

### Findings

| # | found by | failure | fix |
| --- | --- | --- | --- |
| 21 | reading, then virtual time | Readings that arrived while the metering timeout's entry was being committed still replaced it. A client read 0 MW, and then -0.5 | in `95ede1b`, only the first entry applies |
| 22 | live, three-phase town | The change to `voltage_max_pu` 1.09 aborted at its timeout. The error said that about 1,900 homes had not acknowledged lower limits, and the three that I sampled were acknowledging | limits up to the next model's defaults always fit; the case then activates after 76 s |
| 23 | live, city | A cut gateway's baseline misses a cloud over its homes. In the ideal field, `baseline_mw` was 185 for a true 51 as one arrived. In the realistic field it was 274 for 379 as one cleared | none |
| 24 | live, realistic city and polled town | The median error of `expected_mw` exceeds 10%: 19.2% upward and 11.4% downward on `city`, and 11.4% upward on `town` | none |

Finding 22 also occurs on `95ede1b` in virtual time, with no node fault or moved cell, and aborts after 352 s. My first guess
was that new readings kept the live leases from fitting. But one feeder fails `MeasuredBounds.evaluate_fit` even with zero
limits: one cell's least grant needs a terminal voltage of 0.9818 pu, and the feeder can offer 0.9683.

Such a preparation is expensive, because a lower `voltage_max_pu` suspends credit. In the full three-phase run, the live
export limits fell from 21.7 to 0.06 MW, and were 0.56 MW at the record's end, 23 s after the activation. I did not measure their
recovery. In virtual time, seed 1 without events was still preparing after 280 s, with 1.3 MW of limits. It had 37.6 MW
before, and a cluster that starts with the new settings has 7.5 MW. No check bounds that loss.

In finding 24, true power was inside the range in 92 of 93 reports on `city`, and in 97 of 101 on `town`. On `city`, the
gateway outage and the time after the fleet's restart explain the upward error, which is 7.6% without them. They explain neither
other figure. After that restart, `fallback_mw` stayed near -5 MW, about the size of the error.

### Checks that were wrong

`feeder_ratings` was corrected at once. `metered_power` and the mutation were corrected afterwards as this table suggests, with no
second reader. The other two are unchanged.

| check | failure | why | on the same record |
| --- | --- | --- | --- |
| `feeder_ratings` | 110 of 447, such as 3.5 MW for 3.33 MVA | that is the rating of one phase | with all three it passes, and detects its mutation |
| `cell_order` | 1 of 1,686 | it merges a shard's two connections, whose frames the proxy read 0.1 ms apart | each connection is in order |
| `metered_power` | 1 of 124 | it keeps a gateway's first reading, but a new head got a second | the sum with the second matches to the watt |
| `setpoints_are_logged` | vacuous | the mutation moved a retry to the time of the same revision's first frame | it detects a mutation of a revision's first frame |
| `baseline_estimate`, polled | 12 of 12 | it compares with the last reading, -7.1 MW, but the true value rose to 3.7 | `baseline_mw` followed, up to 5.9 MW too low |

## The check of 0.4.0

I wrote none of the system. `docs/guarantees.md` lists the promises and their checks.

| promise | check | why this way |
| --- | --- | --- |
| the box | At each round, the buses that its growth worsened must be inside the band or within 0.002 pu of load alone. Three phases add one mixed corner per round | The old check had whole limits, no load and the highest source, which is no longer promised. Each side now has its own mutation |
| absorption | It counts only where every larger live limit commands it | The old check applied the newest lease's ratio to all |
| true voltages and ratings | the fleets' own findings | No frame has the true load. Three-phase readings may use the emergency band |
| CSIP-AUS | A negative limit must arrive as a generation cap of zero | Comparing magnitudes would pass a client that covers its own load |
| the operator log | A client sets and lifts limits under a personal token through every fault. Each answer must match the log and the final limits | The run had two such requests, both on a healthy cluster |
| history | Five reads a second. A complete answer may not shrink, and observed time must match the outages | The energies have `checks/history` |

### Checks that were wrong

| check | failure | why | now |
| --- | --- | --- | --- |
| `baseline_estimate` | ratios of -5 to -7 | a ratio to a last reading near zero means nothing, and it had passed 185 MW for 51 | within 10% of the run's peak, against the true baseline. The same record still fails |
| `upper_voltages` | 3 of 2,146, up to 0.003 pu, all at one bus | a home there was never online, so its load and volt-var response counted as zero. The fleet's audit, at the true load, found nothing | a bus must also fail with the planned load at offline homes |
| `delivered_power` | vacuous | a report no longer waits for slow homes, so `confirmed_mw` is almost always 0 | only acknowledgements before the answer count, which is stricter |
| `shortfall_is_explicit` | 1 of 70 | a correction left 10 ms before the report, and the check took its partial acknowledgement | the change before a correction in the last 0.5 s also counts |
| the CSIP-AUS client | never registered | it did not retry a 503 from before the first register | it retries |

### Findings

| # | run | failure | state |
| --- | --- | --- | --- |
| 25 | three-phase town | A partitioned node called a history complete at 228 s, after readers had seen 248 | fixed: a partial row is incomplete while a node is unreachable |
| 26 | three-phase town | With a gateway cut, `baseline_mw` was -40 for a true 19 | fixed in d2c526f |
| 27 | realistic city | After a gateway returned, a feeder derated to 1.5 MW had 1.52 MW of live envelopes for 56 s | a residual no longer counts as a previous grant. No later run of `city` finished |
| 28 | ideal town | With a gateway cut, the other shards gave 4.21 MW for a target of 3.43, and `delivered_mw` was 3.21. Another report expected 4.1 MW from shares of zero | no later run finished |
| 29 | Ruvela | A model change was still preparing after 6 minutes | a derate could cause that, until 9449b9c. Not rerun |
| 24 | every realistic run | The median error of `expected_mw` exceeds 10% | **open:** 10.3% upward and 13.8% downward on three-phase `town`. `city` had 22.8% downward before d2c526f |

### The last runs

All used df2842d, side by side, at a load of up to 38 on 32 cores.

| grid | field | result |
| --- | --- | --- |
| town, three phases, polled homes, CSIP-AUS clients, curves | realistic | 45 of 46: finding 24 |
| city; town | realistic; ideal | no verdict. All six nodes ended in the same second, while they were under SIGSTOP, as the shell that had started them exited |

Keep that shell alive for the whole run. The same mistake cost a run in the first check.

## The second check of 0.4.0

I wrote none of the system, and listed 33 promises from the design and the manual before reading any code.

### New checks

| check | promise |
| --- | --- |
| `leases_are_logged` | rule 2, at every round. `quorum` tested it only inside partitions |
| `lapse_raises_no_limit` | a limit below the default lowers the default |
| `limit_binds_in_time` | an operator limit is sent within one renewal. The other checks start at `is_met`, however late |
| `report_stream` | the Python client yields each report once and in order |
| `true_shortfall` | the shortfall against true power, by the audit's rule |
| `delivered_direction` | added for finding 38, which every one-sided check passes |
| `recovery` | a timeout of 60 s used to end the run, so an overloaded cluster had no verdict |

Still unchecked here: contracts and opt-outs (presets have none), capacity over a horizon, history's energies, the end of
polled caps, and rule 8 except through the published headroom. Three-phase presets have no positive default, so only
balanced runs test defaults.

The record is now compressed, and the checks share one decoded copy. Ruvela's takes 27 GB decoded, and each of four
workers used to decode its own.

### Checks that were wrong

| check | failure | why | now |
| --- | --- | --- | --- |
| `expected_power` | 11.3% on `city`, with five reports 3 to 7 MW off after a fleet's restart | 3,705 homes were leased before it and offline after it. Reports count their lapses, but the new fleet has forgotten their envelopes | those reports are not compared. **That includes the model change**, whose reports only the short form now compares |
| the first fix of that | rejected by its second reader | it moved true power by up to the report's own `fallback_mw`, and the errors of zero lowered the median | |
| `homes_obey_expiry` | 2 homes in 1 of 4,772 frames on Ruvela | it dated readings from the frame's arrival, 0.75 s after its token | from the token; 0 on the same record |
| three mutations | vacuous on some runs | they depended on the last frame, or on limits having grown before the operator's | they do not |

### Findings

| # | run | failure | cause |
| --- | --- | --- | --- |
| 30 | three-phase town | After a 10 s outage with every lease live, export limits fell from 30 MW to 0.01. In virtual time, a 9 s cut took the baseline from 12.5 MW to -0.4 | by reading: a head with no online home requests no grant |
| 31 | three-phase Ruvela | After one node's restart, 11 of 12 heads logged rounds and sent no envelope for about 25 s | by reading: telemetry expired in the queue, and an empty round cost as much as a full one |
| 32 | three-phase Ruvela | `model apply` exited with 1, although the change activated | its reads queued behind shed views for over 60 s |
| 33 | realistic city | With a gateway cut as a partial cloud cleared, `expected_mw` was 47 MW too high. In virtual time, 0 for a true -2.6 MW, against -0.56 for -0.66 under a uniform cloud | unobserved cells moved by the others' mean, so they stayed darker under a clear sky |
| 34 | three-phase town | Cutting one head from its gateways cost two intervals | an outcome just after the cutoff did not restore the withdrawn offers: 4 of 8 phases in virtual time |
| 35 | three-phase town | `expected_mw` was +5.0 for a true -10.4, as limits fell during deep curtailment | the predicted loss of curtailment was not bounded by the curtailment |
| 36 | ideal city | After a pause, a correction delivered 43 MW for a target of 16 | renewed homes counted as refusing after 2 s, on telemetry older than their lease |
| 37 | ideal city | A shortfall of 43 MW, with a target of +37 and an expected -630 | a retry after a pause dropped the old setpoints from the span, so the doubt was negative |
| 38 | three-phase town | `delivered_mw` was -6.15 for a true +2.74, and had the wrong sign in 7 of 59 reports | a discount for the model's error passed zero |

The check's field and relative targets in virtual time, with 6,000 homes, show what raises finding 24's median error. These
are downward reports on seeds 8107 and 8109, before fixes 33 and 35:

| case | error |
| --- | --- |
| balanced | 1.9%, 3.2% |
| three phases and curves | 2.3%, 3.1% |
| with polled homes | 2.9%, 7.0% |
| with the model change, during deep curtailment | 6.0%, 7.7% |
| with node faults | 11.1%, 7.8% |
| the same without polled homes | 7.4%, 4.8% |

Findings 31 to 38 have fixes. The reproductions of 33, 36 and 37 now give right answers, but no live run followed the
fixes of 36 to 38.

### Runs

The load is the machine's load average at the start. "Three-phase town" has polled homes, CSIP-AUS clients and curves.

| grid | seed | load, cores | passed | failures |
| --- | --- | --- | --- | --- |
| three-phase town | 8101 | 3, then 38, of 32 | 46 of 46 | |
| ideal town | 8102 | 36 of 32 | 49 of 49 | |
| realistic city | 8103 | 0 of 8 | 47 of 48 | `expected_power`: 33, and the check's own error |
| three-phase town | 8107 | 2 of 8 | 50 of 52 | 34; `expected_power`, 11.9% and 13.4%: partly 35 |
| ideal city | 8108 | 1 of 8 | 47 of 50 | 36, 37, a vacuous mutation |
| three-phase town | 8110 | 1 of 8 | 52 of 52 | 38, once it had a check |
| realistic city | 8112 | 1 of 8 | 49 of 49 | not checked for 38 |
| three-phase town, 0321017 | 8113 | 0 of 8 | 50 of 53 | 38; `expected_power`, 18.6%; `baseline_estimate` |
| ideal town, 0321017 | 8114 | 0 of 8 | 48 of 50 | 37; `baseline_estimate` |
| realistic city, 0321017 | 8115 | 0 of 8 | 48 of 50 | 38; `expected_power`, 17.5% |

Three-phase Ruvela overloads the check's three nodes before any fault. Seeds 8104 and 8105, with polled homes, did not
recover from the first one. The short form without them (seed 8106, load 42 of 32) broke none of P1 to P3, although the
mutations of `model_activation` and `limit_bounds_envelopes` were vacuous. It failed `recovery`, `reports_continue`,
`leases_continue`, `responses`, `true_shortfall` and `expected_power`.

Balanced Ruvela (a6826e4, seed 8111, load 8 of 32) recovered from all 15 faults and activated its model. It failed at least
`heads_are_stable`, `reports_continue` (100 s in the model change), `expected_power` (49% and 14%) and finding 38.

### Left open

- `expected_power` fails in four of seven realistic runs on `town` and `city`. In the last two, many large errors are in
  deep curtailment under a moving cloud, or just after a failover.
- `baseline_estimate` was 9 MW too high for 30 s when the cut began as a cloud arrived, and up to 6 MW too high for three
  reports as one cleared. Neither was reproduced in virtual time.
- Finding 30 still reproduces. There, `baseline_mw` is now also 5.0 during the cut, for a true 13.5.
- A model change on overloaded nodes lapsed every lease of three-phase Ruvela.
- The discount of finding 38 is now only clipped at zero. It had also given 1.75 MW for a true 5.59.
- The finished record of balanced Ruvela passes 41 of 50 checks. It also fails `history_covers_service`, `leases_continue`,
  `net_export_estimate`, and **`homes_obey_expiry` (P1)** in 20 of 10,853 frames. The printed cases follow the restart of two
  nodes. We do not know whether the product or the check is wrong.

## Ruvela after the safety fixes

Each run is `python -m checks.promises --preset ruvela` with the options below, on 12 of a machine's 32 cores. The machine's load was 25 to 65, and tests
shared those 12 cores. The four AC checks (`upper_voltages`, `lower_voltages`, `default_voltages`, `model_activation`) were **never completed**: the first two had no
verdict after 5 minutes. The checks ran apart from the recording, and "not run" means that time ran out.

| run | code | options | result |
| --- | --- | --- | --- |
| 1 | 927bb074 | `--seed 8111` | Fails `recovery` (heads kept moving), `reports_continue` (105 s in the model change), `leases_continue` (26 of 2,175), `net_export_estimate` (3 of 79) and `history_covers_service` (269 s for 270). Passes `csv_export`, `time_filter`, `processes_survive`, `heads_are_stable`, `responses`, `baseline_estimate`, `target_expiry`, `delivered_direction` and `lease_terms`. The rest were not run |
| 2 | e0fd0056, with a first order of rounds | `--phases 3 --short --nodes 6 --seed 8106` | No verdict: stopped in its final reads, for lack of memory. It had recovered from each fault and activated the model |
| 3 | 1ed6182c, with that order and the fix for limits | the same | 37 of 40. Fails `reports_continue` (8.7 s) and `expected_power` (14.6%); `limit_bounds_envelopes` is vacuous. The fleets counted 8,090 lapses, after the node kill in the model change |
| 4 | 1ed6182c, with the fixes of run 3, the slow link and history | `--seed 8111` | 25 of the 28 that were run, with `recovery`, `leases_continue`, `history_covers_service` and `net_export_estimate`. Fails `reports_continue` (11.7 and 11.6 s) and `heads_are_stable`; `history_is_durable` is vacuous. The fleets counted 21,335 lapses in a partition and 16,163 in the model change |
| 5 | 36b24d3f, before its last rebase | `--phases 3 --polled --short --nodes 8 --seed 8104` | 41 of 43. Fails `reports_continue` (8.1 s); `limit_bounds_envelopes` is vacuous. 39 lapses, none in a node's fault or the model change |
| 6 | 9dc0c9fd | `--nodes 6 --seed 8111` | No verdict: stopped after 3 minutes of preparation, with 11 of 12 shards prepared and heads moving every few seconds. It had recovered from the other 14 faults, with no lapse in any fault of one node |
| 7 | c23792ef, with every fix below | `--short --nodes 6 --seed 8111` | 39 of 40. Fails `reports_continue` (8.1 s in the model change). The fleets counted no lapse |

Seed 8105 was not run. In run 1, the checks had no frames from the last 6 minutes, in which only histories were read.

**The measurement disturbed runs 1 to 6.** A monitor read each process's `smaps_rollup` every 5 s. That stalled the recorder, and so all heartbeats, for up to 0.9 s
once its record was large. Both elections that failed `heads_are_stable` in run 4 followed such a stall, and run 6 probably had the same cause.

### Findings

| # | run | failure | state |
| --- | --- | --- | --- |
| 39 | 1 | Twice as many rounds as polls, and a preparation that kept restarting | [fixed](bugs/limit-starts-a-round-in-every-shard.md) |
| 40 | 1 | In the model change, some shards waited 30 s for a round while others had one every 5 s | [fixed](bugs/overload-lapses-leases.md) |
| 41 | 1 | History writers and fleets grew | [fixed](bugs/memory-is-not-returned.md) |
| 42 | 3 | `model apply` starved the nodes | [fixed](bugs/compilation-starves-nodes.md) |
| 43 | 5 | A shard had no round beside a dead gateway | [fixed](bugs/dead-gateway-stops-rounds-of-a-busy-head.md) |
| 44 | 5 | Heads moved with no fault | [fixed](bugs/recurring-step-deposes-heads.md) |
| 45 | 4 | A partition began 7 s after another node's pause. One node then headed 11 shards, and all moved to one other | **open:** three nodes have no margin for that |
| 46 | 3 to 5, 7 | After a node's loss in a preparation, a report or two lack over a tenth of the cells | **open** |
| 47 | 1 | Just after an outage, `metered_net_export_mw` counted 195 MW for offline homes whose defaults allow 135 | [fixed](bugs/offline-homes-get-others-leases.md) |

### A check that was wrong

`leases_continue` counted 3 homes in run 1 that had been offline. It paired a round with one that a partition had held back for 51 s. It now skips
a round that a newer one has overtaken, as homes do. It passes some lapses that the fleets count, because it dates a lease from the gateway's token,
and a slow home's own is older.

## A vacuous check of history

`history_is_durable` judged only answers with `is_complete`. An outage across the end of a period leaves that period's samples unclosed. Its
partial rows then stay `pending` for 6 minutes after the last restart of a node that holds them, so no later answer of the run was complete.

| option | result on one record of `--preset town --polled` |
| --- | --- |
| as before | vacuous: 0 rows with figures judged |
| repeat the last reads for 60 s, until `is_complete` | still vacuous: none of 525 reads was complete |
| judge each row by its own `status` (chosen) | 525 rows judged, and the mutation is detected. On a second record, 803 for 756, with all of those |

The last reads also wait for one final row, which a run that ends just after a period could lack.
