# `up` could not start a restored cluster with polled homes

**Found by** an independent test of the command that `restore` prints: `up` gave up after 300 s, at each attempt.

**Cause.** The groups wait 1,219 s for old polled leases, and the launch had a fixed timeout.

**Fix.** The timeout restarts while any group is `recovering`. Adding the lease time of the cluster file's model would not do,
since a later model may have longer leases.

**Cost.** None. **Test.** `tests/simulator/live/test_readiness.py`.
