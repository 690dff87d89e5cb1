# Overdrive outlived a lost shard

Found by a check of clients' records against the promises. Two nodes died just after a step to -7 MW. The plant went to -9.3 MW, and the
report gave a shortfall, with a range that ended at -8.27.

**Cause.** The control law overdrove solar, had batteries cover its lag, and relied on later corrections to take both back. Without a
quorum, none came. The parent also narrowed a child's range to its last prediction, although its devices were still approaching the share.

**Fix.** The law predicts the power that its commands reach if they stay until they expire, and keeps it between zero and the share, within
half of a target's tolerance. Batteries replace solar first, which keeps the power at the interval's end. A child's range keeps its newest share.
The bound is as good as the learnt response.

**Failed attempt.** Bounding the power after 60 s counted a tail of the learnt response that no command lives to see. The plant then stayed
short for 44 s after 30% of devices had stopped responding.

**Cost.** On 3,000 realistic homes, a step from -0.25 to -3.5 MW is within 2% after 20 to 24 s instead of 12. A stop from there is below
0.1 MW after 20 s instead of 12, and at -1.3 MW after 8 s instead of -0.25.

| `benchmarks.scorecard dispatch/regulation`, short form, seed 1 | before | after |
| --- | --- | --- |
| on target (goal: 97%) | 98.7% | 92.7% |
| mean error at the interval's end (goal: 3 MW) | 1.51 MW | 5.14 MW |
| mean error over time | 19.9 MW | 23.5 MW |
| mean width of the range | 39.3 MW | 39.6 MW |
| mean reported shortfall | 1.94 MW | 5.46 MW |

**Tests.** `tests/control/cell/tracking/test_last_command.py`, and the last test of `tests/control/estimation/test_children.py`.
