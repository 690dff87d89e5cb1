# An interrupted `restore` or `grow`

**Found by** an independent test of the operator's commands. A `restore` that got SIGHUP left host directories that started
as a healthy cluster with no reports or limits. After Ctrl-C, `grow` refused a repeat, and the new host had no directory.

**Cause.** `restore` wrote startable directories into its output before the logs, and cleaned up only after an exception.
`grow` saved the cluster file first, and took that for completion. `token revoke` did the same with the tokens.

**Fix.** `restore` and `backup` write to a locked `.NAME.incomplete/` and rename it. A repeat removes what a killed process
left. `restore` writes the hosts' cluster files last, and sets its own file modes. `grow` still reserves the ids first, so
that no certificate exists for an id that another host could get, and a repeat with the same hosts writes what is missing.
`token` saves the operator's copy last. `grow` and `rekey` take its lock, so they cannot bring back a token that it revokes.

**Cost.** None.

**Tests.** `tests/backup/test_output.py`; `test_repeat_finishes_*` in `tests/deployment/test_provisioning.py`, which interrupt
every write in turn.
