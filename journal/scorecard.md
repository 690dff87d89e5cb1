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
