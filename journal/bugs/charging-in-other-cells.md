# Additional EV charging biased the feedback

**Symptom.** A plant of a few chargers stayed near -13.2 kW for a feasible -15, with `expected_mw` at the target.

**Cause.** The rotation gives additional charging to as few chargers as possible, in any cell of the shard. The observer still had each cell's pro rata
command. Whenever one cell's reading was unusable, the residual of the others had the moved power in it: -1.2 kW in the trace.

**Fix.** `locate_charging` moves the command to the cells that have the setpoints. The log still has the pro rata command, so a new head has that
error until its own first command has settled.

**Test.** `test_plant_meets_a_steady_target_with_additional_ev_charging`.
