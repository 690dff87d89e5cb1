# A backup copied a deposed head's checkpoint

**Found by** an independent test of the known issues. A stalled head resumed with a checkpoint request waiting. `backup` exited
with 0, and lacked five reports that the successor had confirmed before it began.

**Cause.** The checkpoint route trusted the node's own belief that it leads.

**Fix.** The route waits for the group's read barrier, and takes the checkpoint after it. Without a confirmation it answers 503,
and the client asks the next node.

**Cost.** One round trip for each group, and 3.5 s at a deposed head.

**Test.** `test_checkpoint_needs_a_quorum_to_confirm_its_head`.
