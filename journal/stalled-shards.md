# The estimate for a shard that commits nothing

9,000 homes on 9 nodes, a target of -2.4 MW, and a 65 s outage of one shard in virtual time. Each value is the mean over 4
failure times, before and after the first three changes below. Errors are in MW, summed over 22 intervals.

| field, lease extension | failure | intervals off target | tracking error | error of `expected_mw` |
| --- | --- | --- | --- | --- |
| ideal, 0 s | two nodes | 0.75, 0.75 | 0.12, 0.12 | 0.04, 0.04 |
| | heads that cannot commit | 0.75, 0.75 | 0.12, 0.12 | 1.17, 0.04 |
| ideal, 36 s | two nodes | 5.0, 4.25 | 0.74, 0.66 | 0.61, 0.61 |
| | heads that cannot commit | 5.25, 5.25 | 0.75, 0.75 | 1.03, 0.62 |
| realistic, 0 s | two nodes | 6.75, 6.25 | 3.20, 2.91 | 1.00, 1.00 |
| | heads that cannot commit | 7.0, 6.25 | 2.35, 2.10 | 1.69, 1.19 |
| realistic, 36 s | two nodes | 9.25, 8.5 | 2.43, 2.34 | 1.11, 1.10 |
| | heads that cannot commit | 10.25, 10.25 | 2.62, 2.62 | 1.26, 1.25 |

- **Silence means no renewal.** Each round sends a summary, so a silent shard with both heads is expected to lapse, unless
  its gateways show newer leases.
- **A lapse is dated from its lease,** up to 4 s before slow homes report it. The guess was that homes settle in 10 s. The
  shard's true power fell for the full 15 s, but began about 3 s before the estimate did.
- **A share that had no head to go to is not in doubt.**
- **The range allows for a return.** In the runs that I printed, true power left the range only when the shard resumed
  after the report. If it has heads, its range now includes zero. Without heads it does not, because that would widen every report of a long outage.

The gain in intervals is small, because most are not errors of the estimate. The plan withholds power while setpoints or a
lapse are in doubt (P4), and extensions repeat that doubt for each group of cells. The return costs two more: the lapse ends
at once, and solar elsewhere takes seconds to replace it.
