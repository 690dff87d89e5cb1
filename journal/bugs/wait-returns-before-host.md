# `cellvpp wait` returned while a restarted host was down

**Found by** the independent test of the operator's tools. The runbook's rolling restart lost the quorum for up to 87 s.

**Cause.** A lost site's replicas move after 2 s, so every group was healthy on the two remaining hosts. `wait` ignored a node without replicas, and never looked at hosts.

**Fix.** It waits for every node that is not drained. It also waits while one host has a majority of a group that the hosts could spread, since a node is up before its replicas return. `/v1/status` names each node's host for that.

**Cost.** `wait` blocks beside a dead node until that is drained. `drain` does not, because a dead host is drained one node at a time.

**Test.** `tests/cli/test_wait.py`.
