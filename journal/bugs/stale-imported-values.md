# Two model changes still kept values of an earlier import

**Found by** the independent test of the fixes to files and model changes. A raised load bound left a load of several customers at the old one. Tables that were exported at a nominal 240 V were accepted at 230 V if `--settings` was given.

**Cause.** The import did not list the bound's keys for such a load. And tables were checked against the active settings, but not against those that they were exported with.

**Fix.** A group of customers lists the bound's keys. `read_proposal` also checks the imported keys against the tables' own `model.toml`.

**Cost.** Both changes need the network file. The `[planning]` table of `model.toml` must be valid even if `--settings` replaces it.

**Tests.** `tests/model/test_imported_keys.py`.
