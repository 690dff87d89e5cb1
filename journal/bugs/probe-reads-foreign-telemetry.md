# A gateway could report a lapse in another gateway's shard

**Found by** an independent review of what can end a node.

**Cause.** The dispatcher's lease probe reads telemetry that no cell head has validated. No frame makes it raise, but it counted lapsed
homes from any gateway, and in an array of any length.

**Fix.** It ignores a gateway without homes in the shard, and more statuses than the shard has homes. There is no cost.

**Test.** `tests/control/dispatcher/test_probe_frames.py`.
