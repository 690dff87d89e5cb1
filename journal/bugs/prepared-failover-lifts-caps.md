# A failover during `prepared` lifted the caps

Found by an independent test of known issues. The source rose during a held change, and the cell head was killed. Export limits grew
from 1,521 to 1,925 kW, and the voltage was 1.127 pu after `confirm`.

**Cause.** A feeder that cannot fit the next model gets no caps, unless it has fitted before. That mark was only in the head's memory,
while the shard's readiness is logged.

**Fix.** Logged readiness marks every feeder of the shard. There is no cost beyond the caps that the old head already applied.

**Test.** `test_new_head_caps_a_prepared_feeder_whose_polled_leases_no_longer_fit`.
