# Tracking after faults, and what limits the goals

It continues [response-candidates.md](response-candidates.md). Figures are from virtual time, one run each, in the
scorecard's scenarios without the network audit. MW are scaled to 3 million homes.

## Seeds that missed their target after the repair

| cause | seeds | change |
| --- | --- | --- |
| A response learnt during a link fault stayed for minutes: batteries had a half rise time of 11 s, and the plant oscillated by 60% | 7200096, 7201119 | Each reading returns 1e-6 of the weight to the prior, in place of a forgetting rate. Regulation scores the same from 1e-6 to 1e-30 |
| A gain error of 2% from volt-var started learning with the slow prior, which overdrove instant devices. An error in under half of the cells started nothing | 7200237, 7201187 | The detector compares a gateway's total, and learning continues from the instant response |
| Cells with polled homes were never compared | 8001212 | Their direct homes' sums are |
| A new head divided past commands by home counts, and read one cell's chargers as a residual of 10 kW | 7201044 | It divides them like the logged command |
| The simulated gateway dropped its stored answers for a cell that changed shard | 8016001 | It keeps them, without their lease ids. With those ids, a first attempt broke P1 |
| With leases of 9 s and rounds every 4 s, slow homes lapsed briefly in every round | 8200460, 8032310, 8070771 | While it learns, a head renews three times per lease. The default timing already does |

Not solved:

- A cell that a model change moves to another gateway is unavailable for one poll (8002182).
- The recovery check counts unresponsive devices as feasible power, which can be half of a 15-home plant (8018798).

## A target of zero

We first suspected the probe and the standard curves. But a three-phase `town` with curves had 150 of 150 intervals on
target. The live run had killed a head at 120 s, and the new head dropped 41 MW of inherited lapses: with a default of
-1 MW, its synthetic readings were clipped equally with and without a lease. On 12,000 homes, the share on target after
the first 92 s went from 26% to 80%, and the mean error from 37 to 4 MW. The runs lasted 200 and 440 s.

## Regulation

Each change alone, on 20,000 to 40,000 homes, in two to four windows of the public signal:

| change | effect | decision |
| --- | --- | --- |
| Additional charging pooled at 6 A a charger | none; a lagging charger reaches 6 A late, and errors reached 30 MW | rejected |
| Additional charging at each charger's full offer | end error 2.1 to 1.7, and 3.5 to 3.2 MW | kept |
| A correction after the reading in the interval's second second | 1 to 2 points, with up to a third more frames | kept |
| The same on a timer at 1 s | less gain, and the `slow-links` case failed | rejected |
| Late corrections ignore what slow kinds add after the interval's end | under 0.1 MW | kept |
| Headroom for 4 horizons instead of 2.5 | 0.5 to 1 point with full batteries; its curtailment was not measured | kept |
| Batteries overdriven for the first second of a step | 5% less error over time, 70% more frames | rejected |
| Overdriven about twice, for 0.5 s | 10 to 12% less; a failure in between overshoots by a whole step | rejected |
| No probe | none on the signal, but the report of a first step is 478 MW off instead of 91 | kept |
| A constant probe of 8 W a home, for a ramp to 25 W | largest report error from 8 s: 168 to 62 MW; 127 with 4 W | kept |
| No whitening | 0.4 MW less over time, up to 3 points fewer on target | kept |
| No solar margin | end error 2.2 to 4.2 MW with full batteries | kept |
| No bound on headroom; a slower residual; slower gains | none at noon without faults | kept, for dusk and faults |

The whole hour with all that was kept, on seed 21, which nothing was tuned on:

| grid | batteries | on target | infeasible, of 900 | end error, MW | over time, MW |
| --- | --- | --- | --- | --- | --- |
| balanced, 60,000 homes | 60% | 98.8% | 0 | 1.6 | 15.0 |
| the same | full | 97.4% | 0 | 2.1 | 15.2 |
| three-phase, 20,000 homes | 60% | 87.7% | 64 | 15.6 | 27.4 |
| the same | full | 78.3% | 133 | 43.8 | 54.4 |

We expected the three-phase hours to degrade as batteries fill or empty. They do not: the envelopes leave an upward offer
of 350 to 600 MW, and the signal's peaks need 800 MW plus 85 for lapsed homes.

## Absolute targets

A round of higher limits is a step in the baseline, of up to 670 MW at start-up and 90 MW as a cloud clears. The trend
extrapolated it as a ramp. The head now computes the step from its limits. Two seeds each, three shards, after 92 s:

| controller | calm, three phases | under cloud | inaccurate reports, of 600 |
| --- | --- | --- | --- |
| trend only | 91, 84% | 69, 76% | 32 |
| with limit steps | 89, 92% | 74, 74% | 22 |
| and the median step expected of the next round | 94, 91% | 70, 72% | 19 |

We expect the smallest recent step, which lies between the last two rows. A quarter of the deadband gained 2 points for 35%
more frames, and nothing if only periodic corrections had it. A shorter horizon for batteries gained nothing, and one for
the slow kinds cost 2 to 5 points under cloud.

The goals of 95% and 80% are missed. A cloud edge changes its acceleration four times, about 4 s before a correction can
act on each, and most of its intervals miss by 15 to 70 MW. Meters cannot show that earlier.
