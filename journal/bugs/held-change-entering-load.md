# A held change reserved nothing for the load that it moved under an import limit

**Found by** an independent test of the operator's tools. A held change switched a cell to a feeder with an import limit of 132 kW. The
homes of that feeder in the next model imported 171 kW until `confirm`.

**Cause.** The transition set the entering homes' limits to zero, but took the reserve for load from the limit's homes in the active model.

**Fix.** Each shard adds a reserve for every home that the limit covers only in the next model: the estimated load of its own homes, and
the load bound of new homes and of those in other shards. The change is prepared once the charges fit the rest.

**Cost.** In the test, 66 kW of load is under a limit of 200 kW. While the change is held, import leases fall from 144 kW to 123 kW if
the cell comes from the same shard, and to 44 kW if it comes from another, whose readings are not exchanged.

**Test.** `test_import_limit_reserves_the_load_that_a_held_change_moves_under_it`.

## `is_met` described only the active model

**Found by** reading the fix above. During a hold, a limit of 60 kW was met, with 67 kW of load under it in the next model.

**Fix.** Each shard also reports the charges and load of its homes that a limit covers in the next model. From `prepared` on, the dispatcher
adds them up, with new homes at the load bound. A limit that gains homes is met only if that total fits too, and all their shards have reported.

**Cost.** No lease changes. Such a limit is not met while the shard of its entering homes does not report.

**Tests.** `test_import_limit_is_not_met_if_a_held_change_moves_more_load_under_it`,
`test_limit_describes_the_larger_load_of_both_models_until_an_abort`, `test_limit_is_not_met_without_a_report_from_the_shard_of_the_entering_homes`.
