# History's energies are wrong when heads change while targets do

**Found by** an independent test of the core: up to 24% under frequent faults and model changes.

**Cause.** A head averages its rounds in memory, and sends them with its next sample. A failover or a model change discards them, and
[a neighbouring sample counts instead](failover-loses-dispatched-energy.md), for about 12 s each time. That sample had other targets.

**Measured** on 300 virtual homes with random targets, as the error of `dispatched_wh` in one period, for two seeds:

| in the period | a target every 4 s | every 24 s | `estimated_s` |
| --- | --- | --- | --- |
| no event | -0.1%, 0.0% | +0.1%, 0.0% | 0 |
| six failovers | +7.5%, +11.9% | -0.2%, +17.9% | 74 |
| five model changes | -3.6%, +10.0% | -0.4%, -4.2% | 49 |

**Open.** A dead head's readings exist nowhere else. Sending each round to the replicas would triple the samples, and was not tried.

**Test:** `test_dispatched_energy_follows_changing_targets_through_new_heads`, an expected failure.

**Cost.** None, because no fix is in the product.
