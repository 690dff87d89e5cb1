# A power failure while kernels compiled stopped a node for good

**Found by** the independent test of the operator's tools. The node exited at every start, and printed only `Aborted.`

**Cause.** Numba renames its cache files into place without a sync, and unpickles them unchecked. After the failure, 44 of 46 were empty.

**Fix.** Each file is synced before its rename. One that cannot be read is a miss, and a failed write, as on a full disk, is skipped.

**Not covered.** Damage that leaves a valid pickle.

**Test.** `test_truncated_file_is_compiled_again`.
