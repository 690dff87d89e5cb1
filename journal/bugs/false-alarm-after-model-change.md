# A model change raised a false alarm in every simulated cell

**Found by** the independent test of the operator's tools, and at full size.

**Cause.** The simulated gateway carried the id of its newest setpoints into the next model version, but not that id's checksum.

**Fix.** It carries both.

**Test.** `test_model_change_after_an_expired_dispatch_raises_no_alarm`.
