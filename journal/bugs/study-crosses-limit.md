# A study took a bus across its limit

**Found by** an independent test of `cellvpp envelopes`, with its own AC power flow.

**Symptom.** A bus at 1.0995 pu with no power reached 1.1012 pu at the study's limits.

**Cause.** A study gave every row at least 0.0018 pu of room, also a row that the assumed load does not violate.

**Fix.** Only violated rows are relaxed. The bus now reaches 1.09999 pu. **Cost:** the other cell's export limits fall from 48.1 to 13.9 kW.

**Test.** `test_study_keeps_a_bus_with_little_room_inside_its_limit`.

Defaults had [the same fault](defaults-cross-limit.md).
