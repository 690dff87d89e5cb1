# An overloaded node recorded almost no history

**Found by** `history_covers_service` on live Ruvela (seed 8111), whose nodes were overloaded. That record is gone, so this is the
cause that a smaller grid shows: 12 virtual shards on three slowed nodes.
Ruvela later failed that check by 1 s, in a model change whose rounds were 30 s apart, and passed it once [those were fixed](overload-lapses-leases.md).

**Cause.** A sample ran at the lowest priority, which a saturated node reaches in only one slice of 16. Samples were 100 s apart, and
an interval above 30 s counts for 10 s.

**Fix.** A sample that is 8 s overdue continues at the priority of a renewal.

| twice the capacity, 180 s | observed time before | after | lapses before | after |
| --- | --- | --- | --- | --- |
| no event | 11% | 100% | 0 | 0 |
| a model change | 16% | 94% | 177 | 205 |
| the loss of a node | 9% | 81% | 1,780 | 1,767 |

**Cost.** The lapses above, from one run each. Where heads stall for over 30 s, rows are still `partial`.

**Slow rounds.** Only a round starts a sample, so rounds 16 s apart still gave samples 32 s apart. The 8 s now shrink by the time that
the last round was late. That costs a sample in every round once rounds are over 12 s apart.

**Tests.** `test_twice_the_capacity_leaves_no_gap_in_history`, `test_rounds_that_are_16_seconds_apart_leave_no_gap_in_history`.
