# A small model change took a third of a polled plant's export

**Found by** the independent test at scale. Adding 40 solar systems to a town with 85% polled homes took its baseline from 56 to 31 MW, and 25 of 25 intervals missed their target.

**Cause.** The first guess, that a feeder with a new curve falls to limits that need no readings, was wrong: the next model's rows were within 0.003 pu of the active ones.
`plan_transition` scaled a whole feeder by one factor, from its polled homes' charges up to the plan. Those charges fill some row, and the plan wants them to grow, so the factor was 0, and every direct home lost its lease.

**Fix.** `NextModel` lowers leases row by row, and growth gets only the room that the charges leave. A round must fit by itself, not beside the polled charges, which drain at the next poll. Direct homes give way to those charges:

- on a ready feeder, in their own rows, as in an active model, or down to their defaults if the charges alone leave the emergency band or exceed a rating;
- on any other feeder, only after one polled lease has passed.

**Tried.** On a feeder of 4.1 MW, letting all cells of a ready feeder make room for one cell's polled charges still took it to 2.9 MW for 400 s. With each cell's own rows it stays above 3.7 MW.
A margin that grows by 0.00003 pu a round, not 0.0001, kept 2 to 4% more export, but would not reach its maximum before the timeout with short polls.

**Result.** In virtual time the town's baseline goes from 56.1 to 55.7 MW in the script's 100 s, with no interval off target. Live it stays at 54.5 MW or more, also with none.

**Cost.** A changed feeder with polled homes can wait longer, because its direct homes are not cut at once. With polls every 300 s, three changes of 40 systems among 2,400 homes took 530, 550 and 1,150 s.
The margin takes up to 11% of a changed feeder's export meanwhile.

**Test.** `test_direct_homes_keep_their_leases_while_a_change_waits_for_polled_ones`.
