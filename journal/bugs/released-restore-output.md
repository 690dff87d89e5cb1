# The output of 0.4.0's `restore` waited for `recover`

**Found by** an independent test of recovery, on real processes. It was a regression, and never released.

**Cause.** That output has marks above its logs but no recovery decision, and such a log no longer campaigns by itself.

**Fix.** A node that starts with such logs adds the decisions (`consensus/migration.py`). Only `restore` leaves every stored
term below its mark.

**Test.** `tests/backup/test_released_output.py`.

**Cost.** Not measured separately.
