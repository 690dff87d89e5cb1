# A lowered contractual cap activated while homes stayed above it

Found by an independent test of envelopes. A cap of 0 became active with no alarm while 50 offline homes exported 62 kW.

**Cause.** Readiness checked only the network, which a feeder with unchanged physics always fits. Polled homes were not even
lowered, because the fast horizon's cap, which covers their live leases, replaced the slow one's.

**Fix.** A lowered cap is a ceiling on each round of the preparation. A shard is ready only once every home's charges are inside it,
and names the others as blocking. After `--already-switched`, the first round no longer renews an inherited limit above the
cap, and an alarm names each home that may still hold one.

**Cost.** An offline home whose default is above its new cap blocks the change, until it returns or an operator confirms its
disconnection. Polled homes delay it by a poll and their settle time.

**Tests.** The three tests of caps in `tests/control/model_change/test_readiness.py`.
