# Each move of a cell head dropped up to 12 s of dispatch from history

**Found by** an independent test of the core. Two rolling restarts lost 5.5% of a complete period's `dispatched_wh`.

**Cause.** A new head has no setpoints until the next target, although the homes follow its predecessor's. Its first sample recorded no
dispatch, for all the time since the previous sample.

**Fix.** A head's first sample is provisional, as is any other while inherited setpoints may hold. The nearest settled sample of the
same model within 30 s counts instead. Without one, the provisional sample counts. That time is marked as estimated.
Delaying the sample was not built: it
could exceed the 30 s after which time is unobserved.

**Cost.** Around a failover, one sample counts for two intervals. Live, one rolling restart gives -83,345 Wh for a true -83,330.

**Tests.** `test_failovers_lose_no_dispatched_energy`, `test_near_sample_counts_instead_of_a_provisional_one`.
