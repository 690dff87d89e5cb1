# A restore accepted revoked credentials

**Found by** an independent test of backup and restore. A revoked personal token, a leaked shared token and a revoked gateway
certificate all worked again after `restore`, and the desk's current token did not.

**Cause.** `restore` took the tokens and the cluster file from the backup alone. It also forgot hosts that were added since,
so `grow` would have given their ids to others.

**Fix.** `backup/credentials.py`. The operator's directory lists its backups, and `token`, `rekey` and `grow` copy their result
into each. `restore` merges the backup, those copies and the operator's directory, if that survives: the newest tokens, and
every node, gateway and revocation.

**Open.** If only a copy survives that left its path before the revocation, nothing records it. Replacing every credential by
default would close that, but every desk and substation would then need new ones before any restored cluster could work,
which breaks the promise that they stay valid. The commands and `restore` say when this applies. No fix keeps both promises: `restore` gets
the same bytes whether or not the revocation happened, so it keeps the credential in both cases or in neither.

**Cost.** A backup gains `latest/`, which changes after it is written, and holds the current tokens.

**Tests.** `tests/backup/test_credentials.py`. Its expected failure shows the open case.
