# Epochs and sequences after committed entries are lost

**Problem.** Six nodes were restarted in turn and then killed, three were wiped, and `recover` was run.
Groups with no survivor began again at epoch 1, so their homes refused every lease. The dispatcher also
reused sequences: a resumed stream skipped 20 reports, and cells that had logged higher ones ignored
the new shares. The survivors had known the old epochs, but only in memory.

Wider tests found three more routes to the same state, none of which runs `recover`: two of three
hosts return empty while the third lags; a group's nodes return empty before they hear the others; and
every disk is restored from a backup. A wiped group also served again after 4 ms, with an empty ledger,
while its old leases were live.

| option | verdict |
| --- | --- |
| Put an epoch floor in the `recover` command | Not built: it misses those three routes |
| Take the epoch from the wall clock | Not built: one wrong clock would lock the homes out |
| Always believe the gateway's lease id | Not built: a restarted gateway has none, and a faulty one could force elections without end |
| Store one highest epoch for the cluster | Not built: each recovered group would step above the previous one, and at first boot a late group would look recovered |
| Store each group's highest epoch on every node | **Chosen.** It costs one small record after an election, and one per 1,000 dispatches |

The step of 1,000 is taken after a unanimous pre-vote, when it is known that no better log exists. Before
it, every restart with one empty disk would have stepped. The dispatcher logs each epoch, so a head that
follows a recovered head that died at once still sees the gap and skips sequences. Gateways are believed
once per process, which covers the loss of every disk.

**Left open.** The loss of every disk has [its own entry](bugs/old-disks.md). A group with no
survivor needs its old node ids back: after a restart no node knows where that group had moved, so
forming it elsewhere could create it twice.

**Drains** were confirmed before any write. Waiting for the local fsync would still lose one with its
node, so nodes now announce only stored flags, and the answer waits for as many copies as a commit.
