# Leases from the measured state

## The problem

Every lease covered the year's worst load on the worst phases. On the four ENWL feeders and on Melbourne's, that
load alone gives 0.75 to 0.87 pu and 1.105 to 1.16 pu, so every limit was zero. A controller that knew every load would
curtail 15% of solar there.

## Options, offline

`python -m benchmarks.alternatives.measured_envelopes` closes the loop on dense matrices, from 09:00 to 15:00.

| rule | 1-1 | 2-1 | 3-1 | 14-1 | Melbourne | highest pu | phases lapsed, after the response |
| --- | --- | --- | --- | --- | --- | --- | --- |
| perfect information | 11% | 24% | 13% | 14% | 11% | | |
| measured load | 56% | 79% | 82% | 72% | 61% | 1.080 | 0.995 to 1.084 |
| credit, all changes at once | 40% | 75% | 82% | 65% | 34% | 1.089 | 0.995 to 1.096 |
| **credit, one change at a time** | 20% | 40% | 27% | 30% | 24% | 1.094 | 0.965 to 1.099 |
| the same with a 6 kW step | 16% | 36% | 21% | 25% | 18% | 1.097 | 0.965 to 1.099 |
| with 10% reactive power | 18% | 42% | 23% | 29% | 8% | 1.095 | 0.973 to 1.098 |
| with 20% reactive power | 17% | 92% | 27% | 56% | 2% | 1.095 | 0.976 to 1.098 |
| 20% reactive power, no credit | 77% | 92% | 91% | 92% | 74% | 1.063 | 0.984 to 1.075 |

- **The lower limit binds export.** We expected only the upper one to. If one phase lapses while two export, and
  a shower starts on it, that phase falls below 0.94 pu, and no exporting home can see that. Covering both at once
  leaves credit almost nothing (row 3). We first covered either one, and [later both](lost-credit.md).
- **The step is 12 kW** because single homes of the one-minute profiles step by 10.6 kW by day and 11.8 kW at
  most. A planning diversity of 7.2 kW is too small for them.
- **Reactive power is not in the product.** Through the neutral's resistance, a var lowers another phase, and it too
  can lapse. It gains 16 to 22 points behind Melbourne's reactive supply, and shuts down the longest feeder. It is
  worth building only as an allocated, charged quantity.

## Options, in the product

`python -m benchmarks.curtailment --seed 77 --hours 9 11 13 --minutes 10`, in points above the optimum, as the mean of five
feeders. We had tuned on other seeds. No run had a violation.

| option | gap | highest pu | horizons outside the change bound, of 315 |
| --- | --- | --- | --- |
| measured state alone (`voltage_credit = false`) | 68.3 | 1.070 | 1 |
| **with credit and the local response** | 18.4 | 1.092 | 1 |
| and `load_step_kw = 6` | 15.5 | 1.094 | 10 |
| and `policy = "max-total"` instead | 12.6 | 1.095 | 1 |

The goal was 12. Fairness costs 6 points, and the step most of the rest. We kept both: the smaller step is known to be
false for these loads, and `max-total` leaves the far homes nothing.

## What failed on the way

| attempt | result | fix |
| --- | --- | --- |
| credit as one constraint with a kink | the price iteration did not converge; Melbourne 59% | two nearly linear constraints, with and without export: 39% |
| the allocation's usual tolerance of 0.15 | 2 to 6 points more | 0.04 with three phases |
| requests equal to available solar | room for every home's load to stop: 21.9 points | constrained cells ask for net export: 18.8 |
| a lone cell's required band, kept by its feeder | it blocked its own export; 3-1 at 55% | only cells with neighbours require one: 42% |
| exempting only the bound at zero export | export could never start to earn credit; 3-1 at 91% | export may replace the step, up to the limit |
| each cell's whole budget on one MV phase | three-phase `town` curtailed 77% at noon | measured imbalance where all homes respond, and a credited required band: 37% |
| exemptions of 0.000075 pu in the cell and 0.0002 in the feeder | the audit found corners 0.00013 pu beyond load alone | 0.00003 and 0.00004 |
| bisecting a new feeder head's inherited grants | one 64th of the way to a very wide default band cost 25% of export for 20 s | fit the bands directly: 8% for 8 s |

## The model check

`tests/lease_model/measured_state.py` runs the production ledger under a moving disturbance, lost frames and failovers. It
was written after the kernels. Rule 6 needs no change: worse conditions act like a smaller grant. The search is safe without
credit (1,355 states) and with it (3,663). It finds a counterexample for a bound shorter than the lease, for credit without
a response, and for credit computed from the limits, which is not monotone.

## Cost

One live minute of `cloud-edge` each, side by side on a busy machine, in CPU-seconds:

| run | control | fleet |
| --- | --- | --- |
| Ruvela, 0.2.0 | 21.8 | 22.5 |
| Ruvela, `measured_state = false` | 44.6 | 33.4 |
| Ruvela, default | 45.0 | 34.3 |
| three-phase `city`, a tenth of Ruvela | 40.3 | 38.0 |
| the same alone, once the audit tries a corner's own load-only flow before all 30 | 37.9 | 13.5 |

The measured state is not what doubled the control CPU. Three-phase cells are optimised in most rounds, because credit moves
with every reading. Merging route-only buses took the ENWL feeders from 906 to 2,348 buses down to 117 to 361.

## Left open

- **Import on weak three-phase feeders is near zero.** The bound on load plus a 12 kW step reaches 0.94 pu while true
  voltage is at 1.01. Import thresholds would allow charging, but a shower would then cause a short real undervoltage.
- One cell in that state stops that direction for its whole feeder. On two skewed grids it also stopped export.
- The feeder takes no credit for load against export.
- Balanced cells under a narrow source band are not anchored to measured voltage. The backstop covers them.
