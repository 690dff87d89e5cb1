# Volt-var response moves another phase beyond its limit

**Found by** seeds 7013082, 7011209 and 7013139: 1.19 pu where load alone gives 1.075. The audit counted the response as load.

**Cause.** Inverters follow their volt-var curve at any active power, zero included. One phase's reactive power moves the others
through the neutral. No envelope bounds it.

**Fix.** The gateway protocol now requires a home to disable the response, with or without a lease, and to report that in
`capabilities`. Its only reactive power is then the commanded absorption that the rows already charge. The setting never expires, so it
needs no ledger. Until it is reported, [import is reserved](absorption-outlasts-reversal.md). The audit excuses no response.

IEEE 2030.5 has `opModFixedVar`, and says that the reactive mode with the least var should take precedence. The CSIP-AUS client test
procedures require only `opModEnergize` and five active power limits. So that gateway sends 0 var only to a client that declares the
mode. No real inverter was tried. We could not read AS/NZS 4777.2 itself: the utility must check that its connection rules allow this.

**The simulator** keeps every response, unless `fixed_volt_var_fraction` is below 1. At first it disabled them in three-phase seeds. That
removed the failing case from their workload, so it was undone, and the seeds above still fail.

**Cost.** Short scorecard, seed 1, with curves. Homes also lose the curve's relief of a voltage that load alone breaks.

| measure | before | disabled | fixed |
| --- | --- | --- | --- |
| solar curtailed at noon (town, uneven) | 45.7%, 47.9% | 35.3%, 42.6% | 45.7%, 49.3% |
| EV power served at 19:00 | 55.8%, 69.9% | 53.3%, 67.9% | 46.8%, 44.9% |
| intervals on target at 19:00 | 100% | 100% | 100% |
| five real feeders, points above the optimum | 35.1 | 25.4 | 35.1 |
| the same, all polled | 43.0 | not run | 43.0 |

**Open: a response that cannot be disabled.** With every response fixed, 3 of the first 60 three-phase seeds with curves from 13300000
fail the audit, and so do the seeds above. Zero active power already violates, so no limit helps. Only de-energising the inverters would,
which was not built. With the response disabled, those seeds pass.

**Live,** six homes on one phase of a 600 m line reach 1.0889 pu with the response disabled. With it fixed they reach 1.1133, and the run fails.

**[ENWL 2-1's runaway limits](../joint-plans.md#what-remains)** need a measured response, so disabling it removes their cause. `feeders-curves`
had no finding with seeds 1, 7, 21, 22 and 4711. Nor had it with fixed responses, on those and seed 23, which proves no cure for them.

**Tests.** `test_response_on_one_phase_keeps_the_others_in_the_band`, whose `fixed` case is an expected failure;
`test_audit_reports_a_fixed_response_that_breaks_another_phase`; `tests/gateways/csip_aus/test_volt_var.py`.
