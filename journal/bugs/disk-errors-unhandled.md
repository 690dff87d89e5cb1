# A full disk stayed full, and a backup ignored write errors

**Found by** an independent review of the libraries.

**Cause.** A failed atomic write kept its temporary file, so a model transfer that was retried held the disk's last free space. `backup`
and `restore` ended with `os.sync`, which reports no error and waits for every other mount.

**Fix.** A failed write deletes its temporary file, as does the archive of an imported grid. `backup` and `restore` call `fsync` on each of
their own files and directories before the output gets its name. A disk error is one line and exit status 1.

**Cost.** 0.25 s for 2,000 files that are already on disk (`sync_tree` on this project's test machine).

**Test.** `tests/deployment/test_disk_errors.py`.

**Caused by the fix,** and found by an independent test: `backup` into a directory of mode 0333 failed after the rename, and left a complete
backup unregistered. A directory must be readable for `fsync`, so such a parent falls back to `os.sync`, which waits for every mount.
`test_output_directory_is_synced_in_a_write_only_parent` shows it.
