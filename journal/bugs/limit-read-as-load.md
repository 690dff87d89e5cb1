# `Import limit` and `Self-consumption` were read as a home's load

**Found by** an independent test of the meter reader. A long table with `Self-consumption (kW)` or `Import limit (kW)` gave that column as
the load, with no warning.

**Cause.** Any channel whose name contains `consumption` or `import` counted as load.

**Fix.** A channel that would be read as load or solar power is refused if its name has the word `limit`, or `self-consumption`.

**Test.** `test_limit_or_self_consumption_is_not_read_as_load`.

**Cost.** Such a table must be edited.
