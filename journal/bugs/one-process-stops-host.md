# One process's brief failure stopped its whole host

**Found by** an independent review of what can end a node.

**Cause.** `host` took a child's exit status 2 for permanent, stopped every other process, and exited with 2, after which systemd does
not restart it. But a busy port, a cluster file that is being copied, and a model load that ran out of memory all gave status 2. A failed
`fork` also ended the host.

**Fix.** `host` restarts a child whatever its status, and retries a failed start. It still exits with 2 if it cannot read its own files
when it starts. A node whose model load raises `MemoryError` or `OSError` exits with 1.

Classifying each startup error was rejected: a half-copied file cannot be told from an invalid one.

**Measured** on real processes, with a killed node's API port held for 6 s after its first failed start. Before, `host` exited with 2 and
stopped its fleet. After, the fleet kept running, and the cluster became healthy again.

**Cost.** A node that can never start, such as one in another node's directory, prints its error at each restart instead of ending `host`.

**Tests.** `tests/cli/test_host.py`, `test_load_that_runs_out_of_memory_is_not_bad_input`.
