# `migrate` filled a kernel cache that the service does not read

**Found by** the independent test of the operator's tools: an upgrade by the runbook took 125 s, not 9.

**Cause.** The unit sets `NUMBA_CACHE_DIR`, and the runbook ran `migrate` without it.

**Fix.** The runbook's step sets it. `migrate` cannot know a service's environment.

**Test.** `test_runbook_runs_migrate_with_the_kernel_cache_of_the_service`.
