# A zeroed page in the kernel cache crashes a node

**Found by** the independent test of the fixes to operations. The node gets SIGSEGV at every start. An emptied file is compiled again.

**Cause.** Cached machine code has no checksum.

**Open (T9),** with no test. Deleting the cache repairs it.
