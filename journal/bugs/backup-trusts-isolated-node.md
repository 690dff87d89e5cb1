# A backup omitted history that its first node could not see

**Found by** an independent test of backup. While node 0 was cut off from its peers, `backup` exited with 0, and the restored cluster
had a gap where node 1 had served a whole period.

**Cause.** It skipped each node that `/v1/status` called down. That route needs no quorum, and an isolated node calls all others down.

**Fix.** It asks every node itself. It fails unless those that answered include a majority of each cell group, by the membership in
that group's own checkpoint.

**Cost.** A node that is down adds 4 s to a backup.

**Test.** `tests/backup/test_history_sources.py`.
