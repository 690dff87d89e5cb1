# Checks that changed after the redesign of limits and dispatch

[Stricter checks](stricter-checks.md) lists what became harder. These became easier than in 0.5.0. Each was then restored, or
its old rule was shown to be wrong, or it records a loss. The verdicts are model-labelled.

| check | how it became easier | outcome |
| --- | --- | --- |
| live: setpoints never pass a target | It skipped a correction that a fault split: 3.762 MW for 3.75 | Restored exactly, with a unit test. Corrections now lower before they raise |
| live: `delivered_mw` within 2% of the truth | For infeasible targets it could be 10% lower: 1.805 MW for 1.843 | Such a target takes capacity that appears after its report, so the end's truth is the wrong reference. It is now within 2% of a power between the interval's mean and its end |
| feasible power | Polled homes counted with their true power, so a seed passed if they ignored a block | They count with what the block alone needs. A seed allows two polls for new capacity: one poll failed 1 of 60 seeds with a correct plant. The rule found that terms assume the mean battery reserve (seed 47000129) |
| feasible power | A charger is excused below 6 A | The old rule was wrong: no power between 0 and 1,380 W exists. A test pins the excuse to that watt |
| width of the MV estimate | 0.11 pu, not 0.10 | Restored |
| py20305: every limit after a gateway's restart is 0 | An expected failure that was not strict | Restored, and the race is fixed |
| a block while envelopes rise | An expected failure | Fixed |
| `expected_mw` through an outage | Two of five cases were expected failures | One sampled too early, and passes at the interval's end. The other has its old bound except in the interval in which the shard returns, where the range must hold |
| a head that has not measured the delay | `expected_mw` within 5 kW of the truth, not above 0 | The old rule was wrong, as the truth is -3.7 kW. The new one bounds both sides |
| unreported overshoot | A wider margin below 350 homes | 0.5.0 had no such check |
| py20305 through a gateway's restart | The client is paused meanwhile | Still so. The client stops polling after failed polls, which is a known issue |
| IEEE 34 look-alike | 40% of solar served became an expected failure | A loss: 20%. The higher figure rested on readings that were copied across regulators, which a safety test now refutes |
| `after-infeasible`; the volt-watt seed | Expected failures | They keep their bounds. The [known issues](../docs/known-issues.md) say whether they still fail |

## Faults of the live check itself

Its first full runs after the redesign found four:

- It took polled homes with a battery for direct ones, whose leases are longer. So it counted expired envelopes, and reported 173 kW above a feeder's headroom.
- It compared `metered_net_export_mw` with a gateway's first reading, although a new head gets another. Either now counts, exactly, as for `metered_mw`.
- An early activation of the new model broke no limit, because limits with a reserve fitted both models. That mutation now also raises them.
- It had no check of final values, pulses or `net_export_range_mw`, and no fault that cut one link. A bound on the width of final ranges is useless
  for two racing desks, whose intervals are shorter than a physics step between steps of 100 MW. So it applies only to held targets.

The restored setpoint check failed for one dispatch in each of two ideal runs, both while a gateway was cut off. A correction offset lapses that the
dispatch's report did not have. Once they were real, and true power stayed below the target. Once they were not: 5.2 MW for a target of 4.0, inside
the range. The check cannot tell these apart, and is unchanged.

## Later changes that are easier

| check | change | why it stands |
| --- | --- | --- |
| computed headroom | It includes the old defaults of absent cells, up to the audit's own sum of defaults | The old rule was wrong for homes that no message reaches, which a test shows. The audit now accepts that part only as far as homes without a lease hold it, so the old rule applies again wherever all are leased |
| limits with curves against OpenDSS | They may leave 0.035 pu unused, not 0.02 | Restored. The test had omitted the worst lapses. With those of one phase, the limits leave 0.013 pu |
| weather over scattered cut-off cells | The range holds the truth, not a cloud over exactly those cells | The shortfall follows from the range, and would otherwise be the whole lapse |
| two slow-link tests | Targets last 20 s, not 12 | Simulated homes now time a frame from their own request. A third case asserts the range at 12 s |

## Passing tests that became expected failures

Each keeps its bounds, and is in the [known issues](../docs/known-issues.md).

| test | cause, by bisection or ablation | why the cause stays |
| --- | --- | --- |
| a weak bus's decrease, seed 50002023 | It passes with a charger's weight at 1, and fails from 4 to 64: -17 kW for -18 | Restored, with that weight. One fraction cut every home's offer, although homes on other MV phases move the weak bus a quarter as far. They now keep their range, if that fits |
| `saturated-cloud` | 697faf89 makes the pulse's search converge. Inaccurate reports in a row go from 3 to 5, and 36e4aebf had 4. True power after the ramp goes from -51 to -45 MW. Probably the plan counts curtailment that the cloud has ended, and so unloads the batteries | The early stop let slow devices pass the target |
| reports after an overload | It passed from 0ca1c817 to 562cd756, and fails at c521300a. The commits between change the plan's yields and weights, so it had passed by timing | It is the expected failure that it was before |

## Four bounds that became expected failures

These are regressions. Each keeps its bound and has a row in the known issues, and the assertions beside it stay in passing tests.

| test | figure | bound | first seen after |
| --- | --- | --- | --- |
| `test_reports_are_accurate_with_a_block_of_polled_batteries_under_faults` | 5 reports in a row omit an overshoot of 3 kW | no false report | the margin of the batteries' floor |
| `test_pulse_of_a_small_plant_does_not_pass_its_target[4-0.4-0]` | 6,283 W | 6,000 | probably the reserve for an unread load's reactive power, which moves every limit |
| `intermittent-lapses:expected-error` | 0.9014 MW | 0.9 | the same |
| `test_shortfall_is_near_the_truth_under_a_cloud_after_a_long_cut[devices]` | the truth is 0.67 of the shortfall | 0.7 | one margin for every movement of the baseline |

A wrong guess for the first was that a block's polled batteries move the floor. Without any floor in their cells, 7 reports were false.
In the last, the baseline's range allows for a fall that is probably the old lapses entering it. A smaller margin on that step was not tried, because it
would narrow the range of every feeder without meters.
