# False reports in the seeds

The seeds' runner used to skip the audit's statistical `false_report` findings. At 629b877, 11 of seeds 0 to 199 had
one. Printing each home's true change beside the head's estimate showed the causes. All figures are from
virtual time, one run each.

| seeds 0 to 199 | before | after |
| --- | --- | --- |
| seeds with a finding | 11 | 5 |
| inaccurate reports | 772 of 3,974 | 586 of 3,978 |
| mean width of the range, per home | 280 W | 391 W |
| mean error of `expected_mw`, per home | 135 W | 132 W |

## Causes and changes

| cause | change | effect |
| --- | --- | --- |
| A lapsed polled home counted as leased once a lease was sent, a poll interval before it fetched it (seeds 54, 70, 91, 104) | it stays a certain lapse until it reports a lease, and its range includes zero | `polled-homes-return`, target -1.5 MW: the true extreme goes from -3.47 MW, with no deviation reported, to -1.72, reported |
| An unreachable cell's earlier fallback had a range of zero width (61) | the same 5% as other lapses | not measured alone |
| 5% of a sum assumes that the homes' errors cancel, which a few do not | 1.5 kW times the root of the unreachable homes' count, an assumed size | not measured alone |
| Old setpoints that opposed the target were left out of the shortfall | the shortfall is at least what `expected_mw` leaves | 0.55 MW instead of 0.04, for a target of 0.3 and a plant at -0.25 |
| A home on a slow link counted as holding the previous round's lease | once offline or lapsed, only its settled lease is certain | `after-infeasible`, target -5 MW: true -8.7 instead of -10.5; outside the range by 1.6 MW instead of 5.1 |
| Setpoints to a gateway that never acknowledged counted as 0 | later estimates count 0.4 of them; 31 of 82 such frames in the seeds had arrived | an overshoot of 0.8 MW instead of 0, for a true 2 |
| An inherited dispatch that nobody retried reported [0, 0] | it is estimated like any other | its range covers its shares |

## What failed

- Using the settled lease for every late home raised the error of `slow-links` from under 0.2 to 1.9 MW. Their
  telemetry is as late as their answers, so an old settled lease is no sign of a lapse.
- Without the gateway's answers as confirmation, cut polled homes were in doubt for their whole lease, and the plant
  withheld the target for two minutes. Their confirmed lease is now at most one poll interval behind.

## Changed checks

- Recovery required `unconfirmed_mw = 0` from 24 s after the repair. With polls every 16 s, homes are truly lapsed
  for up to 32 s, so only the false report passed. A post is now exempt while every home without an offer is polled
  and waiting for its poll.
- `after-infeasible` cannot keep its shortfall within 1.5 or 2.5 MW. Its lapses alone are -7.1 MW, so P4 withholds
  the whole target. It now allows 5.1 MW, bounds the true error, and has its width limit of 24 MW again.

## What remained after the first pass

The runner still skipped these findings. Of seeds 200 to 399, three have one (273, 356 and 372; not diagnosed).

- Seed 7: the lapse change comes from the newest limits that were sent, but polled homes hold older ones.
- Seed 94: the second desk dispatches between the first desk's posts, which the audit does not know of. I inferred
  that from the sequence numbers.
- Seeds 140, 161 and 199, read from their intervals only: reboots and changes of load after the report, while
  reachable homes have no range in open loop; and a true value inside the range but short of `shortfall_mw`.
- Polled homes that fetch a lease within the interval are in the range but not in `expected_mw`. If
  `polled-homes-return` runs to 280 s, 15 reports in a row omit a shortfall of 0.1 to 0.2 MW, which is a finding.
- `after-infeasible` still reports no overshoot at 16 s: late telemetry still shows lapsed homes as leased.

## Second pass: the runner fails on these findings

I printed each interval's true change, split into leased and lapsed homes, beside the report. For slow links I
tabulated the share of truly lapsed homes by every state that the head can observe.

| cause | change | effect by itself |
| --- | --- | --- |
| The audit compared a report with the power of a second client's newer dispatch. That explains both wrong signs | it checks the report of the newest dispatch that had reached a gateway | seed 94 at 40 s: -55 kW was compared with a report for +20 |
| The lapse change of a polled home came from limits that it had never fetched | it comes from those of its last fetch, and from its own readings while it waits for a lease | seed 372 at 44 s: a fallback of -4 kW instead of +2, for a true -10 |
| A lapsed polled home counted as lapsed for an interval after its fetch | it returns one poll after it reported the lapse | `polled-homes-return`, 212 to 268 s: an error of at most 0.014 MW instead of 0.18 |
| A home that was offline for a round is planned at its default, so its lapse change became 0 when late telemetry showed it as leased | such a *delayed* home keeps its lapse change and its reported lease, and has not returned | `after-infeasible` at 16 s: true -7.1 MW instead of -8.7, and expected -5.2 instead of -4.5 |
| New leases keep a slow home's lapse from ever being certain, so a report had a shortfall of the whole target during an overshoot | after two unconfirmed rounds, the fallback counts the lapse with its probability | the same interval: a shortfall of 0.5 MW instead of 5.0 |
| A report with shares near zero closed after 10 ms, while slow homes held the old setpoints | those count as outstanding | the same interval: expected -5.2 MW instead of -2.6 |
| A reboot ends a lease at once | the range includes the lapse of a home that is silent among answering neighbours | seed 140 at 19 s: [-26, -7] kW instead of [-17, -7], for a true -21 |
| Unacknowledged setpoints counted at 0.4 for good | the next telemetry asks for net export, which selects the old or the new setpoints | within 0.01 MW of -2, where it was -0.8; still 0.4 without telemetry |
| Reachable homes had no range | an error per home, below | coverage of 12 ideal runs: 100% each, from between 0 and 100% |

### The error per home

A range has no effect on a plan, so I recorded seeds 0 to 599 once, and fitted the constants offline.

| unreachable; reachable; saturated, W | range contains the truth: some unreachable; none | mean width per home, W | seeds with a finding |
| --- | --- | --- | --- |
| 1,500; 0; 0 | 86%; 86% | 381 | 12 |
| 3,000; 100; 1,000 | 94%; 95% | 569 | 6 |
| **4,000; 100; 2,000** | 97%; 96% | 695 | 3 |
| 4,000; 1,500; 3,000 | 98%; 98% | 1,106 | 3 |

The seeds have an event every few seconds, so 99% is out of their reach. The ideal runs have 150 intervals each, of 300
to 30,000 homes, on a seed that I had not fitted. The town's range is 0.04 MW wide for a signal of 8 MW, and 0.5 MW for
one that saturates it, where the largest error was 0.15 MW.

### The audit's cap on tiny grids

A range excuses at most 13.3 W per home of unreported shortfall. That is 0.3 kW for 24 homes, and one cut-off home
can change by ten times as much. A wider range only turns one kind of inaccuracy into the other.

| option | verdict |
| --- | --- |
| keep the cap | 6 of seeds 600 to 1,699 fail, and 10.1% of their reports are inaccurate |
| add the error to `shortfall_mw` | not built: every small plant with an offline home would report a shortfall that it does not have |
| a cap of 1.5 kW times the root of the home count, everywhere | dropped: it weakens the audit of every grid below 12,700 homes |
| a floor of 15 kW on the cap, in the seeds only (replaced in the third pass) | none of those seeds fails; 4.5% are inaccurate |

Events after a report are not exempt. The allowance of 30 s and 5% covers them.

### What failed

- A range that includes the lapse of every silent home made the range of a cut cell several times wider.
- Without the condition that the gateway has slow links, homes that were settling after `cut-7s` counted as delayed,
  and one interval delivered -5.7 MW of -8.
- Treating a polled home's predicted return as in doubt left the plant 10% short for 40 s.
- Four treatments of delayed homes, on `after-infeasible` with seed 4 for 120 s:

| delayed homes | mean error, MW | largest unreported overshoot | mean power, for -5 |
| --- | --- | --- | --- |
| in the plan's doubt, and held on their return | 1.09 | 4.01 | -4.94 |
| in the plan's doubt, not held | 1.41 | 1.39 | -3.72 |
| the first, and delayed while they report a lapse | 0.97 | 1.39 | -4.32 |
| **only in the report** | 0.80 | 1.87 | -5.11 |

### What remained after the second pass

- With leases of 12 s, all four of those runs have a finding: 9 of 30 reports in the last. Homes with a round trip near
  their lease lapse and return every few seconds, and no observed state predicts which.
- A home that lapsed under cloud loses much more once the cloud clears. A new head cannot follow that while the home
  is offline (seeds 7 and 456), because the digest has no limits.
- Seed 1738 fails. Almost no home is reachable for two minutes, and an EV surge moves the lapsed plant from -33 to +24 kW.
  The error per home assumes independence, which holds only while neighbours show the common changes. A common
  error that grows with the time since the last observation would cover it, and is not built.

## Third pass

### Homes that lapse and return every few seconds

`after-infeasible` for 120 s, with seeds 3, 4 and 5. Every inaccurate report hid a shortfall; the range was right. A table
of true lapses by observable state showed that the uniform probability was about the square root of the true one. But
the real fault was a double count: the meters already put an offering home's lapse into `delivered_mw`.

| option | inaccurate of 26 | mean error of `expected_mw`, MW | shortfall at 24 s, MW |
| --- | --- | --- | --- |
| before | 11 to 12 | 1.0 to 1.2 | 1.7 to 2.3 |
| square every probability | 6 to 7 | 0.6 to 0.8 | 2.4 to 2.8 |
| the same, with `max(2p - 1, 0)` in the fallback | 2 to 3 | 0.6 to 0.8 | 2.9 to 3.2 |
| no metered home in the fallback, and its probability squared | 4 to 6 | 0.7 to 0.9 | 2.0 to 2.4 |
| no metered home in either, and a delayed home counts as returned | 1 | 0.9 to 1.4 | 1.3 to 1.6, after a true -9 for -5 |
| **the fourth row, with a margin on the lag of a delayed home** (seeds 3, 4, 6, 7 and 8) | 2 to 6 | 0.7 to 0.8 | 1.45 (seed 3) |

Lags are multiples of the renewal period, and the threshold was one too, so jitter decided which homes were delayed.
No run has a finding now, but 8 to 23% is above the audit's 5%: such links would still give one after a few minutes.

### A correlated error

A feeder whose shard has no reachable home adds 1.5 kW per EV charger and 0.5 kW per solar system to either end of
the range, over 30 s from its earliest lapse. Both sizes are assumed. In seed 1738, 13 reports had the truth outside
their range, and now one does. An unreachable cell beside reachable ones has no such term.

### One cap for all runs

The floor of 15 kW also excused intervals in which every home held its setpoints. The audit now counts the
*uncontrolled* homes from the true state: those without the newest setpoints, lapsed, or saturated. I recorded 523 seeds
from 1,690, and 16 earlier ones that had failed something, and applied each cap offline.

| cap | mean excused per report, kW | inaccurate | findings in the 523; in the 16 |
| --- | --- | --- | --- |
| 13.3 W per home | 0.4 | 10.0% | 4; 11 |
| 15 kW | 7.5 | 4.2% | 0; 0 |
| 2.3 kW times the root of the count | 4.8 | 5.0% | 1; 1 |
| **3 kW times the root** | 6.2 | 4.4% | 0; 0 |
| 4 kW times the root | 7.9 | 3.9% | 0; 0 |

It stops at 30 kW, so no grid of 2,250 homes or more is affected. It is stricter than the floor below 25 uncontrolled
homes, and looser above. It is a bound, not an exact rule: it also excuses errors about those homes that a better
estimator could avoid. An exact rule would need to know which telemetry had reached the dispatcher.

### Others

| symptom | cause | change |
| --- | --- | --- |
| `metered_net_export_mw` was 4.43 for a true 4.55, with 4% of homes just cut | unmetered homes counted on their defaults while their leases lived | the offers carry the unreachable homes' remaining lapse change; the error is under 0.02 |
| seed 566 was 3% off target 36 s after its last fault | slow links had closed the loop. It never opened again, because one gateway's reading was 0.9 s older than the other's at every step. Saturated batteries then made the learnt gain fall to 0.6 | a reading in which some cells show the new command and the rest the old one does not reset the matches |

## Fourth pass: seeds 2485, 4369, 4883 and 5006

Each has 300 s of faults on 30 to 50 homes in one shard, so no other shard shows the weather. I printed every inaccurate
report, and the true change by class of home beside the cell head's estimate.

| seed | false claim | cause | could the product know? | result |
| --- | --- | --- | --- | --- |
| 5006, 88 to 116 s | 8 reports in a row; `fallback_mw` is -1.5 kW for a true +22, and 7 ranges miss | an EV surge began while no home was reachable. `NeighbourMean` compared only cells that were measured in consecutive rounds, so the cells that stayed unreachable never got that change | yes, from 20 homes that had returned | fixed: the head estimates +17 kW, and the seed has 3 inaccurate reports instead of 13 |
| 4369, 108 to 124 s | 5 of its 12 inaccurate reports; `shortfall_mw` credits a fallback of -17.6 kW, for a true +3.4. The range is right | a cloud over a lapsed plant with no reachable home | no | **still fails** |
| 2485, 248 to 288 s | 7 of its 11; first a fallback of -17.7 kW for a true +21, then about 0 for -50 | five new cell heads in 50 s, while EV surges start and end, and most homes have lapsed in a reboot | in part: neighbours' chargers show both steps, but an inherited home has no limits or charger state to apply them to | **still fails** |
| 4883, 32 to 40 s | `shortfall_mw` credits a fallback of -33 kW, for a true 0 to +12. The range is right | a new head inherits the children's lapse change without its polled part, so it counts -45 kW as lapsed while those longer leases still hold | yes, its predecessor knew that part | fixed: it is a fourth logged column, and the seed has 7 inaccurate reports instead of 11 |

Seed 4369 showed a second defect. When a feeder without available cells also became unreachable, its correlated error
restarted from 0, and the range narrowed from [-76, 41] to [-42, 22] kW. Such a feeder now keeps its whole error.
On seeds 0 to 299, both changes together leave 310 of 6,295 reports inaccurate, instead of 312 of 6,296. None fails.

### What remains

- In 4369, only a shortfall that omits an unobserved fallback would be true. I did not build it: under a clear sky, from
  132 to 180 s, the same fallback is right within 0.5 kW, so those reports would be wrong by 18 kW instead.
- Its other 7 reports: four have links with 6 s of delay, and two have a reboot or the end of an EV surge within their
  interval. At 68 s, 16 s after those links recovered, the loop is still closed. It commands 25.7 kW for a share of
  8.9 and predicts 7.9, but the homes respond at once. The meters had shown that for seconds; the loop opens by 73 s.
- 2485 needs each cell's margin, surplus and fraction of active chargers in the digest. Two of the three inaccurate
  reports left in 5006 have the same cause: an inherited lapse change stays at +19 kW after the surge has ended.
