# A backup from a copy of the operator's directory undid revocations

**Found by** an independent test of the operator's tools. A backup server had a copy of `cluster/`. Tokens were revoked in the original, and
`restore --data-dir cluster` accepted them again, and refused the current one.

**Cause.** A directory recorded its changes only once it had taken a backup itself, so the original counted as the oldest source. The copy's
content was dated by the time of its backup, so it counted as the newest.

**Fix.** The tokens' own content decides. Shared tokens that any source lists as previous are replaced, and `tokens.toml` keeps the digest of each
revoked personal token. Two copies with the same shared tokens give all the personal tokens that either has issued. For the rest, a change with no record is dated by its files' modification time.

**Failed attempts.** Recording every change in `backups.toml`: refused commands then wrote a file, and an interrupted one could not always be
repeated. File times alone: an independent test fetched an old archive with `cp -r`, which then counted as the newest.

**Cost.** `tokens.toml` gains the optional `revoked_digests` and `issued_at`. File times still decide a personal token that 0.4.0 issued.
Without `--data-dir`, the copy's backup cannot know of the revocation: see [bugs/restore-undoes-revocations.md](restore-undoes-revocations.md).

**Tests:** `test_backup_from_a_copy_of_the_operators_directory_undoes_no_change`, `test_outdated_copy_with_new_file_times_undoes_no_revocation`.
