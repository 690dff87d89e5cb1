# Simulated homes timed a delayed frame too generously, which hid chronic lapses

**Symptom.** A simulated home kept only its newest token. If a later poll preceded a delayed frame, it counted the lease from the gateway's token, not
from its own earlier request. It now keeps its token as of each gateway token of the last 16 s.

**What that showed.** With delays of up to 8 s and no lease extension, homes with a delay above 3.5 s lapse in every round. The plant delivered -7.2 to
-10.4 MW for -5, with `expected_mw` near -5.

**Cause.** The head presumed that a lapsed home takes its next lease, until telemetry denied that. It forgot the denial whenever the home reported a lease or
seemed offline, and a slow home does one of those every few seconds. So it counted 0 to 3 MW of lapses for a true 6.5.

**Fix.** `evidence/lease_series.py` presumes that only at the start of a series of leases. Statuses then showed 5 MW: a poll samples one phase of the
round, and a home that seems offline misses a lease. The meters supply the ratio of the true to the reported lapses.

Six runs of 3,000 homes, a third of them on such links, with a target of -0.5 MW. All rows have the series. Errors are means, in kW.

| option | no extension: tracking, `expected_mw` | unreported overshoots | default extension: tracking, `expected_mw` |
| --- | --- | --- | --- |
| statuses only | 201, 178 | 52% | 61, 53 |
| a ratio that only adds lapses | 176, 159 | 27% | 61, 53 |
| **a ratio both ways** | 182, 170 | 27% | 51, 38 |
| adding only, and a lease counts as ended if the reading precedes its expiry | 184, 210 | 9% | 66, 58 |
| adding only, and no confirmation polls for failing homes | 229, 207 | 23% | 52, 48 |

**Failed.** Replacing those homes' estimate with the metered change was as accurate once steady. But slow homes' readings lag by 8 s, and the range
missed for up to four intervals as the lapses began: -14.5 MW for -5.

**The first interval after an infeasible target** passed its target by 83%, where lapses explain 44%. Slow homes returned with a status of "leased" that was
older than their lapse. That ended the plan's allowance for them, and corrections curtailed other homes. The plan now allows for the lapse of every home whose
reading is so old that its lease may arrive too late: 53%. In the six runs, the errors went from 180 and 165 kW to 166 and 144. Which change since 0.5.0 first
moved that case was not bisected.

**What remains.** For about 16 s after links slow down or recover, every status and reading is older than the lapses. The plant then misses inside its range.
