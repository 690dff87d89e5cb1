# A change of feeders lost energy, or settled it twice

**Found by** the independent tests of the core, the record, the operator's tools and the user's view, in seven scripts. None needs a fault.

| change | result |
| --- | --- |
| a resource is deleted, or `default` loses its last feeder | up to 40 s were never settled, the last reports had no final value, and rows stayed `pending` |
| feeders move to an idle resource | both resources settled their last 40 s: 21% too much, in `final` rows |
| a model change moves a cell between two resources of one shard | the idle resource settled 20 s of the other's whole feeder |

**Cause.** Samples are logged 4 to 45 s late, and were measured with the present feeders. Nothing recorded when they had changed. Final values and the sampler belonged to
the object that dispatches a resource, and ended with it. A cell head took the resources from its dispatches, so its series had the old cells until the next target.

**Fix.** See [memberships](../memberships.md). The dispatcher logs each resource's homes with a start time, keeps an account for each resource whether or not it has
feeders, and tells each cell head which sets of feeders it needs series for.

**Cost.** One log entry for each change of a resource or the model. A cell head sends the series of a resource's old feeders for about a minute more. A round of 250,000 homes takes
6.2 ms for 3.9 with one resource, and 15.0 for 16.6 with 17. That is one run each on a busy machine, and includes the [account of coverage](final-values-without-coverage.md).

**Tests.** `tests/control/dispatcher/test_accounts.py`, whose `test_energies_of_the_resources_sum_to_that_of_the_plant` draws changes, model changes and failovers.
`test_resource_that_0_6_0_deleted_gets_its_last_final_value_and_row` resumes a log with this bug.

The same change gives measured final values to a resource's first dispatch, and to the intervals that are open at a change. The example gateway now sends `feeder_series`, without which
the resources that share it had only predictions: `test_gateway_of_two_resources_gives_each_a_measured_final_value`.
