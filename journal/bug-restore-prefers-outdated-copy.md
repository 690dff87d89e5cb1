# A backup from a copy of the operator's directory undid revocations

**Found by** an independent test of the operator's tools. A backup server had a copy of `cluster/`. Tokens were revoked in the original, and
`restore --data-dir cluster` accepted them again, and refused the current one.

**Cause.** A directory recorded its changes only once it had taken a backup itself, so the original counted as the oldest source. The copy's
content was dated by the time of its backup, so it counted as the newest.

**Fix.** A change with no record, also one by hand or by 0.4.0, is dated by its files' modification time, in the copy and in `--data-dir`.
Recording every change was tried first: refused commands then wrote a file, and an interrupted one could not always be repeated.

**Cost.** None in time or availability. The order depends on the files' times, so an outdated copy that is copied again without them counts as new.
Without `--data-dir`, the copy's backup cannot know of the revocation: see [bug-restore-undoes-revocations.md](bug-restore-undoes-revocations.md).

**Test:** `test_backup_from_a_copy_of_the_operators_directory_undoes_no_change`.
