# Export on one phase deepens the worst of three conductor overloads

**Fixed** by the second change below.

**Found by** seed 17004810, in a run of 5,000 fresh seeds.

**How it showed.** A model change took a feeder with a 13.3 kVA head branch from 3 homes to 33. Their load alone took that branch to 133.4% of its
rating. 5 s later, a round permitted 134.3%, where the audit allows 133.6%. That is the worst case of the envelopes, which ends the run.

**Cause.** This is the case that [an earlier fix](export-deepens-feeder-overload.md) left out. The model change only creates the overload.
The phases carry 18.2, 11.9 and 13.3 kW of load, so `_mark_unrelieving_phases` counts all three conductors as overloaded, and marks no phase.
Phase B therefore has 10.0 kW of export room, and its reach grows from 1.9 to 4.6 kW. Behind delta windings, export on B does not relieve the
conductor that feeds A and C, which is the worst one. In the audit's power flow, those 4.6 kW and their absorption account for the whole rise.

**Tried.** Both were patched into the simulator's process, and neither ran on real processes.

| change while all three conductors are overloaded | result |
| --- | --- |
| mark all phases | The seed passes. Rejected, because it also stops the export that relieves the overload |
| mark the phase that the worst conductor does not feed, and none if all three are equal | The seed passes, and so does `tests/envelopes/safety/test_feeder_overload.py`. Seeds 17100000 to 17100039 pass with and without it |

The second is the candidate. It stops only one phase, so export on the other two can still raise a less overloaded conductor.
Nearly equal conductors may make the marked phase alternate between rounds, which was not tested.

**Cost** of the candidate. In the failing round, phase B's reach is 0 kW instead of 4.6. The feeder's export reach is 17.1 kW instead of 21.8.

**Test.** `test_limits_add_no_current_to_the_worst_of_three_overloaded_conductors`.
