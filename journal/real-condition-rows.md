# Scorecard rows in real conditions

## Problem

The scorecard played direct homes that all send readings, and compared them with an optimum. Utilities have polled homes,
fixed inverter curves and homes with no readings, and compare with a fixed 1.5 kW limit. No row showed that cellvpp loses
to that limit. No row showed an outage's cost either: a relative target stays on target when the baseline collapses.

## Choices

| question | options | choice |
| --- | --- | --- |
| the fixed limit's figure | the summary of `--baselines`; the probe on a second fleet | The probe. The summary covers the whole run, so it has no settled window, and it also plays an uncontrolled run. A test checks that both agree |
| cold and settled | two runs; two windows of one run | One run: the first 900 s with polled homes, and the time after that |
| the short form's town | 30,000 homes; 3,000 | 3,000. The group takes 284 s on 3 cores, and the polled MV feeders need `--full` |
| readiness with silent homes | a fraction of the device count; the homes without a device, from the model | The latter. With churn it is a lower bound, because an offline home may also be silent |

## The controller of 0.5.0

`python -m benchmarks.scorecard real`, seed 1, one run of each, at commit 3dc73451. That has the exact zero sequence and joined
SMART-DS customers, and no other change to envelopes. No run has a violation or a deepened excursion, nor has the fixed limit an excursion.

| row | measure | cellvpp | fixed 1.5 kW | goal |
| --- | --- | --- | --- | --- |
| `town-noon` | curtailed: cold; settled | 73.8%; 67.2% | 61.2%; 60.9% | 30% |
| `town-evening` | EV power served: cold; settled | 21.3%; 28.3% | 100% | 50% |
| `mv-feeders` | curtailed: M1; ckt5 | 100%; 70.8% | 31.6%; 20.7% | 12% |
| `mv-feeders` | curtailed: p1rdt12732; p7udt173 | 99.6%; 84.1% | 34.1%; 38.0% | the fixed limit's |
| `lv-feeders` | curtailed: ENWL 1-1; 2-1; 3-1; 14-1; Melbourne | 64.8; 87.4; 77.4; 87.1; 69.6% | 60.4; 62.9; 59.8; 61.7; 62.0% | |
| `lv-feeders` | their mean | 77.3% | 61.3% | 45% |
| `silent-homes` | curtailed: cold; settled | 90.7%; 98.0% | 65.6%; 65.5% | 15% |
| `outage` | lowest net export over that before the cut | 19.7% (2.2 of 11.0 MW) | | 65% |
| `outage` | mean net export from the cut on | 8.7 MW | 4.8 MW | |

The fixed limit has no import limit, so it serves every car. The short windows are 150 s. `mv-feeders-polled` and the full forms
were not run.

`dispatch/regulation-real` plays a signal of 100 W a home in these conditions. Its only run was later, with `--homes 3000` and the first
changes to the reserve and to dispatch: 86% of intervals on target, and every range held the true power.

**Goals that moved.** The scorecard now has the goals of the redesign. Three are easier than those of 0.5.0, which met neither of the first two:
`dispatch/cloud` on target, 80 to 72%; `envelopes/noon-curves` curtailed, 20 to 24%; and the range's coverage without faults, 99.5 to 99%. Coverage
under cloud and faults rose from 97 to 99%, and the cost goals are tighter. The simulated field and the score did not change.
