# A block that had ended ran again after a failover

**Found by** the independent test of the core. One of three clocks was 120 s behind. Once another node was killed, the plant returned to a block that had ended 20 s before.

**Cause.** Of two clocks that disagree, `MajorityClock` took the earlier. Until a majority had answered, the head used its own.

**Fix.** The timestamps of plans and schedules now hold the median time, not the head's own. A new head ages the newest by the monotonic clocks, and takes the clock that agrees with it.
It only chooses between clocks: as a floor, a majority that was once ahead would stop every block for good.

**Not covered.** If most clocks step back, the schedule follows them. After a restart of all nodes the logged time is only a lower bound, so with one node down a slow clock can still delay a block.

**Tests.** `test_failover_beside_a_wrong_clock_neither_moves_a_block_nor_repeats_it`, and `schedule/test_reference_model.py`.
