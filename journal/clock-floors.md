# Numbers from the clock, and checksums for ids

**Problem.** Four faults had one cause. Old disks beside restarted gateways reused sequences. A restore after `recover` reused ids.
One false id stopped the cluster. And "the epoch rose by 1,000" was the only sign of a recovery, in five comparisons. Numbers were
skipped only after a *known* loss, by four fixed steps that had to agree with three clock rates.

**Choice.** Every re-formation takes its term from the voters' median clock, and the other floors follow from that term
(`counters.py`). A `Reformation` in the high-water marks records a forced election. This replaces
[the fixed steps](numbers-after-recovery.md), which remain only for a counter that is ahead of the clock.

| option | verdict |
| --- | --- |
| skip only sequences | passes the old-disk test, but epochs, limit versions, change ids and model versions still repeat |
| one epoch in 10 s, as `restore` had | a head that moves just after a formation is already ahead of the floor. One a second lasts until 2088 |
| the candidate's own clock | one wrong clock would move every number for good |
| the forced flag in the membership entry | a replica with an old log must learn it without that entry, to know that it is blank. The marks reach every node |
| `epoch << 32` for limit versions and change ids | 2.7e17 with clock epochs, which JavaScript rounds. Above epoch 2^20 they now get 21 bits each |
| 53-bit element ids | impossible while gateways of wire version 2 decode `home_ids` as int32 |

**What the jump hid.** A group that forms on empty disks behind a partition used to have a term below the survivors' marks, which
stopped it. With a clock term it is above them. So a re-formation records the terms that it skips, and a mark among them proves a loss.
`test_epoch_of_an_unreachable_node_shows_a_loss_that_the_clock_has_skipped` covers that.

**What failed.** At first a forced election always skipped 1,000 terms if the nodes' clocks were behind. After `restore`, whose marks
are already at its own clock, that put versions 1,000 s ahead, and the next restore fell below them: three restore tests timed out.
A restore's decision now says that it has skipped.

**A gap in model versions** meant lost versions to a cell, which then charged every home its ratings. It now also compares the content.

**Ids.** [With 31 bits](bugs/restore-after-recover.md), no rule covers every history. An ordinary re-formation jumps to T / 2, and a known
loss to T, so the first known loss is safe for 30 million new elements. Within N seconds of one, a second loss can repeat ids if the lost
changes added over N elements. Before, `recover` covered that, and a later restore repeated its ids for 28 hours whatever it had added.

**Waiting for ids.** That hole is now closed: a change waits until the floor has passed its last id. After a restore, 240 new homes wait about 3 minutes
and 10,000 wait 2.8 hours, on a default of zero. The half rate also continued from T / 2, so it gave nothing for decades after a known loss. It now counts from the previous version.

| option | verdict |
| --- | --- |
| refuse the change | a script that restores and then applies its model would fail |
| a random or cyclic block of ids | a repeat becomes unlikely, not impossible, and every retired range must be stored |
| wait after every re-formation too | it covers an unnoticed loss, but a first start looks the same: a new cluster would wait 33 minutes to add 1,000 homes. Not built; the guarantees state that case |

**Checksums.** A gateway echoes the checksum of each id, which replaces [the logged false ids](bugs/false-id-stops-cluster.md) and the
dispatcher's wait for a gateway. The cluster id is not in it: the leases of a replaced cluster are live too. For a gateway without checksums:

| option | verdict |
| --- | --- |
| its ids are no evidence | old disks would go unnoticed, and headroom could be granted twice |
| **they count unless their epoch is ahead of the head's** | chosen. A false id of the present epoch still stops a restarted cluster, now even if it was false before |

**Unknown nodes.** `recover` used to accept any ids for the unknown nodes of a moved group. It now refuses until the cluster file lists them.

**Releases up to 0.5.0** stored no forced term. It is taken from their finished recovery decisions.
