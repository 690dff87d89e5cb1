# Learning a response as a gain and a rise time

It simplifies the loop of [closed-loop.md](closed-loop.md).

## The problem

A cell must know how fast each kind of device follows a setpoint, or it corrects an error that is about to vanish.
The response was learnt by a mixture of Kalman filters with many constants, most without a stated reason.

## Method

The scorecard's regulation signal in the realistic field, in virtual time: 30,000 homes, seeds 11 to 14, 480 s, without
the first 60 s. MW are scaled to 3 million homes. Each pair is for batteries at 60% and full.

| model | intervals on target | error at the interval's end, MW | error over time, MW |
| --- | --- | --- | --- |
| mixture of Kalman filters | 96.7 / 93.8% | 2.6 / 2.6 | 14.7 / 14.8 |
| weighted log-logistic candidates (chosen) | 97.6 / 95.5% | | |
| the same, on the envelopes of d0cb5b5 | 97.4 / 95.0% | 2.3 / 2.8 | 15.0 / 15.1 |

In the first minute, while the loop learns, 87 / 70% of intervals are on target.

## What each part gains

| removed or changed | effect | decision |
| --- | --- | --- |
| the probe signal | +0.6 MW at the end, +0.7 MW over time | kept |
| whitening of residuals | 0.7 points fewer on target | kept |
| the weight for sample timing | 0.19 MW against under 0.1 in the test with 4 s sampling | kept |
| the solar margin and the correction for clipping | 82% on target with full batteries | kept |
| noise on the shape; three terms of the range | none | removed |
| overdriving batteries by half | none | not adopted |

## Clouds

Under a cloud front one shard is on target in 62% of intervals, with 30.9 MW of error. A second-order predictor of the
baseline, fitted offline, cut its prediction error from 22.4 to 18.8 MW. That is too little to reach the tolerance, but it
makes reports more accurate: see [cloud-ramps.md](cloud-ramps.md).

## A step before the response is learnt

On 3,000 homes, a step to -1.6 MW at 8 s gave a report at 12 s of -1.60 ± 0.22 MW, for a true -0.98. We first blamed
growing limits, wrongly. Only the first 3% of solar's response had been read, and steep candidates fit that onset best.
The range had one standard deviation of the candidates, and the error was three.

| option | result at 12 s | decision |
| --- | --- | --- |
| candidates with a dead time, three times as many | error 0.60 MW, range ± 0.31 | no gain |
| the same, with a steepness of at most 3 | error 0.13 MW, but 0.26 for 0.00 with devices twice as fast | rejected |
| the candidates' spread at 99.9%, on the whole prediction | range ± 0.59 MW, and wider when settled too | rejected |
| add that spread on the part after the newest reading | the range holds at half, equal and twice the response time | chosen |

With the regulation signal on 9,000 homes, the mean width goes from 140 to 197 MW in the first minute, and from 62 to
64 MW after 200 s. The prediction is unchanged, so that report still understates its shortfall. The test that expects
an error under 0.1 MW from 8 s failed until the probe [became a step](tracking-after-faults.md).

The cause was the filters' noise, which was relative to the change that a kind had made. Early in a step that is near zero, so a misfit of a few kW chose two or three
candidates. The noise is now relative to the command. In 18 runs of 1,800 homes with a first large step:

| option | largest error after the step, kW: usual devices; twice as slow | as a part of the range's side |
| --- | --- | --- |
| noise relative to the change | 230; 449 | 0.55; 1.22 |
| that, with 1.5 times the spread | the same | 0.53; 0.92 |
| **noise relative to the command** | 66; 155 | 0.41; 0.47 |
