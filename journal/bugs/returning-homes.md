# Plans and reports took a lapse to last when a lease was about to end it

**Found by** live runs of `checks.promises`, and by `benchmarks.scorecard dispatch/faults`.

**Cause.** A lapse became certain when its lease ended, and stayed certain until a summary said otherwise. But the cell head itself ends it, with its next lease.

| symptom | trace | fix |
| --- | --- | --- |
| After a pause of all nodes, 10.3 MW for a target of 4 | A resumed cell head first asks for a grant. That summary has online, lapsed homes, and its forecast kept their lapse for 11 s. Their leases followed 0.2 to 1 s later, while other shards offset 265 MW | The plan's range for a home that awaits a lease includes zero, so no setpoint offsets it beyond the target. 1,800 homes: 0.32 MW for a target of 0.2, then 0.20 |
| With that fix, 9.4 MW of setpoints for 4, for 0.1 s | One shard resumed after the others, so the dispatcher had no summary of it, or one without telemetry | For one renewal period after a head was down for a whole lease, every child's range includes zero. 1,800 homes: 0.34 MW for 0.1, then 0.1 |
| The range missed as offline homes returned: -7.1 MW for at most -10.2 | The report came before the telemetry, and the lease before the interval's end | The first leases wait until 1.5 s after that end, and the forecast has their time |
| It missed after the return: +0.54 MW for at most -0.31 | Meters that count returned homes are unusable, so no shard sent a baseline. The dispatcher took that for exact devices, and gave a correction of 3.4 MW no doubt | A field with a response error is never exact |
| Confirmed setpoints were outside the range: 84.5 MW for at most 46.6 | A correction at a known time had no doubt, but a second desk's target ended the interval before it | The range also holds the present setpoints, with the present lapses or those of the interval's end |

**Options for the return.**

| option | result |
| --- | --- |
| the range always allows for a return | Not built again. The shortfall follows from the range, and would be the whole lapse throughout an outage: about 15 MW for a true 0.7 |
| leases at the interval's end | All shards returned at once, with the offset still in force: true power swung to +5.7 MW for a target of -2 |
| **leases 1.5 s later, at a time that the forecast has** | The swing was +2.9 MW. Returning homes stay on their defaults for up to 5.5 s longer |
| the same, but plans already count those homes | Their neighbours' limits fell within the interval: -0.82 MW for a range that ended at -0.72 |
| the same for cells without an online home | Their range already allows for no lapse, and the delay cost an interval |
| the same for homes with a delay of 8 s, which keep going offline | The mean error of `expected_mw` rose from 0.85 to 1.85 MW |

**Weather over scattered cut-off cells** counted as mostly independent, so the range omitted a cloud over exactly those cells, which 0.5.0 held. That rule is deleted.
The cost is a shortfall as large as their lapse while they are cut off, as for any other cut.

**Tests:** `tests/acceptance/test_returning_homes.py`.
