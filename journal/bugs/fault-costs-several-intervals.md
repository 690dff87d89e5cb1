# On slow disks or busy nodes, one fault costs several intervals

**Found by** independent tests on slow disks and starved cores, by live runs of Ruvela, and by a run in three sites.

**Reproduced** in virtual time. An interval is lost if it has no report, or one with an unavailable cell. A load of 1 takes all of a node's time.

| fault | within one interval | beyond it |
| --- | --- | --- |
| a node dies | fsyncs of 0.2 s: 0; of 0.3 s: 1 | of 0.4 s: 2 |
| a node dies | a load of 0.8: 0 | of 1.2: 2; of 1.5: 5 |
| a node dies in a model change | a load of 0.5: 0 | of 0.8: 2 |
| two of three sites lose their link | a load of 0.6: 1 | of 0.7: 2; of 0.8: 5 |

Without the fault, fsyncs of 0.4 s and loads of up to 1.2 lose no interval. Fsyncs of 0.5 s lose every one.

**Fixed,** except on overloaded nodes, by [actuation's own deadline](../actuation-deadline.md), [shared suspicion](../shared-suspicion.md) and [the relay](../relay.md).
The model change's row needed unchanged shards to keep their heads too.

**Tests,** in `tests/control/cluster/test_fault_costs.py`. At loads of 1.2, 1.4, 1.5 and 1.6, a death now costs up to 1, 5, 1 and 5 intervals,
so the last three together are still an expected failure.
