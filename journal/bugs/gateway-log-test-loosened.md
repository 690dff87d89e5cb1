# The test of the gateway's first log line was loosened

**Found by** an independent reading of the changed tests.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 0d2ce09 | Any `connected` lines could precede `started`, because the gateway now serves only once it has leases | **Restored:** `test_py20305.py` is as in 0.4.0 |
| daba53b | It narrowed that to one line for each node | The same |

`started` still means that the gateway serves. It logs its first connections after that line, with their own times. A failed connection is logged
at once, after those that preceded it. Logging `started` before the wait was rejected: scripts wait for that line before they connect.

**Cost.** The first `connected` lines are logged after `started`.
