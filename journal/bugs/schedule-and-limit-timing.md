# A silent block, a long target below the reserve, and a late limit

**Found by** the independent test of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Once other resources had every feeder, a confirmed block of `default` never ran, and had no report. | Only a resource with a feeder makes targets. | Such a resource takes no block, and `default` keeps a feeder while it has one. A model change that removes a resource's last feeder is not covered. | `test_resource_without_a_feeder_has_no_block` |
| A target that was valid for 180 s took 57 kWh of a spare 30. | Batteries offered the power that reaches the reserve in a constant 60 s. | That time is at least twice the validity. | `test_target_with_a_long_validity_stays_above_the_reserve` |
| A limit outlasted `expires_at` by the error of the head's slow clock. | Its duration came from that clock. | It comes from the replicas' median. | `test_slow_clock_of_the_head_does_not_lengthen_a_limit` |
