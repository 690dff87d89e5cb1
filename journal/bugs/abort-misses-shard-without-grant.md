# An abort did not reach a shard without a grant

**Found by** an independent reading of model changes. A held change was aborted while a shard was cut off from its feeders. The same model
could then not be applied with `--already-switched`: it stayed in `distributing`.

**Cause.** The dispatcher sends an abort only in answer to a shard's progress, which only a round of leases reported. A group that still has the
arrivals of an aborted change does not count as having loaded that model.

**Fix.** A shard with an open change also reports its progress when it has no grant for a round.

**Cost.** One small message per poll, in that state only.

**Test.** `test_aborted_model_activates_at_once_while_no_shard_has_a_grant`.
