# A new feeder head could confirm a derate that an open change then dropped

**Found by** reading the journal of [the earlier fix](change-drops-derate.md).

**Cause.** A feeder head kept its refusal of such derates in memory, renewed by each of the dispatcher's queries. A new head accepted one until its first query, and the change could activate before the next.

**Fix.** The feeder group logs the refusal, as a `PrepareModel`. A replica reports the group as loaded only once it has applied that entry and has no such derate, so no change passes `distributing` without it, with `--already-switched` too.
The head asks the dispatcher twice a second whether the change is over, and then logs `AbortModel`.

**Cost.** Two log entries in each shard that loses or splits a feeder, and a new node message. After an abort, those feeders refuse derates until their head has reached the dispatcher.

**Test.** `test_new_head_refuses_the_derate_before_any_query_reaches_it`.
