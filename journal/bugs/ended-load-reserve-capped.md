# The reserve for a load that ends was capped at the source's step

**Found by** the independent test of the envelopes. When 7 kW of one home's load ended, its neighbours' leases gave 1.113 pu.

**Cause.** `select_room` capped the reserve at the change bound, which has only loads that start, so at 0.005 pu. It also omitted the MV path,
and the load of offline and silent homes, which their neighbours' readings contain.

**Fix.** The cap applies only to loads that start. An offline home counts at its last load, and a silent one at `load_step_kw`. Both count
only as far as the readings have given a row more room than it has with none.

**Cost.** With the other fixes of the rows, in one run each: solar power curtailed rises from 28.6 to 29.0% in `envelopes/noon`, and from 41.7 to 44.0% in the polled town.

**Test.** `test_export_leaves_room_for_the_end_of_one_home_s_load` in `tests/envelopes/test_load_step_reserve.py`.
