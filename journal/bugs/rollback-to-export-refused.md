# A rollback to an export with other imported values is refused (open)

**Found by** the independent test of the fixes to files and model changes.

**Trigger.** Export the tables, change `nominal_voltage_v` with the network file, and apply the export again with its own `model.toml`. The command exits with 2, although the tables match that file.

**Cause.** `compile_proposal` compares the imported keys with the active model's. It cannot trust `model.toml` instead, because a user who edits the value there leaves the tables on the old base. The tables would have to record their own base.

**Workaround.** Pass the network file, or state `planning.imported_keys` as the error message says.

**Test.** `test_unedited_export_restores_its_own_nominal_voltage`, an expected failure.
