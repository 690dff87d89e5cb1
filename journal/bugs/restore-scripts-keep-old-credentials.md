# Three scripts of earlier bugs seemed to keep voided credentials

`killed-restore-starts-empty`, `backup-from-deposed-head` and `restore-of-old-backup-breaks-dispatch` fail on 0.6.0, and nobody had traced why.

**Cause.** The scripts, not the product. Each deletes the operator's directory, restores, and goes on with its old token or its gateway's old certificate. Since 0.6.0 such a restore
[replaces every credential](../restore-credentials.md), so the cluster rightly refuses them.

**Check.** Copies that keep that directory and pass it as `--data-dir`, with no other change, all pass: 5 of 5 reports restored, none of 5 missing, and 0 of 8 targets undelivered.
