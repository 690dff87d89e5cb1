# One control path, and spans in place of special cases

It replaces the mechanisms of [one-estimator.md](one-estimator.md), [false-reports.md](false-reports.md) and
[stalled-shards.md](stalled-shards.md). Figures are from virtual time unless marked live. "Before" is 208175d.

## The problem

Three paths changed a home's setpoint: the dispatch, a cell's revision, and the tracking loop. Several modules wrote
what a home was believed to hold, and each failing seed had added a rule. The range still missed the true power in 15%
of the intervals of a mass reboot, and of a cut under a cloud. The errors there are common to many homes, and the range
added them as independent.

## Options

| option | outcome |
| --- | --- |
| Keep the rules and widen the range by a factor | Not built: a common error grows with the homes, and an independent one with their root, so no factor fits both |
| Add every home's extremes | Not built: at 3 million homes the range is the fleet's capacity |
| One span per home, with common causes added linearly and the rest in squares | Chosen |

One record (`cell/evidence/`) holds what was sent, acknowledged and read. A pure function turns it into spans. The
dispatcher clears the standing target again each second and sends the difference, so a correction is a dispatch.

## Both estimators on the same seeds

Basic seeds 0 to 79; powers in W per home.

| measure | before | spans |
| --- | --- | --- |
| failing seeds | 0 | 0 |
| intervals on target | 49.5% | 51.1% |
| range holds the true power | 97.4% | 96.1% |
| width of the range | 925 | 1,014 |
| error of the expected power | 120 | 144 |
| shortfall understated | 45 | 33 |
| shortfall overstated | 74 | 188 |

On these small fleets, whose seeds the old rules were fitted to, the spans are less accurate. They understate the
shortfall less, and overstate it more by design. In the scorecard's fault runs the range holds in 95 to 100% of intervals
(30,000 homes), against 85% in the worst two before (300,000 homes). Not waiting for slow homes took the 99th percentile
of latency from 1,787 to 403 ms on the same two sizes.

## What went wrong

- **Clearing again only for absolute and infeasible targets.** Homes that return also need a correction that only the
  dispatcher can size. Every target is now cleared again.
- **Correcting 1 s ahead of a predicted lapse** overshot by 63 to 91 kW where a test allows 50. Corrections now run half a
  period out of phase with the targets.
- **Giving up on a silent gateway after 0.5 s.** One lost acknowledgement then made its cells unavailable. A gateway that
  has answered nothing is awaited until shortly before the cutoff.
- **Doubting a reboot for every unheard home.** Only homes that a gateway reports offline may have rebooted.
- **Adding independent doubt to the shortfall** overstated it 2.5 times as much and fixed no seed.
- **Putting each home's delay into its expiry** made the plan worse. It now only widens the range.
- **Taking a cut home's weather from its own shard.** Live, a shard without readings had no weather, and `baseline_mw`
  missed in 2 of 13 checks. A cut home now starts from its own last reading and follows the other shards' weather.
- **Taking a lapse's reach as limit minus default.** A default can be -1 MW, which only means "generate nothing". On three
  phases the range was 3,082 MW wide and the mean shortfall 69 MW, scaled to 3 million homes. Bounded by the devices, they
  are 75 and 22 MW.
- **Reporting the mean as delivered on a plant of 50 homes.** One device is a tenth of such a target. Of 40 wide seeds that
  failed, 31 still did with one device added to the common doubt, and 6 with it taken from `delivered_mw`.

## Not solved at that time

[small-plants.md](small-plants.md) continues from here.

- Basic seeds 2485 and 4238 fail: events after the report make too many intervals inaccurate.
- Live on the city, the median error of `expected_mw` was 13.5% upward, against a limit of 10%.
- While limits still grow after start-up, a report can miss its range: the first one of `after-infeasible` has
  15.9 ± 0.4 MW for a true 18.6. No estimate includes that growth. Its reports at 8 and 12 s hold the true power in
  their ranges, but overstate the delivery while homes on slow links lapse.
- That case then reports a shortfall of 5.4 MW for a true 1.6, where its test allows 4.1. The expected power is within
  0.6 MW, and the rest is common doubt at its pessimistic end.
- Direct and polled upward capacity are not additive. In the test of caps, the polled homes' estimate reaches the stated
  91 kW, and the direct homes' offers then fall from 390 to 357 kW. The probable cause is a new plan for the lower load.
- `delivered_mw` omits a correction towards the target that is not sent yet. In the test of clipped power it is 4.16 MW,
  which equals the acknowledged setpoints. A correction follows 80 ms later, and the meters then show 4.32 MW.
- On three phases 82% of intervals are on target, against 49% before.
- A report describes the end of its interval, so it counts corrections not yet sent. A newer target can replace them.
