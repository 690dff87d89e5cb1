# `--settings` replaced the tables' `model.toml` without a message

**Found by** an independent test of the clients, from the code. `model apply tables --settings FILE` did not apply edits in `tables/model.toml`.

**Cause.** As documented, `model.toml` is only the option's default, but the command did not say that it skipped the file.

**Fix.** `model diff` and `model apply` print that the file is not read. Merging the two was rejected: `model.toml` holds every key as of
the export, so it would revert settings that were applied since.

**Test.** `test_settings_file_that_is_not_read_is_reported`.

**Cost.** One more line of output.
