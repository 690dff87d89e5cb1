# A trace had one step under the wrong homes' names

**Found by** `checks.model_changes.aborted_model`, once it compared the length of every traced step with the homes' names.

**Cause.** After a model change, the simulator solves the network once for the meters. That solution was traced before the new names, and with the time of the next step.
So the CSV file had that time twice, once with each value under the previous model's name.

**Fix.** That solution is no physics step, and is not traced.

**Cost.** None.

**Test:** `test_each_traced_step_has_the_names_of_its_own_model`.
