# The operator log

**Problem.** Nothing recorded who set a limit or drained a node. The changes live in four places: limits and models in
the dispatcher's log, derates in the feeders' logs, drains in gossip, and recoveries nowhere.

| option | verdict |
| --- | --- |
| a name in each entry | atomic, but a listing must merge every group, and drains and recoveries have no entry |
| log after the change | a crash between the two leaves a change with no record |
| log before the change, and refuse without a quorum | a derate would need the dispatcher, and `recover` could never run |
| **log before and after, through a file on the node** | chosen. A crash leaves the outcome `unknown`, which is true |

Derates, disconnections, drains and recoveries wait 1 s for the commit and then run anyway. Their record is lost only
if the dispatcher has no quorum and that node's disk dies before one returns.

**Names.** A token derived from the shared one by HMAC would need no restart, but anyone with the shared token could
forge a name, and one person could not be revoked. Digests in `tokens.toml` reuse the rotation procedure.
