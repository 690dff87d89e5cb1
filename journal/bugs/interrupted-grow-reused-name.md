# An interrupted `grow` cannot be repeated if it reuses a revoked host's name

**Found by** the independent test of the operator's tools.

**Trigger.** `grow` adds a host with a revoked host's name, and is ended just after it has written the key. The repeat exits with 2, and the
host's `cluster.toml` is from before the revocation.

**Cause.** `_is_addition_unfinished` takes an existing `cluster.toml` and key as proof of completion. A revoked host's directory is kept,
and its cluster file is no longer updated.

**Fix.** A directory is complete only if its cluster file has the host's new nodes and gateways.

**Test.** `test_repeat_finishes_an_interrupted_grow_that_reuses_a_revoked_name`.
