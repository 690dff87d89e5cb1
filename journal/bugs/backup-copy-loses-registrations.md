# A copy of the CSIP-AUS gateway's database had no registration

**Found by** an independent test of the documented backup. The copy had 4,096 bytes and no table, and every client got 404.
The files were also readable by all users.

**Cause.** The database is in WAL mode, and SQLite checkpoints only after 1,000 pages or a clean close.

**Fix.** `Registry` checkpoints at its start and after each change, before the response. It sets the three files to mode 0600.
A copy that overlaps a write can still be inconsistent, so the manual names SQLite's online backup.

**Cost.** A change of a registration takes 1.4 ms instead of 0.8 ms (1,000 changes in one process, two runs each). Polls write none.

**Tests.** `test_copy_of_the_database_file_alone_has_every_confirmed_change`, `test_only_the_owner_can_read_the_database`.
