# A fast desk lost final values

**Found by** the independent tests of the core and the record, and by the design review.

| symptom | cause | fix |
| --- | --- | --- |
| At 20 targets a second, a failover or a change of feeders left reports without a final value for good: 2,465 of 8,078 | A new head reopened only the newest 64 reports | It pages back to the newest final value. A change of feeders reopens nothing |
| At 40 targets a second, all resources of the shard were unmeasured | Each frame of setpoints adds a point to a gateway's series, which has 256. It then covered under 9 s, for which a cell head waits | The protocol says to merge the shortest spans. The simulated gateway does, and the example adds at most four points a second |

**Cost.** Above about 6 frames a second, a series resolves 0.25 to 0.4 s, which the range allows for.

**Tests.** `test_every_report_of_a_fast_desk_gets_its_final_value`, `test_fast_desk_leaves_another_resource_of_its_shard_measured`.
