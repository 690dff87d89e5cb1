# The audit checked lapsed limits without their absorption

**Found by** the run of 30,000,000 homes: after a power loss of all nodes, a cell of 654 homes was at 1.105 pu "in the worst case of the held envelopes".

**Cause.** It is an error of the audit. A check covers each home's largest limit since the previous check, with the ratios of absorption at its own time.
No round, and so no check, ran in the outage. Leases lapsed in it, and the homes stopped absorbing once they had settled on their defaults. The first check
afterwards combined the old limits with no absorption. Growth at any one home then made that a violation.

**Trace.** Feeder 1690 of seed 77123 ran alone with the same loads, and all nodes were killed. That check was forced, because no limit grew in these four runs.

| outage, s | homes of the cell that lapsed; that still absorbed | worst case, pu |
| --- | --- | --- |
| 24 | 632; 376 | 1.095 |
| 26 | 636; 110 | 1.102 |
| 28 | 639; 34 | 1.103 |
| 32 | 639; 0 | 1.104 |

Every other round stayed below 1.091 pu.

**Fix.** A limit that has lapsed in the round keeps the ratio that it had. A home that is still leased counts with its present ratio.

**Cost.** One more copy of the ratios. **Test.** `test_limit_keeps_its_absorption_only_if_it_has_lapsed_with_it`.
