# A new cell head trusted frozen voltage meters

**Found by** an independent test of failover, on real processes. 59 of 60 meters froze, and the source rose by 0.045 pu. If some homes returned
after a failover, 1.135 pu lasted until the run ended. A failover after the relief let limits grow to 1.104 pu.

**Cause.** A head's first reading of a meter counted as a change, so two frozen meters contradicted the working one. Also, only the old head's
memory knew which meters were frozen, and the growth that they permit is too small to detect them again.

**Fix.** A first reading contradicts no outlier. A head logs the frozen homes and their readings, and the next head ignores each until it changes.
Both scripts now show 8 to 12 s above 1.102 pu, and then at most 1.097 pu, as without the failover.

**Not covered.** A home that moves to another shard, and a meter that was not yet found frozen, are examined anew.

**Cost.** A log entry of 8 bytes per frozen meter whenever that set changes. With 600 working meters under reversing targets for 120 s of virtual
time, that was no entry in the ideal field, and 4 of 355 entries in the realistic one. Snapshots gain an optional field.

**Tests.** `tests/control/cell/test_frozen_failover.py`.
