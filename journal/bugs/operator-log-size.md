# An operator log of long schedules took gigabytes and stalled nodes

**Found by** the independent test of the core. **Showed as** nodes of 4 GB, steps of up to 8.9 s and
missed targets, after tens of thousands of `PUT`s of 100 blocks.

**Cause.** The log kept 100,000 operations as Python objects, and each snapshot encoded or decoded
them all in one step.

**Fix.** The newest 256 to 511 operations stay in memory, encoded. Older ones are compressed, 256 to a
[blob](../snapshot-blobs.md), and only 8 bytes of each stay in memory. No argument is shortened.

With 100,000 `PUT`s, nodes now stay below 300 MiB and miss no interval. The longest step is 0.02 s.

**Cost.** A page of old operations reads one or two files.

**Test.** `tests/control/dispatcher/test_operator_log.py`.
