# Renamed hosts started as an empty cluster after a restore

**Found by** an independent test of restore. It replaced the host names in the restored `cluster.toml`, and ran `rekey` as
documented. The cluster was healthy, with no report and no limit.

**Cause.** `restore` writes the logs under the old names, and `rekey` made new, empty directories for the new ones.

**Fix.** `rekey` renames a host's directory that has its nodes' data. If nodes are split or join another host, it refuses.

**Cost.** None.

**Test.** `tests/backup/test_renamed_hosts.py`.
