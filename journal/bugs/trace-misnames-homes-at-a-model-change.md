# A trace had one step under the wrong homes' names

**Found by** `checks.model_changes.aborted_model`, once it compared the length of every traced step with the homes' names.

**Cause.** After a model change, the simulator solves the network once for the meters. That solution was traced before the new names,
so the CSV file had each of its values under the previous model's name.

**Fix.** That solution is no physics step, and is not traced.

**Open.** Each shard still has one time twice at a model change, now with the right names. The cause was not traced. See `test_trace_has_one_row_per_home_and_time`.

**Cost.** None.

**Test:** `test_each_traced_step_has_the_names_of_its_own_model`.
