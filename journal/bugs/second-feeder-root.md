# A second bus without a parent crashed `model diff` and `model apply`

**Found by** an independent test of the operator's tools. With two buses of one feeder that have a blank `parent`, both commands ended
with SIGSEGV and no message.

**Cause.** The tables refused a second root only in a cell. The kernels assume one root, and indexed with the parent -1.

**Fix.** The same check applies to feeders, and the error names the bus. **Cost.** None.

**Test.** The `feeder_buses` case of `test_bad_or_unsafe_tables_are_refused`.
