# One scorecard

## The problem

Version 0.3.0 had one benchmark for tracking, on the balanced preset, and one for curtailment, with direct homes. Nothing
measured the evening, the night, polled homes or standard curves on three phases, and those were the cases that failed.
The envelope contract and the estimator are now being replaced, so they need a measure that neither can change.

## The design

`python -m benchmarks.scorecard` prints each goal beside its figure. A row is one function that starts scenarios and yields figures.

| question | options | choice |
| --- | --- | --- |
| where figures come from | the summary; a probe in the simulated homes | A probe, for solar, EV energy and excursions. 0.3.0's summary has no EV energy, and its "load alone" keeps self-supply, so figures from summaries could not be compared between versions. Tracking and violations are the audit's |
| how to run another checkout | its own benchmarks; this scorecard on its `src/` | The latter, so both sides play the same scenarios |
| the short form of a Ruvela goal | `town` times 100; `city` times 10 | `city` where it is affordable. Independent errors shrink with the root of the home count, but the tolerance is linear in it, so a small grid reads worse |
| polled homes | a short poll interval; 300 s | 300 s, measured from the third poll on. A short interval would hide the cost of slow leases |
| the night | 0.5 s steps; 4 s steps | 4 s in the short form, and 0.5 s with `--full` |

It replaces `benchmarks.tracking`, `benchmarks.curtailment` and `benchmarks.lost_credit`.

## Version 0.3.0

Commit 208175d, short form, seed 1, one run, with that commit's own audit. The first two tables are in virtual time, so they do not
depend on the machine.

| envelopes | 0.3.0 | goal |
| --- | --- | --- |
| solar curtailed at noon: `town`; uneven | 50.5%; 49.3% | 28% |
| with standard curves | 51.0%; 51.6% | 20% |
| with 70% polled | 88.8%; 88.7% | 38% |
| EV power served at 19:00 | 10.1%; 9.1% | 70% |
| +800 MW at 19:00, on target | 0%; 0% | 95% |
| five real feeders, points above perfect information: direct; curves | 20.7; 32.7 | 22; 22 |
| all polled; with curves | 73.7; 73.7 | 30; 26 |
| one polled home costs its neighbours: ENWL 3-1; Melbourne | 46.9; 66.9 points | 2 |
| `cre21`, whose optimum is 59.9%; with curves | 90.4%; 90.4% | 74.9%; 30% |
| `wrong-records`, against right records | 77.0%, 57.1% | 15 points |
| `heat-wave`, EV energy withheld, likewise | 7.4%, 7.4% | 15 points |
| vehicles undercharged: `town`; ENWL | 179 of 226; 62 of 119 | 1% |
| excursions that devices deepen | none in 460 cell-hours; in `wrong-records` and its twin 15, of up to 300 s and 0.036 pu | 1 in 20 |
| audit violations | 311 at noon with curves, 136 at 19:00, 29 on the feeders with curves, 1,358 overnight | 0 |

The direct feeders already meet their goal in this window, which is 5 minutes at noon with each feeder counting equally.

| dispatch, per 3 million homes | 0.3.0 | goal |
| --- | --- | --- |
| regulation on target: batteries at 60%; full | 96.0%; 93.3% | 97% |
| error at the end; over time | 3.0, 2.9 MW; 19.4, 19.8 MW | 3; 15 MW |
| the same on three phases | 48.7%, 43.3%; 126, 149 MW; 135, 157 MW | the same |
| report p99 | 1,787 ms | 700 ms |
| calm range: coverage; width | 100%; 50 to 80 MW | 99.5%; 80 MW |
| absolute target under cloud | 62.7%; 48.4 MW | 80%; 18 MW |
| absolute target on three phases | 82.7%, with 17 violations | 95% |
| range under faults | 85% in a mass reboot and in a cut under cloud, with 18 violations; 100% in the other six | 97% |
| ideal field | 100% on target; first report within 0.001% | 100% |
| feasible power of an infeasible target: ideal; realistic | 100%; 74.6% | 99%; none |
| one hour's capacity over a real hold: up, twice; down | 92%, 98%; 95% | 85 to 115% |
| seeds, with its own narrow draw | 200 of 200 | all |

The capacity row does not catch the erratic values of 0.3.0 on this seed and grid, at these two instants.

**The next figures are timings on a loaded machine.** Its 32 cores had a load average of 20 to 50, so other processes shared the pinned
cores. They show that each row runs, and are no baseline for a ratio.

| overload | 0.3.0, loaded | goal |
| --- | --- | --- |
| one core | not ready after 300 s | 24 of 30 on target |
| two cores | 13 of 30; 5.8 GB; 1,640 skipped steps | 3 GB; none |
| ns per home and second, nodes and fleet: balanced; three-phase | 329, 326; 1,590, 1,231, with skipped checks | 94, 111; 538, 427 |
| first start: balanced; three-phase | 119; 329 s | 30; 60 s |
| a simulated day | 24.7 minutes | 4 |
| ideal field: p50; p99; a killed head | 41; 110; 714 ms | 13.9; 18.8; 89 ms |

The three groups took 813 s on 5 cores, 636 s on 4 and 969 s on 8. On 32 cores the longest runs bound it: the night at 732 s, and then the
three-phase first start at about 350 s. That suggests 18 minutes; we did not time it on an idle machine.

## Corrections

| row | before | after | why |
| --- | --- | --- | --- |
| capacity, downward | 714% | 95% | `down_mw` is a magnitude, so the hold had posted an upward target |
| infeasible target | 88%, realistic, from 32 s after a step | 100%, ideal, steps included | The feasible power counts the tenth of realistic devices that never move, so no controller reaches 99% there. That figure is still printed |
