# `metered_mw` stayed null after two failovers

**Found by** an independent test at 30 targets a second.

**Cause.** A new dispatcher head restarted the timeout for a lost reading only for the newest 64 reports.

**Fix.** The replicated state has the sequence of every report that awaits its reading, and a new head times out each. A snapshot
of 0.4.0 lacks that set, so it is taken from the newest 1,000 reports.

**Cost.** A few bytes per snapshot.

**Test.** `test_new_head_times_out_every_unmetered_report`.
