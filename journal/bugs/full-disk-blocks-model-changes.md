# One node's full disk blocks every model change

**Found by** the independent test of the core.

**Trigger.** A node that heads a group has no space for the new model's files. The change stays at `distributing` for 120 s and aborts, with
no node named. Every group is `healthy`.

**Cause.** The log writes into preallocated segments, so the node keeps running. `ChangeCoordinator._has_model` needs the group's head to
have the files, and `FileTransfers.poll_file` discards the error and retries. A head declines its groups only for a missing active model.

**Open.** `test_model_change_activates_while_the_disk_of_one_head_is_full` is an expected failure.
