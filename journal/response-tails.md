# The tail of a learnt response

It continues [response-candidates.md](response-candidates.md) and [pulses.md](pulses.md).

## Problem

On 3,000 homes, a stop passes zero by more than the tolerance of 6 kW in about a fifth of the runs, and by up to 61 kW of 800. Each kind's true
power beside its prediction showed two causes:

- After few steps, the batteries' learnt curve had a long tail: 92% at 4 s and 96% at 6 s. The true power was ahead of it by up to 10% of a step, so a pulse offset power that had already ended.
- A reading in the middle of a step has a large residual if the timing is slightly wrong. Feedback took that residual as lasting.

## Options

Each seed has a stop from -800 kW and one from 400 kW, as in `test_pulse_of_a_small_plant_does_not_pass_its_target`. Cells give the runs of 60 that passed zero by over
6 kW, and the largest excess in kW. Both sets of seeds were used to choose.

| option | seeds 13 to 42 | seeds 43 to 72 | note |
| --- | --- | --- | --- |
| log-logistic candidates | 11, 32 | 11, 61 | **kept** |
| a residual's weight falls with its change in 0.3 s | 12, 42 | | |
| candidates `(1 - exp(-t / T)) ** order`, of order 1 to 30 | 9, 43 | | slower to recover from an unresponsive majority |
| both | 3, 35 | 7, 12 | also overstates `delivered_mw` by 16% on slow links |
| orders of 0.6 to 30 | 11, 33 | 7, 31 | |
| those, and the weight for 0.15 s | | 6, 30 | see below |
| link delays within 90% of their mean instead of 70%, and meter phases apart from them | 17, 35 | | |
| that, and the weight for 0.3 s | 15, 24 | | |

The first guess was that no log-logistic curve fits the devices. The best one is within 3% of each kind, and so is the best of the new family. What differs is the tail of the
candidates that a few readings cannot exclude.

The simulated link delays are wider than assumed, and the learnt curve absorbs the spread of both directions. A wider assumption removed that, but batteries were then learnt about 0.2 s early,
and more runs passed zero.

## Decision

Nothing changed. Orders of 0.6 to 30 raise the mean error of `delivered_mw` in the `slow-links` case from 0.090 to 0.107 MW, for a limit of 0.1. With the weight for 0.15 s, the scorecard's
five regulation rows had 98.7, 82.7, 92.0, 66.0 and 97.3% on target. An earlier commit had 98.0, 83.3, 94.0, 64.7 and 98.0%.

Not tried: the short tail for batteries alone, or only on fast links.
