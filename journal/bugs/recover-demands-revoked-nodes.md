# `recover` was refused unless it named every revoked node

**Found by** an independent test of the operator's tools. After a node had been drained and revoked, `recover` answered "nodes [3] of
cluster.toml are unreachable", although the manual exempts drained nodes.

**Cause.** A status omits a revoked node that no log knows, such as one that was added after the restored backup. The command
demanded every node of `cluster.toml` that the status lacked.

**Fix.** It exempts revoked nodes, which can never return with their logs. They may still be named. The answering node still demands one
that is a replica of a waiting group.

**Test.** `test_revoked_node_may_be_named_or_omitted`.

**Cost.** None: a revoked node can never return with its logs.
