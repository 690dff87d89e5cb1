# A change in a trial restore's directory undid a revocation

**Found by** an independent test of recovery, on real processes. After `rekey --tokens` in the real directory, a plain `rekey` in
a trial restore's made the next restore accept the replaced token, and use the trial's host names, even with `--data-dir`.

**Cause.** Both directories overwrote the backup's `latest/`, and the newest change won.

**Fix.** Each restored directory has a lineage id, and its own copy in `latest/`. The lineages of `--data-dir` and of the backup
go first, also without `--data-dir`: a second test showed a trial's personal token working on the real cluster. Each registry lists the digests of the tokens that it has revoked or rotated, and no restore makes one current again.

**Rejected.** Letting `--data-dir` always win would undo the revocations of a restored cluster if the operator names the
original directory.

**Cost.** A trial's revocations hold too. If only the trial has rotated the shared tokens, the next restore takes those. A host that
a trial added is kept.

**Tests.** The three on trial and restored directories in `tests/backup/test_credentials.py`.

**A restored `--data-dir` lost its people.** An independent test issued a token in a restored directory, changed the original one
later, and restored again with the restored one as `--data-dir`. The token got 401, because only the lineages of the newest source
and of the backup could add people. That of `--data-dir` now can too
(`test_restored_data_directory_keeps_its_people_after_a_change_in_the_original`).
