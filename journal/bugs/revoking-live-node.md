# Revoking a running node stopped the cluster

**Found by** an independent test of the documented revocation: after the rolling restart, 7 of 9 groups had no head.

**Cause.** A restarted node refuses the revoked one, so it could not catch up in the groups that the revoked node headed. That
node kept its heads, and each restart removed one more voter.

**Fix.** A node starts with the drain flag of every revoked node set. The nodes that have not restarted pass the flag on, so the
revoked node hands over its heads and loses its replicas. `wait` now also waits for a node that is draining, so the next restart
follows the move. Refusing `rekey` for an undrained node was rejected: it must work while the cluster is down.

**Cost.** `wait` returns later during a drain. A revoked node that ignores the flag is a compromised node, which replication
does not tolerate.

**Test.** `tests/runtime/test_node_revocation.py`.
