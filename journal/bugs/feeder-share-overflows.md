# A feeder's share or limits above 2,147 MW overflowed

**Found by** the independent test of the core. `accepted_mw` changed sign, and the shard got no history.

**Cause.** A plan stored each feeder's share as an int32, and a row of history each feeder's summed limits.

**Fix.** A plan stores int64 where a share needs it, so other entries keep their size. History's two limit columns are Int64, and earlier files are widened as they are read.

**Cost.** 8 bytes more for each row in memory. 0.6.0 cannot read the new files of history.

**Tests.** `test_plan_keeps_a_share_of_2300_mw`, `test_feeder_whose_limits_sum_to_3000_mw_gets_a_row`.
