# `drain --undo` gave a revoked node its replicas again

**Found by** an independent test of recovery, on real processes. The revoked node headed groups that the restarted nodes could
not reach.

**Cause.** A revocation's drain count was 2^31 - 1, but the count of a `drain` command is twice the time in milliseconds.

**Fix.** The count is 2^62 - 1, and `--undo` is refused for a node that has it.

**Test.** `test_revoked_node_stays_drained`.

**Cost.** Not measured separately.
