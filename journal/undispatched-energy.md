# A baseline from the devices' undispatched energy

**Status.** The product does not have this yet. The design passes the twin test as a prototype, `benchmarks/alternatives/undispatched_devices.py`, except for chargers.

**Problem.** A device's baseline is its preferred power at its present energy. A full battery that a dispatch has discharged prefers to charge, so not charging
[counts as delivery](bugs/upward-dispatch-lowers-baseline.md). Call a home's preferred export, less what it would prefer without the dispatch, its *rebound*.

## Measurements

The difference from the [twin run](usual-lapses.md), in mean W a home: 1,500 homes from noon, one seed. Each case settles within 3 W of its request in every column.
The tolerance is 3%, or 2 W a home. Bold figures are outside it.

| case | requested | today | rebound from the devices | from the head | from the head, with undispatched demand |
| --- | --- | --- | --- | --- | --- |
| `up-full`, 15 minutes | 170 | **59.4** | **176.7** | **176.7** | 169.3 |
| `up-full-2h` | 170 | **15.4** | | 173.9 | |
| `up-full-with-zeros`, one a minute | 158.7 | **55.6** | **165.8** | **165.6** | 157.7 |
| `up-full-taper-60` | 170 | **22.9** | **180.1** | **180.1** | 167.7 |
| `up-full-taper-900` | 170 | **111.0** | 174.1 | 174.1 | 168.6 |
| `up-full-polled` | 170 | **61.2** | **175.5** | **173.0** | 166.4 |
| `up-full-failover` | 170 | **60.6** | **177.8** | **177.6** | 169.4 |
| `regulation-full`, an hour | 37.9 | **-20.3** | **42.8** | **42.5** | 38.1 |
| `regulation-half` | 37.9 | 37.7 | | 39.8 | 39.7 |
| `up-half` | 170 | 168.6 | 168.6 | 168.6 | 168.6 |
| `down-half` | -300 | -301.2 | | -301.2 | -301.2 |
| `up-half-2h` | 170 | **112.0** | | 169.0 | |
| `down-half-2h` | -300 | **-238.0** | | -295.5 | |
| `churn-up`, realistic field | 170 | 170.4 | 170.4 | 169.1 | 169.2 |
| `up-chargers` | 170 | **163.8** | 169.9 | **163.8** | |

The first column is `python -m checks.twin`. The others are the prototype with `devices --real-demand`, `head --real-demand` and `head`. Empty cells were not run.

## The design

1. **The head integrates each battery's undispatched energy** from its reading at the first target. That battery's wish is the real one's while no limit clips it, and else the load less the sun.
2. **It learns the limits.** Two tapered readings of one battery give the taper, and the median over the shard applies to all. One tapered reading then gives that battery's full energy.
   The cells' `stored_wh` and `storable_wh` give the mean of the others. This needs `battery_energy_wh` in every round; today it comes only in some.
3. **Both powers are clipped to the home's envelope,** and their difference is its rebound.
4. **The rebound takes the path of a certain lapse:** less in `Offers.baseline_w`, more in `fallback_w`, the forecast and the estimates. Plans then offset it, and final values include it, with no change above the cell head.
5. **Envelopes are planned from the undispatched ranges.** A discharged battery can absorb its roof's power, so its home needs less, and neighbours get that room. Their curtailment fell by
   11 to 14 W a home, which the twin shows as delivery and no baseline inside the real envelopes can.

## Wrong guesses

- That the head cannot match the devices, because it knows neither taper nor reserve. With step 2 the two sources agree within 0.3 W in the six cases of full direct batteries. So gateways need no change.
- That a baseline with the true undispatched energy must match the twin. It was 2 to 6% off, and 13% under regulation. At 16:00, when no envelope binds, it was within 0.2%, which led to step 5.

## What the product still needs

| part | note |
| --- | --- |
| the audit's truth | `DeviceCopies` is the model, but it copies all equipment. It needs only a second energy for each battery and vehicle, and their preferred powers in `compute_true_baseline_w` |
| start and end | from a resource's first target that is not zero until 300 s after its last, also for a shard that gets no share and for polled blocks. The prototype never ends |
| the log | the undispatched energy and the full energy of each battery, the taper and the time of the last target. The prototype keeps them through a failover for free, and has no model change |
| step 5 | the prototype replaces both ends of the range. That lowers a full battery's import request, and raises an empty one's export request, so check the offers. No audit of the network was run |
| ranges | nothing bounds the rebound's error. It was 1.8 W a home in `regulation-half` and 4.5 in `down-half-2h`, where full energies are estimated |
| reports | `fallback_mw` would include the rebound, and `delivered_mw` and `metered_mw` the power that offsets it. In `up-full` that reaches 260 W a home, more than the target. It probably belongs in `delivered_mw` |
| capacity, history | `sustained_w`, `recovery_wh` and the counters' `change_ws` are uncorrected. The sampled twins of `battery_sample.py` can then go |
| chargers | telemetry has no vehicle's energy, so the head learns when the twin would have finished only once the real one does. This needs a field from the gateway, or a range |
| gateways without `battery_energy_wh` | no rebound can be estimated for each battery |
