# History counted a moved home twice, and mixed two summations

**Found by** an independent test of the core, as leads.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A home that changed shard had `observed_s` 110 for 99 s of service. | Its new shard covers the 10 s before its first sample, and only a total above 300 s was scaled down. | Rows store `arrival_offset_s` and `departure_offset_s`, and a read removes the overlap. Those seconds now use a settled sample. | `test_home_that_moves_in_a_partial_period_is_not_counted_twice` |
| A cell and its homes took rows from different summations. | Rows of 0.4.0 have no `sample_count`, so each competed with a new copy by its own `observed_s`. | A node writes no rows for a period of which 0.4.0 has summed as much. | `test_cell_and_its_homes_come_from_the_same_summation` |

**Open.** The two feeders of a moved cell switch at their own shard's first sample of the model, so for those few seconds both or neither
count it. The shards share no activation time. Two copies that 0.4.0 itself stored still compete row by row.
Expected failures: `test_feeders_sum_their_cells_in_the_period_of_a_move`, `test_cell_sums_its_homes_in_two_copies_without_a_sample_count`.

**Cost.** Two columns that are almost always null, and older files lack.
