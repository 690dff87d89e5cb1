# `restore` kept or revived a stolen authority

**Found by** the independent test of the operator's tools. Both paths followed the runbook, and a stolen `operate` token then set a limit.

| path | cause | fix |
| --- | --- | --- |
| The restore that was to replace every credential kept them. | It took `--data-dir` from `CELLVPP_DATA_DIR`, and said nothing. | It ignores that variable, and always says whose credentials apply. |
| A later restore with the first operator's directory brought them back. | The check looked for evidence that the directory was older, and a reset left none. | It now needs evidence that the directory is not older: the backup's `operate` token must be its own, or one that it has replaced. Rotations and resets record those digests. |

**Cost.** A script that relied on the variable must pass `--data-dir`. A directory of 0.6.0 or earlier is refused if it has had a reset, or over eight rotations, since the backup.

**Still open (K11).** A copy that is newer than the backup, but older than a revocation, has the same bytes as the current directory of a cluster with no revocation.

**Tests.** `test_environment_does_not_keep_the_credentials` and `test_directory_from_before_a_reset_of_credentials_is_refused`. The first replaces a case that asserted the old use of the variable.
