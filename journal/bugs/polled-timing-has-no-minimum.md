# `[timing.polled]` accepted leases of milliseconds

**Found by** an independent reading of the timing checks. `lease_s = 0.002` was accepted, so polled homes would never hold a lease.

**Cause.** The minimum durations covered only the keys of `[timing]` itself.

**Fix.** A model compiles only if polls are at least 1 s apart, and a lease covers one poll interval plus one round. Stored models still open.

**Cost.** None for a timing that works.

**Test.** `test_no_model_is_compiled_with_a_polled_lease_that_is_too_short`.
