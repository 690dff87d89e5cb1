# False reports on small plants, and after failovers

It continues [spans.md](spans.md). All figures are from virtual time, one run each. MW are scaled to 3 million homes.

## The problem

About 2% of fresh seeds had a false report. We split the error of each inaccurate report in 24 such seeds by home,
against that home's true power.

| cause | example seed | change |
| --- | --- | --- |
| The range held, but the shortfall ignored independent doubt. On 12 homes, one offline charger is a quarter of the target | 7200203 | doubt beyond 13.3 W per home plus 2% counts as shortfall |
| A new cell head gave inherited homes a range of 1.1 times their mean lapse | 7200609 | the digest logs each cell's largest range |
| A default of -1 MW plus the inherited margin was still negative, so the lapse vanished. It also caused the missed zero targets on three phases | 7201267 | inherited defaults are at least 0 |
| The range took the newest limit that was sent, which a slow home never received | 7200261 | it takes the ledger's charge |
| A home had timed out on its setpoints, and no telemetry had shown the reboot yet | basic 4238 | such a home may have rebooted |
| A child that stopped answering lost the doubt of its last outcome | 7200387 | its parent keeps that doubt |
| Offers fell under an infeasible target | 7200055 | `delivered_mw` allows for the largest recent fall and one device, less spare offers |
| The audit required `delivered_mw` to include old setpoints behind a silent gateway | basic 4369 | see below |

Others came from the caps of polled homes (7200358), and from an oscillating control loop (7201119).

## How much doubt is shortfall

A report changes no setpoint, so each rule was applied to the same records of 136 fresh seeds, before the other changes.
Each counts all independent doubt, beyond the precision above.

| also counted | inaccurate reports | seeds over half of the audit's limit; over it | overstated shortfall, W per home |
| --- | --- | --- | --- |
| before | 12.9% | 19; 5 | 175 |
| only the audit's change | 12.3% | 16; 5 | 175 |
| half of the bias | 14.1% | 28; 1 | 240 |
| half of it, and at least one device | 10.1% | 15; 1 | 246 |
| the whole bias | 8.3% | 10; 1 | 301 |
| the whole range | 4.9% | 4; 1 | 438 |

The whole bias overstated transients of the town: a shortfall of 7.5 MW for a target of 5 MW that was met, unscaled.
A cap that grows with the root of the homes was too low for 30 homes at 2 kW a home, and too high for the town at 5 kW.
So at most 50 kW of bias counts. The whole range would discount an ideal plant that meets its target exactly.

With all changes, seeds 8102000 to 8102899 had 4.9% inaccurate reports. Ten were over half of the limit, and none over
it. The range held 98.3% of the time. The shortfall was understated by 8 W per home, from 26, and overstated by 415,
from 175. A healthy town reports a mean shortfall of 2.1 MW, and 3,000 homes 6.0 MW, against a tolerance of 8.8.

## Larger plants

| change | case | before | after |
| --- | --- | --- | --- |
| A ramp's error counts as shortfall | `cloud`, 6,000 homes, seed 9053: inaccurate of 150; mean shortfall | 30; about 9 MW | 14; 60 MW |
| A ramp may also end halfway | the same | 14; 60 MW | 6; 98 MW |
| `delivered_mw` includes corrections against the target | `cut-devices`, `cut-feeders`: inaccurate of 60 | 5, 4 | 0, 0 |
| Homes that left together may return together | `mass-reboot`: the range holds | 96.7% | 98.3% |
| The plan ignores the link delay in the earliest expiry | `intermittent-lapses`: mean error, unscaled | 1.07 MW | 0.45 MW |
| Doubt from link delays alone is independent | `after-infeasible`: largest shortfall, unscaled | 4.5 MW | 3.2 MW |
| The range includes the last rise of the offers | its first report, for a true 18.6 MW | up to 16.3 | up to 28.7 |
| Unobserved cells approach the mean as the sky becomes uniform | a cut gateway as a partial cloud clears: error, unscaled | 2.6 MW | 0.2 MW |

The two changes for link delays were measured together. Under cloud the true mean shortfall is 38 MW, so reports now
overstate it, which [cloud-ramps.md](cloud-ramps.md) had declined. We chose that over a broken P4.

## What failed

- **A cell's summed range, in equal parts.** The one home that stayed offline had more than its part (7200387).
- **A reboot for every home without an acknowledgement.** One lost frame doubled the shortfall.
- **A discount that could pass zero.** Live, 7 of 59 reports had a `delivered_mw` of the wrong sign.
- **A ramp's error without a bound.** It reached 574 MW on 14 homes (8103276). The offers now bound it.
- **No confirmation polls on slow links.** Homes stopped alternating with offline, but the error rose to 1.20 MW.
- **Gaps between a slow home's leases, from the age of its reading.** The error rose to 4.4 MW: that age is not a delay.

## Changed checks

- The audit counts a cell that a dispatch never reached as out of reach, in both directions. Before, no report could
  pass both it and the check of claims. Alone, it cleared 4 of the 24 seeds.
- The test of clipped power compares with the true power at the report, and not after the next correction.
- A span keeps setpoints for `settle_s` beyond their expiry.

## Not solved

- Seed 8052506, the one failure in a sweep of 3,000, overstates its reachable homes by 1 kW for six calm intervals.
- In the exact field, `delivered_mw` still omits corrections against the target, which no home has been sent.
- A cut cell's whole range of weather is shortfall: `cut-devices` reports a mean of 361 MW for a true 27.
- On 30,000 three-phase homes the range is 89 MW wide.
