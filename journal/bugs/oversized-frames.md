# A model could need frames above the transport's limit

**Found by** an independent review of the libraries.

**Cause.** Nothing compared a gateway's part of a shard with the limit of 32 MiB. Its homes would get no lease, and each attempt would
close the connection that the gateway's other shards share.

**Fix.** The compiler refuses a shard in which one gateway's register, or a real gateway's telemetry with every array that applies as
int32, exceeds the limit. A sender drops any other oversized message, logs its type and size, and keeps the connection.

**Failed attempt.** A bound of 4 bytes for every optional array would have refused Ruvela on nine nodes.

**Cost.** With Ruvela's devices, one real gateway serves at most 521,000 homes of a shard, or 362,000 if any is polled. Ruvela's mean shard
has at most 333,000 on 3 to 15 nodes. The check takes 0.08 s for 253,000 homes.

**Tests.** `tests/model/test_frame_sizes.py`, `test_oversized_message_is_dropped_and_the_connection_carries_the_others`.
