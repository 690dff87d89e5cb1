# `backup` never finished while limits were renewed and one host was silent

**Found by** an independent test of operations, on real processes. It failed after 1,095 s.

**Cause.** Any logged operation restarted the copy of the checkpoints, and each checkpoint could first wait 20 s for the silent node.

**Fix.** Only a model activation restarts the copy. Each head confirms its leadership, so its checkpoint has everything that was confirmed
before the backup began. The order is cells, dispatcher, feeders, so each limit and derate in the backup's operator log is in the backup.
The client asks the head first, and an error names the state of the group.

**Tests.** `tests/backup/test_checkpoints.py`. The original case now succeeds in 6 s.

**Cost.** A derate that is made during the backup can be in it without its log record, and a confirmed disconnection can have only the
record.
