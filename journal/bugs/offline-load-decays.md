# The reserve for an offline home's load decayed

**Found by** the independent test of the envelopes.

**Symptom.** 20 homes that reported 4.5 kW went offline and kept that load. The chargers beside them grew from 56 to 103 kW, and their transformer reached 111%.

**Cause.** Each sample moved an offline home's load 1% toward the shard's mean. An online home whose load became unknown fell to its share of the load bound at once.

**Fix.** The last reading stays reserved. An unknown load counts as the larger of its share and its last reading.

**Cost.** A home that goes offline at a peak of its load keeps that peak reserved until it is read again.

**Test.** `test_last_load_stays_reserved_until_the_next_reading` in `tests/control/cell/leasing/test_readings.py`.
