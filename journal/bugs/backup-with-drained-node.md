# Backup and restore with a drained node

**Found by** an independent test of the runbook's retirement of a host.

| showed as | cause | fix |
| --- | --- | --- |
| every `backup` failed once a drained host was stopped | it skipped only nodes that are `down`, and a drained node is always `drained` | it skips a drained node that does not answer, and still reads one that does |
| history was a `gap` with `is_complete` after a restore | `restore` gave the only copy of some blocks to a drained node, which nobody deploys | only nodes with replicas get history, and the groups wait for all of those |

The same mistake gave replicas to a node that was draining during the backup, or was revoked later, and the groups would have
waited for it. `restore` now moves those replicas.

**Cost.** A stopped drained host delays a backup by one connection attempt. `restore` holds all checkpoints in memory.

**Tests.** `tests/backup/test_placement.py`, and the second backup in `tests/backup/test_restore.py`.
