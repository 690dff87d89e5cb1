# Wrong targets and reports at a block's edges

| found by | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| the independent test of the core | A block's first target discharged 1.5 MW below the block's own reserve. | Targets read the blocks 50 ms ahead, and the reserve did not. | Both read `ScheduleStore.read_lead_time`. | `test_first_target_of_a_block_has_the_reserve_of_that_block` |
| that test, and the independent record | If a block ended 8 to 12 s after a post, the last report claimed -1 MW for the end of an interval in which the post expired. | No target followed that one, so its interval lasted 4 s. | A scheduled target of 0 ends the interval just before the expiry, as inside a block. | `test_target_that_expires_inside_its_interval_has_a_successor_before_its_expiry` |
| two seeds (R80); traced by the design review | Polled homes' terms ended up to 76 ms after their block. | An order aged on a cell head's slow clock, with no margin. | The end moves by that drift. | `test_terms_end_with_their_block_although_clocks_drift` |

**Cost.** One more report, and the post ends 0.25 s early.
