# A change that added solar systems activated with no check of the live leases

**Found by** the independent test of envelopes. Twenty homes whose load gave their polled neighbours room got solar systems. They covered that load under their old limit of 0, and pandapower gave 1.113 pu.

**Cause.** A feeder's physics digest hashed a list of fields that omitted the register, so the feeder counted as unchanged. But a home's reach is min(limit + load, installed power).

**Fix.** The digest walks every field of `Grid` and `Planning`, except a short list of exempt ones. An unchanged feeder still keeps the digest that an earlier release stored.

**Cost.** A feeder whose devices, caps or lease classes change is prepared like any other changed feeder, which can take a polled lease's lifetime.

**Test.** `tests/model/test_physics_digest.py` changes each field in turn.
