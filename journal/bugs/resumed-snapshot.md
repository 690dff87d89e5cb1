# A node resumed from a snapshot of its machine kept its vote

**Found by** reasoning about the [log marker](../log-marker.md), and then reproduced on the consensus harness with a copied
process. The head and one follower commit an entry. The head dies, and the follower is resumed from before the entry. It
elects the third replica, and the entry is gone.

**Cause.** Incarnations tell a restart from a pause, but a resumed process has not restarted. Its memory, disk and marker
all agree, so nothing on the machine shows the loss.

**Fix.** The peers know (`consensus/rollback.py`). Each heartbeat carries the receiver's highest heard sequence, and a
lower bound on its clock that keeps rising during silence. A process that is behind either exits and clears its marker.
After a connection ends or is replaced, group messages are dropped until each side has had a heartbeat from the other,
so the check precedes any vote.

With a corrected clock, and no running peer that heard it, the process sees only a pause, so no rule can treat the two
differently. After a gap of over 5 s, each replica therefore joins only unanimous elections (`consensus/pauses.py`), until it has
an entry of the present term and the head has heard a later heartbeat. A head sends nothing until every replica has heard one, or
it steps down. Stepping down at once lost the buffered meter readings after a pause of every node.

**Not built.** Exiting after a pause would restart every node of a suspended machine. A virtual machine's generation id needs
root and a particular hypervisor.

**Cost.** About 35 bytes per heartbeat. A node whose clock stops for over a second restarts; that already broke the
assumptions of leases. On the consensus harness, the time from the end of a 10 s pause to a commit is:

| paused | before | after |
| --- | --- | --- |
| one node | 0 s | 0 s |
| two or all three | 0 s | 0.09 s |
| one follower, while the head dies | 0 s | until the head returns, or `recover` |
| two followers of five, while a third is dead | 0 s | 0.98 s if it had been down for 10 s; else until it returns, or `recover` |

The third row is the execution that loses the entry, and the same wait follows a follower's restart. An independent test found the
last row on real processes. The old head is alive there, but the three others may have elected a successor and forgotten it,
unless the group is [sealed without the dead one](pause-beside-dead-replica.md).

**Remains.** Nothing shows a resume within 5 s that no running peer has heard, or one whose process restarts with its marker
before it hears a peer.

**Tests.** `tests/consensus/test_rollback.py` and `tests/runtime/test_rollback.py`. The test of a corrected clock expected an
exit that names a witness, which does not exist; it now requires no election, and the entry once the head returns. No real
snapshot of a machine was tried.
