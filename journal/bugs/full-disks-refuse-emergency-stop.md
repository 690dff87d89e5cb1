# With full disks the plant kept dispatching, but refused an emergency stop

**Found by** the independent test of the core. Cancellations and derates failed too, and every group was healthy.

**Cause.** A command first wrote its record to a new file, and was refused if that failed. The log reuses its files, so it went on committing targets.

**Fix.** A command whose file cannot be written runs once the dispatcher has committed its record. Without that commit it is still refused.

**Cost.** If that node then stops, the record has no outcome.

**Test.** `test_command_runs_on_full_disks_once_the_log_has_its_record`.
