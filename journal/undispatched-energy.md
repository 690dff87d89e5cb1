# A baseline from the batteries' undispatched energy

**Problem.** A device's baseline was its preferred power at its present energy. A full battery that a dispatch had discharged preferred to charge, so not charging
[counted as delivery](bugs/upward-dispatch-lowers-baseline.md). Call a home's preferred export, less what it would prefer without the dispatch, its *rebound*.
[The manual](../docs/dispatch.md#rebound) has the rules.

## Measurements

The difference from the [twin run](usual-lapses.md), in mean W a home: `python -m checks.twin`, 1,500 homes, one seed. The tolerance is 3%, or 2 W a home, and bold figures are outside it.
Empty cells were not run. The cases of one and two hours, except `regulation-full`, ran before the last correction of the estimate between readings.

| case | settled | before | rebound offset | and envelopes from undispatched needs | the audit's truth |
| --- | --- | --- | --- | --- | --- |
| `up-full`, 15 minutes | 169.2 | **59.4** | **177.9** | 170.0 | 169.1 |
| `up-full-2h` | 169.9 | **15.4** | | 169.0 | 169.9 |
| `up-full-with-zeros` | 157.9 | **55.6** | **164.6** | 159.0 | 157.8 |
| `up-full-taper-60` | 169.5 | **22.9** | **179.8** | 171.7 | 169.4 |
| `up-full-taper-900` | 169.5 | **111.0** | 174.6 | 171.6 | 169.4 |
| `up-full-polled` | 169.5 | **61.2** | **175.4** | 171.2 | 168.8 |
| `up-full-failover` | 169.2 | **60.6** | **178.5** | 171.2 | 169.1 |
| `regulation-full`, an hour | 37.7 | **-20.3** | **42.1** | 37.8 | 37.7 |
| `up-half-2h` | 169.9 | **112.0** | | 168.3 | 169.7 |
| `down-half-2h` | -299.9 | **-238.0** | | -291.5 | -300.1 |
| `up-nearly-full` | 169.7 | | | 169.5 | 169.9 |
| `up-mixed`, an hour | 169.9 | | | 168.1 | 169.4 |
| `churn-up-full`, realistic field | 168.3 | | | 167.8 | 168.5 |
| `down-empty` | -299.9 | | | -299.7 | -299.7 |
| `up-chargers` | 170.0 | **163.8** | **163.8** | **163.8** | 169.9 |

The scorecard's seed 1. The later figures include other changes of the same day, and the truth is stricter.

| row | on target, before | after | error at the interval's end in MW, before | after | mean range in MW, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `regulation` | 96.7% | 96.7% | 1.94 | 1.94 | 34.0 | 33.3 |
| `regulation-full` | 80% | 86.7% | 6.23 | 7.76 | 39.3 | 52.1 |
| `regulation-three-phase` | 92.7% | 92.7% | 3.25 | 3.26 | 46.1 | 45.4 |
| `regulation-three-phase-full` | 60% | 62.7% | 35.8 | 48.8 | 76.6 | 94.5 |
| `regulation-real` | 98% | 98% | | | | |
| `cloud` | 64.7% | 64.7% | | | | |
| `absolute-three-phase` | 93.7% | 90.6% | | | | |

The audit found nothing in any row. Capacity for an hour is 94 to 96% of the largest hold.

**Cost** (`python -m benchmarks.rebound`, CPU time on a busy machine). For 250,000 homes with 41,700 batteries, the kernel takes 3 to 4 ms a round, also when idle; the worst of six runs had 7.
During a dispatch, every second round logs about 280 kB, which takes 2 ms to pack. A poll for device readings has one more array.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| who estimates | the cell head | the devices: every gateway would need a model of its battery. A prototype of both agreed within 0.3 W a home (`benchmarks/alternatives/undispatched_devices.py` in commit afa3ceb1) |
| its path to the dispatcher | a field of `Forecast` and `Estimate`. `Offers.baseline_w` stays the meters' baseline, so absolute targets clear as before | that of a certain lapse: `fallback_mw` would exceed the target, and opposite signs would cancel in the range |
| envelopes | only the allocation's claims use the undispatched need. Rows, reserves and relief keep the real one | replacing the ranges, as the prototype did: the relief of an undervoltage would count export that a charging battery does not make |
| a battery's full energy | the new optional `battery_storable_wh` | an estimate, which remains for other gateways; see below |
| the end, in the audit | `Setpoints.is_zero_target`. The energy and the powers are the simulator's own | setpoints alone, which a target of 0 keeps above zero. The scenario's desk, which misses blocks and other clients |
| recovery after the end | a third energy, `earlier_deficit_wh`, so `recovery_mwh` keeps its meaning | 0 from the end on |

## Wrong guesses

- That a uniform prior would do for a full energy that no taper has shown. Few batteries are nearly full, so a high energy is evidence of a high full energy. With default charges at noon, the
  estimate was 45% too high after 15 minutes, and `offline-churn` met 126 targets of 225 for the 201 required.
- That logging every minute would do. A new head applies the present wish to the whole gap, and in seed 7 that left 26 Wh in each battery's deficit. It is now every 8 s.
- That a battery's reported scale is constant. The simulator draws new gains at a model change, and 2% of a full battery then looked like a deficit of 3 kW. A step of the full energy now moves the undispatched one too.
- That a reading without the energy needs no integration. It gave false deficits under frequent failovers (seed 58000014 with resources and variants).

## What remains

- **Chargers** have no rebound, in the product or the audit. With 150 chargers in 300 homes at 19:30, the second quarter of an hour settles 100 kW for a true 80.
  Telemetry has no vehicle's energy, so the head sees that the undispatched vehicle would have finished only after its final values have closed.
  The expected rebound is the withheld energy times the rate at which vehicles finish, which the head could learn. Each true step is 7 kW, so small plants would need much wider ranges. This was not built.
- **`down-half-2h`** is within 3%, but the ranges of its last six rows exclude the twin. The audit agrees with the settlement, so the two runs' envelopes probably differ: requests and rows follow the real batteries.
- The efficiency is assumed, and the simulator has the same 95%. Another value was not measured. Nor does any range cover a change of weather while a shard has no head.
- A battery that moves to another shard gets an imputed deficit, and none if that shard has no dispatched battery. A failover in a dispatch's first 4 s forgets that time.
- A home's backfill in history has no rebound.

## The live check of promises

No frame shows the rebound, so three checks of `checks.promises` allow for twice the run's largest `rebound_mw`: metered power, setpoints against the target, and zero targets.
That is 3 kW on the town, beside targets of megawatts, and nothing without a rebound. Two mutations grew by that allowance. It rests on the product's own figure, which only the seeds' checker bounds.
