# Credentials after a restore

**Problem.** With only a copy of a backup, `restore` accepted tokens and certificates that were revoked after the copy. The
copy has the same bytes whether or not a revocation followed, so no rule can tell the two histories apart.

| option | verdict |
| --- | --- |
| copy each change into every backup's `latest/`, and merge the copies by time and lineage (0.5.0) | fails open for a moved copy. It took 239 lines, made backups mutable, and let a [trial restore](bugs/trial-restore-credentials.md) change the real one |
| new tokens, and a higher generation for each gateway | a revoked node's certificate stays valid, and the lost cluster may have issued that generation |
| **the operator's directory, or else new tokens and a new authority** | chosen, in 70 lines. Every earlier credential is void, including those of hosts that the backup does not know |
| also omit the secrets from backups | rejected: a backup is often the only second copy of the authority's key |

**Cost.** After the loss of the operator's directory, every desk and gateway needs new credentials.

**Outdated copies.** The merge also repaired a `--data-dir` that was older than the backup. That is now refused, by comparing hosts,
revocations and [the descent of its tokens](bugs/restore-revives-stolen-authority.md). A copy that is newer than the backup but older than a revocation cannot be recognised.

This replaces [the first fix](bugs/restore-undoes-revocations.md).
