# The score, and the open-loop baseline

The score of 0.2.0 clipped the target to the envelopes, sampled one instant of each interval, took its
lapse memory from the controller's settings, and checked reports against acknowledgements. Each of those
gave a bad controller 100%. `tests/audit/test_bad_controllers.py` plays them:

| controller | exposed by |
| --- | --- |
| withdraws its setpoints from 0.1 to 3.5 s | `tracking_error_mw`, at over 75% of the target. It is still on target, so the summary leads with the error |
| zero envelopes; defaults only | intervals on target, the error, and curtailment by the network |
| ignores offline homes, with `baseline_memory_s` near 0 | intervals on target and the error, because the score's 300 s is a constant |
| a fleet that acknowledges and does not move | the same, and `false_report` |

From here on, change the score or the field model only to make them stricter, or to fix an error that an
independent review confirms.

## Baseline

**Commit b4c9a71 is the open-loop baseline.** Every figure is one run.

```sh
python -m benchmarks.tracking --virtual-time --duration-s 3600 --signal ../shared/data/regulation-signal.csv
```

| `town`, seed 1, times 100 | batteries at 60% | full | absolute, under cloud |
| --- | --- | --- | --- |
| intervals on target | 10.1% | 9.0% | 2.8% |
| intervals within 40 MW | 56.1% | 49.6% | 13.4% |
| mean error at the interval's end, MW | 41.4 | 51.4 | 169.2 |
| mean error over time, MW | 47.7 | 60.1 | 187.3 |
| range contains the true power | 100% | 99.9% | 99.9% |
| mean width of the range, MW | 718 | 340 | 1,216 |
| solar curtailed | 11.40% | 16.22% | 12.56% |

An 800 MW step never settles, and ends its intervals 102 MW short on average. The first 120 s of the cloud
case, live on `ruvela`, had errors of 207 and 235 MW and skipped no physics step. The first ten minutes of
the signal are easy (23% on target, 18 MW, with seed 22), so do not report them alone.

| bundled scenario, virtual time | on target | error at the end; over time, MW | curtailed by network, dispatch, lapse, MWh |
| --- | --- | --- | --- |
| `regulation` | 15 of 150 | 0.532; 0.588 | 1.781, 0.002, 0.333 of 20.208 |
| `cloud-tracking` | 4 of 150 | 1.943; 2.063 | 1.886, 0.131, 0.275 of 18.797 |
| `heat-wave`, infeasible | 0 of 195 | 88.9% of the feasible power | no sun |
| `wrong-records`, infeasible | 0 of 75 | a true change of 5.5 MW | 8.212, 0.001, 0.260 of 10.063 |

[true-world.md](true-world.md) has the voltages of the last two. With the envelopes of e95b194 the errors
are the same within 1%, and the final rule below finds 89, 105, 195 and 0 false reports.

## Does the field give anything away?

I switched on one effect at a time, on the same hour with seed 22. The right column is from an earlier,
separate model of these effects on 0.2.0.

| effects | on target, error at the end | separate model |
| --- | --- | --- |
| none | 100%, 0.01 MW | 100%, 0.1 |
| lag | 95%, 2.5 | 92%, 5 |
| lag, with full batteries | 59%, 20 | 60%, 23 |
| links | 100%, 0.01 | 100%, 0.1 |
| lag, links and unresponsive devices | 10%, 40 | 10%, 41 |
| every effect, with an absolute target under cloud (seed 1) | 3%, 169 | 4%, 141 |

Lag alone is milder here. I started batteries at 60%, and did not find out whether that is the cause. The
code has every effect with its stated value. Reading it, I found three simplifications that favour a controller:

- Lag acts only on the change from baseline. A higher limit and a battery's self-consumption act at once.
- A gateway stops counting an offline home after that home's link delay, with no timeout.
- The availability error is symmetric, so it cancels over the plant. A common bias would not.

## When a report is false

The range promises 99%, and a report cannot foresee a cloud or a reboot.

| rule for a violation | result |
| --- | --- |
| any true change outside the range | fails 22% of the intervals of an ideal hour whose mean error is 0.01 MW, because the range has no width |
| any outside it by more than the tolerance | fails 15% of 3,961 reports in 200 fault seeds; 4% had been true earlier in their interval |
| the same for over 30 s, or in over 5% of a run | open loop passed on `regulation` with a tenth of its power missing: its range was 6.9 MW wide for targets of up to 8 |
| **the same, and the range excuses at most 13.3 W per home of unreported shortfall** | open loop breaks P4 in the realistic field; none of the estimation cases does |

The slowest device responds in 15 s, and links and the next report add 8 s, so within 30 s the meters
have shown any error. I chose 5% instead of 1% because misses come in bursts, and a short run cannot
resolve 1%. The 99% itself is measured by `expected_range_coverage`, with no tolerance.

Before the last change, the rule failed 8 of the 200 seeds: 7, 54, 61, 87, 91, 104, 107 and 140. The reports
are really wrong. In seed 7 a cloud clears while 67 of 72 homes are cut off, and the range stays narrow. In
seed 140, after a reboot and links with 6 s of delay, reports state exactly -18 kW for a true -26 kW.
The seeds ignored these findings at first. [false-reports.md](false-reports.md) has the causes and their repair.

## Error over time

Each shard records two sums at every physics step. Shards step at different instants, so each interval has
slots of 0.5 s, and each slot takes one step of every shard. The sums and the causes of curtailment take
6.6 and 5.0 ms per step for 3,000,000 homes, or 0.023 cores.

"Inside the band from then on" is useless as a settling time, because a cloud a minute later would count
against the step. "First inside the band" would reward an overshoot. The error must stay there for 12 s.

## The generated signal

| at 4 s, from -1 to 1 | median step | p99 | at a limit | mean magnitude |
| --- | --- | --- | --- | --- |
| PJM's RegD | 0.023 | 0.166 | 24% | |
| the public hour | 0.032 | 0.158 | 18% | 0.48 |
| filtered noise, the best of 96 filters | 0.028 | 0.164 | 26% | 0.59 |
| **with a slowly varying amplitude** | 0.023 | 0.164 | 23% | 0.56 |

## Seen on the way

- A run starts while the first envelopes still grow: `town` exports 56, 74 and 75 MW in its first intervals.
  That spoiled my first fit of the clear-sky trend, and it costs an absolute target its first intervals.
- In `cloud-tracking`, the baseline jumps by 4.6 MW about 26 s after the cloud has cleared, with no change in
  the available solar power. The likely cause is a late rise of the envelopes.
