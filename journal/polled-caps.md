# The part of a target that polled homes take

## Problem

The wire had generation and load caps, and no head sent them. With 70% of the battery-less homes polled, `town`
could reach only 54 of a target of 80 MW. Seeds 847, 1737 and 1979 failed their check of recovery for that reason.
Removing polled homes from the audit's feasible range would have hidden it.

## Who decides

| option | for | against |
| --- | --- | --- |
| each cell head splits its share (not built) | no change above it | a cell of only polled homes cannot offset them, and the control law would need a fourth kind with a 300 s delay |
| **the dispatcher picks one fraction, and clears the rest among direct homes** | the fraction travels in `PlanTerms`, which cells already log; the closed loop is unchanged | one more column in every forecast |

The slow part is the *least* target of a poll interval, not a mean, which would keep caps after the target had
reversed. A first version had no other bound. When -80 MW fell to -5, direct homes could offset only 21 of 29 MW.
That is unavoidable for power that the target needed, so only the optional part was bounded. That part has
[since been removed](bugs/polled-cap-outlives-target.md).

## Which homes

`town`, realistic field, -15 MW for 1,500 s, a cloud over half of the solar for 400 s, one run each with seed 3:

| caps | mean error of reports, kW | mean width of the range, MW | curtailed by dispatch, MWh | on target, of 375 |
| --- | --- | --- | --- | --- |
| none | 195 | 1.15 | 3.10 | 302 |
| an equal fraction of every home | 268 | 4.34 | 3.44 | 300 |
| **whole offers, in turns** | 218 | 2.32 | 3.12 | 288 |

A cap is absolute, so with equal fractions every home's change of weather is an error. We expected a larger gain
from turns, and they did not raise the score. We kept them for the range and the curtailment, and because a cap of
0 is easy to verify and suits chargers. Their cost is that a capped home buys its load for the length of its turn.

Without polled homes that run has 361 on target. The difference arises in the 400 s after the cloud has left, with
or without caps. The network curtails 7.0 MWh against 4.5, so we suspect the [envelopes](lease-horizons.md); that
is not confirmed.

## What the head knows

It first inferred each home's limits from its settled lease, and its expiry from the last round. Gateways know both,
so they now report the fetched lease, and a new head needs no log of it. On a generated regulation signal (seed 2,
300 intervals), the error at the interval's end was:

| change | error, kW | on target | unforced lapses |
| --- | --- | --- | --- |
| before | 122 | 124 | 235 |
| `kind_change_w` omits polled homes, so their cells give feedback for solar; fetched limits | 102 | 175 | 209 |
| fetched expiries; a home is offline after two missed polls | 30 | 284 | 0 |

Other changes to the estimator arrived between these rows. The lapses came from the simulated gateway, which
reported a home offline after one missed poll and then had no lease for its next. The CSIP-AUS gateway waits for two.
A lapse after two missed polls counts as forced.

## Failures

- `polled_mw` first included the fetches that were due within the interval. The checker refused that in 43 of 101
  seeds. They now count in `expected_mw` only.
- Subtracting the fallback from the target before choosing the fraction left caps too small when lapsed homes
  returned (seed 1737). Ignoring it overshot by 73% in `polled-homes-return`. Each cell head now subtracts the
  polled homes' lapses that it expects half a poll interval ahead.
- A lapsed home got its cap one poll after its lease (seed 1979). It now fetches both together.
- A feeder counted all homes of a cut-off cell as lapsed after 20 s: 20 reports in a row said -6.0 MW for a true -4.0.
  Their polled part is now a second holder with its own expiry. While that is in doubt `expected_mw` omits it,
  and was up to 2.4 MW off inside its range.
- Baselines of polled homes were minutes old, so a cloud took an absolute target of 1 MW to 0.85. They now follow
  the direct neighbours' solar, and it stays within 4%.
- With 600 homes, of which 40% ignore caps, unverified caps understated the shortfall by 56 kW in 8 reports in a row.
  `polled_mw` now omits their independent error. That was not enough: the prior counted only the direct devices
  already listed as unresponsive, and now also has the closed loop's gain.
- In NumPy, a round of 250,000 homes took 30 ms without caps and 120 ms with them. With kernels it takes 14 and 25.

## Five seeds that failed the recovery check

All five ended off target with polled homes, so we assumed one cause in the caps. Printing each home's true change
beside the head's estimate showed five causes, and caps in only two of the seeds.

| seed | cause | result |
| --- | --- | --- |
| 3618 | A cap was computed from the home's fetched export limit, 5,740 W, but arrived with a lease of 937 W. It made no change, where 4.4 kW was expected. | Fixed: offers, new caps and their forecast use the limits that were sent. Held caps still use the fetched ones. |
| 6476, 6344 | A new head divided the digest's lapse change among homes that were reporting their own: 4.0 kW for a true 11.3 in 6344. | Fixed: it uses their readings once the gateway has reported a fetch. That alone gave 7.6 kW. |
| 6344 | The lapse change used the default that the ledger charges, 1,500 W, while three homes were on 746, 0 and 0 W. | Fixed: a lapsed polled home counts with the default that it reports. The estimate is now 11.3 kW. |
| 2625 | The load of the only capped home fell by 596 W within 1.5 s after its poll. The home was at its export limit, so its baseline fell too, and the cap's change with it. | Not fixed: no reading shows it for 16 s. The true power is inside the reported range. |
| 2376 | Two model changes took effect 8 s apart, in the last 12 s. Each replaces the simulated gateway, which serves the homes that are due before it has a lease for them. Six homes lapsed after two such polls, and the head expected their return at the second. | Not fixed: it is a defect of the simulator, as the CSIP-AUS gateway keeps leases across versions. The seed passed in an experiment that delayed those polls until the first lease. |

A round's caps are chosen from the previous round's limits, so a limit that moves in the round before a fetch still
changes the cap's effect. The next forecast includes that, and direct homes offset it.

With the three fixes together, the last 12 s of 210 other seeds with polled homes went from 95.4% to 97.7% on target.
14 seeds improved and one got worse. The first 300 seeds with polled homes all pass.

Seeds 7306 and 9667 had failed too, and pass since; we did not isolate why. Seed 9991 still fails: a polled home
lapses after a model change in the last 12 s. It passed in the same experiment as 2376.

## A home that was never verified

In one run of the py20305 test, the inverter held its cap for 60 s while reports kept its power unconfirmed. Verification
needed a reading from 0.9 poll intervals after the newest fetch, and each renewal restarted that time. So a client that reads
just after each fetch is never verified. That phase is inferred, because the run kept no reading times. The time now counts from
the first fetch of an unchanged cap.
That rule has since been replaced by the higher of the previous and the held cap, which also verifies a changing cap (seed 8004028).

My first guess was that the gateway had lost its estimate of the available solar. The reports' unconfirmed 5 kW refuted that.
