# Seeds in every kind of grid and field

## The problem

Seeds drew only balanced grids, ideal devices and daytime. Sixteen tracking tests passed with the residual set to zero.

## The draw

A seed now draws its old *basic* trial, and a second generator then moves it to another world: three phases (50%), the realistic field
(40%), standard curves (25%), the evening (20%) and a `size_skew` of up to 2. Redrawing everything would have been simpler, but it would
have lost the seeds that once failed. `--basic` replays those.

The audit clips envelopes to real device power, which made the flaw `nominal-neighbours` harder to catch. So half of the worlds give every home
a battery and a vehicle, and three quarters hold the source at an edge of its band. That gained little: the flaw shows in 6 of the first
24 seeds, against 5 of the basic ones.

Recovery needed a second definition. On a few dozen realistic homes, meter and availability errors are up to half of the final target,
and some homes are always slow. There the checker allows 30 s more and an error of half the feasible power, and it requires every cell with an
online home to be available. The ideal field's limits are unchanged. The excuse for polled homes now reads the homes' true leases, and not the head.

The controller of 0.3.0 fails 22 of the first 100 seeds: 9 on stored defaults (in the three that we traced, the head overwrites a negative one with zero), 6 on a small cell that is
reported unavailable, 5 on understated shortfalls or a narrow range in the realistic field, and 2 on tracking after a model change.

## What was wrong in the instruments

| sign | cause | fix |
| --- | --- | --- |
| basic seed 500931: P1 | the checker took the last default that was sent as the one before, but it had been lost | the larger of that and the stored one |
| basic seed 6391: P4 | caps left after the next dispatch had committed, and were matched to it | they may belong to either of the last two |
| basic seed 500541: no recovery | at a model change, the simulated gateway dropped the leases that polled homes had yet to fetch | they are carried over, as in the CSIP-AUS gateway |
| seeds 6 and 84: up to 9 kW off target | an added inverter inherited a rating of zero for its curves | ratings come from the model |
| seed 78: P1 | a poll interval of 8 s scaled the settle time to 10.7 s, below the devices' 15 s | it is at least the field's |
| unforced lapses at a model change | the list of returning homes was no array, so it was not carried over | it is an array |
| 12 unforced lapses in a live hour | probably returning homes, which got 12 s with no time for the link. Of 294, the slowest lapsed 10.5 s after its return | 18 s. We did not repeat the live hour |
| `cre21`: 15 of 15 deadlines missed | one cell had one home, which was offline by churn | the audit excuses such a cell, as it does for an event |

`cre21`'s other 15 unavailable cells had offers, and failed because none of their homes acknowledged by the cutoff. The network has 33 cells of
one to three homes. That is the controller's rule.

## Behavioural tests

Each scenario of `tests/control/test_behaviour.py` has a mutant that it must catch.

| mechanism | scenario | intact | broken |
| --- | --- | --- | --- |
| the feeder's voltage check | full export, with half of the cells cut | no violation | 1.106 pu in the held envelopes |
| voltage feedback | a source step of 0.03 pu | inside within 30 s | stays outside |
| the residual | 10% of solar ignores its commands | 12 kW off | 107 kW off |
| the range | a third of the cells cut | covers 97% or more | does not |

Removing the cell tier's check alone showed in neither scenario that we tried, because its optimiser kept to the same rows. Unresponsive devices were a
weaker test of the residual (4 against 42 kW), since the learnt response absorbs most of their effect.
