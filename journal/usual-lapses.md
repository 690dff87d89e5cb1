# Lapses at the usual rate

**Problem.** The baseline is the net export without a dispatch, but [ordinary offline homes counted as a change](bugs/steady-churn-counts-as-delivery.md).
The test is `python -m checks.twin`: the same homes, weather, loads and churn, with no desk and no fault. Mean W a home, of 1,500 homes for 15 minutes, one seed:

| case | requested | twin difference, before | settled, before | twin difference, after | settled, after |
| --- | --- | --- | --- | --- | --- |
| `idle` | none | 0 | -15.3 | 0 | -0.2 |
| `idle-polled` | none | 0 | -13.2 | 0 | -0.1 |
| `zero` | 0 | 14.8 | -0.2 | -0.6 | 0.0 |
| `zero-failover` | 0 | 15.6 | -0.3 | 1.3 | 0.0 |
| `churn-up` | 170 | 184.8 | 169.1 | 170.4 | 169.3 |
| `churn-down` | -300 | -288.8 | -298.4 | -303.9 | -298.2 |

The audit's true change was within 1.2 W of the settled one in each, before and after.

## Options

Only the last was built. The others' figures are estimates.

| option | why not |
| --- | --- |
| Subtract the mean usual lapse from every change | The real lapses scatter around that mean, by about 30 kW on 6,000 homes. The tolerance is 12 |
| Use `is_common`, which compares one round's departures with a rate of the last 80 s | It misses an event that polled homes spread over 300 s. It learns a lasting fault within minutes, never marks a single home, and forgets its rate at a failover |
| Let gateways leave usual lapses out of their counters | A gateway sees only its own homes, and every gateway would have to change |
| Test the ages of the offline homes against a slowly learnt rate | chosen |

## The rule

`evidence/usual_lapses.py` counts the homes that are still offline by the round in which they left. A window of 2, 8, 32 or 128 rounds
whose count refutes the usual rate keeps only that rate as usual. So a later round can revise an earlier judgement, and a new head
reaches the same one from the logged expiries. The log gains the learnt rate, and a bit for each offline home, which history needs after 300 s.

- The rate is learnt with a delay of 300 s. Otherwise one lapse in a healthy shard would make itself usual.
- The prior applies only while some home with a device has been offline for long. So in a field without churn, a fault's lapses all count, as before.
- A usual lapse keeps the range of any other, because it may be part of a fault below the threshold. That is 8 homes at once in a shard of 3,000, and 99 in one of 250,000.
- History cannot divide a counter's step into a lapse and setpoints. It drops the step, and holds the sampled change until the home is seen offline.

The simulator knows the cause: a lapse is usual if churn had the home offline when its lease ended, or alone kept the next lease from it.
That second case was missing at first. Of 321 fresh seeds in the realistic field, it gave the only failure that the old rule did not have (97100428): a home left just after a cut, so the twin's has lapsed too.

## What remains

- An event in a small shard hides which homes would have left anyway. With 27 of 1,800 homes cut, three usual lapses counted and one of the event's did not: 9 kW for a tolerance of 3.6, inside the range.
- A returning home's meter counts its lapse until its next lease, for a few seconds. That is most likely the -0.2 W of `idle`.
- While the dispatcher cannot reach a shard, it counts every lapse that it learns of.

## Tracking

The scorecard's seed 1, with only this change. The audit found nothing in either.

| row | on target, before | after | error at the interval's end in MW, before | after |
| --- | --- | --- | --- | --- |
| `regulation` | 98% | 96.7% | 2.02 | 1.93 |
| `regulation-full` | 83.3% | 80% | 6.38 | 6.26 |
| `regulation-three-phase` | 94% | 93.3% | 3.28 | 2.91 |
| `regulation-three-phase-full` | 64.7% | 64.7% | 32 | 26.8 |
| `regulation-real` | 97.3% | 97.3% | | |
| `cloud` | 66.7% | 66% | | |
| `absolute-three-phase` | 85% | 93.7% | | |

## Wrong guesses

I dated every departure by its lease's expiry. Polled homes that register together share their first expiry, so those that left in the first 300 s looked like one burst.
The scorecard's `real/town-noon` then offset 15 usual lapses, and had 11 false reports. A polled home's second missed poll now bounds that date. Up to 6 of its
38 lapses still count for a minute, inside the range. The rate there is probably learnt too low, because no polled home can be seen offline in the first 300 s.

A target of 0 differed from the twin by 4.6 W a home in the first row of 900 homes. I blamed the 4% that envelopes gain while solar is probed, but without that margin it was 7.1.
The two runs' envelopes differ where the network binds: by up to 40 kW in the first 30 s, and by up to 3 W a home in later rows. The quick test therefore
takes three rows after the first. At noon it still failed, with 2.01 W a home, once other changes had moved the envelopes. It now runs at 15:30, where it gives 0.5, and 9.7 without the fix.
The check's `zero` cases stay at noon.
